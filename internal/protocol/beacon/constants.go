package beacon

import "time"

// Production. journal/beacon-dissemination.md compares other values.
const (
	// With a third of the members connected but silent, all collectors of one round in 27 are silent. The reserve
	// collectors get the partial signatures after requestDelay.
	collectorCount        = 3
	reserveCollectorCount = 9

	// maxTimerInterval bounds how long a step of the wall clock goes unnoticed.
	maxTimerInterval = 10 * time.Second
	// medianPollInterval bounds the wait for a change of the peers' clocks while they hold back a signature.
	medianPollInterval = time.Second
)

// Requests.
const (
	// requestDelay exceeds the time in which pushes reach almost all nodes across regions, so a healthy round causes
	// few requests. The delay doubles with each attempt, and so does the number of links.
	requestDelay    = 500 * time.Millisecond
	maxRequestDelay = 5 * time.Minute
	// The first attempt asks this many links and members.
	firstLinkCount   = 4
	firstMemberCount = 2
	// From this attempt on, the peers probably lack the round: backfill only probes, and a member dials the others.
	firstProbeAttempt = 2

	// Backfill requests backfillWindowSize missed rounds per backfillInterval, over all epochs.
	backfillWindowSize = 8
	backfillInterval   = 250 * time.Millisecond

	// FetchTimeout is how long a round is requested for a client.
	FetchTimeout  = 10 * time.Second
	maxFetchCount = 32
	// A round after an epoch's end rarely exists, so its fetch lasts the whole FetchTimeout.
	maxUnscheduledFetchCount = maxFetchCount / 2
	// A client's fetch asks all members after at most this delay since the last unanswered request to them.
	maxFetchMemberDelay = 4 * time.Second
)

// Limits of one peer.
const (
	// A peer has a request or an unverified round pending in at most maxPeerSlots past rounds, for slotTimeout each.
	maxPeerSlots  = 64
	slotTimeout   = 4 * time.Second
	sweepInterval = time.Second

	requestCost = 50 * time.Microsecond
	signingCost = 2 * time.Millisecond
	// Honest peers send a few early or repeated signatures per round, and never an invalid one.
	unusedSignatureCost  = 200 * time.Microsecond
	invalidSignatureCost = 100 * time.Millisecond
)
