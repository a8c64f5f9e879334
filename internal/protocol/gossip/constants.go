package gossip

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
)

// Links.
const (
	// randomLinkCount is the number of outbound links beside the one to the parent. With a third of the validators
	// silent, 3 leaves about two of 2,000 nodes without an honest neighbour; see journal/gossip-links.md.
	randomLinkCount = 7
	// maxAuxiliaryLinks bounds the outbound links to seeds and to peers that were unreachable.
	maxAuxiliaryLinks = 1
	maxInboundLinks   = 23
	// rendezvousPeerCount links lead to the peers at which the processes of a validator meet. They use free inbound slots.
	rendezvousPeerCount = 3
	// MaxLinkCount bounds the open gossip connections of a node.
	MaxLinkCount = randomLinkCount + 1 + maxAuxiliaryLinks + maxInboundLinks
	// maxInboundLinksPerPeer lets an active process, a spare and two processes in standby meet at their rendezvous peers.
	maxInboundLinksPerPeer = 4
	// maxInboundLinksPerProcess leaves a slot for a redial beside a link whose failure this end has not noticed.
	maxInboundLinksPerProcess = 2
	referralCount             = 16
	meanRotationInterval      = 10 * time.Minute
	// assignedPeerCount is above randomLinkCount, so that a node has enough assigned peers that are up, and below
	// maxInboundLinks, so that a node has a slot for each assigned dialer.
	assignedPeerCount = 16
	// One in unassignedDialDivisor random dials ignores the assignment.
	unassignedDialDivisor = 3
	// A validator evicts another one's link at most once per evictionInterval after a burst.
	evictionInterval = 10 * time.Minute
	evictionBurst    = 3

	// A node dials only fillingLinkCount links while its table grows by minTableGrowth records per tableGrowthTimeout.
	fillingLinkCount   = 3
	minTableGrowth     = 128
	tableGrowthTimeout = 2 * meanTickInterval
	// Unanswered requests of a filling node take at most 16 KB per second and link, plus half the size of the gained records.
	unansweredKeyPause  = 500 * time.Microsecond
	keysPerGainedRecord = 8

	// LagFactor times the lag extends the timeouts of dials and replies, which take several steps at both ends.
	LagFactor = 8

	// maxPendingDials dials exclude another one. For a seed only the dials of seeds count, because the others can all
	// be waiting for stale addresses.
	maxPendingDials = 24
	// dialHedgeDelay is the time after which an unanswered dial no longer prevents another one for the same purpose.
	dialHedgeDelay = 2 * time.Second
	// seedHedgeDelay exceeds a handshake between regions, so that a joiner whose first seed is live dials no other.
	seedHedgeDelay     = time.Second
	initialDialBackoff = 20 * time.Millisecond
	maxDialBackoff     = 5 * time.Second
	// maxQueuedRedials is the number of failed peers that are remembered for redial.
	maxQueuedRedials = 4
	// A node that cannot count on honest inbound links dials a new random peer every meanSampleInterval. That is one
	// that peers do not reach, or one whose slots are all held by assigned dialers, which takes chosen IDs.
	meanSampleInterval = 12 * time.Second

	// A peer that closed an outbound link on purpose is not dialed for a time that doubles up to maxRefusalBackoff.
	maxRefusalBackoff = 4 * time.Minute
	// More than one refusal per refusalInterval, after a burst, shows a shortage of inbound slots. It lasts until
	// shortageDuration after the last refusal, or until the node has all its links.
	refusalInterval  = 5 * time.Minute
	refusalBurst     = 2
	shortageDuration = 10 * time.Minute
	// shortageDialInterval is then the least time between dials of unassigned peers.
	shortageDialInterval = 2 * meanTickInterval
	// If fewer than one in fewListenersDivisor validators accept connections, no assignment protects an optional link.
	fewListenersDivisor = 4
	// dialHistoryLength results show too few listeners with probability 0.001 if half of the validators answer.
	dialHistoryLength = 32
)

// Push tree.
const (
	// parentRankDivisor places the parent of rank r in [r/8, r/4], which gives an inner node 5.5 children on average.
	// A higher value makes the tree shallower and concentrates the sends on fewer nodes.
	parentRankDivisor = 8
	// parentCandidateCount candidates are dialed at once. The first handshake wins, which prefers a nearby parent.
	parentCandidateCount = 3
	// maxBusyParentAttempts ends the search for an idle parent in a network in which most nodes are busy.
	maxBusyParentAttempts = 12
	// A node with a higher lag keeps its parent: its own overload explains late records.
	maxParentSearchLag = time.Second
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
	// fetchWindowSize records of the usual size are half of the backlog at which a peer ignores requests.
	fetchWindowSize = 512
	// maxOffersPerItem times the number of items bounds the queued offers of a link. Anti-entropy repeats the others.
	maxOffersPerItem = 2
	// meanTickInterval is the period of anti-entropy, of the liveness check and of redials. Most idle bytes are its.
	meanTickInterval = 8 * time.Second
	// defaultReplyTimeout is the shortest tick interval. A node that follows its IP waits less for a pong, because a
	// missing one is the first sign of a change.
	defaultReplyTimeout     = 6 * time.Second
	autoAddressReplyTimeout = 3 * time.Second

	// A quiet node gets stamps on a link once per quietAnnounceInterval, which replaces the link's heartbeat.
	// quietAnnounceLag exceeds a tick interval, after which its parent has delivered the records. The sum of both and of
	// busyCommitPause is the delay of a record that the parent withholds, and must stay below the 60 s of G7.
	quietAnnounceInterval = 24 * time.Second
	quietAnnounceLag      = 11 * time.Second
	// quietSuspension is the time for which a node takes part in repair after its parent has omitted a record.
	quietSuspension = 30 * time.Second
	// A node becomes quiet only with minIdleLinks idle peers: a parent, and one whose stamps check it.
	minIdleLinks = 2
	// With fewer than minAnnouncingLinks peers that send it stamps, a node also runs anti-entropy with quiet peers.
	minAnnouncingLinks = 4
	minBusyDuration    = time.Second
)

// Group commit.
const (
	// The pause after a commit equals its duration, within these bounds, so that gossip leaves half of a
	// slow disk to the ceremony.
	minCommitPause = time.Second
	maxCommitPause = 5 * time.Second
	// busyCommitPause is the longest tick interval, so a quiet node commits only when its parent's batch arrives.
	busyCommitPause = 10 * time.Second
)

// Probes.
const (
	// maxProbesPerLink covers two probe cycles, a reachability check and all candidate addresses at once.
	// A probe ends with its link, so no pool is shared between validators.
	maxProbesPerLink = 3 + addressvote.MaxCandidateCount
	// paddingSize makes a frame exceed the payload of a 1,500-byte packet.
	paddingSize = 1500
)

// Estimated CPU times, which are charged to the peer that causes the work.
const (
	signatureCost = 60 * time.Microsecond
	// LookupCost is that of one stamp, request or hashed table entry.
	LookupCost = time.Microsecond
	// probeCost covers a handshake, and keeps a peer from directing many dials at one address.
	probeCost = 10 * time.Millisecond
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
