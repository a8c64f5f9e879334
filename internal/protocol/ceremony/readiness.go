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
		byAuthor: make([]*Message, peers.memberCount+1), authors: peers.committee.NewSet(),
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
	waitEnd := time.Duration(0)
	for member := 1; member <= c.peers.memberCount && waitEnd <= now; member++ {
		waitEnd = c.computeWaitEnd(member)
	}
	if waitEnd > now && c.awaitsOnlyReturnedMembers() && holdsHonestVotersValue() {
		// An honest member has seen them fail too. A value with their items could only split round 0.
		waitEnd = now
	}
	waitEnd = min(waitEnd, c.quorumAt+c.window)
	c.isReady = isUnderway || now >= waitEnd
	if !c.isReady && now >= c.livenessCheckAt {
		c.livenessCheckAt = now + failureTimeout/2
		c.peers.checkLiveness(func(member int) bool {
			isAwaitedUntilFailure := c.rules.computeWaitEnd(member, never, now) == never
			return isAwaitedUntilFailure && c.computeWaitEnd(member) > now
		})
	}
	c.wakeAt = min(waitEnd, c.livenessCheckAt)
}

// awaitsOnlyReturnedMembers reports whether each awaited member was disconnected while its item was late.
func (c *itemCollector) awaitsOnlyReturnedMembers() bool {
	now := c.peers.clock.Monotonic
	for member := 1; member <= c.peers.memberCount; member++ {
		isAwaitedIfFailed := c.rules.computeWaitEnd(member, now, now) > now
		if c.computeWaitEnd(member) > now && (isAwaitedIfFailed || c.peers.isConnectedSince(member, c.computeLateTime())) {
			return false
		}
	}
	return true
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
	if len(s.fetcher.leaderlessValues) == 0 {
		return false
	}
	ownValue := s.buildValue()
	voters := s.committee.NewSet()
	for _, value := range s.fetcher.leaderlessValues {
		if value == ownValue || s.values.isValid(value) {
			for _, holder := range s.fetcher.sources[value].holders {
				voters.Add(holder)
			}
		}
	}
	return voters.ExceedsFaultLimit()
}
