package follower

import (
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
)

// repeatText sends prefix, and then text after each delay, until the client disconnects.
func repeatText(prefix, text string, delay time.Duration, byteCount *atomic.Int64) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		for _, err := io.WriteString(writer, prefix); err == nil && (delay == 0 || sleep(request.Context(), delay, nil)); {
			_, _ = io.WriteString(writer, text)
			err = http.NewResponseController(writer).Flush()
			byteCount.Add(int64(len(text)))
		}
	}
}

func listFaultyUpstreams() map[string]func(*testNetwork) http.Handler {
	upstreams := map[string]func(*testNetwork) http.Handler{}
	for name, value := range map[string]any{
		"signature": beacon.Sign(deriveSecret(9), beacon.RoundMessage(1)), "randomness": chain.Hash{9}, "round": 2, "epoch": 2, "previous_epoch": 0,
		"time": time.Unix(9, 0), "epoch_start": time.Unix(1e9, 0), "beacon_period": "9s", "ceremony_id": chain.Hash{9}, "message_hash": chain.Hash{9},
		"group_key": chain.Point(deriveSecret(9).PublicShare()), "index": 9, "beaconID": "other-2", "period": 9, "genesis_time": 9, "hash": chain.Hash{9},
	} {
		upstreams["wrong "+name] = func(n *testNetwork) http.Handler { return n.replaceField(name, value) }
	}
	replies := map[string]http.HandlerFunc{
		"silent": withholdReply, "404": http.NotFound,
		"410": func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, `{"error":"injected"}`, http.StatusGone)
		},
		"null":     func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "null") },
		"dripping": repeatText("", " ", time.Second, new(atomic.Int64)),
	}
	for name, reply := range replies {
		upstreams[name] = func(n *testNetwork) http.Handler { return n.replaceRoutes("", reply) }
		upstreams[name+" except polls"] = func(n *testNetwork) http.Handler { return n.replaceRoutes(`events|public/\d|messages`, reply) }
	}
	return upstreams
}

// Each reply and event must be right or an error with the faulty upstream alone, and right once an honest one is up too.
func TestFaultyUpstreamCausesNoWrongReplyAndNoDelay(t *testing.T) {
	for name, newFaultyUpstream := range listFaultyUpstreams() {
		t.Run(name, func(t *testing.T) {
			runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
				const period = chain.BeaconPeriod(time.Hour)
				n.signRounds(1, 3)
				oldMessage := n.signMessage(1, 1)
				n.startUpstream("faulty", newFaultyUpstream(n))
				follower := n.startFollower("follower", n.newConfig("faulty", "honest"))
				takeEvents := follower.recordEvents()
				advanceTime(time.Second)
				handover, message := n.handOver(1, 2, period, 1), n.signMessage(2, 1)
				info, _ := n.GetBeaconInfo(2)
				round, _ := n.GetBeaconRound(t.Context(), 1, 1)
				expectedReplies := map[string]any{"/v1/epochs/2/handover": handover, "/v1/epochs/1/messages/1": oldMessage,
					"/v1/epochs/2/messages/1": message, "/v1/epochs/2/beacon/info": info, "/v1/epochs/1/beacon/public/1": round}
				advanceTime(3 * time.Second)
				for path, expected := range expectedReplies {
					if statusCode, body := follower.getReply(path); statusCode == http.StatusOK {
						follower.expectReply(path, expected)
					} else if (statusCode != http.StatusNotFound && statusCode != http.StatusServiceUnavailable) || strings.Contains(body, "injected") {
						t.Errorf("%s: reply is %d %s, expected 404 or 503 in the follower's own text", path, statusCode, body)
					}
				}

				n.startUpstream("honest", n.honest)
				advanceTime(2 * pollInterval)
				requestedAt := time.Now()
				for path, expected := range expectedReplies {
					follower.expectReply(path, expected)
				}
				follower.expectRounds(n, 1, 3)
				if elapsed := time.Since(requestedAt); elapsed > 2*hedgeDelay {
					t.Errorf("the replies took %s, expected at most %s", elapsed, 2*hedgeDelay)
				}
				latest := n.signRounds(2, 1)
				advanceTime(0)
				follower.expectReply("/v1/beacon/latest", latest)
				for _, event := range takeEvents() {
					isRight := reflect.DeepEqual(event.Handover, &handover) || (event.Round != nil && *event.Round == n.buildRound(event.Round.Epoch, event.Round.Round)) ||
						(event.Message != nil && (*event.Message == message || *event.Message == oldMessage))
					if !isRight {
						t.Errorf("event %+v differs from the chain's", event)
					}
				}
			})
		})
	}
}

func TestWrongTrustedKeyIsReported(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(_ *testing.T, n *testNetwork) {
		n.signRounds(1, 1)
		n.startUpstream("validator", n.honest)
		config := n.newConfig("validator")
		config.TrustedKey.GroupKey = deriveSecret(9).PublicShare()
		follower := n.startFollower("follower", config)
		advanceTime(time.Second)
		follower.expectStatus("/v1/epochs/1/beacon/public/1", http.StatusServiceUnavailable)
		follower.expectConditions("upstream_invalid:critical")
	})
}

func TestHandoverHasNoTimeZoneOfTheUpstream(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(_ *testing.T, n *testNetwork) {
		handover := n.handOver(1, 2, chain.ChainPaced, 1)
		n.startUpstream("validator", n.replaceField("epoch_start", handover.EpochStart.In(time.FixedZone("", 3600))))
		follower := n.startFollower("follower", n.newConfig("validator"))
		advanceTime(time.Second)
		follower.expectReply("/v1/epochs/2/handover", handover)
	})
}

func TestEndlessRepliesAreReadAtABoundedRate(t *testing.T) {
	for name, text := range map[string]string{"one line": "x", "comments": ":\n", "untrusted rounds": `data: {"round":{"epoch":9}}` + "\n"} {
		t.Run(name, func(t *testing.T) {
			runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
				const seconds = 4
				var byteCount atomic.Int64
				n.startUpstream("endless", repeatText("", strings.Repeat(text, 1000), 0, &byteCount))
				n.startUpstream("honest", n.honest)
				follower := n.startFollower("follower", n.newConfig("endless", "honest"))
				advanceTime(seconds * time.Second)
				if limit := int64(3*maxListSize + seconds*maxByteRate); byteCount.Load() > limit {
					t.Errorf("the follower has read %d bytes, expected at most %d", byteCount.Load(), limit)
				}
				round := n.signRounds(1, 1)
				advanceTime(0)
				follower.expectReply("/v1/beacon/latest", round)
			})
		})
	}
}

func TestRedirectIsNotFollowed(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
		n.startUpstream("other", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the follower has followed a redirect") }))
		n.startUpstream("redirecting", http.RedirectHandler("http://other/", http.StatusTemporaryRedirect))
		follower := n.startFollower("follower", n.newConfig("redirecting"))
		advanceTime(time.Second)
		follower.expectConditions("upstream_unreachable:critical")
	})
}

func TestSilentEventStreamIsReplaced(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(t *testing.T, n *testNetwork) {
		var streamCount atomic.Int64
		n.startUpstream("validator", n.replaceRoutes("events", func(writer http.ResponseWriter, request *http.Request) {
			if streamCount.Add(1) > 1 {
				n.honest.ServeHTTP(writer, request)
				return
			}
			_ = http.NewResponseController(writer).Flush()
			withholdReply(writer, request)
		}))
		follower := n.startFollower("follower", n.newConfig("validator"))
		advanceTime(time.Second)
		round := n.signRounds(1, 1)
		advanceTime(pollInterval)
		follower.expectReply("/v1/beacon/latest", round)
		advanceTime(3 * readIdleTimeout)
		takeEvents := follower.recordEvents()
		n.signMessage(1, 1)
		if received := takeEvents(); len(received) != 1 || received[0].Kind != api.EventMessage || streamCount.Load() != 2 {
			t.Errorf("%d streams delivered %+v, expected 2 streams and the message", streamCount.Load(), received)
		}
	})
}

func TestUpstreamIsNotSyncedWhileItsPollIsOverdue(t *testing.T) {
	runNetworkTest(t, chain.ChainPaced, func(_ *testing.T, n *testNetwork) {
		n.signRounds(1, 1)
		var delay atomic.Int64
		n.startUpstream("slow", n.replaceRoutes("", func(writer http.ResponseWriter, request *http.Request) {
			sleep(request.Context(), time.Duration(delay.Load()), nil)
			n.honest.ServeHTTP(writer, request)
		}))
		follower := n.startFollower("follower", n.newConfig("slow"))
		advanceTime(time.Second)
		follower.expectStatus("/v1/beacon/latest", http.StatusOK)
		delay.Store(int64(requestTimeout - time.Second))
		advanceTime(syncLifetime + time.Second)
		follower.expectStatus("/v1/beacon/latest", http.StatusServiceUnavailable)
		follower.expectConditions("upstream_overdue:critical")
	})
}
