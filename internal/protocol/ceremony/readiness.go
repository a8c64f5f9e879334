package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
)

const (
	// checkInterval is the least time between two liveness checks of one member. scanInterval is how soon a due one is sent.
	checkInterval = failureTimeout / 2
	scanInterval  = checkInterval / 4
	// ampleSourceCount is the number of sources with which an item arrives whether or not its author runs. With a third of the
	// members stopped, all of them are for one item in 6,000.
	ampleSourceCount = 8
)

// itemCollector holds each member's first valid item of a stage, and decides when this member is ready: when it stops
// waiting for more. With items of the required weight it could vote, but a healthy member's dealing or complaint must not be left out. So it
// waits for each member that answers, or may be about to connect. These waits run concurrently, and the window bounds them.
type itemCollector struct {
	rules      stageRules
	window     time.Duration
	transcript *transcript
	peers      *peerTable

	byAuthor []*Message
	authors  *committee.Set
	// placeholders holds the authors whose items have only an author and a hash so far.
	placeholders *committee.Set
	// lastAuthor is the result of stageRules.findLastAuthor.
	lastAuthor int
	isReady    bool
	// awaitedMember is the last result of findMember.
	awaitedMember int

	// startedAt is the time from which the items are due, once hasStarted is set.
	hasStarted bool
	startedAt  time.Duration
	// quorumAt is the time of the first event with items of the required weight, once hasQuorum is set.
	hasQuorum bool
	quorumAt  time.Duration
	// quietAt is one hop after the last item. The missing ones are then not just in flight.
	quietAt time.Duration
	// scanAt is when the next liveness checks are sent.
	scanAt time.Duration
	wakeAt time.Duration
}

func newItemCollector(rules stageRules, window time.Duration, transcript *transcript, peers *peerTable) *itemCollector {
	return &itemCollector{
		rules: rules, window: window, transcript: transcript, peers: peers,
		byAuthor: make([]*Message, peers.memberCount+1), authors: peers.committee.NewSet(), placeholders: peers.committee.NewSet(), awaitedMember: 1,
	}
}

func (c *itemCollector) offerItem(item *Message) {
	if held := c.byAuthor[item.Author]; held != nil && (held.Hash != item.Hash || !c.placeholders.Remove(item.Author)) {
		return
	}
	isValid := c.rules.isValidItem(item)
	if isValid {
		c.setItem(item)
	}
	if isValid || item.Kind == KindDealing {
		c.quietAt = c.peers.clock.Monotonic + c.peers.getHopTime()
	}
}

// addPlaceholder takes a valid item that this member lacks.
func (c *itemCollector) addPlaceholder(item *Message) {
	if !c.hasItem(item.Author) {
		c.placeholders.Add(item.Author)
		c.setItem(item)
	}
}

func (c *itemCollector) setItem(item *Message) {
	c.byAuthor[item.Author] = item
	c.authors.Add(item.Author)
	c.lastAuthor = c.rules.findLastAuthor(c.authors)
}

// isCollecting reports whether further items of this member's own value may arrive.
func (c *itemCollector) isCollecting() bool {
	return !c.isReady || c.placeholders.GetWeight() > 0
}

// start begins the liveness checks. Unless it is called earlier, that happens with the required weight.
func (c *itemCollector) start() {
	if !c.hasStarted {
		c.hasStarted = true
		c.startedAt = c.peers.clock.Monotonic
		c.scanAt = c.startedAt + c.peers.getHopTime()
	}
}

func (c *itemCollector) hasItem(author int) bool {
	return c.byAuthor[author] != nil
}

// isMissing reports whether this member lacks an item that it expects.
func (c *itemCollector) isMissing(author int) bool {
	return !c.hasItem(author) && c.peers.dealers.isAsked(author, c.lastAuthor)
}

func (c *itemCollector) listItems() []*Message {
	items := make([]*Message, 0, c.authors.CountMembers())
	for _, item := range c.byAuthor {
		if item != nil {
			items = append(items, item)
		}
	}
	return items
}

func (c *itemCollector) listMissingMembers() []int {
	return c.peers.selectMembers(c.isMissing)
}

// updateReadiness waits for nobody once the agreement isUnderway: f+1 honest members have then waited, and they object
// to a value without a healthy member's item.
func (c *itemCollector) updateReadiness(isUnderway bool, holdsHonestVotersValue func() bool) {
	now := c.peers.clock.Monotonic
	if c.isReady {
		return
	}
	if !c.hasQuorum && c.authors.GetWeight() >= c.rules.getRequiredItemWeight() {
		c.start()
		c.hasQuorum = true
		c.quorumAt = now
		c.scanAt = now
	}
	c.wakeAt = never
	if c.hasQuorum {
		c.wakeAt = c.findWaitEnd(holdsHonestVotersValue)
		c.isReady = isUnderway || now >= c.wakeAt
	}
	if c.isReady || !c.hasStarted || (!c.hasQuorum && now >= c.startedAt+c.window) {
		return
	}
	if now >= c.scanAt {
		c.scanAt = now + scanInterval
		c.peers.checkLiveness(c.isCheckDue)
	}
	c.wakeAt = min(c.wakeAt, c.scanAt)
}

// findWaitEnd returns the end of any one wait, or 0 if there is none.
func (c *itemCollector) findWaitEnd(holdsHonestVotersValue func() bool) time.Duration {
	// Once an honest member has seen the same members fail, a value with their items could only split view 0.
	if c.findMember(c.isAwaitedUnconditionally) || (c.findMember(c.isAwaited) && !holdsHonestVotersValue()) {
		return min(c.computeWaitEnd(c.awaitedMember), c.quorumAt+c.window)
	}
	return 0
}

// isCheckDue selects the members on which this one's wait may come to depend. Their checks begin before the other items have
// arrived, so the time to detect a failure overlaps with the download.
func (c *itemCollector) isCheckDue(member int) bool {
	now, sourceCount := c.peers.clock.Monotonic, c.rules.countSources(member)
	isAwaitedUntilFailure := c.isAwaited(member) && c.rules.computeWaitEnd(member, never, now) == never
	switch {
	case !isAwaitedUntilFailure || sourceCount >= ampleSourceCount || c.peers.wasCheckedAfter(member, now-c.computeCheckInterval()):
		return false
	case c.hasQuorum:
		return true
	case sourceCount == 0 && now >= c.quietAt:
		return c.peers.dealers.isCandidate(member)
	default:
		isSilent := now >= max(c.startedAt, c.peers.states[member].lastFrameAt)+checkInterval
		return isSilent && (sourceCount > 0 || c.peers.dealers.isPrimary(member))
	}
}

// computeCheckInterval grows while this member lacks the required weight, because no check can end that wait. If all members are
// slow, each awaits all others, and checks at a fixed rate would take the CPU time that they lack.
func (c *itemCollector) computeCheckInterval() time.Duration {
	if c.hasQuorum {
		return checkInterval
	}
	return max(checkInterval, (c.peers.clock.Monotonic-c.startedAt)/2)
}

// findMember sets awaitedMember to a member that satisfies a condition, if there is one. It starts at the last result, so
// an event reads more than one member only when the wait for that one has ended.
func (c *itemCollector) findMember(isSelected func(member int) bool) (isFound bool) {
	for offset := range c.peers.memberCount {
		if member := 1 + (c.awaitedMember-1+offset)%c.peers.memberCount; isSelected(member) {
			c.awaitedMember = member
			return true
		}
	}
	return false
}

func (c *itemCollector) isAwaited(member int) bool {
	return c.computeWaitEnd(member) > c.peers.clock.Monotonic
}

// isAwaitedUnconditionally excludes the members that this one has seen fail: those that were disconnected while their items
// were late, and those that have been silent for a whole timeout. A slow member checks the latter long after the others, and
// with f members stopped its vote is needed.
func (c *itemCollector) isAwaitedUnconditionally(member int) bool {
	if !c.isAwaited(member) {
		return false
	}
	now := c.peers.clock.Monotonic
	if lateAt := c.computeLateTime(); c.peers.isConnectedSince(member, lateAt) {
		return c.rules.computeWaitEnd(member, c.peers.computeSilentFailureTime(member, c.startedAt), lateAt) > now
	}
	return c.rules.computeWaitEnd(member, now, now) > now
}

// computeWaitEnd returns until when a member's item is awaited if nothing more arrives.
func (c *itemCollector) computeWaitEnd(member int) time.Duration {
	if !c.isMissing(member) || c.transcript.hasViolation(member) {
		return 0
	}
	failureAt := c.peers.computeFailureTime(member)
	if c.peers.isConnected(member) && failureAt > c.startedAt {
		// While other items arrive, this member's own backlog may hide the answer.
		failureAt = max(failureAt, c.quietAt)
	}
	return c.rules.computeWaitEnd(member, failureAt, c.computeLateTime())
}

func (c *itemCollector) computeLateTime() time.Duration {
	if !c.hasQuorum {
		return never
	}
	return c.quorumAt + c.peers.getHopTime()
}

// holdsHonestVotersValue reports whether f+1 members have prevoted, in a leaderless view, only entries that this member holds.
func (s *stageState) holdsHonestVotersValue() bool {
	prevotes := s.transcript.byGroup[messageGroup{KindPrevote, s.stage}]
	if s.sumAuthorWeights(prevotes) <= s.committee.GetFaultLimit() {
		return false
	}
	ownValue := s.buildValue()
	voters := s.committee.NewSet()
	for _, prevote := range prevotes {
		if s.isLeaderless(prevote) && (prevote.Subject == ownValue || s.values.isValid(prevote.Subject)) {
			voters.Add(prevote.Author)
		}
	}
	return voters.ExceedsFaultLimit()
}
