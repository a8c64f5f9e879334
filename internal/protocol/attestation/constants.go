package attestation

import "time"

// Limits of the chain's messages, per epoch.
const (
	// MaxUnsignedMessages bounds the releases that wait for their signature.
	MaxUnsignedMessages = 1024
	// MaxEpochMessages bounds the memory and the disk space: 6 MiB and about 80 MiB.
	MaxEpochMessages = 1 << 18
)

// Production. journal/attestations.md has the measurements.
const (
	// The first attempt has as many collectors as a round. Each further one has collectorGrowth times as many, up to all members.
	firstCollectorCount = 3
	collectorGrowth     = 4
	// The delay between two attempts doubles. The first exceeds two wide-area hops and a commit.
	retryDelay    = 500 * time.Millisecond
	maxRetryDelay = 2 * time.Minute
	// Each retry also asks retryLinkCount gossip links.
	retryLinkCount = 2
	// From this attempt on, a member obtains a share that it has deferred, which costs one burn per dealing.
	shareRequestAttempt = 4
	// The retries of all messages together send one frame, or retryFrameSize bytes, per retryFrameInterval.
	retryFrameInterval = 4 * time.Millisecond
	retryFrameSize     = 2 << 10
	// maxMeshHold is how long a replaced committee stays connected for its handover. Later attempts dial their collectors.
	maxMeshHold = 10 * time.Second

	// Jobs take at most one part in cpuShareDivisor of one core's time, so that rounds and burns keep the rest.
	cpuShareDivisor = 4
	// With maxJobDuration, a pause of the process does not count as work.
	maxJobDuration = 250 * time.Millisecond
	// burstDuration is how much of either rate may be used at once.
	burstDuration = time.Second
)

// Synchronization.
const (
	// Each comparisonInterval, a node lists its last comparedKeyCount keys of each kind to one link.
	comparisonInterval = 8 * time.Second
	comparedKeyCount   = 32
	// The delay between two sweeps doubles while they find nothing.
	sweepDelay    = 2 * time.Second
	maxSweepDelay = 10 * time.Minute
	// idlePageInterval follows a page that brought little.
	idlePageInterval = 250 * time.Millisecond
	pageTimeout      = 2 * time.Second

	// A handover to an epoch that has not started here may pass over maxPassedEpochCount that have, but were never adopted.
	maxPassedEpochCount = 16

	maxInventoryCount = 2
	maxInventorySize  = 1024
	maxReplySize      = 64
)

// Limits of one peer.
const (
	// maxEarlyCount partial signatures wait for this node's own release or start.
	maxEarlyCount = 128
	// maxCandidateCount group signatures wait for their verification, in each of the two queues.
	maxCandidateCount = 4 * maxReplySize

	inventoryCost        = 100 * time.Microsecond
	readCost             = 20 * time.Microsecond
	unusedSignatureCost  = 200 * time.Microsecond
	invalidSignatureCost = 100 * time.Millisecond
)
