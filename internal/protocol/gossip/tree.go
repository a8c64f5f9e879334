package gossip

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// treeState is the node's position in the push tree. Every parent has a lower ID than its child, so the links form no
// cycle, whatever the nodes' registries are, and they span the network once every node but the lowest has a parent.
type treeState struct {
	parent *link
	// isParentNew is true until the parent's first whole sync interval begins.
	isParentNew    bool
	isParentFaulty bool
	attemptCount   int
	// The counts of new records since firstRepairAt that came from the parent and that were fetched elsewhere.
	deliveredCount, repairedCount int
	firstRepairAt                 time.Time
	isBusy                        bool
}

// SetBusy tells whether the node is verifying dealings. A busy node asks its children to move and, once it is a
// leaf, asks for one push per second.
func (m *Machine) SetBusy(now time.Time, isBusy bool) Output {
	m.now, m.tree.isBusy = now, isBusy
	return m.finishEvent()
}

// IsTreeLink reports whether link id leads to the node's parent or to one of its children.
func (m *Machine) IsTreeLink(id LinkID) bool {
	l := m.findLink(id)
	return l != nil && m.isTreeLink(l)
}

func (m *Machine) isTreeLink(l *link) bool { return l == m.tree.parent || l.remoteStatus.IsChild }

func (m *Machine) needsParent() bool {
	if registry := m.table.Registry(); len(registry) == 0 || m.self.Compare(registry[0]) <= 0 {
		return false
	}
	t := &m.tree
	return t.parent == nil || t.isParentFaulty || (t.parent.remoteStatus.IsBusy && t.attemptCount < maxBusyParentAttempts)
}

// seekParent adopts or dials a validator of lower rank. The window of ranks doubles with each attempt.
func (m *Machine) seekParent() {
	rank, _ := m.table.Registry().Rank(m.self)
	isEligible := func(entry *addresstable.Entry) bool {
		existing := m.findResponsiveLink(entry.Validator)
		return m.canDial(entry.Validator) || (existing != nil && existing != m.tree.parent)
	}
	var candidate *addresstable.Entry
	var start, end int
	for width := (rank/parentRankDivisor + 1) << min(m.tree.attemptCount, parentRankDivisor); candidate == nil; width *= 2 {
		end = min(rank, rank/parentRankDivisor+width)
		start = max(0, end-width)
		if candidate = m.drawRecord(start, end, isEligible); candidate == nil && width >= rank {
			return
		}
	}
	m.tree.attemptCount++
	if existing := m.findResponsiveLink(candidate.Validator); existing != nil {
		m.setParent(existing)
		m.closeSurplusLinks()
		m.resumeDialing()
		return
	}
	for count := 0; count < parentCandidateCount && candidate != nil; count++ {
		m.startDial(candidate.Validator, purposeParent)
		candidate = m.drawRecord(start, end, func(entry *addresstable.Entry) bool { return m.canDial(entry.Validator) })
	}
}

func (m *Machine) setParent(l *link) {
	m.announceBacklog(l)
	m.tree.parent, m.tree.isParentNew, m.tree.isParentFaulty, m.tree.repairedCount = l, true, false, 0
}

// observeDelivery counts a new record from l, and starts the replacement of a parent that does not forward.
func (m *Machine) observeDelivery(l *link, arrival arrival) {
	t := &m.tree
	switch {
	case l == t.parent:
		t.deliveredCount++
	case arrival == arrivalPush:
	case t.repairedCount == 0 || m.now.Sub(t.firstRepairAt) > meanSyncInterval:
		t.firstRepairAt, t.repairedCount, t.deliveredCount = m.now, 1, 0
	default:
		t.repairedCount++
		if t.repairedCount >= minRepairsForReplacement && t.repairedCount > repairRatioForReplacement*t.deliveredCount &&
			m.now.Sub(t.firstRepairAt) >= parentObservationTime {
			t.isParentFaulty = true
		}
	}
}

// evaluateParent runs once per sync interval. It ends a search that found no better parent.
func (m *Machine) evaluateParent() {
	if t := &m.tree; t.parent != nil {
		if !t.isParentNew && !t.isParentFaulty && !t.parent.remoteStatus.IsBusy {
			t.attemptCount = 0
		}
		t.isParentNew, t.isParentFaulty = false, t.parent.isUnresponsive
	}
}

func (m *Machine) receiveStatus(l *link, status LinkStatus) {
	m.announceBacklog(l)
	l.remoteStatus = status
	if l == m.tree.parent {
		m.resumeDialing()
	}
}

// isBatching reports whether the node has asked for one push per second.
func (m *Machine) isBatching() bool {
	return slices.ContainsFunc(m.links, func(l *link) bool { return l.localStatus.IsBatching })
}

func (m *Machine) sendStatusChanges() {
	// Only a leaf may delay its own records: an inner node would delay a subtree.
	isBusyLeaf := m.tree.isBusy && len(m.filterLinks(m.isTreeLink)) == 1
	for _, l := range m.links {
		status := LinkStatus{IsChild: l == m.tree.parent, IsBusy: m.tree.isBusy, IsBatching: isBusyLeaf && m.isTreeLink(l)}
		if status != l.localStatus {
			l.localStatus = status
			m.composeMessage(l).Status = new(status)
		}
	}
}
