package standby

import (
	"math/rand/v2"
	"testing"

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
