package beaconservice

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// countState returns the sizes of the member's state for epoch 1.
func countState(member *testMember) (pendingCount, faultyCount int) {
	member.service.mutex.Lock()
	defer member.service.mutex.Unlock()
	return len(member.service.committees[1].pending), len(member.service.committees[1].faulty)
}

func TestInvalidSignaturesAreIgnored(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member, malicious := network.members[0], network.members[testThreshold:]
		for round := uint64(1); round <= 2; round++ {
			network.advanceTo(int(round), -time.Second)
			member.injectFrame(malicious[0], encodePartial(1, round, malicious[0].signRound(round+1)))
			member.injectFrame(malicious[1], encodePartial(1, round, network.members[1].signRound(round)))
			member.injectFrame(malicious[2], encodePartial(1, round, beacon.Signature{0xff}))
			member.injectFrame(malicious[3], encodeGroupSignature(1, round, malicious[3].signRound(round)))
			member.injectFrame(&testMember{id: chain.ValidatorID{0xff}}, encodePartial(1, round, beacon.Signature{}))
			member.requireRound(1, round, time.Second+testLinkDelay)
			if _, faultyCount := countState(member); faultyCount != len(malicious) {
				t.Fatalf("%d members are excluded, expected %d", faultyCount, len(malicious))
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

func TestFloodingMemberIsRateLimitedAndDelaysNobody(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		const roundCount = 3000
		member, flooder := network.members[0], network.members[6]
		floodStart := time.Now()
		var flood sync.WaitGroup
		flood.Go(func() {
			for round := range uint64(roundCount) {
				member.injectFrame(flooder, encodePartial(1, round+3, beacon.Signature{}))
				member.injectFrame(flooder, encodeRequest(1, round%4))
				if pendingCount, _ := countState(member); pendingCount > 2 {
					t.Errorf("%d rounds are pending, expected at most 2", pendingCount)
				}
			}
		})
		network.advanceTo(1, -time.Second)
		member.requireRound(1, 1, time.Second+testLinkDelay)
		flood.Wait()
		if elapsed, expected := time.Since(floodStart), (2*roundCount-peerFrameBurst)*time.Second/peerFrameRate; elapsed < expected {
			t.Fatalf("the flood was processed in %s, expected at least %s", elapsed, expected)
		}
	})
}

func TestRequestsForMissedRoundsCauseBoundedWork(t *testing.T) {
	runNetwork(t, 0, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		network.advanceTo(1000, time.Second)
		network.startMembers(member)
		network.takeSentFrames()
		for round := range uint64(peerFrameBurst) {
			member.injectFrame(network.members[1], encodeRequest(1, 100+round))
		}
		if replyCount := len(network.takeSentFrames()); replyCount != replySigningBurst {
			t.Errorf("%d rounds were signed on request, expected %d", replyCount, replySigningBurst)
		}

		const clientCount = 500
		var clients sync.WaitGroup
		var refusedCount atomic.Int64
		for round := range uint64(clientCount) {
			clients.Go(func() {
				if _, err := member.service.Round(t.Context(), 1, 100+round); errors.Is(err, api.ErrUnavailable) {
					refusedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		expected := clientCount - clientFetchBurst - clientFetchRate*int64(roundWaitTimeout/time.Second)
		if refusedCount.Load() != expected {
			t.Errorf("%d clients were refused at once, expected %d", refusedCount.Load(), expected)
		}
		clients.Wait()
		network.advanceTo(1001, time.Second)
		if pendingCount, _ := countState(member); pendingCount != backfillWindow+1 {
			t.Errorf("%d rounds stay pending, expected %d", pendingCount, backfillWindow+1)
		}
	})
}

// FuzzHandleFrame checks that no frame from one member delays or changes a round, or causes an early signature.
func FuzzHandleFrame(f *testing.F) {
	f.Add(encodeRequest(1, 2))
	f.Add(encodePartial(1, 1, beacon.Sign(dkg.Share{1}, nil)))
	f.Add(encodeGroupSignature(1, 1, beacon.Signature{0xc0}))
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
