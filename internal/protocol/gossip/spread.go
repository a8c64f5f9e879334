package gossip

import (
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

type loggedChange struct {
	change
	loggedAt time.Duration
	// isAnnounced means that all peers but the quiet ones were told at once.
	isAnnounced bool
}

// spreader pushes new records on tree links, and announces them on the other links.
type spreader struct {
	self  chain.ValidatorID
	clock *stepClock
	table tableReader
	links *linkSet

	pushQueue    []change
	pushBucket   tokenBucket
	pushDeadline timing.Deadline

	// ownDeadline pushes the own record on links with a quiet end, not before nextOwnPushAt.
	ownDeadline   timing.Deadline
	nextOwnPushAt time.Duration

	// repaired holds fetched records. The tree missed them here and probably nearby, so every link learns of them soon.
	repaired       []change
	repairDeadline timing.Deadline

	// log holds the changes that some link has not been told about. logStart is the sequence number of log[0].
	log              []loggedChange
	logStart         uint64
	announceDeadline timing.Deadline
}

// spreadCursor is the spreader's state of one link.
type spreadCursor struct {
	// nextChange is the sequence number of the first logged change that was neither pushed nor announced on the link.
	nextChange      uint64
	lastAnnouncedAt time.Duration
}

func (s *spreader) handleLinkOpened(l *link) {
	l.spreadCursor = spreadCursor{nextChange: s.getLogEnd(), lastAnnouncedAt: s.clock.now}
}

func (s *spreader) getLogEnd() uint64 { return s.logStart + uint64(len(s.log)) }

func (s *spreader) trimLog(newStart uint64) {
	if newStart > s.logStart {
		s.log = slices.Clone(s.log[newStart-s.logStart:])
		s.logStart = newStart
	}
}

// takeChanges returns the changes that are at least minAge old and that l has not been told about, and marks them as told.
func (s *spreader) takeChanges(l *link, minAge time.Duration) iter.Seq[change] {
	dueCount := sort.Search(len(s.log), func(index int) bool { return s.clock.now-s.log[index].loggedAt < minAge })
	start := max(l.nextChange, s.logStart)
	if start > l.nextChange && l.remoteStatus.IsQuiet {
		s.links.sendSummary(l) // the log has overflowed, and a quiet peer starts no anti-entropy
	}
	l.nextChange = max(start, s.logStart+uint64(dueCount))
	taken := s.log[start-s.logStart : l.nextChange-s.logStart]
	return func(yield func(change) bool) {
		for _, logged := range taken {
			if (!logged.isAnnounced || l.remoteStatus.IsQuiet) && !yield(logged.change) {
				return
			}
		}
	}
}

func (s *spreader) spreadChange(c change) {
	if c.source == 0 && s.links.hasLink((*link).hasQuietEnd) {
		s.ownDeadline.ArmBy(s.nextOwnPushAt)
	}
	if s.links.isQuiet() {
		for _, l := range s.links.open {
			if c.source == 0 && (l.isParent || !l.hasQuietEnd()) {
				s.pushChange(l, c)
			}
		}
		return
	}
	// A batching node lags on purpose, so its fetches do not indicate a broken tree.
	isTreeBroken := c.arrival != arrivalPush && !s.links.hasLink(func(l *link) bool { return l.localStatus.IsBatching })
	if c.arrival == arrivalPush || (c.arrival == arrivalRepair && isTreeBroken) {
		s.pushQueue = append(s.pushQueue, c)
		if len(s.pushQueue) == 1 {
			s.pushDeadline.ArmBy(s.clock.now)
		}
	}
	if isTreeBroken {
		s.repaired = append(s.repaired, c)
		s.repairDeadline.ArmBy(s.clock.now + repairAnnounceDelay)
		if !s.links.hasLink(func(l *link) bool { return l.remoteStatus.IsQuiet }) {
			return
		}
	}
	if len(s.log) == maxChangeLogLength {
		s.trimLog(s.logStart + maxChangeLogLength/2) // anti-entropy covers the dropped announcements
	}
	s.log = append(s.log, loggedChange{change: c, loggedAt: s.clock.now, isAnnounced: isTreeBroken})
	s.announceDeadline.ArmBy(s.clock.now + announceInterval)
}

// shouldForward reports whether c is still the newest record of its validator and did not come from l.
func (s *spreader) shouldForward(l *link, c change) bool {
	return c.source != l.ID && s.table.Get(c.entry.Validator) == c.entry
}

func (s *spreader) pushChange(l *link, c change) {
	if s.shouldForward(l, c) {
		message := s.links.composeMessage(l)
		message.Pushed = append(message.Pushed, c.entry)
	}
}

func (s *spreader) announceChange(l *link, c change) {
	if s.shouldForward(l, c) {
		message := s.links.composeMessage(l)
		message.Stamps = append(message.Stamps, c.entry.Stamp())
	}
}

func (s *spreader) pushQueuedRecords() {
	if !s.pushBucket.hasToken(s.clock.now, pushInterval, pushBurst) {
		s.pushDeadline.ArmBy(s.clock.now + pushInterval)
		return
	}
	s.pushBucket.takeToken(s.clock.now, pushInterval)
	for _, c := range s.pushQueue {
		for _, l := range s.links.open {
			// The author pushes on all links: the record enters the tree at several nodes, and no parent can censor it.
			if (c.source == 0 && !l.hasQuietEnd()) || l.isEager() {
				s.pushChange(l, c)
			}
		}
	}
	s.pushQueue = nil
}

// pushOwnRecord runs at most once per quietAnnounceInterval, however often the node changes its addresses.
func (s *spreader) pushOwnRecord() {
	s.nextOwnPushAt = s.clock.now + quietAnnounceInterval
	for _, l := range s.links.open {
		if l.hasQuietEnd() && !l.isEager() {
			s.pushChange(l, change{entry: s.table.Get(s.self)})
		}
	}
}

// pushBatch sends the logged records on l if it is a tree link that asked for batches.
func (s *spreader) pushBatch(l *link) {
	if l.isInTree() && !l.isEager() {
		for c := range s.takeChanges(l, 0) {
			s.pushChange(l, c)
		}
	}
}

func (s *spreader) announceRepairedRecords() {
	for _, c := range s.repaired {
		for _, l := range s.links.open {
			isRequestedByKey := c.isFirst && l.remoteStatus.IsFilling
			if !isRequestedByKey && !l.remoteStatus.IsQuiet && (c.arrival == arrivalCatchUp || !l.isEager()) {
				s.announceChange(l, c)
			}
		}
	}
	s.repaired = nil
}

// announceChanges runs once per announceInterval while the log is not empty. It sends stamps to one link outside the
// tree, and records to each batching link. A quiet peer instead asks its parent for records, and rarely gets stamps,
// only on the links that it chose.
func (s *spreader) announceChanges() {
	isNext := func(l *link) bool { return !l.isInTree() && !l.remoteStatus.IsQuiet && l.nextChange < s.getLogEnd() }
	next := s.links.takeNextLink(rotationAnnounce, isNext)
	if next != nil {
		s.announceLog(next, announceLag)
	}
	oldestNeeded := s.getLogEnd()
	for _, l := range s.links.open {
		switch {
		case l.isEager() || (l.remoteStatus.IsQuiet && l.IsOutbound && !l.isInTree()):
			l.nextChange = s.getLogEnd()
		case !l.remoteStatus.IsQuiet:
			s.pushBatch(l)
		case !l.isInTree() && s.clock.now-l.lastAnnouncedAt >= quietAnnounceInterval:
			s.announceLog(l, quietAnnounceLag)
		}
		oldestNeeded = min(oldestNeeded, l.nextChange)
	}
	s.trimLog(oldestNeeded)
	if len(s.log) > 0 {
		s.announceDeadline.ArmBy(s.clock.now + announceInterval)
	}
}

func (s *spreader) announceLog(l *link, minAge time.Duration) {
	for c := range s.takeChanges(l, minAge) {
		s.announceChange(l, c)
		l.lastAnnouncedAt = s.clock.now
	}
}

// announceBacklog precedes a change of role that may make l an eager link, which gets only later changes.
func (s *spreader) announceBacklog(l *link) { s.announceLog(l, 0) }

// prepareStatusChange precedes the change of the peer's status.
func (s *spreader) prepareStatusChange(l *link, status LinkStatus) {
	changed := *l
	changed.remoteStatus = status
	if changed.isEager() || (l.remoteStatus.IsQuiet && !status.IsQuiet) {
		s.announceBacklog(l)
	}
}
