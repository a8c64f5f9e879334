package meshservice

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

type countingReceiver[Frame wire.CeremonyFrame | wire.BeaconFrame | wire.AttestationFrame | wire.MemberReport] struct{ peerCount, frameCount int }

func (r *countingReceiver[Frame]) PeerConnected(chain.ValidatorID)    { r.peerCount++ }
func (r *countingReceiver[Frame]) PeerDisconnected(chain.ValidatorID) { r.peerCount-- }

func (r *countingReceiver[Frame]) HandleFrame(context.Context, chain.ValidatorID, *Frame) error {
	r.frameCount++
	return nil
}

func runAtOnce(_ chain.ValidatorID, _ int, run func()) { run() }

func TestRouterDispatchesKnownPayloadsAndChargesOthers(t *testing.T) {
	type outcome struct {
		ceremonyCount, beaconCount, attestationCount, memberCount int
		isCharged, isError                                        bool
	}
	for payload, expected := range map[string]outcome{
		"\x0a\x00":         {ceremonyCount: 1},
		"\x12\x00":         {beaconCount: 1},
		"\x12\x02\x52\x00": {attestationCount: 1},
		"\x42\x00":         {memberCount: 1},
		"":                 {isCharged: true},
		"\x7a\x00":         {isCharged: true},
		"\x0a\x05":         {isCharged: true, isError: true},
		"\x0a\x00\x0a\x00": {isCharged: true, isError: true},
	} {
		ceremonies, beacon := &countingReceiver[wire.CeremonyFrame]{}, &countingReceiver[wire.BeaconFrame]{}
		attestations, members := &countingReceiver[wire.AttestationFrame]{}, &countingReceiver[wire.MemberReport]{}
		var charged time.Duration
		var isRecorded bool
		router := Router{
			Ceremonies: ceremonies, QueueEvent: runAtOnce, Beacon: beacon, Attestations: attestations, Members: members,
			Charge:      func(_ chain.ValidatorID, cost time.Duration) { charged += cost },
			RecordFrame: func(chain.ValidatorID) { isRecorded = true },
		}
		router.PeerConnected(chain.ValidatorID{1})
		router.PeerConnected(chain.ValidatorID{2})
		router.PeerDisconnected(chain.ValidatorID{2})
		err := router.HandleFrame(t.Context(), chain.ValidatorID{1}, []byte(payload))
		if actual := (outcome{ceremonies.frameCount, beacon.frameCount, attestations.frameCount, members.frameCount, charged > 0, err != nil}); actual != expected {
			t.Errorf("payload %x gives %+v, expected %+v", payload, actual, expected)
		}
		if isRecorded == expected.isError {
			t.Errorf("payload %x is recorded: %t, expected %t", payload, isRecorded, !expected.isError)
		}
		if ceremonies.peerCount != 1 || beacon.peerCount != 1 || attestations.peerCount != 1 || members.peerCount != 1 {
			t.Errorf("the receivers count %d, %d, %d and %d peers, expected 1", ceremonies.peerCount, beacon.peerCount, attestations.peerCount, members.peerCount)
		}
	}
}

func TestRouterHandlesEarliestRecordBeforePayload(t *testing.T) {
	for recordError, expectedCount := range map[error]int{nil: 1, errors.New("invalid signature"): 0} {
		ceremonies, countAtRecord := &countingReceiver[wire.CeremonyFrame]{}, -1
		router := Router{Ceremonies: ceremonies, QueueEvent: runAtOnce, Charge: func(chain.ValidatorID, time.Duration) {}}
		router.RecordFrame = func(chain.ValidatorID) {}
		router.HandleEarliestRecord = func(chain.ValidatorID, *wire.GossipRecord) error {
			countAtRecord = ceremonies.frameCount
			return recordError
		}
		err := router.HandleFrame(t.Context(), chain.ValidatorID{1}, []byte("\x0a\x00\x4a\x00"))
		if !errors.Is(err, recordError) || countAtRecord != 0 || ceremonies.frameCount != expectedCount {
			t.Errorf("error is %v, frame counts are %d and %d, expected %v, 0 and %d", err, countAtRecord, ceremonies.frameCount, recordError, expectedCount)
		}
	}
}
