package beacon

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// maxDoublingCount keeps a shift from overflowing. All links are asked by then.
const maxDoublingCount = 16

// backoff schedules the attempts of one request.
type backoff struct {
	attemptCount int
	dueAt        time.Duration
}

// purpose says why this node requests a round.
type purpose uint8

const (
	purposeCurrent purpose = iota
	purposeClient
	// purposePeer is an urgent request of a peer that cannot ask the members itself.
	purposePeer
	purposeBackfill
)

var purposePriorities = [...]priority{
	purposeCurrent: priorityCurrent, purposeClient: priorityUrgent, purposePeer: priorityUrgent, purposeBackfill: priorityBackfill,
}

// requester makes the attempts of all requests, and owns the timers of current rounds.
type requester struct {
	now    *timing.Instant
	outbox *outbox
	peers  *peerTable
	rounds *roundTable
	load   *loadLimiter
	// backfillLimiter limits the rounds that this node has the members sign for its own backfill.
	backfillLimiter productionLimiter
	clientDialAt    time.Duration
}

// advanceCurrentRounds requests the current rounds. Only the highest due round is requested without end, so a stalled
// beacon costs a few attempts per round.
func (r *requester) advanceCurrentRounds(e *epochState) {
	dueRound := e.marks.due
	r.wakeForNextRound(e)
	if p := e.pending[dueRound]; p != nil {
		r.rounds.queueJob(p)
	}
	for _, p := range e.current {
		if p.Round < dueRound {
			r.endAttempts(p)
		}
		if p.isBackfilled() {
			continue
		}
		// A further reply would not shorten the wait for the CPU.
		if p.mayComplete() {
			r.rounds.queueJob(p)
		} else {
			r.advanceRequest(e, &p.timers.backoff, []uint64{p.Round}, purposeCurrent)
		}
	}
}

// endAttempts leaves a round below the highest due one to backfill, when all its fallbacks have failed.
func (r *requester) endAttempts(p *pendingRound) {
	e, timers := p.epoch, p.timers
	isBelowHighest := p.Round < e.Rounds.GetHighest()
	// Proxies over several hops need the members to request the same round, which backfill rarely does.
	needsProxyAttempt := isBelowHighest && e.canCollect(p.Round) && !p.proxy.isRequested
	if timers.isBackfilled || timers.attemptCount <= firstProbeAttempt || needsProxyAttempt {
		return
	}
	// The round may have had a longer backoff as the highest one.
	timers.dueAt = min(timers.dueAt, r.now.Monotonic+retryDelay<<firstProbeAttempt)
	timers.isBackfilled = r.now.Monotonic >= timers.dueAt
	if timers.isBackfilled && isBelowHighest {
		e.resetBackoff()
	}
}

func (r *requester) wakeForNextRound(e *epochState) {
	nextRound := e.marks.due + 1
	switch {
	case !e.marks.nextDueAt.IsArmed():
	case e.pending[nextRound] != nil || e.canCollect(nextRound):
		r.outbox.WakeAt.Merge(e.marks.nextDueAt)
	case nextRound <= e.getLastRound():
		r.outbox.WakeAt.ArmBy(e.marks.nextDueAt.GetTime() + pushTimeout)
	}
}

// isLoadLimited is false for the first attempt of a backfill window. That only asks for copies, and follows the
// verification of the previous window, so a lack of CPU time already slows it.
func isLoadLimited(purpose purpose, attemptCount int) bool {
	return purpose != purposeBackfill || attemptCount > 0
}

// advanceRequest makes the next attempt to get rounds, if it is due.
func (r *requester) advanceRequest(e *epochState, b *backoff, rounds []uint64, purpose purpose) {
	sendAt := b.dueAt
	if isLoadLimited(purpose, b.attemptCount) {
		sendAt = r.load.computeSendTime(r.now.Monotonic, b.dueAt, purposePriorities[purpose])
	}
	if r.now.Monotonic >= sendAt {
		r.attemptRequest(e, b, rounds, purpose)
		sendAt = b.dueAt
	}
	r.outbox.WakeAt.ArmBy(sendAt)
}

func (r *requester) attemptRequest(e *epochState, b *backoff, rounds []uint64, purpose purpose) {
	members := r.peers.listMembers(e, true)
	e.updateReleaseMark(r.peers, *r.now)
	asksAllMembers := b.attemptCount > 0 && r.canAskAllMembers(e, slices.Min(rounds), purpose)
	if asksAllMembers && purpose == purposeCurrent {
		asksAllMembers = isAskingMember(e.pending[rounds[0]], b.attemptCount)
	}
	if asksAllMembers && purpose == purposeBackfill {
		if r.now.Monotonic < r.backfillLimiter.availableAt {
			b.dueAt = r.backfillLimiter.availableAt
			return
		}
		share := r.drawBackfillShare(e)
		if asksAllMembers = share > 0; asksAllMembers {
			rounds = rounds[:min(uint64(len(rounds)), share)]
			e.backfill.window = rounds
			r.backfillLimiter.consumeRounds(r.now.Monotonic, len(rounds), len(members))
		}
	}
	isProbe := b.attemptCount >= firstProbeAttempt
	// For a current round the collectors have already failed. Other rounds are mostly produced without proxies.
	needsProxies := asksAllMembers && (purpose == purposeCurrent || isProbe || !r.peers.selectConnected(e).CanSign())
	switch {
	case asksAllMembers && isProbe && e.isRetired():
		r.dialMembers(e, len(e.Announcement.Members))
	case isProbe && purpose == purposeClient && !e.isMember() && len(members) <= firstMemberCount:
		// No link has produced the round. clientDialAt bounds the connections that the clients of all validators cause during
		// a stall. A connection from a process in standby would replace one of the active process.
		if !e.IsStandby && slices.Min(rounds) <= e.getLastRound() && r.now.Monotonic >= r.clientDialAt {
			r.clientDialAt = r.now.Monotonic + FetchTimeout/2
			r.dialMembers(e, firstMemberCount)
		}
	}
	links := r.peers.selectLinks(e, b.attemptCount, purpose)
	switch {
	case asksAllMembers:
		for level := purposePriorities[purpose]; level < priorityCount; level++ {
			e.memberGates[level].recordRequest(r.now.Monotonic)
		}
	case purpose == purposeBackfill && len(links) > 0:
		// A member that lacks the round would sign it, which only backfillLimiter may cause.
		members = nil
	default:
		members = r.peers.drawMembers(e, members, firstMemberCount)
	}
	routes := slices.Concat(links, members)
	for _, round := range rounds {
		p := e.openRound(round, r.now.Monotonic)
		p.isRequested = true
		p.isRequestRepeated = p.isRequestRepeated || b.attemptCount > 0
		p.isUrgent = p.isUrgent || purpose != purposeBackfill
		p.proxy.isRequested = p.proxy.isRequested || needsProxies
		frameCount := r.sendRequest(p, slices.Clone(routes), countAskingMembers(b.attemptCount))
		if isLoadLimited(purpose, b.attemptCount) {
			r.load.recordFrames(purposePriorities[purpose], frameCount)
		}
	}
	b.dueAt = r.now.Monotonic + timing.ComputeBackoff(retryDelay, maxRetryDelay, b.attemptCount)
	b.attemptCount++
	if purpose == purposeCurrent && rounds[0] > e.findNewestRound() {
		e.failedAttemptCount = max(e.failedAttemptCount, b.attemptCount)
	}
}

// drawBackfillShare returns how many rounds this member produces in one attempt, which may be 0. All members draw from the
// same missing rounds, and each round needs only a few producers, drawn by weight. Their number doubles with each
// attempt.
func (r *requester) drawBackfillShare(e *epochState) uint64 {
	missingCount := min(e.Rounds.CountMissing(e.backfill.end), maxProducedBackfill)
	ownWeight := e.committee.GetWeight(e.position)
	divisor := uint64(1 + (r.peers.selectConnected(e).GetWeight()-1)/collectorCount)
	return (missingCount*uint64(ownWeight)<<min(e.backfill.attemptCount-1, maxDoublingCount) + r.peers.Rand.Uint64N(divisor)) / divisor
}

// canAskAllMembers reports whether to ask all members for their partial signatures now.
func (r *requester) canAskAllMembers(e *epochState, round uint64, purpose purpose) bool {
	maxDelay := maxRetryDelay
	if purposePriorities[purpose] == priorityUrgent {
		maxDelay = maxFetchMemberDelay
	}
	switch {
	case !e.canCollect(round) || !e.memberGates[purposePriorities[purpose]].canPass(r.now.Monotonic, maxDelay):
		return false
	case purpose == purposeBackfill && e.hasMistakenRelease():
		return false
	}
	// Without enough peers no time is confirmed, but a request and a dial reveal nothing.
	return e.mayBeDueOnPeers(round)
}

// dialMembers asks for short-lived connections to at most count random members that have no connection.
func (r *requester) dialMembers(e *epochState, count int) {
	e.dials.addPeers(r.now.Monotonic, r.peers.drawMembers(e, r.peers.listMembers(e, false), count))
}

// sendRequest modifies routes, and returns the number of sent frames. It asks at most proxyCount members for proxies, because
// each then asks all that this node names. They are the first in the round's order, so different askers select the same.
func (r *requester) sendRequest(p *pendingRound, routes []Route, proxyCount int) int {
	// Candidates that arrived early are still unverified if the clock has stepped past their round.
	r.rounds.queueJob(p)
	// A further reply would not shorten the wait for the CPU.
	if !p.isUrgent && p.isRequestRepeated && p.mayComplete() {
		return 0
	}
	routes = slices.DeleteFunc(routes, func(route Route) bool { return p.epoch.excluded[route.Peer] || p.hasCandidate(route.Peer) })
	message := Message{Key: p.Key, Kind: KindRequest, IsUrgent: r.isAwaited(p)}
	frameCount := len(routes)
	r.outbox.counters.Requests += uint64(frameCount)
	r.outbox.sendMessage(slices.DeleteFunc(slices.Clone(routes), func(route Route) bool { return route.IsMesh }), message)
	routes = slices.DeleteFunc(routes, func(route Route) bool { return !route.IsMesh })
	if !p.proxy.isRequested {
		proxyCount = 0
	}
	proxies, others := splitByRank(p, routes, proxyCount)
	r.outbox.sendMessage(others, message)
	if len(proxies) > 0 {
		message.Unconnected = r.peers.findUnconnectedMembers(p.epoch)
		r.outbox.sendMessage(proxies, message)
	}
	return frameCount
}

// isAwaited reports whether a round's own timers or a fetch request it.
func (r *requester) isAwaited(p *pendingRound) bool {
	return (p.epoch.isCurrent(p.Round) && !p.isBackfilled()) || r.rounds.isFetching(p.Key)
}

// repeatRequests sends the open requests on a new route, so that a heal or a restart does not wait for their backoff.
// Unless the route is sampled, it gets only those for which this node collects partial signatures.
func (r *requester) repeatRequests(e *epochState, route Route, isSampled bool) {
	for _, round := range slices.Sorted(maps.Keys(e.pending)) {
		p := e.pending[round]
		isOpen := p.isRequested && (r.isAwaited(p) || slices.Contains(e.backfill.window, round))
		switch {
		case isOpen && isSampled:
			r.outbox.chargePeer(route.Peer, requestCost)
			r.sendRequest(p, []Route{route}, 1)
		case isOpen && !p.mayComplete() && r.needsEveryMember(p):
			r.outbox.chargePeer(route.Peer, requestCost)
			r.sendRequest(p, []Route{route}, 0)
		}
	}
}

func (r *requester) needsEveryMember(p *pendingRound) bool {
	switch {
	case r.rounds.isFetching(p.Key):
		return true
	case !p.epoch.isMember():
		// It gets no partial signatures, so each further member would only send another copy of the round.
		return false
	case p.timers == nil || p.isBackfilled():
		return p.isRequestRepeated
	}
	return isAskingMember(p, max(p.timers.attemptCount-1, 0))
}

// isAskingMember uses the order of the whole committee, because a member that has just started is first among its few connections.
func isAskingMember(p *pendingRound, attempt int) bool {
	return estimatePrecedingCount(p) < float64(countAskingMembers(attempt))
}

// countAskingMembers returns how many members, the first in a current round's order, ask all others in an attempt.
func countAskingMembers(attempt int) int {
	return (collectorCount + reserveCollectorCount) << min(attempt, maxDoublingCount)
}

// connectionSample selects the first few of the mesh connections that open together, as after a start or a heal. Every
// peer would give the same answers, for each retained epoch.
type connectionSample struct {
	count  int
	endsAt time.Duration
}

func (s *connectionSample) admitConnection(now time.Duration) bool {
	if now >= s.endsAt {
		*s = connectionSample{endsAt: now + highestRoundInterval}
	}
	s.count++
	return s.count <= sampledConnectionCount
}

// memberGate is the backoff that an epoch's requests to all members share, because each costs a frame per member. A new
// round resets it.
type memberGate struct {
	// openingCount counts the times that the gate has opened, last at openedAt. It then stays open for retryDelay.
	openingCount int
	openedAt     time.Duration
}

func (g *memberGate) isOpen(now time.Duration) bool {
	return g.openingCount > 0 && now < g.openedAt+retryDelay
}

func (g *memberGate) canPass(now, maxDelay time.Duration) bool {
	return g.openingCount == 0 || g.isOpen(now) || now >= g.openedAt+timing.ComputeBackoff(retryDelay, maxDelay, g.openingCount-1)
}

func (g *memberGate) recordRequest(now time.Duration) {
	if !g.isOpen(now) {
		g.openingCount++
		g.openedAt = now
	}
}

// productionLimiter is a token bucket of rounds that this node asks all members to sign. They charge it for each
// signature, and would read none of its frames while it is in debt: no vote, and no partial signature of a current round.
type productionLimiter struct {
	// availableAt is the monotonic time from which the bucket is not empty, and fullAt that at which it is full.
	availableAt, fullAt time.Duration
}

func (l *productionLimiter) consumeRounds(now time.Duration, roundCount, peerCount int) {
	interval := float64(time.Second) / (memberProductionRate + committeeProductionRate/float64(max(peerCount, 1)))
	l.fullAt = max(l.fullAt, now) + time.Duration(interval*float64(roundCount))
	l.availableAt = l.fullAt - time.Duration(interval*productionBurst)
}
