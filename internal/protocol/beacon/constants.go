package beacon

import "time"

// Production. journal/beacon-dissemination.md and journal/beacon-chain-paced.md compare other values.
const (
	// currentRoundCount is the number of newest due rounds whose work has the highest priority. In a chain-paced epoch
	// each of them also has its own timers, and so has each of up to maxBurstSize rounds that are released at once.
	currentRoundCount = 64
	maxBurstSize      = 256
	// maxCurrentRoundCount bounds the missing rounds of one epoch that keep their timers when later rounds become due.
	maxCurrentRoundCount = 2 * maxBurstSize

	// With a third of the weight connected but silent, all collectors of one round in 27 are silent.
	collectorCount        = 3
	reserveCollectorCount = 9
	// The regional collectors are among the first collectorCandidateCount members in a round's order. A region with a third
	// of the weight has fewer than two of those in one round of 1,300.
	collectorCandidateCount = 24
	// Two round trips that differ by at most regionRoundTrip count as the same distance.
	regionRoundTrip = 30 * time.Millisecond
	// A node pushes a current round on shortcutCount gossip links besides those of the tree.
	shortcutCount = 2
	// reserveDelay exceeds the longest round trip between regions, after which a running collector has replied.
	reserveDelay = 250 * time.Millisecond

	// maxTimerInterval bounds how long a step of the wall clock goes unnoticed.
	maxTimerInterval = 10 * time.Second
	// clockPollInterval bounds the wait for a change of the peers' clocks while they hold back a signature.
	clockPollInterval = time.Second
)

// Requests.
const (
	// pushTimeout is the time in which pushes reach almost all nodes across regions, so a healthy round causes few
	// requests.
	pushTimeout = 350 * time.Millisecond
	// maxTimerRestart bounds how long pushes of earlier rounds postpone the timers of a round.
	maxTimerRestart = 2 * time.Second
	// The delay between two attempts doubles, and so does the number of links.
	retryDelay    = 500 * time.Millisecond
	maxRetryDelay = 5 * time.Minute
	// The first attempt asks this many links and members.
	firstLinkCount   = 4
	firstMemberCount = 2
	// From this attempt on, the peers probably lack the round: backfill only probes, and members are dialed or reached
	// through proxies.
	firstProbeAttempt = 2

	// Gossip links proxy partial signatures from linkProxyDelay after a round became due. A stall probes with every
	// linkProbeInterval-th chain-paced round, or one clock-paced round per linkProbePeriod. For linkProxyDuration after a
	// success, all stalled rounds are proxied.
	linkProbePeriod   = 6 * time.Second
	linkProxyDelay    = 3 * time.Second
	linkProbeInterval = 32
	linkProxyDuration = 30 * time.Second
	// gapWindowSize rounds without timers are proxied at a time. gapForwardDelay lets their subscriptions arrive together.
	gapWindowSize   = 16
	gapForwardDelay = 100 * time.Millisecond

	// Backfill requests backfillWindowSize missed rounds per backfillInterval, over all epochs.
	backfillWindowSize = 8
	backfillInterval   = 250 * time.Millisecond
	// A link that holds the missed rounds is asked for up to maxCopyBatchSize at once, and for maxCopyRate per second.
	maxCopyBatchSize = 512
	maxCopyRate      = 800
	// One verification of maxVerifiedCount rounds takes about 15 ms, and a third of the time of separate ones.
	maxVerifiedCount = 32
	// A chain-paced epoch that lacks more rounds than this has had a mistaken release. Backfill then only copies the
	// rounds that peers hold. The value is three days of blocks at one per second.
	maxProducedBackfill = 1 << 18

	// highestRoundInterval is the time between two comparisons of an epoch's highest round, each with one link. It
	// doubles after the epoch has retired.
	highestRoundInterval = 2 * time.Second
	// In each highestRoundInterval, sampledConnectionCount new mesh connections are asked for all that an epoch lacks.
	sampledConnectionCount = 8
	// catchUpDuration covers the comparison on a new link, and the verification of its replies, also on a busy node.
	catchUpDuration = 2 * time.Second
	// A stalled backfill compares maxComparedGapCount gaps with all links per gapScanInterval.
	maxComparedGapCount = 16
	gapScanInterval     = 500 * time.Millisecond

	// FetchTimeout is how long a round is requested for a client.
	FetchTimeout  = 10 * time.Second
	maxFetchCount = 32
	// Fetches for peers, and those of rounds after an epoch's end, which rarely exist, leave room for the others.
	maxOptionalFetchCount = maxFetchCount / 2
	// A fetch asks all members after at most this delay since the last unanswered request to them.
	maxFetchMemberDelay = 4 * time.Second
)

// Overload. journal/bugs/record-1-beacon-overload.md compares other values.
const (
	// normalLag exceeds the duration of a signature or a verification on a slow core that is otherwise idle.
	normalLag = 5 * time.Millisecond
	// shareCost exceeds what each further share adds to that duration.
	shareCost = 400 * time.Microsecond
	// With maxLagSample, one pause does not pass for a lasting overload.
	maxLagSample   = 200 * time.Millisecond
	lagSampleCount = 8
	maxSlowdown    = 12
	// maxFallbackFrameRate is in frames per second and priority. It is divided by the cube of the slowdown.
	maxFallbackFrameRate = 4096
	// reserveFrameWeight also counts a partial signature's part of the aggregation and the push that it causes.
	reserveFrameWeight = 3
	// maxFallbackWait bounds how long one request to all members postpones the next fallback, except in backfill.
	maxFallbackWait = 8 * time.Second
)

// Short-lived connections.
const (
	// LeaseDuration is how long each of Output.Dials lasts.
	LeaseDuration = 8 * time.Second
	// Each dialInterval, the leases are renewed and redialCount members that were not reached are dialed again.
	dialInterval = 2 * time.Second
	redialCount  = 2
	// connectionDuration lets few peers confirm this node's clock, which takes timing.RedialTime.
	connectionDuration = 24 * time.Second
)

// Limits of one peer.
const (
	// A peer occupies at most maxPeerSlots slots of one class, for slotTimeout each.
	maxPeerSlots  = 64
	slotTimeout   = 4 * time.Second
	sweepInterval = time.Second

	requestCost = 50 * time.Microsecond
	// readCost applies to each further round of a request.
	readCost    = 20 * time.Microsecond
	signingCost = 2 * time.Millisecond
	// productionCost covers the requests to all members and the aggregation.
	productionCost = 10 * time.Millisecond
	// Honest peers send a few early or repeated signatures per round, and never an invalid one.
	unusedSignatureCost  = 200 * time.Microsecond
	invalidSignatureCost = 100 * time.Millisecond
)

// A productionLimiter uses about a third of this node's own budget at a peer, and half of its share of the peer's reserve.
const (
	productionBurst = 24
	// The rates are rounds per second: of each member, and of all members together.
	memberProductionRate    = 0.5
	committeeProductionRate = 25
)
