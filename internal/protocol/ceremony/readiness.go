package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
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
	// lastAuthor is the result of stageRules.findLastAuthor.
	lastAuthor int
	isReady    bool
	// awaitedMember is the last result of findMember.
	awaitedMember int

	// quorumAt is the time of the first event with items of the required weight, once hasQuorum is set.
	hasQuorum bool
	quorumAt  time.Duration
	// quietAt is one hop after the last item. The missing ones are then not just in flight.
	quietAt time.Duration
	// livenessCheckAt is when the missing members are checked next.
	livenessCheckAt time.Duration
	wakeAt          time.Duration
}

func newItemCollector(rules stageRules, window time.Duration, transcript *transcript, peers *peerTable) *itemCollector {
	return &itemCollector{
		rules: rules, window: window, transcript: transcript, peers: peers,
		byAuthor: make([]*Message, peers.memberCount+1), authors: peers.committee.NewSet(), awaitedMember: 1,
	}
}

func (c *itemCollector) offerItem(item *Message) {
	if c.hasItem(item.Author) || !c.rules.isValidItem(item) {
		return
	}
	c.byAuthor[item.Author] = item
	c.authors.Add(item.Author)
	c.lastAuthor = c.rules.findLastAuthor(c.authors)
	c.quietAt = c.peers.clock.Monotonic + c.peers.getHopTime()
	c.livenessCheckAt = c.quietAt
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
	if c.isReady || c.authors.GetWeight() < c.rules.getRequiredItemWeight() {
		return
	}
	if !c.hasQuorum {
		c.hasQuorum = true
		c.quorumAt = now
		c.livenessCheckAt = now
	}
	waitEnd := now
	// Once an honest member has seen the returned members fail too, a value with their items could only split round 0.
	if c.findMember(c.isAwaitedUnconditionally) || (c.findMember(c.isAwaited) && !holdsHonestVotersValue()) {
		waitEnd = min(c.computeWaitEnd(c.awaitedMember), c.quorumAt+c.window)
	}
	c.isReady = isUnderway || now >= waitEnd
	if !c.isReady && now >= c.livenessCheckAt {
		c.livenessCheckAt = now + failureTimeout/2
		c.peers.checkLiveness(func(member int) bool {
			isAwaitedUntilFailure := c.rules.computeWaitEnd(member, never, now) == never
			return isAwaitedUntilFailure && c.isAwaited(member)
		})
	}
	c.wakeAt = min(waitEnd, c.livenessCheckAt)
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

// isAwaitedUnconditionally excludes the returned members, which were disconnected while their items were late.
func (c *itemCollector) isAwaitedUnconditionally(member int) bool {
	now := c.peers.clock.Monotonic
	return c.isAwaited(member) && (c.peers.isConnectedSince(member, c.computeLateTime()) || c.rules.computeWaitEnd(member, now, now) > now)
}

// computeWaitEnd returns until when a member's item is awaited if nothing more arrives.
func (c *itemCollector) computeWaitEnd(member int) time.Duration {
	if !c.isMissing(member) || c.transcript.hasViolation(member) {
		return 0
	}
	failureAt := c.peers.computeFailureTime(member)
	if c.peers.isConnected(member) && failureAt > c.quorumAt {
		// While other items arrive, this member's own backlog may hide the answer.
		failureAt = max(failureAt, c.quietAt)
	}
	return c.rules.computeWaitEnd(member, failureAt, c.computeLateTime())
}

func (c *itemCollector) computeLateTime() time.Duration {
	return c.quorumAt + c.peers.getHopTime()
}

// holdsHonestVotersValue reports whether f+1 members have prevoted, in a leaderless round, only entries that this member holds.
func (s *stageState) holdsHonestVotersValue() bool {
	prevotes := s.transcript.byGroup[messageGroup{KindPrevote, s.stage}]
	if len(prevotes) == 0 {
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
