package follower

import (
	"fmt"
	"math"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/lightclient"
)

func TestFollowerOfAFollowerServesTheSourcesReplies(t *testing.T) {
	runNetworkTest(t, clockPaced, func(_ *testing.T, n *testNetwork) {
		n.signRounds(1, 20)
		advanceTime(40 * time.Second)
		handovers := []api.Handover{n.handOver(1, 2, chain.ChainPaced, 3), n.handOver(2, 4, clockPaced, 1)}
		messages := []api.MessageSignature{n.signMessage(1, 0), n.signMessage(2, math.MaxUint64)}
		n.startUpstream("validator", n.honest)
		first := n.startFollower("first", n.newConfig("validator"))
		advanceTime(time.Second)
		second := n.startFollower("second", n.newConfig("http://first/"))
		advanceTime(2 * time.Second)
		for _, follower := range []*testFollower{second, first} {
			follower.expectRounds(n, 1, 20)
			follower.expectRounds(n, 2, 3)
			follower.expectReply("/v1/beacon/latest", n.buildRound(4, 1))
			follower.expectReply("/v1/handovers?after=0", api.HandoversReply{Handovers: handovers})
			follower.expectReply("/v1/handovers?after=3", api.HandoversReply{Handovers: handovers[1:]})
			follower.expectReply("/v1/handovers?after=4", api.HandoversReply{Handovers: []api.Handover{}})
			follower.expectReply("/v1/epochs/4/handover", handovers[1])
			for _, message := range messages {
				follower.expectReply(fmt.Sprintf("/v1/epochs/%d/messages/%d", message.Epoch, message.Index), message)
			}
			for _, epoch := range []uint64{1, 4} {
				info, _ := n.GetBeaconInfo(epoch)
				follower.expectReply(fmt.Sprintf("/v1/epochs/%d/beacon/%s/info", epoch, info.Hash), info)
			}
			follower.expectReply("/v1/epochs/1/beacon/health", api.BeaconHealth{Current: 20, Expected: 20})
			follower.expectStatus("/v1/epochs/2/beacon/info", http.StatusConflict)
			follower.expectStatus("/v1/epochs/2/messages/x", http.StatusBadRequest)
			for _, path := range []string{"1/handover", "3/handover", "0/beacon/info", "3/beacon/public/1", "1/beacon/public/21", "2/beacon/public/4",
				"4/beacon/public/9", "4/beacon/public/18446744073709551615", "2/messages/1", "2/certificate", "2"} {
				follower.expectStatus("/v1/epochs/"+path, http.StatusNotFound)
			}
			follower.expectConditions("")
		}
	})
}

func TestEachItemHasOneEventWhateverTheNumberOfUpstreams(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
		n.startUpstream("validator", n.honest)
		follower := n.startFollower("follower", n.newConfig("validator", "validator", "validator"))
		advanceTime(time.Second)
		takeEvents := follower.recordEvents()
		last, message := n.signRounds(1, 1), n.signMessage(1, 7)
		advanceTime(0)
		handover, first := n.handOver(1, 2, clockPaced, 1), n.buildRound(2, 1)
		advanceTime(minPollInterval)
		expected := []api.Event{{Kind: api.EventRound, Round: &last}, {Kind: api.EventMessage, Message: &message},
			{Kind: api.EventHandover, Handover: &handover}, {Kind: api.EventRound, Round: &first}}
		if actual := takeEvents(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("events are %+v, expected %+v", actual, expected)
		}
		advanceTime(2 * scanInterval)
		if repeated := takeEvents(); len(repeated) > 0 {
			t.Errorf("later events are %+v, expected none", repeated)
		}
		follower.expectConditions("beacon_stalled:critical")
	})
}

func TestBareTrustedKeyProvesNoScheduleOfItsOwnEpoch(t *testing.T) {
	runNetworkTest(t, clockPaced, func(t *testing.T, n *testNetwork) {
		round, message := n.signRounds(1, 1), n.signMessage(1, 1)
		n.startUpstream("validator", n.honest)
		config := n.newConfig("validator")
		config.TrustedKey.CeremonyID = chain.Hash{}
		follower := n.startFollower("follower", config)
		advanceTime(time.Second)
		withoutTime := round
		withoutTime.Time = time.Time{}
		follower.expectReply("/v1/beacon/latest", withoutTime)
		follower.expectReply("/v1/epochs/1/messages/1", message)
		if body := follower.expectStatus("/v1/epochs/1/beacon/info", http.StatusConflict); !strings.Contains(body, "CEREMONY_ID") {
			t.Errorf("error is %s, expected the flag that proves the info", body)
		}

		follower.stop()
		config.TrustedKey = n.getTrustedKey(1)
		follower = n.startFollower("follower", config)
		advanceTime(time.Second)
		follower.expectReply("/v1/beacon/latest", round)
	})
}

func TestBothSuccessorsOfAnEpochAreServed(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(_ *testing.T, n *testNetwork) {
		n.startUpstream("validator", n.replaceRoutes("events", http.NotFound))
		handovers := []api.Handover{{}, n.handOver(1, 3, chain.ChainPaced, 1), {}}
		for epoch := range uint64(polledEpochCount) {
			handovers = append(handovers, n.handOver(epoch+3, epoch+4, chain.ChainPaced, 1))
		}
		config := n.newConfig("validator")
		follower := n.startFollower("follower", config)
		advanceTime(5 * time.Second)
		handovers[0], handovers[2] = n.handOver(1, 2, chain.ChainPaced, 2), n.signHandover(2, 3)
		advanceTime(scanInterval)
		for range 2 {
			follower.expectReply("/v1/handovers?after=0", api.HandoversReply{Handovers: handovers})
			follower.expectRounds(n, 2, 2)
			follower.expectReply("/v1/epochs/3/handover", handovers[2])
			follower.expectReply("/v1/beacon/latest", n.buildRound(3+polledEpochCount, 1))
			follower.stop()
			follower = n.startFollower("follower", config)
			advanceTime(time.Second)
		}
	})
}

func TestOldCommitteeAddsNoSuccessor(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(_ *testing.T, n *testNetwork) {
		n.startUpstream("validator", n.honest)
		const activeEpoch = lightclient.SuccessionWindow + 2
		n.handOver(1, 3, chain.ChainPaced, 0)
		for epoch := uint64(4); epoch <= activeEpoch; epoch++ {
			n.handOver(epoch-1, epoch, chain.ChainPaced, 0)
		}
		follower := n.startFollower("follower", n.newConfig("validator"))
		advanceTime(time.Second)
		n.handOver(1, 2, chain.ChainPaced, 1)
		round := n.signRounds(activeEpoch, 1)
		advanceTime(scanInterval + time.Second)
		follower.expectStatus("/v1/epochs/2/handover", http.StatusNotFound)
		follower.expectReply("/v1/beacon/latest", round)
		follower.expectConditions("")
	})
}

func TestOldCommitteeCannotMakeAnUpstreamInvalid(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(_ *testing.T, n *testNetwork) {
		n.startUpstream("validator", n.honest)
		const activeEpoch = lightclient.SuccessionWindow + 2
		var forged api.Handover
		for epoch := uint64(2); epoch <= activeEpoch; epoch++ {
			forged = n.handOver(epoch-1, epoch, chain.ChainPaced, 0)
		}
		follower := n.startFollower("follower", n.newConfig("validator"))
		advanceTime(time.Second)
		forged.PreviousEpoch, forged.BeaconPeriod = 1, clockPaced
		forged.Signature = beacon.Sign(deriveSecret(1), forged.SigningBytes())
		n.mutex.Lock()
		n.handovers = append(n.handovers, forged)
		n.mutex.Unlock()
		round := n.signRounds(activeEpoch, 1)
		advanceTime(2 * pollInterval)
		follower.expectReply("/v1/beacon/latest", round)
		follower.expectConditions("")
	})
}

func TestAbsenceAndLatestNeedASyncedUpstream(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
		round := n.signRounds(1, 2)
		stopUpstream := n.startUpstream("validator", n.honest)
		follower := n.startFollower("follower", n.newConfig("validator", "dead"))
		absentPaths := []string{"/v1/epochs/1/beacon/public/3", "/v1/epochs/2/handover", "/v1/epochs/2/beacon/public/1", "/v1/epochs/1/messages/1"}
		advanceTime(time.Second)
		for _, path := range absentPaths {
			follower.expectStatus(path, http.StatusNotFound)
		}
		follower.expectReply("/v1/beacon/latest", round)
		follower.expectConditions("upstream_unreachable:warning")

		stopUpstream()
		advanceTime(pollInterval)
		for _, path := range append(absentPaths, "/v1/beacon/latest", "/readyz", "/v1/epochs/1/beacon/health") {
			follower.expectStatus(path, http.StatusServiceUnavailable)
		}
		follower.expectRounds(n, 1, 2)
		follower.expectStatus("/livez", http.StatusOK)
		follower.expectConditions("upstream_unreachable:critical upstream_unreachable:critical")

		n.signRounds(1, 40)
		takeEvents := follower.recordEvents()
		n.startUpstream("validator", n.honest)
		advanceTime(3 * pollInterval)
		if eventCount := len(takeEvents()); eventCount != 40 {
			t.Errorf("%d events follow the outage, expected 40", eventCount)
		}
		metrics := follower.expectStatus("/metrics", http.StatusOK)
		for _, sample := range []string{"ready 1", "latest_round 42", "missing_rounds 0", "subscribers 1", `upstream_synced{upstream="2"} 0`} {
			if !strings.Contains(metrics+"\n", "tuvara_follower_"+sample+"\n") {
				t.Errorf("metrics lack %q", sample)
			}
		}
	})
}

func TestDueRoundIsNeverReportedAsAbsent(t *testing.T) {
	runNetworkTest(t, clockPaced, func(_ *testing.T, n *testNetwork) {
		advanceTime(6 * time.Second)
		round := n.signRounds(1, 4)
		n.startUpstream("denying", n.replaceRoutes("public/[23]$", http.NotFound))
		follower := n.startFollower("follower", n.newConfig("denying"))
		advanceTime(4 * time.Second)
		follower.expectReply("/v1/beacon/latest", round)
		advanceTime(time.Millisecond)
		for _, path := range []string{"/v1/epochs/1/beacon/public/2", "/v1/epochs/1/beacon/public/5", "/v1/epochs/1/beacon/health", "/v1/beacon/latest"} {
			follower.expectStatus(path, http.StatusServiceUnavailable)
		}
	})
}

func TestEndedEpochIsNotLatestWithoutTheHandover(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(_ *testing.T, n *testNetwork) {
		n.signRounds(1, 1)
		n.startUpstream("validator", n.honest)
		first, second := n.startFollower("first", n.newConfig("validator")), n.startFollower("second", n.newConfig("first"))
		advanceTime(time.Second)
		n.startEpoch(2, chain.ChainPaced)
		round := n.signRounds(2, 1)
		advanceTime(2 * (divergenceTimeout + 2*pollInterval))
		for _, follower := range []*testFollower{first, second} {
			follower.expectStatus("/v1/beacon/latest", http.StatusServiceUnavailable)
			follower.expectStatus("/v1/epochs/2/beacon/public/1", http.StatusServiceUnavailable)
			follower.expectConditions("upstream_diverged:critical")
		}
		n.signHandover(1, 2)
		advanceTime(3 * pollInterval)
		second.expectReply("/v1/beacon/latest", round)
	})
}

func TestStartWaitsForASlowerUpstream(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(_ *testing.T, n *testNetwork) {
		n.signRounds(1, 1)
		n.startUpstream("validator", n.honest)
		n.startUpstream("slow", http.HandlerFunc(withholdReply))
		follower := n.startFollower("follower", n.newConfig("validator", "slow"))
		advanceTime(startGracePeriod / 2)
		follower.expectStatus("/v1/beacon/latest", http.StatusServiceUnavailable)
		advanceTime(startGracePeriod / 2)
		follower.expectStatus("/v1/beacon/latest", http.StatusOK)
	})
}

func TestRoundsThatNoUpstreamHasBlockNoOthers(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
		n.signRounds(1, 40)
		n.startUpstream("validator", n.replaceRoutes(`public/[23]\d$`, http.NotFound))
		follower := n.startFollower("follower", n.newConfig("validator"))
		advanceTime(maxBackfillBackoff)
		if !strings.Contains(follower.expectStatus("/metrics", http.StatusOK), "tuvara_follower_missing_rounds 20\n") {
			t.Error("the metric of missing rounds differs from 20, the number that the upstream lacks")
		}
	})
}

func TestClientsCauseABoundedRequestRate(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
		var requestCount atomic.Int64
		n.startUpstream("validator", n.replaceRoutes("messages", func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			http.NotFound(writer, request)
		}))
		follower := n.startFollower("follower", n.newConfig("validator"))
		advanceTime(time.Second)
		var clients sync.WaitGroup
		for range 100 {
			clients.Go(func() { follower.expectStatus("/v1/epochs/1/messages/0", http.StatusNotFound) })
		}
		clients.Wait()
		for index := 1; index < maxFlights; index++ {
			follower.expectStatus(fmt.Sprint("/v1/epochs/1/messages/", index), http.StatusNotFound)
		}
		follower.expectStatus("/v1/epochs/1/messages/1000", http.StatusServiceUnavailable)
		if requestCount.Load() != maxFlights {
			t.Errorf("the upstream has %d requests, expected %d", requestCount.Load(), maxFlights)
		}
		advanceTime(failureLifetime)
		follower.expectStatus("/v1/epochs/1/messages/1000", http.StatusNotFound)
	})
}
