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

// currentTimers ask for a current round if no push delivers it.
type currentTimers struct {
	backoff
	// dueSince is the monotonic time at which the round became due.
	dueSince time.Duration
	// isBackfilled means that backfill has taken over the requests.
	isBackfilled bool
}

// requester makes the attempts of all requests, and owns the timers of current rounds.
type requester struct {
	now    *timing.Instant
	outbox *outbox
	peers  *peerTable
	rounds *roundTable
	signer *signer
	// backfillLimiter limits the rounds that this node has the members sign for its own backfill.
	backfillLimiter productionLimiter
	clientDialAt    time.Duration
}

// advanceCurrentRounds requests the current rounds, and returns the highest round that is left to backfill. Only the
// highest due round is requested without end, so a stalled beacon costs a few attempts per round.
func (r *requester) advanceCurrentRounds(e *epochState) (lastPastRound uint64) {
	dueRound := e.getDueRound(r.now.Wall)
	if !e.IsChainPaced() {
		r.wakeForNextRound(e, dueRound)
	}
	if p := e.pending[dueRound]; p != nil {
		r.rounds.queueJob(p)
	}
	lastPastRound = dueRound
	for _, round := range e.listMissingCurrent(dueRound) {
		p := e.openRound(round, r.now.Monotonic)
		if p.timers == nil {
			r.startTimers(p)
		}
		// Relays over several hops need the members to request the same round, which backfill rarely does.
		needsRelayAttempt := round < e.Rounds.GetHighest() && e.canCollect(round) && !p.relay.isRequested
		switch timers := p.timers; {
		case timers.isBackfilled:
		case round < dueRound && timers.attemptCount > firstProbeAttempt && r.now.Monotonic >= timers.dueAt && !needsRelayAttempt:
			timers.isBackfilled = true
			if round < e.Rounds.GetHighest() {
				e.resetBackoff()
			}
		default:
			lastPastRound = min(lastPastRound, round-1)
			r.advanceRequest(e, &timers.backoff, []uint64{round}, purposeCurrent)
		}
	}
	return lastPastRound
}

func (r *requester) wakeForNextRound(e *epochState, dueRound uint64) {
	untilNextRound := min(e.schedule.GetDueTime(dueRound+1).Sub(r.now.Wall), maxTimerInterval)
	if e.pending[dueRound+1] != nil || e.canCollect(dueRound+1) {
		r.outbox.wakeAfter(r.now.Monotonic, untilNextRound)
	} else if dueRound < e.getLastRound() {
		r.outbox.wakeAfter(r.now.Monotonic, untilNextRound+pushTimeout)
	}
}

func (r *requester) startTimers(p *pendingRound) {
	e := p.epoch
	p.timers = &currentTimers{dueSince: r.now.Monotonic}
	if !e.IsChainPaced() {
		p.timers.dueSince += e.schedule.GetDueTime(p.Round).Sub(r.now.Wall)
		// The next round replaces this one, perhaps before its second attempt.
		p.timers.attemptCount = e.failedAttemptCount
	}
	p.timers.dueAt = p.timers.dueSince + pushTimeout
	r.rounds.freeSlots(p)
}

// advanceRequest makes the next attempt to get rounds, if it is due.
func (r *requester) advanceRequest(e *epochState, b *backoff, rounds []uint64, purpose purpose) {
	if r.now.Monotonic >= b.dueAt {
		r.attemptRequest(e, b, rounds, purpose)
	}
	r.outbox.WakeAt.ArmBy(b.dueAt)
}

func (r *requester) attemptRequest(e *epochState, b *backoff, rounds []uint64, purpose purpose) {
	members := r.peers.listMembers(e, true)
	r.signer.updateConfirmedWall(e)
	asksAllMembers := b.attemptCount > 0 && r.canAskAllMembers(e, slices.Min(rounds), purpose)
	if asksAllMembers && purpose == purposeCurrent {
		asksAllMembers = r.peers.isAmongCollectors(e.pending[rounds[0]], (collectorCount+reserveCollectorCount)<<min(b.attemptCount, maxDoublingCount))
	}
	if asksAllMembers && purpose == purposeBackfill {
		if r.now.Monotonic < r.backfillLimiter.availableAt {
			b.dueAt = r.backfillLimiter.availableAt
			return
		}
		// All members draw from the same missing rounds, and each round needs only a few producers.
		share := 1 + e.Rounds.CountMissing(e.backfill.end)/uint64(1+len(members)/collectorCount)
		rounds = rounds[:min(uint64(len(rounds)), share)]
		e.backfill.window = rounds
		r.backfillLimiter.consumeRounds(r.now.Monotonic, len(rounds), len(members))
	}
	isProbe := b.attemptCount >= firstProbeAttempt
	// For a current round the collectors have already failed. Other rounds are mostly produced without relays.
	needsRelays := asksAllMembers && (purpose == purposeCurrent || isProbe || len(members)+1 < e.Announcement.Threshold)
	switch {
	case asksAllMembers && isProbe && e.isRetired():
		r.dialMembers(e, len(e.Announcement.Members))
	case isProbe && purpose == purposeClient && !e.isMember && len(members) <= firstMemberCount:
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
		members = r.peers.drawRoutes(e, members, firstMemberCount)
	}
	routes := slices.Concat(links, members)
	for _, round := range rounds {
		p := e.openRound(round, r.now.Monotonic)
		p.isRequested = true
		p.isRequestRepeated = p.isRequestRepeated || b.attemptCount > 0
		p.isUrgent = p.isUrgent || purpose != purposeBackfill
		p.relay.isRequested = p.relay.isRequested || needsRelays
		r.sendRequest(p, slices.Clone(routes))
	}
	b.dueAt = r.now.Monotonic + timing.ComputeBackoff(retryDelay, maxRetryDelay, b.attemptCount)
	b.attemptCount++
	if purpose == purposeCurrent {
		e.failedAttemptCount = max(e.failedAttemptCount, b.attemptCount)
	}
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
	case e.IsChainPaced():
		return purpose != purposeBackfill || !e.hasMistakenRelease()
	}
	// Without enough peers no time is confirmed, but a request and a dial reveal nothing.
	return e.confirmedWall.IsZero() || round <= e.getSignableRound()
}

// dialMembers asks for short-lived connections to at most count random members that have no connection.
func (r *requester) dialMembers(e *epochState, count int) {
	for _, route := range r.peers.drawRoutes(e, r.peers.listMembers(e, false), count) {
		r.outbox.Dials = append(r.outbox.Dials, route.Peer)
	}
}

// sendRequest modifies routes.
func (r *requester) sendRequest(p *pendingRound, routes []Route) {
	// Candidates that arrived early are still unverified if the clock has stepped past their round.
	r.rounds.queueJob(p)
	// A further reply would not shorten the wait for the CPU.
	if !p.isUrgent && p.isRequestRepeated && (len(p.candidates) > 0 || p.canAggregate()) {
		return
	}
	routes = slices.DeleteFunc(routes, func(route Route) bool { return p.epoch.excluded[route.Peer] || p.hasCandidate(route.Peer) })
	message := Message{Key: p.Key, Kind: KindRequest, IsUrgent: p.epoch.isCurrent(p.Round, r.now.Wall) || r.rounds.isFetching(p.Key)}
	if p.relay.isRequested {
		message.Unconnected = r.peers.findUnconnectedMembers(p.epoch)
	}
	r.outbox.counters.Requests += uint64(len(routes))
	r.outbox.sendMessage(routes, message)
}

// repeatRequests sends the open requests on a new route, so that a heal or a restart does not wait for their backoff.
func (r *requester) repeatRequests(e *epochState, route Route) {
	for _, round := range slices.Sorted(maps.Keys(e.pending)) {
		if p := e.pending[round]; p.isRequested {
			r.outbox.chargePeer(route.Peer, requestCost)
			r.sendRequest(p, []Route{route})
		}
	}
}

// restartLaterTimers is called on evidence that the current rounds after p are queued behind it, and not lost: p was
// pushed, or its job leaves others waiting. After a burst of releases their timers would otherwise multiply the work just
// when the CPU is short.
func (p *pendingRound) restartLaterTimers(now timing.Instant) {
	e := p.epoch
	for _, round := range e.listMissingCurrent(e.getDueRound(now.Wall)) {
		later := e.pending[round]
		if round <= p.Round || later == nil || later.timers == nil {
			continue
		}
		restartedAt := min(now.Monotonic, later.timers.dueSince+maxTimerRestart)
		later.timers.dueAt = max(later.timers.dueAt, restartedAt+pushTimeout)
		later.signing.reserveAt = max(later.signing.reserveAt, restartedAt+reserveDelay)
	}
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
