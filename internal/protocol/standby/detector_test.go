package standby

import (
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
	detector.HandleRecordChange()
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
	replies      []func()
}

func (h *lookupFailureHost) ListRelayPeers() []chain.ValidatorID {
	if h.hasRelayLink {
		return []chain.ValidatorID{{2}}
	}
	return nil
}

func (h *lookupFailureHost) SendRequest(peer chain.ValidatorID, request Request) {
	h.replies = append(h.replies, func() { h.detector.HandleProof(peer, &Proof{Challenge: request.Challenge, IsInconclusive: true}) })
}

func (h *lookupFailureHost) StartDirectProbe(challenge uint64, _ string) {
	h.replies = append(h.replies, func() { h.detector.HandleDirectResult(challenge, DirectResult{IsInconclusive: true}) })
}

func TestFailedLookupsEndStandbyOnlyWhileARelayPeerReplies(t *testing.T) {
	host := &lookupFailureHost{}
	config := Config{Key: keyfile.FromSeed([32]byte{}).Identity(), Random: rand.New(rand.NewPCG(1, 1)), Host: host, Addresses: []string{"192.0.2.1:7400"}}
	host.highest = config.Rules.Sign(config.Key, 1, []string{"validator.example:7400"})
	var now timing.Instant
	var err error
	host.detector, err = NewDetector(now, config)
	require.NoError(t, err)
	for _, step := range []struct {
		duration                     time.Duration
		hasRelayLink, expectsStandby bool
	}{
		{time.Hour, false, true},
		{inconclusiveTimeout / 2, true, true},
		{time.Hour, false, true},
		{inconclusiveTimeout, true, true},
		{time.Minute, true, false},
	} {
		host.hasRelayLink = step.hasRelayLink
		for range step.duration / time.Second {
			now = now.Add(time.Second)
			host.detector.Advance(now)
			for _, reply := range host.replies {
				reply()
			}
			host.replies = nil
		}
		if host.detector.IsStandby() != step.expectsStandby {
			t.Fatalf("IsStandby is %t at %s, after the step %+v", host.detector.IsStandby(), now.Monotonic, step)
		}
	}
}
