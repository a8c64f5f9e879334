package gossip

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// pushTree is the node's position in the push tree. Every parent has a lower ID than its child, so the links form no
// cycle, whatever the nodes' registries are, and they span the network once every node but the lowest has a parent.
type pushTree struct {
	self   chain.ValidatorID
	clock  *stepClock
	random *rand.Rand
	table  tableReader
	links  *linkSet
	// onParentChange precedes the adoption of a parent.
	onParentChange func(*link)
	// isParentNew is true until the parent's first whole tick interval begins.
	isParentNew    bool
	isParentFaulty bool
	attemptCount   int
	// busyPeers holds the parents that the current search has found too busy.
	busyPeers []chain.ValidatorID
	// The counts of new records since firstRepairAt that came from the parent and that were fetched elsewhere.
	deliveredCount, repairedCount int
	firstRepairAt                 time.Duration

	isWorking, isBusy bool
	workStartedAt     time.Duration
	quiet             *quietMode
}

// treeRole is the role of one link in the tree.
type treeRole struct {
	// isParent means that the peer is this node's parent.
	isParent bool
	// localStatus is the last status sent, remoteStatus the last received.
	localStatus, remoteStatus LinkStatus
}

func (r *treeRole) setRemoteStatus(status LinkStatus) { r.remoteStatus = status }

// canAdoptAnyRank reports whether the node can become quiet. It is then a leaf, so a parent of any rank forms no cycle.
func (t *pushTree) canAdoptAnyRank() bool { return t.isBusy && t.quiet.hasIdlePeers() }

func (t *pushTree) needsParent() bool {
	parent := t.links.findParent()
	if t.canAdoptAnyRank() {
		return parent == nil || t.isParentFaulty || !parent.canServeQuietNode()
	}
	if registry := t.table.Registry(); len(registry) == 0 || t.self.Compare(registry[0]) <= 0 {
		return false
	}
	if parent == nil || t.clock.lag > maxParentSearchLag {
		return parent == nil
	}
	return t.isParentFaulty || parent.Peer.Compare(t.self) > 0 || (t.isTooBusy(parent) && t.attemptCount < maxBusyParentAttempts)
}

// isTooBusy reports whether the node should look for another parent than the peer of l.
func (t *pushTree) isTooBusy(l *link) bool {
	return l.remoteStatus.IsQuiet || (l.remoteStatus.IsBusy && !t.isBusy)
}

// drawIdleLink returns a new parent for a node that can adopt any rank.
func (t *pushTree) drawIdleLink() *link {
	candidates := t.links.filterLinks(func(l *link) bool { return l.canServeQuietNode() && !l.isParent })
	return candidates[t.random.IntN(len(candidates))]
}

// drawCandidate returns an eligible validator of lower rank, or nil, and the window of ranks that it was drawn from.
// The window doubles with each attempt.
func (t *pushTree) drawCandidate(canLink func(*addresstable.Entry) bool) (candidate *addresstable.Entry, start, end int) {
	if parent := t.links.findParent(); parent != nil && t.isTooBusy(parent) && !slices.Contains(t.busyPeers, parent.Peer) {
		t.busyPeers = append(t.busyPeers[max(0, len(t.busyPeers)-maxBusyParentAttempts):], parent.Peer)
	} else if parent == nil {
		t.busyPeers = nil // a busy parent is better than none
	}
	isEligible := func(entry *addresstable.Entry) bool {
		return !slices.Contains(t.busyPeers, entry.Validator) && canLink(entry)
	}
	rank, _ := t.table.Registry().Rank(t.self)
	for width := (rank/parentRankDivisor + 1) << min(t.attemptCount, parentRankDivisor); candidate == nil; width *= 2 {
		end = min(rank, rank/parentRankDivisor+width)
		start = max(0, end-width)
		candidate = drawRecord(t.table, t.random, start, end, isEligible)
		if candidate == nil && width >= rank {
			return nil, 0, 0
		}
	}
	t.attemptCount++
	return candidate, start, end
}

func (t *pushTree) setParent(parent *link) {
	t.onParentChange(parent)
	for _, l := range t.links.open {
		l.isParent = l == parent
	}
	t.isParentNew = true
	t.isParentFaulty = false
	t.repairedCount = 0
}

// observeDelivery counts a new record from l, and starts the replacement of a parent that does not forward.
func (t *pushTree) observeDelivery(l *link, arrival arrival) {
	switch {
	case l.isParent:
		t.deliveredCount++
	case arrival == arrivalPush:
	case t.repairedCount == 0 || t.clock.now-t.firstRepairAt > meanTickInterval:
		t.firstRepairAt = t.clock.now
		t.repairedCount = 1
		t.deliveredCount = 0
	default:
		t.repairedCount++
		if t.repairedCount >= minRepairsForReplacement && t.repairedCount > repairRatioForReplacement*t.deliveredCount &&
			t.clock.now-t.firstRepairAt >= parentObservationTime {
			t.isParentFaulty = true
		}
	}
}

// evaluateParent runs once per tick. It ends a search that found no better parent.
func (t *pushTree) evaluateParent() {
	if parent := t.links.findParent(); parent != nil {
		if !t.isParentNew && !t.isParentFaulty && !t.isTooBusy(parent) {
			t.attemptCount = 0
			t.busyPeers = nil
		}
		t.isParentNew = false
		t.isParentFaulty = parent.isUnresponsive
	}
}

// setBusy ignores work that is shorter than minBusyDuration, for which the moves of children would cost more than they save.
func (t *pushTree) setBusy(isWorking bool) {
	if !t.isWorking {
		t.workStartedAt = t.clock.now
	}
	t.isWorking = isWorking
	t.isBusy = isWorking && t.clock.now-t.workStartedAt >= minBusyDuration
}

func (t *pushTree) sendStatusChanges(isFilling bool) {
	// A quiet node makes its children move. Otherwise only a leaf may delay its records: an inner node would delay a subtree.
	isQuiet := t.isBusy && t.quiet.isAllowed()
	isBusyLeaf := t.isBusy && t.links.countLinks((*link).isInTree) == 1
	for _, l := range t.links.open {
		status := LinkStatus{
			IsChild: l.isParent, IsBusy: t.isBusy, IsBatching: (isQuiet || isBusyLeaf) && l.isInTree(), IsQuiet: isQuiet, IsFilling: isFilling,
			IsOptional: l.isOptional,
		}
		if status != l.localStatus {
			sent := status
			l.localStatus = status
			t.links.composeMessage(l).Status = &sent
		}
	}
}
