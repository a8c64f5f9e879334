package beaconservice

import "time"

const (
	// maxTimerInterval bounds how long a step of the wall clock goes unnoticed.
	maxTimerInterval = 10 * time.Second
	// writeQueueSize bounds the rounds that are served but not yet synced.
	writeQueueSize = 256

	// initialRequestDelay exceeds any round trip, so a healthy round sends no request. It doubles up to maxRequestDelay.
	initialRequestDelay = 500 * time.Millisecond
	maxRequestDelay     = 16 * time.Second
	// firstRequestFanout is the number of peers in a round's first request. Later requests go to all members.
	firstRequestFanout = 2

	// Backfill opens at most backfillWindow missed rounds, and reads at most backfillScanLimit, per backfillInterval.
	backfillWindow    = 4
	backfillScanLimit = 4096
	backfillInterval  = time.Second

	// peerFrameRate, per second, is above the sum of an honest peer's live, backfill and client traffic.
	peerFrameRate  = 64
	peerFrameBurst = 256
	// replySigningRate, per second, bounds the partial signatures computed only to answer peers' requests.
	replySigningRate  = 20
	replySigningBurst = 64
	// clientFetchRate, per second, bounds the missed rounds that API clients make this node fetch.
	clientFetchRate  = 10
	clientFetchBurst = 32

	// earlyRequestTolerance is how long before a round's time a request waits instead of failing. It covers a client's
	// clock error and the fraction of a second that genesis_time omits.
	earlyRequestTolerance = time.Second
	// roundWaitTimeout bounds the wait for a round that is due.
	roundWaitTimeout = 10 * time.Second
	// latestWaitTimeout is how long Latest waits for the current round before it returns an older one.
	latestWaitTimeout = time.Second
)
