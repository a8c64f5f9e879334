package beacon

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// gapProxyState extends the proxies on gossip links to rounds that have no timers on the proxying node: old ones, and those
// that its chain node has not released.
//
// Nothing tells a node that such a round is stalled, so it follows a peer's subscription. No peer can select the round: it
// is the lowest one that the node lacks, on which connected nodes agree. After a success it is the lowest gapWindowSize.
type gapProxyState struct {
	backoff
	// lowestRound is the lowest missing round when the attempts were last restarted.
	lowestRound uint64
	// window holds the lowest missing rounds that members may sign.
	window []uint64
}

// restartGapProxies is called on evidence that the lowest missing round needs no proxy yet.
func (e *epochState) restartGapProxies(now time.Duration) {
	e.gaps.backoff = backoff{dueAt: now + linkProxyDelay}
	e.gaps.lowestRound = e.Rounds.FindMissing(0)
}

// isProxiedGap reports whether p must stay open for a subscription on a gossip link.
func (p *pendingRound) isProxiedGap() bool {
	return slices.Contains(p.epoch.gaps.window, p.Round) && (p.proxy.isOnLinks || p.proxy.hasLinkSubscriber())
}

func (r *proxyState) hasLinkSubscriber() bool {
	return slices.ContainsFunc(r.subscribers, func(s subscriber) bool { return !s.route.IsMesh })
}

// advanceGapProxies repeats its subscriptions with each attempt, because a peer that lacked a lower round has dropped them.
func (c *collector) advanceGapProxies(e *epochState) {
	state := &e.gaps
	if state.lowestRound == 0 || e.Rounds.Contains(state.lowestRound) {
		e.restartGapProxies(c.now.Monotonic)
	}
	c.updateGapWindow(e)
	stalled := c.listStalledGaps(e)
	if len(stalled) == 0 {
		return
	}
	sendAt := c.load.computeSendTime(c.now.Monotonic, state.dueAt, priorityBackfill)
	isAttempt := sendAt <= c.now.Monotonic
	if isAttempt {
		state.attemptCount++
		state.dueAt = c.now.Monotonic + timing.ComputeBackoff(linkProxyDelay, maxRetryDelay, state.attemptCount)
		sendAt = state.dueAt
	}
	c.outbox.WakeAt.ArmBy(sendAt)
	if state.attemptCount == 0 {
		return
	}
	for _, round := range stalled {
		p := e.openRound(round, c.now.Monotonic)
		if isAttempt || !p.proxy.isOnLinks {
			c.requestOnAllLinks(p, priorityBackfill)
		}
		c.serveLinks(p)
	}
}

func (c *collector) updateGapWindow(e *epochState) {
	size := uint64(1)
	if c.now.Monotonic < e.linkProxiesUntil {
		size = gapWindowSize
	}
	e.gaps.window = e.gaps.window[:0]
	for round := e.gaps.lowestRound; uint64(len(e.gaps.window)) < size; round = e.Rounds.FindMissing(uint64(len(e.gaps.window))) {
		if round > e.getLastRound() || e.isEarly(round) {
			return
		}
		e.gaps.window = append(e.gaps.window, round)
	}
}

// listStalledGaps returns the rounds of the window that a link subscribes to, or that this member would sign.
func (c *collector) listStalledGaps(e *epochState) (rounds []uint64) {
	for _, round := range e.gaps.window {
		p := e.pending[round]
		if p != nil && (p.mayComplete() || (p.timers != nil && c.now.Monotonic < p.timers.dueSince+c.load.scaleTimeout(linkProxyDelay))) {
			continue
		}
		isSignable := e.canSign(round) && round <= e.marks.released && !e.hasMistakenRelease()
		if (p != nil && p.proxy.hasLinkSubscriber()) || (isSignable && c.needsLinkProxies(e)) {
			rounds = append(rounds, round)
		}
	}
	return rounds
}
