package beacon

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// copyState copies an epoch's missed rounds in batches from one gossip link, which has just supplied one of them.
//
// A backfill window asks several links for each round, and then has the members produce it, so it must stay small. A batch
// asks one link and causes no signature. Its size doubles for as long as that link delivers whole batches in time. The windows
// continue beside it, so a source that lies or stalls leaves their rate, and the next round of theirs selects a new source.
type copyState struct {
	// batchSize is 0 while there is no source.
	batchSize uint64
	source    Route
	// batch holds the requested rounds that are still missing, in descending order.
	batch []uint64
	// The next batch is below cursor, so it moves away from the ascending windows.
	cursor uint64
	// The batch must arrive by expiresAt.
	expiresAt time.Duration
}

// offerSource is called when a link has supplied a round that backfill has asked for.
func (s *copyState) offerSource(source Route, round uint64) {
	if s.batchSize == 0 && !source.IsMesh {
		*s = copyState{batchSize: backfillWindowSize, source: source, cursor: round}
	}
}

// copier owns each copyState. It runs one batch at a time over all epochs, which bounds the load on any peer.
type copier struct {
	now    *timing.Instant
	outbox *outbox
	load   *loadLimiter
	// nextBatchAt limits the requests to maxCopyRate.
	nextBatchAt time.Duration
}

// advanceCopies follows advanceBackfills, which sets each backfill's end. Later epochs go first.
func (c *copier) advanceCopies(epochs []*epochState) {
	isRunning := false
	for _, e := range epochs {
		c.checkBatch(e)
		isRunning = isRunning || len(e.copying.batch) > 0
	}
	for _, e := range slices.Backward(epochs) {
		switch {
		case isRunning || e.copying.batchSize == 0:
		case c.now.Monotonic < c.nextBatchAt:
			c.outbox.WakeAt.ArmBy(c.nextBatchAt)
		default:
			c.requestBatch(e)
			isRunning = len(e.copying.batch) > 0
		}
	}
}

// checkBatch drops a source that has not sent its whole batch in time. The wait for this node's CPU does not count.
func (c *copier) checkBatch(e *epochState) {
	state := &e.copying
	state.batch = slices.DeleteFunc(state.batch, e.Rounds.Contains)
	hasArrived := func(round uint64) bool { return e.pending[round] != nil && e.pending[round].mayComplete() }
	switch {
	case len(state.batch) == 0:
	case c.now.Monotonic < state.expiresAt:
		c.outbox.WakeAt.ArmBy(state.expiresAt)
	case !slices.ContainsFunc(state.batch, hasArrived):
		*state = copyState{}
	}
}

func (c *copier) requestBatch(e *epochState) {
	state := &e.copying
	state.batchSize = min(2*state.batchSize, maxCopyBatchSize)
	state.batch = e.Rounds.listLastMissing(min(state.cursor-1, e.backfill.end), state.batchSize)
	if len(state.batch) == 0 {
		state.batch = e.Rounds.listLastMissing(e.backfill.end, state.batchSize)
	}
	if len(state.batch) == 0 || e.excluded[state.source.Peer] {
		*state = copyState{}
		return
	}
	state.cursor = state.batch[len(state.batch)-1]
	var requests []Message
	for index, round := range state.batch {
		e.openRound(round, c.now.Monotonic).isRequested = true
		if index > 0 && state.batch[index-1] == round+1 {
			requests[len(requests)-1].PrecedingCount++
		} else {
			requests = append(requests, Message{Key: Key{e.Number, round}, Kind: KindRequest})
		}
	}
	for _, request := range requests {
		c.outbox.counters.Requests++
		c.outbox.sendMessage([]Route{state.source}, request)
	}
	duration := time.Duration(len(state.batch)) * time.Second / maxCopyRate
	c.nextBatchAt = c.now.Monotonic + duration
	state.expiresAt = c.nextBatchAt + c.load.scaleTimeout(retryDelay)
	c.outbox.WakeAt.ArmBy(state.expiresAt)
}

// sendPrecedingRounds replies to the part of a request that asks only for copies.
func (c *copier) sendPrecedingRounds(e *epochState, from Route, request Message) {
	c.outbox.chargePeer(from.Peer, time.Duration(request.PrecedingCount)*readCost)
	for offset := range request.PrecedingCount {
		if round := request.Round - 1 - offset; e.Rounds.Contains(round) {
			c.outbox.sendStoredRound(from, Key{e.Number, round})
		}
	}
}
