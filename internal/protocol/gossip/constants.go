package gossip

import "time"

// Links.
const (
	// randomLinkCount is the number of outbound links beside the one to the parent. With a third of the validators
	// silent, 3 leaves about two of 2,000 nodes without an honest neighbour; see journal/gossip-links.md.
	randomLinkCount = 7
	// maxAuxiliaryLinks bounds the outbound links to seeds and to peers that were unreachable.
	maxAuxiliaryLinks = 1
	maxInboundLinks   = 23
	// MaxLinkCount bounds the open gossip connections of a node.
	MaxLinkCount = randomLinkCount + 1 + maxAuxiliaryLinks + maxInboundLinks
	// maxInboundLinksPerPeer is 2, so that two instances of one identity do not evict each other in a loop.
	maxInboundLinksPerPeer = 2
	referralCount          = 16
	meanRotationInterval   = 10 * time.Minute

	maxPendingDials = 24
	// dialHedgeDelay is the time after which an unanswered dial no longer prevents another one for the same purpose.
	dialHedgeDelay     = 2 * time.Second
	initialDialBackoff = 20 * time.Millisecond
	maxDialBackoff     = 5 * time.Second
	// maxQueuedRedials is the number of failed peers that are remembered for redial.
	maxQueuedRedials = 4
)

// Push tree.
const (
	// parentRankDivisor places the parent of rank r in [r/8, r/4], which gives an inner node 5.5 children on average.
	// A higher value makes the tree shallower and concentrates the sends on fewer nodes.
	parentRankDivisor = 8
	// parentCandidateCount candidates are dialed at once. The first handshake wins, which prefers a nearby parent.
	parentCandidateCount = 3
	// maxBusyParentAttempts ends the search for an idle parent in a network in which most nodes are busy.
	maxBusyParentAttempts = 4
	// A parent is replaced if, over parentObservationTime, at least minRepairsForReplacement records were fetched from
	// other peers, and these were over repairRatioForReplacement times as many as the parent delivered. The time
	// exceeds the burst of fetches after a heal, which says nothing about the parent.
	parentObservationTime     = 3 * time.Second
	minRepairsForReplacement  = 4
	repairRatioForReplacement = 4
)

// Dissemination and repair.
const (
	// A node pushes at most once per pushInterval after a burst; above that rate, records share packets.
	pushInterval = 40 * time.Millisecond
	pushBurst    = 12
	// A validator's record changes at most once per changeInterval after a burst.
	changeInterval = 200 * time.Millisecond
	changeBurst    = 12

	// announceInterval is the period in which one link outside the tree gets stamps and each batching link gets records.
	announceInterval = time.Second
	// announceLag keeps stamps from overtaking the push, which would cause redundant fetches.
	announceLag = time.Second
	// repairAnnounceDelay batches the stamps of records that the tree did not deliver.
	repairAnnounceDelay = 200 * time.Millisecond
	maxChangeLogLength  = 4096
	// maxPushedRepairs is the largest fetch that is pushed on. Larger ones are catch-up, which neighbours rarely need.
	maxPushedRepairs = 8

	fetchTimeout = 2 * time.Second
	// meanSyncInterval is the period of anti-entropy, of the liveness check and of redials. Most idle bytes are its.
	meanSyncInterval = 8 * time.Second
)

// Group commit.
const (
	// The pause after a commit equals its duration, within these bounds, so that gossip leaves half of a
	// slow disk to the ceremony.
	minCommitPause = time.Second
	maxCommitPause = 5 * time.Second
)

// Duplicate instances.
const (
	probeRoundTimeout    = 12 * time.Second
	ProbePeerCount       = 3
	standbyProbeInterval = 4 * time.Second
	// standbyFailedRoundLimit is the number of consecutive unanswered rounds that end standby. It is above 1, so that a
	// quick restart of the active instance causes no failover.
	standbyFailedRoundLimit = 2
	initialOutbidBackoff    = 2 * time.Second
	maxOutbidBackoff        = 10 * time.Minute
	proofDomain             = "tuvara/process-proof/v1"
)

// Limits of one frame. Records of the maximum size and all other lists together fit in the transport's limit.
const (
	maxFramePushed   = 32
	maxFrameFetched  = 64
	maxFrameStamps   = 512
	maxFrameRequests = 512
	maxFrameDigests  = 256
	maxFrameEpochs   = 32
)
