package beaconservice

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestInvalidSignaturesAreIgnored(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member, malicious := network.members[0], network.members[testThreshold:]
		for round := uint64(1); round <= 2; round++ {
			network.advanceTo(int(round), -time.Second)
			member.injectFrame(malicious[0], encodeFrame(beacon.KindPartial, 1, round, malicious[0].signRound(round+1)))
			member.injectFrame(malicious[1], encodeFrame(beacon.KindPartial, 1, round, network.members[1].signRound(round)))
			member.injectFrame(malicious[2], encodeFrame(beacon.KindPartial, 1, round, beacon.Signature{0xff}))
			member.injectFrame(malicious[3], encodeFrame(beacon.KindRound, 1, round, malicious[3].signRound(round)))
			member.injectFrame(&testMember{id: chain.ValidatorID{0xff}}, encodeFrame(beacon.KindPartial, 1, round, beacon.Signature{}))
			member.requireRound(1, round, time.Second+testLinkDelay)
			if status, _ := member.service.GetStatus(); status.ExcludedCount != len(malicious) {
				t.Fatalf("%d members are excluded, expected %d", status.ExcludedCount, len(malicious))
			}
		}
	})
}

func TestSignatureOfWrongLengthClosesConnection(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		frame := &wire.BeaconFrame{Epoch: 1, Round: 1, Payload: &wire.BeaconFrame_PartialSignature{PartialSignature: []byte{1}}}
		err := network.members[0].service.HandleFrame(t.Context(), network.members[1].id, frame)
		if err == nil || !strings.Contains(err.Error(), "has 1 bytes, expected 96") {
			t.Fatalf("error is %v", err)
		}
	})
}

func TestInvalidEarlyAndRepeatedRoundsAreCharged(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		encodeRound := func(round uint64) []byte {
			var partials []bls.Partial
			for index, signer := range network.members {
				partials = append(partials, bls.Partial{ShareIndex: index + 1, Signature: signer.signRound(round)})
			}
			signature, _ := bls.Aggregate(partials)
			return encodeFrame(beacon.KindRound, 1, round, signature)
		}
		network.advanceTo(1, 0)
		for index, step := range []struct {
			name      string
			payload   []byte
			isCharged bool
		}{
			{"invalid", encodeFrame(beacon.KindRound, 1, 1, member.signRound(1)), true},
			{"new", encodeRound(1), false},
			{"repeated", encodeRound(1), true},
			{"next", encodeRound(2), true},
			{"future", encodeRound(3), true},
		} {
			sender := network.members[1+index]
			member.injectFrame(sender, step.payload)
			synctest.Wait()
			if charge := member.getCharge(sender); (charge > 0) != step.isCharged {
				t.Errorf("the %s round cost its sender %s", step.name, charge)
			}
		}
		requireRoundError(t, member, 1, 2, api.ErrNotFound, "not due until")
		network.advanceTo(2, 0)
		member.requireRound(1, 2, 0)
	})
}

func TestRequestsForMissedRoundsCauseBoundedWork(t *testing.T) {
	runNetwork(t, 0, func(t *testing.T, network *testNetwork) {
		const requestCount, peerQuota, fetchLimit = 500, 64, 32
		member, peer := network.members[0], network.members[1]
		network.advanceTo(1000, time.Second)
		network.startMembers(member)
		synctest.Wait()
		member.service.PeerConnected(peer.id)
		for _, expected := range []uint64{0, peerQuota} {
			member.isBacklogged = expected == 0
			for round := range uint64(requestCount) {
				member.injectFrame(peer, encodeRequest(1, 100+round))
			}
			synctest.Wait()
			replies := slices.DeleteFunc(network.takeSentFrames(), func(frame *wire.BeaconFrame) bool {
				return frame.GetPartialSignature() == nil || frame.GetRound() == 1000
			})
			if uint64(len(replies)) != expected {
				t.Errorf("%d rounds were signed on request, expected %d", len(replies), expected)
			}
		}

		if charge := member.getCharge(peer); charge < peerQuota*time.Millisecond {
			t.Errorf("%d signatures cost the peer %s, expected at least 1 ms each", peerQuota, charge)
		}

		var clients sync.WaitGroup
		for round := range uint64(requestCount) {
			clients.Go(func() {
				if _, err := member.service.GetRound(t.Context(), beacon.Key{Epoch: 1, Round: 100 + round}); !errors.Is(err, api.ErrUnavailable) {
					t.Errorf("error is %v, expected %v", err, api.ErrUnavailable)
				}
			})
		}
		synctest.Wait()
		if frameCount := len(network.takeSentFrames()); frameCount != fetchLimit {
			t.Errorf("%d rounds are fetched, expected %d", frameCount, fetchLimit)
		}
		clients.Wait()
	})
}

// FuzzHandleFrame checks that no frame from one member delays or changes a round, or causes an early signature.
func FuzzHandleFrame(f *testing.F) {
	f.Add(encodeRequest(1, 2))
	f.Add(encodeFrame(beacon.KindPartial, 1, 1, bls.Sign(dkg.Share{1}, nil)))
	f.Add(encodeFrame(beacon.KindRound, 1, 1, beacon.Signature{0xc0}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var frame wire.MeshFrame
		if proto.Unmarshal(payload, &frame) != nil || frame.GetBeacon() == nil {
			t.Skip("not a beacon frame")
		}
		runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
			network.advanceTo(1, 0)
			if err := network.members[0].service.HandleFrame(t.Context(), network.members[6].id, frame.GetBeacon()); err != nil {
				t.Log(err)
			}
			network.members[0].requireRound(1, 1, testLinkDelay)
		})
	})
}

func TestMalformedGossipPayloadsAreCharged(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		// A truncated varint, and a group signature of one byte.
		for index, payload := range [][]byte{{0xff}, {0x22, 1, 0}} {
			sender := network.members[1+index]
			network.members[0].service.HandleGossipPayload(beacon.Route{Peer: sender.id}, payload)
			if network.members[0].getCharge(sender) == 0 {
				t.Errorf("payload %x was not charged", payload)
			}
		}
	})
}

func TestInvalidPartialIsCountedOnce(t *testing.T) {
	runNetwork(t, 1, func(t *testing.T, network *testNetwork) {
		member, honest, malicious := network.members[0], network.members[1], network.members[2:]
		member.service.PeerConnected(honest.id)
		network.advanceTo(1, 0)
		member.injectFrame(honest, encodeFrame(beacon.KindPartial, 1, 1, honest.signRound(1)))
		for _, sender := range malicious {
			member.injectFrame(sender, encodeFrame(beacon.KindPartial, 1, 1, sender.signRound(2)))
			synctest.Wait()
		}
		if count := member.service.GetCounters().InvalidSignatures; count != uint64(len(malicious)) {
			t.Errorf("%d invalid signatures are counted, expected %d", count, len(malicious))
		}
	})
}

func TestRequestsAfterTheEpochsEndLeaveRoomForFetches(t *testing.T) {
	runNetwork(t, 0, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		network.addEpoch(2, network.start.Add(100*testPeriod))
		network.advanceTo(300, time.Second)
		network.startMembers(member)
		for round := range uint64(100) {
			member.service.FetchRound(beacon.Key{Epoch: 1, Round: 101 + round})
		}
		if !member.service.FetchRound(beacon.Key{Epoch: 1, Round: 50}) {
			t.Error("the fetch of a scheduled round is refused while rounds that do not exist are being fetched")
		}
	})
}
