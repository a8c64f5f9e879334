package attestation

import (
	"encoding/hex"
	"testing"
	"time"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Members of different releases must sign the same bytes for a claim, and decode each other's frames.
func TestVersion3FramesMatchFrozenVectors(t *testing.T) {
	announcement := &chain.Announcement{
		ProtocolVersion: chain.ProtocolVersion3, Members: []chain.Validator{{ID: chain.ValidatorID{1}}, {ID: chain.ValidatorID{2}}}, Weights: []int{1, 2},
	}
	keys := threshold.NewBLSKeys(announcement, &chain.Certificate{}, chain.ValidatorID{2}, []dkg.Share{{31: 5}, {31: 6}})
	successor := handover.Epoch{Number: 0x0209, Start: time.Unix(1_900_000_000, 7), BeaconPeriod: 30 * time.Second}
	frames := map[string]string{}
	for name, claim := range map[string]Claim{
		"handover": newHandoverClaim(0x0107, Identity{CeremonyID: chain.Hash{0xc2}, GroupKey: chain.Point{0xa2}}, successor),
		"message":  NewMessageClaim(0x0107, 0x0304, chain.Hash{0xd3}),
	} {
		frame := Frame{
			Partial:      &Partial{claim, keys.Sign(claim.buildSigningBytes(chain.Hash{0xc1}))},
			Attestations: []Attestation{{claim, bls.Signature{0xb4}}},
			Inventories:  []Inventory{{newRange(claim.Kind, 1, claim.Epoch), []Key{claim.Key}}},
			IsSweep:      true,
		}
		frames[name] = hex.EncodeToString(wire.Marshal(frame.Encode()))
	}
	require.MatchesVectors(t, "testdata/frames-v3.json", frames)
}
