package gossip

import (
	"slices"
	"sort"
	"time"
)

type loggedChange struct {
	change
	announceAt time.Time
}

type spreadState struct {
	pushQueue  []change
	pushBucket tokenBucket
	pushTimer  timer

	// repaired holds fetched records. The tree missed them here and probably nearby, so every link learns of them soon.
	repaired    []change
	repairTimer timer

	// log holds the changes that some link has not been told about. logStart is the sequence number of log[0].
	log           []loggedChange
	logStart      uint64
	announceIndex int
	announceTimer timer
}

func (s *spreadState) getLogEnd() uint64 { return s.logStart + uint64(len(s.log)) }

func (s *spreadState) trimLog(newStart uint64) {
	if newStart > s.logStart {
		s.log, s.logStart = slices.Clone(s.log[newStart-s.logStart:]), newStart
	}
}

// takeChanges returns the logged changes before end that l has not been told about, and marks them as told.
func (s *spreadState) takeChanges(l *link, end uint64) []loggedChange {
	start := max(l.nextChange, s.logStart)
	l.nextChange = max(start, end)
	return s.log[start-s.logStart : l.nextChange-s.logStart]
}

func (m *Machine) spreadChange(c change) {
	s := &m.spreading
	// A batching node lags on purpose, so its fetches do not indicate a broken tree.
	isTreeBroken := c.arrival != arrivalPush && !m.isBatching()
	if c.arrival == arrivalPush || (c.arrival == arrivalRepair && isTreeBroken) {
		if s.pushQueue = append(s.pushQueue, c); len(s.pushQueue) == 1 {
			s.pushTimer.armBy(m.now)
		}
	}
	if isTreeBroken {
		s.repaired = append(s.repaired, c)
		s.repairTimer.armBy(m.now.Add(repairAnnounceDelay))
		return
	}
	if len(s.log) == maxChangeLogLength {
		s.trimLog(s.logStart + maxChangeLogLength/2) // anti-entropy covers the dropped announcements
	}
	s.log = append(s.log, loggedChange{change: c, announceAt: m.now.Add(announceLag)})
	s.announceTimer.armBy(m.now.Add(announceInterval))
}

// isNewsFor reports whether c is still the newest record of its validator and did not come from l.
func (m *Machine) isNewsFor(l *link, c change) bool {
	return c.source != l.id && m.table.Get(c.entry.Validator) == c.entry
}

func (m *Machine) pushChange(l *link, c change) {
	if m.isNewsFor(l, c) {
		message := m.composeMessage(l)
		message.Pushed = append(message.Pushed, c.entry)
	}
}

func (m *Machine) announceChange(l *link, c change) {
	if m.isNewsFor(l, c) {
		message := m.composeMessage(l)
		message.Stamps = append(message.Stamps, c.entry.Stamp())
	}
}

func (m *Machine) isEagerLink(l *link) bool { return m.isTreeLink(l) && !l.remoteStatus.IsBatching }

func (m *Machine) pushQueuedRecords() {
	s := &m.spreading
	if !s.pushBucket.take(m.now, pushInterval, pushBurst) {
		s.pushTimer.armBy(m.now.Add(pushInterval))
		return
	}
	for _, c := range s.pushQueue {
		for _, l := range m.links {
			// The author pushes on all links: the record enters the tree at several nodes, and no parent can censor it.
			if c.source == 0 || m.isEagerLink(l) {
				m.pushChange(l, c)
			}
		}
	}
	s.pushQueue = nil
}

func (m *Machine) announceRepairedRecords() {
	for _, c := range m.spreading.repaired {
		for _, l := range m.links {
			if c.arrival == arrivalCatchUp || !m.isEagerLink(l) {
				m.announceChange(l, c)
			}
		}
	}
	m.spreading.repaired = nil
}

// announceChanges sends the logged records to each batching link, and their stamps to one link outside the tree.
func (m *Machine) announceChanges() {
	s := &m.spreading
	if l := m.selectNextLink(&s.announceIndex, func(l *link) bool { return !m.isTreeLink(l) && l.nextChange < s.getLogEnd() }); l != nil {
		dueCount := sort.Search(len(s.log), func(index int) bool { return s.log[index].announceAt.After(m.now) })
		for _, logged := range s.takeChanges(l, s.logStart+uint64(dueCount)) {
			m.announceChange(l, logged.change)
		}
	}
	oldestNeeded := s.getLogEnd()
	for _, l := range m.links {
		if m.isEagerLink(l) {
			l.nextChange = s.getLogEnd()
		} else if m.isTreeLink(l) {
			for _, logged := range s.takeChanges(l, s.getLogEnd()) {
				m.pushChange(l, logged.change)
			}
		}
		oldestNeeded = min(oldestNeeded, l.nextChange)
	}
	if s.trimLog(oldestNeeded); len(s.log) > 0 {
		s.announceTimer.armBy(m.now.Add(announceInterval))
	}
}

// announceBacklog tells l about all logged changes. It precedes a change of role that may make l an eager link, which
// gets only later changes.
func (m *Machine) announceBacklog(l *link) {
	for _, logged := range m.spreading.takeChanges(l, m.spreading.getLogEnd()) {
		m.announceChange(l, logged.change)
	}
}
