package beacon

import (
	"bytes"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// countingKeys counts the signatures, and the members whose partial signatures are checked.
type countingKeys struct {
	Keys
	signCount, checkedCount int
}

func (k *countingKeys) Sign(round uint64) []byte {
	k.signCount++
	return k.Keys.Sign(round)
}

func (k *countingKeys) FindInvalid(round uint64, partials []Partial) []int {
	k.checkedCount += len(partials)
	return k.Keys.FindInvalid(round, partials)
}

// weightedMember is the first member of a version 3 epoch with real shares, and is connected to all others.
type weightedMember struct {
	testMember
	ownKeys *countingKeys
	// peerKeys and clockOffsets are in the order of peers.
	peerKeys     []Keys
	clockOffsets []time.Duration
}

func newWeightedMember(period chain.BeaconPeriod, weights ...int) *weightedMember {
	announcement := &chain.Announcement{
		ProtocolVersion: chain.ProtocolVersion3, Epoch: 1, EpochStart: time.Unix(1_800_000_000, 0), BeaconPeriod: period, Weights: weights,
	}
	for index := range weights {
		announcement.Members = append(announcement.Members, chain.Validator{ID: chain.ValidatorID{byte(index + 1)}})
	}
	announcement.Threshold = announcement.Quorum() - announcement.FaultLimit()
	holders := dkgtest.NewCommittee("weights", announcement.TotalWeight(), announcement.Threshold)
	holders.Dealings = holders.Dealings[:1]
	certificate := &chain.Certificate{}
	for _, commitment := range holders.ComputeCommitments() {
		certificate.Commitments = append(certificate.Commitments, commitment)
	}
	certificate.GroupKey = certificate.Commitments[0]
	m := &weightedMember{clockOffsets: make([]time.Duration, len(weights)-1)}
	for index, member := range announcement.Members {
		var shares []dkg.Share
		for offset := range weights[index] {
			shares = append(shares, holders.ComputeShare(announcement.ShareIndex(member.ID)+offset))
		}
		m.peerKeys = append(m.peerKeys, NewBLSKeys(announcement, certificate, member.ID, shares))
		m.peers = append(m.peers, Route{Peer: member.ID, IsMesh: true})
	}
	m.ownKeys, m.peerKeys, m.peers = &countingKeys{Keys: m.peerKeys[0]}, m.peerKeys[1:], m.peers[1:]
	m.Machine = NewMachine(Config{
		Self: announcement.Members[0].ID, Rand: rand.New(rand.NewPCG(1, 1)), ListLinks: func() []Link { return nil },
		GetClockOffset: func(id chain.ValidatorID) (time.Duration, bool) { return m.clockOffsets[id[0]-2], true },
		GetRoundTrip:   func(chain.ValidatorID) time.Duration { return 0 },
	})
	m.now = timing.Instant{Wall: announcement.EpochStart, Monotonic: time.Second}
	m.SetEpochs(m.now, []Epoch{{
		PlannedEpoch: handover.PlannedEpoch{Epoch: handover.NewEpoch(announcement, testPeriod), IsActive: true, HasMesh: true},
		Announcement: announcement, Keys: m.ownKeys, IsSigner: true, Rounds: &RoundSet{},
	}})
	for _, route := range m.peers {
		m.HandleConnected(m.now, route)
	}
	return m
}

func (m *weightedMember) receivePartial(peerIndex int, round uint64, encoded []byte) Output {
	return m.HandleMessage(m.now, m.peers[peerIndex], Message{Key: Key{1, round}, Kind: KindPartial, Partial: encoded})
}

func (m *weightedMember) presign() {
	if job := m.TakeJob(ClassPresign); job != nil {
		job.Run()
		m.HandleJob(m.now, job)
	}
}

func TestCollectorNeedsThresholdWeight(t *testing.T) {
	member := newWeightedMember(chain.ChainPaced, 5, 1, 1, 1, 4, 4) // t is 6.
	for index, expectsRound := range []bool{false, false, false, true} {
		member.receivePartial(index, 1, member.peerKeys[index].Sign(1))
		member.runJobs()
		if hasRound := member.rounds.epochs[0].Rounds.Contains(1); hasRound != expectsRound {
			t.Errorf("after %d members, hasRound is %t", index+1, hasRound)
		}
	}
}

func TestOneInvalidShareExcludesItsMemberAfterOneCheckPerMember(t *testing.T) {
	const shareSize = int(bls.Uncompressed)
	for name, corrupt := range map[string]func(valid, other []byte) []byte{
		"another round's share": func(valid, other []byte) []byte { return slices.Concat(other[:shareSize], valid[shareSize:]) },
		"swapped shares":        func(valid, _ []byte) []byte { return slices.Concat(valid[shareSize:], valid[:shareSize]) },
		"no point":              func(valid, _ []byte) []byte { return bytes.Repeat([]byte{0xff}, len(valid)) },
		"missing share":         func(valid, _ []byte) []byte { return valid[shareSize:] },
	} {
		member := newWeightedMember(chain.ChainPaced, 1, 9, 6, 6, 6) // t is 10.
		member.receivePartial(0, 1, corrupt(member.peerKeys[0].Sign(1), member.peerKeys[0].Sign(2)))
		for index := 1; index <= 2; index++ {
			member.receivePartial(index, 1, member.peerKeys[index].Sign(1))
		}
		member.runJobs()
		e := member.rounds.epochs[0]
		if !e.Rounds.Contains(1) || len(e.excluded) != 1 || !e.excluded[member.peers[0].Peer] || member.ownKeys.checkedCount > 3 {
			t.Errorf("%s: hasRound is %t, %d peers are excluded after %d checks; expected true, the sender and at most 3",
				name, e.Rounds.Contains(1), len(e.excluded), member.ownKeys.checkedCount)
		}
	}
}

// Twelve of the 15 members have the faulty weight, so a draw by member would select only them in every second round.
func TestCollectorsAndFallbacksAreDrawnByWeight(t *testing.T) {
	const roundCount = 2700
	member := newWeightedMember(chain.ChainPaced, slices.Concat([]int{9, 9, 9}, slices.Repeat([]int{1}, 12))...)
	e, peers := member.rounds.epochs[0], &member.Machine.peers
	isHeavy := func(route Route) bool { return route.Peer[0] <= 3 }
	lightRoundCount, heavyDrawCount := 0, 0
	for round := range uint64(roundCount) {
		if !slices.ContainsFunc(peers.selectCollectors(e.openRound(round, 0), true).global, isHeavy) {
			lightRoundCount++
		}
		if isHeavy(peers.drawMembers(e, peers.listMembers(e, true), 1)[0]) {
			heavyDrawCount++
		}
	}
	if lightRoundCount == 0 || lightRoundCount > roundCount/27 {
		t.Errorf("%d rounds have only light collectors, expected 1 to %d", lightRoundCount, roundCount/27)
	}
	if expected := roundCount * 18 / 30; heavyDrawCount < expected*9/10 || heavyDrawCount > expected*11/10 {
		t.Errorf("%d draws gave a heavy peer, expected about %d", heavyDrawCount, expected)
	}
}

func TestClockMedianCountsWeight(t *testing.T) {
	const behind = -time.Hour
	for name, test := range map[string]struct {
		offsets        []time.Duration
		expectsPartial bool
	}{
		"light members are behind":  {[]time.Duration{0, 0, behind, behind, behind, behind}, true},
		"only a weight of f agrees": {[]time.Duration{0, behind, behind, behind, behind, 0}, false},
		"heavy members are behind":  {[]time.Duration{behind, behind, 0, 0, 0, 0}, false},
	} {
		member := newWeightedMember(chain.BeaconPeriod(testPeriod), 3, 4, 4, 1, 1, 1, 1)
		member.clockOffsets = test.offsets
		member.runJobs()
		if hasPartial := member.CountPartials(Key{1, 1}) > 0; hasPartial != test.expectsPartial {
			t.Errorf("%s: hasPartial is %t", name, hasPartial)
		}
	}
}

func TestPresignedRoundIsHeldUntilItsRelease(t *testing.T) {
	member, key := newWeightedMember(chain.ChainPaced, 5, 4, 4, 3), Key{1, 1} // t is 6.
	member.presign()
	var sent []Envelope
	for _, route := range member.peers {
		request := Message{Key: key, Kind: KindRequest, IsUrgent: true, Unconnected: big.NewInt(0b11110)}
		sent = append(sent, member.HandleMessage(member.now, route, request).Messages...)
	}
	sent = append(sent, member.receivePartial(0, 1, member.peerKeys[0].Sign(1)).Messages...)
	if partialCount := member.runJobs(); member.ownKeys.signCount != 1 || len(sent)+partialCount > 0 || member.CountPartials(key) != 4 {
		t.Fatalf("before the release: %d signatures, %d sent frames and %d held shares; expected 1, 0 and 4",
			member.ownKeys.signCount, len(sent)+partialCount, member.CountPartials(key))
	}
	member.ReleaseRound(member.now, key)
	if member.runJobs() == 0 || member.ownKeys.signCount != 1 || !member.rounds.epochs[0].Rounds.Contains(1) {
		t.Errorf("after the release, signCount is %d; expected 1, a sent partial signature and the round", member.ownKeys.signCount)
	}
}

func TestReleaseDuringPresignCausesNoSecondSignature(t *testing.T) {
	member := newWeightedMember(chain.ChainPaced, 5, 4, 4, 3)
	job := member.TakeJob(ClassPresign)
	member.ReleaseRound(member.now, Key{1, 1})
	member.runJobs()
	job.Run()
	member.HandleJob(member.now, job)
	if partialCount := member.runJobs(); partialCount != 1 || member.ownKeys.signCount != 1 {
		t.Errorf("%d frames were sent after %d signatures, expected 1 and 1", partialCount, member.ownKeys.signCount)
	}
}

func TestFurtherSharesAreRefundedOncePerRoundNearTheMark(t *testing.T) {
	member := newWeightedMember(chain.ChainPaced, 5, 4, 4, 3)
	for _, step := range []struct {
		round       uint64
		refundCount int
	}{{1, 1}, {1, 0}, {2, 1}, {1, 0}, {currentRoundCount + 1, 0}} {
		refunds := member.receivePartial(0, step.round, member.peerKeys[0].Sign(step.round)).Refunds
		if expected := slices.Repeat([]Refund{{member.peers[0].Peer, 3 * 192}}, step.refundCount); !slices.Equal(refunds, expected) {
			t.Errorf("round %d has the refunds %v, expected %v", step.round, refunds, expected)
		}
	}
}

func TestHeaviestProxiedPartialFitsAGossipFrame(t *testing.T) {
	const envelopeSize = 64
	sent := Message{Key: Key{1 << 63, 1 << 63}, Kind: KindProxiedPartial, Signer: 2000, Partial: make([]byte, 1365*192)}
	_, err := DecodeMessage(sent.EncodeFrame())
	require.NoError(t, err)
	if size := len(wire.Marshal(sent.EncodeFrame())) + envelopeSize; size > transport.MaxGossipFrameSize {
		t.Errorf("the frame has %d bytes, limit %d", size, transport.MaxGossipFrameSize)
	}
}

// BenchmarkRelease measures the time from a release until the partial signature is output.
func BenchmarkRelease(b *testing.B) {
	for _, weight := range []int{1, 25} {
		for _, presigns := range []bool{false, true} {
			b.Run(fmt.Sprintf("weight=%d/presigns=%t", weight, presigns), func(b *testing.B) {
				member := newWeightedMember(chain.ChainPaced, weight, 25, 25, 25, 25)
				e := member.rounds.epochs[0]
				for round := uint64(1); b.Loop(); round++ {
					if presigns {
						b.StopTimer()
						member.presign()
						b.StartTimer()
					}
					member.ReleaseRound(member.now, Key{1, round})
					if member.runJobs() != 1 {
						b.Fatalf("round %d was not sent", round)
					}
					member.rounds.closeRound(e.pending[round])
					e.Rounds.Add(round)
				}
			})
		}
	}
}

func TestRoundsThatShareACacheSlotKeepTheirMessages(t *testing.T) {
	member := newWeightedMember(chain.ChainPaced, 1, 1, 1, 1) // t is 2.
	keys, rounds := member.peerKeys[0], []uint64{0, hashedRoundCount, 1, 1 + hashedRoundCount}
	for _, signedRound := range rounds {
		signature, err := keys.Aggregate([]Partial{{Signer: 2, Encoded: keys.Sign(signedRound)}, {Signer: 3, Encoded: member.peerKeys[1].Sign(signedRound)}})
		if err != nil || !keys.VerifyRounds([]SignedRound{{Round: signedRound, Signature: signature}}) {
			t.Fatalf("the aggregate of round %d is invalid, with error %v", signedRound, err)
		}
		for _, round := range rounds {
			if isValid := keys.Verify(round, signature); isValid != (round == signedRound) {
				t.Errorf("the signature of round %d gives %t for round %d", signedRound, isValid, round)
			}
		}
	}
}
