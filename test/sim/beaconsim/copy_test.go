package beaconsim

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// newBackfillWorld returns a world in which the first node is down, and has missed roundCount rounds that all others hold. It
// has a link to each of them.
func newBackfillWorld(t *testing.T, roundCount int) (w *world, returning *node) {
	t.Helper()
	w = newWorld(1, sim.Counters{}, 10)
	w.linkAllPairs(w.nodes)
	returning = w.nodes[0]
	returning.crash()
	w.startChainPacedEpoch(w.nodes[6:])
	for range roundCount / 100 {
		w.finalizeBlocks(100)
		require.NoError(t, w.run(5*time.Second))
	}
	return w, returning
}

// measureBackfillRate starts returning, and returns its rounds per second from its first round to its last.
func (w *world) measureBackfillRate(t *testing.T, returning *node, roundCount int) float64 {
	t.Helper()
	returning.start()
	hasRounds := func(count int) func() bool { return func() bool { return len(returning.served) >= count } }
	w.RunUntil(w.Now().Add(deliveryTimeout), hasRounds(1))
	startedAt := w.Now()
	if !w.RunUntil(w.Now().Add(repairTimeout), hasRounds(roundCount)) {
		t.Fatalf("the node has %d rounds, expected %d", len(returning.served), roundCount)
	}
	require.NoError(t, w.err)
	return float64(roundCount) / w.Now().Sub(startedAt).Seconds()
}

func TestBackfillCopiesHeldRoundsWithinThePeersBudgets(t *testing.T) {
	const roundCount, minRate = 6000, 500
	w, returning := newBackfillWorld(t, roundCount)
	signedCount := sumCounters(w.nodes[1:]).Signed
	clear(w.counters)
	rate := w.measureBackfillRate(t, returning, roundCount)
	t.Logf("%.0f rounds per second", rate)
	signedCount = sumCounters(w.nodes[1:]).Signed - signedCount
	if throttledCount := w.counters["honest sender throttled"]; rate < minRate || throttledCount > 0 || signedCount > 0 {
		t.Errorf("the rate is %.0f per second, with %d throttled senders and %d signatures; expected at least %d, 0 and 0",
			rate, throttledCount, signedCount, minRate)
	}
}

// The nearest third of the peers answers single requests correctly, so each becomes the source before an honest peer does.
func TestLyingSourcesCostOneBatchEach(t *testing.T) {
	const roundCount, minRate = 6000, 300
	for name, composeCopy := range map[string]func(beacon.Key) []beacon.Message{
		"silent":  func(beacon.Key) []beacon.Message { return nil },
		"invalid": func(key beacon.Key) []beacon.Message { return []beacon.Message{{Key: key, Kind: beacon.KindRound}} },
	} {
		t.Run(name, func(t *testing.T) {
			w, returning := newBackfillWorld(t, roundCount)
			liars := []*node{w.nodes[3], w.nodes[6], w.nodes[9]}
			for _, n := range liars {
				n.isMalicious = true
				n.answerRequest = func(request beacon.Message) (replies []beacon.Message) {
					if request.PrecedingCount == 0 {
						return []beacon.Message{{Key: request.Key, Kind: beacon.KindRound, Signature: computeSignature(request.Key, 0)}}
					}
					w.counters["batch requested from a liar"]++
					for offset := range request.PrecedingCount + 1 {
						replies = append(replies, composeCopy(beacon.Key{Epoch: request.Epoch, Round: request.Round - offset})...)
					}
					return replies
				}
			}
			rate := w.measureBackfillRate(t, returning, roundCount)
			invalidCount := returning.process.service.GetCounters().InvalidSignatures
			t.Logf("%.0f rounds per second, %d failed verifications, %d requests to liars", rate, invalidCount, w.counters["batch requested from a liar"])
			if rate < minRate || invalidCount > uint64(len(liars)) {
				t.Errorf("the rate is %.0f per second with %d failed verifications, expected at least %d and at most %d", rate, invalidCount, minRate, len(liars))
			}
			require.NoError(t, w.counters.RequireCoverage(1, "batch requested from a liar"))
		})
	}
}
