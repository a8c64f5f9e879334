package standby

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// silentHost has one peer, which answers no request.
type silentHost struct{ highest *addresstable.Entry }

func (h *silentHost) GetHighestRecord() *addresstable.Entry     { return h.highest }
func (h *silentHost) StoreOwnRecord(record *addresstable.Entry) { h.highest = record }
func (*silentHost) DeleteOwnRecord()                            {}
func (*silentHost) StoreRight(*StoredRight)                     {}
func (*silentHost) ListClockOffsets() ([]time.Duration, int)    { return nil, 1 }
func (*silentHost) HasInboundLink() bool                        { return false }
func (*silentHost) DrawPeers(int) []chain.ValidatorID           { return []chain.ValidatorID{{1}} }
func (*silentHost) ListRelayPeers() []chain.ValidatorID         { return nil }
func (*silentHost) SendRequest(chain.ValidatorID, Request)      {}
func (*silentHost) StartDirectProbe(uint64, string)             {}

func TestFirstRecordIsContestedDuringRoundThatBeganWithoutRecord(t *testing.T) {
	host := &silentHost{}
	config := Config{Key: keyfile.FromSeed([32]byte{}).Identity(), Random: rand.New(rand.NewPCG(1, 1)), Host: host}
	detector, err := NewDetector(timing.Instant{}, config)
	require.NoError(t, err)
	now := timing.Instant{}.Add(firstAddressTimeout)
	detector.HandleRelayedChallenge(now)
	detector.Advance(now)

	require.NoError(t, detector.Publish(now, []string{"192.0.2.1:7400"}))
	host.highest = config.Rules.Sign(config.Key, host.highest.Version+1, []string{"192.0.2.2:7400"})
	detector.HandleRecordChange(now)
	detector.Advance(now)
	detector.Advance(now.Add(roundTimeout))
	if r := detector.decidingRound; detector.IsStandby() || r == nil || r.record != host.highest {
		t.Errorf("IsStandby is %t and the deciding round is %+v, expected false and a probe of the other record", detector.IsStandby(), r)
	}
}

// lookupFailureHost has one peer, and a relay peer if hasRelayLink. They answer every request with a failed lookup.
type lookupFailureHost struct {
	silentHost
	detector     *Detector
	hasRelayLink bool
	// isIsolated means that no peer is linked.
	isIsolated bool
	replies    []func()
}

func (h *lookupFailureHost) DrawPeers(count int) []chain.ValidatorID {
	if h.isIsolated {
		return nil
	}
	return h.silentHost.DrawPeers(count)
}

func (h *lookupFailureHost) ListRelayPeers() []chain.ValidatorID {
	if h.hasRelayLink && !h.isIsolated {
		return []chain.ValidatorID{{2}}
	}
	return nil
}

func (h *lookupFailureHost) SendRequest(peer chain.ValidatorID, request Request) {
	h.replies = append(h.replies, func() { h.detector.HandleProof(peer, &Proof{Challenge: request.Challenge, IsInconclusive: true}) })
}

func (h *lookupFailureHost) StoreRight(right *StoredRight) {
	h.replies = append(h.replies, func() { h.detector.HandleCommitted(timing.Instant{}, right) })
}

func (h *lookupFailureHost) StartDirectProbe(challenge uint64, _ string) {
	h.replies = append(h.replies, func() { h.detector.HandleDirectResult(challenge, DirectResult{IsInconclusive: true}) })
}

func TestFailedLookupsDelayTakeoverUntilTimeout(t *testing.T) {
	for _, c := range []struct{ startsInStandby, hasRelayLink bool }{{true, true}, {true, false}, {false, true}} {
		host := &lookupFailureHost{hasRelayLink: c.hasRelayLink}
		config := Config{Key: keyfile.FromSeed([32]byte{}).Identity(), Random: rand.New(rand.NewPCG(1, 1)), Host: host, Addresses: []string{"192.0.2.1:7400"}}
		other := config.Rules.Sign(config.Key, 5, []string{"validator.example:7400"})
		if c.startsInStandby {
			host.highest = other
		}
		var now timing.Instant
		var err error
		host.detector, err = NewDetector(now, config)
		require.NoError(t, err)
		host.highest = other
		host.detector.HandleRecordChange(now)
		for _, step := range []struct {
			duration                    time.Duration
			isIsolated, expectsTakeover bool
		}{{time.Hour, true, false}, {inconclusiveTimeout, false, false}, {time.Minute, false, true}} {
			host.isIsolated = step.isIsolated
			for range step.duration / time.Second {
				now = now.Add(time.Second)
				host.detector.Advance(now)
				for _, reply := range host.replies {
					reply()
				}
				host.replies = nil
			}
			if d := host.detector; d.CanPublish() != step.expectsTakeover || d.IsStandby() != (c.startsInStandby && !step.expectsTakeover) {
				t.Fatalf("CanPublish is %t and IsStandby is %t with %+v, after the step %+v", d.CanPublish(), d.IsStandby(), c, step)
			}
		}
	}
}

// Two spares that start together sign records with one version.
func TestSecondRecordOfOneVersionPermitsNoReplayOfRelease(t *testing.T) {
	host, now := &silentHost{}, timing.Instant{}
	config := Config{Key: keyfile.FromSeed([32]byte{}).Identity(), Host: host, Right: StoredRight{VotingRight: VotingRight{State: RightMissing}}}
	host.highest = config.Rules.Sign(config.Key, 5, []string{"192.0.2.1:7400"})
	detector, err := NewDetector(now, config)
	require.NoError(t, err)
	release := detector.right.computeRelease(config.Nonce, host.highest)
	if detector.HandleChallenge(now, release); detector.right.current.State != RightHeld {
		t.Fatal("the first delivery of the release gave no right")
	}
	host.highest = config.Rules.Sign(config.Key, 5, []string{"192.0.2.2:7400"})
	detector.HandleRecordChange(now)
	detector.right.dropRight(detector.right.computeRelease(Nonce{1}, host.highest))
	if detector.HandleChallenge(now, release); detector.right.current.State == RightHeld {
		t.Error("the second delivery of the release restored the right that the process had passed on")
	}
}

func TestConfirmedHolderDiscardsStaleReleasesWithItsRight(t *testing.T) {
	const confirmationVersion = 100
	for _, c := range []struct {
		name string
		// The process learns of all versions but the first after the confirmation.
		versions       []uint64
		releaseVersion uint64
		passesRight    bool
		expectsTaken   bool
	}{
		{"held right gets a new date", []uint64{10, 200}, 10, false, true},
		{"record known at the confirmation", []uint64{10, 200}, 10, true, false},
		{"earlier record that arrives late", []uint64{10, 20, 200}, 20, true, false},
		{"right passed under an earlier record", []uint64{10, 20}, 20, true, false},
		{"record ahead of the clock", []uint64{150}, 150, true, false},
		{"addressee returns the right", []uint64{10, 200}, 200, true, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			host, now := &silentHost{}, timing.Instant{Wall: time.UnixMilli(confirmationVersion)}
			config := Config{Key: keyfile.FromSeed([32]byte{}).Identity(), Host: host}
			config.Right.State = RightMissing
			signVersion := func(version uint64) *addresstable.Entry {
				return config.Rules.Sign(config.Key, version, []string{"192.0.2.1:7400"})
			}
			detector, err := NewDetector(now, config)
			require.NoError(t, err)
			for index, version := range c.versions {
				host.highest = signVersion(version)
				if detector.HandleRecordChange(now); index == 0 {
					detector.ConfirmTakeover(now, true)
				}
			}
			detectors := map[string]*Detector{"running": detector}
			if c.passesRight {
				detector.right.releaseRight(&round{record: host.highest, answers: []answer{{nonce: Nonce{1}, path: pathPeer}}})
				config.Right, config.Nonce = *detector.right.current, Nonce{2}
				detectors["restarted"], err = NewDetector(now, config)
				require.NoError(t, err)
			}
			now = now.Add(time.Minute)
			for name, d := range detectors {
				d.HandleChallenge(now, detector.right.computeRelease(Nonce{}, signVersion(c.releaseVersion)))
				if right := d.right.current; (right.State == RightHeld) != c.expectsTaken || right.Since.Equal(now.Wall) != c.expectsTaken {
					t.Errorf("the %s process has the right %+v, but expectsTaken is %t", name, right.VotingRight, c.expectsTaken)
				}
			}
		})
	}
}

// stalledHost syncs no own record.
type stalledHost struct{ silentHost }

func (*stalledHost) StoreOwnRecord(*addresstable.Entry) {}

func TestUnsyncedRecordDelaysStandbyUntilTimeout(t *testing.T) {
	host, now := &stalledHost{}, timing.Instant{}
	config := Config{Key: keyfile.FromSeed([32]byte{}).Identity(), Random: rand.New(rand.NewPCG(1, 1)), Host: host, Addresses: []string{"192.0.2.1:7400"}}
	config.Right.State = RightUndecided
	spare, err := NewDetector(now, config)
	require.NoError(t, err)
	host.highest = config.Rules.Sign(config.Key, 5, []string{"192.0.2.2:7400"})
	spare.HandleRecordChange(now)
	spare.HandleRelayedChallenge(now)
	for _, expected := range []bool{false, true} {
		spare.Advance(now)
		spare.HandleDirectResult(spare.decidingRound.challenge, DirectResult{Nonce: Nonce{1}, IsAnswered: true})
		now = now.Add(max(roundTimeout, recordSyncTimeout))
		if spare.Advance(now); spare.IsStandby() != expected {
			t.Fatalf("IsStandby is %t after %v, expected %t", !expected, now.Monotonic, expected)
		}
	}
}

func TestConfirmationBeforeFirstPeerEndsCandidacy(t *testing.T) {
	for _, hasMetPeers := range []bool{false, true} {
		config := Config{Key: keyfile.FromSeed([32]byte{}).Identity(), Host: &silentHost{}, Addresses: []string{"192.0.2.1:7400"}}
		config.Right.State = RightUndecided
		detector, err := NewDetector(timing.Instant{}, config)
		require.NoError(t, err)
		detector.HandleLookupTimeout(timing.Instant{})
		if detector.ConfirmTakeover(timing.Instant{}, hasMetPeers); detector.MayBeFirst() != hasMetPeers {
			t.Errorf("MayBeFirst is %t with hasMetPeers %t", !hasMetPeers, hasMetPeers)
		}
	}
}

func TestReplacedHolderDoesNotOverrideAddressChangeOfSpare(t *testing.T) {
	checkAddressChange := func(previousVersion uint64) error {
		host, now := &silentHost{}, timing.Instant{}
		startHolder := func(version uint64, address string) *Detector {
			config := Config{Key: keyfile.FromSeed([32]byte{}).Identity(), Random: rand.New(rand.NewPCG(1, 1)), Host: host, Addresses: []string{address}}
			config.OwnRecord = config.Rules.Sign(config.Key, version, config.Addresses)
			host.highest = config.OwnRecord
			detector, err := NewDetector(now, config)
			require.NoError(t, err)
			return detector
		}
		old, spare := startHolder(100, "192.0.2.1:7400"), startHolder(previousVersion, "192.0.2.2:7400")
		require.NoError(t, spare.Publish(now, []string{"192.0.2.3:7400"}))
		old.HandleRecordChange(now)
		if old.Advance(now); host.highest != spare.GetOwnRecord() {
			return errors.New("the replaced holder has superseded the spare's record without a probe")
		}
		return nil
	}
	require.NoError(t, checkAddressChange(versionBlockSize+markSize*uint64(markHolder)))
	require.KnownBug(t, "failover-25", checkAddressChange(versionBlockSize+markSize*uint64(markFailback)-1))
}
