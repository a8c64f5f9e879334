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

func (p purpose) getPriority() priority {
	switch p {
	case purposeCurrent:
		return priorityCurrent
	case purposeBackfill:
		return priorityBackfill
	}
	return priorityUrgent
}

// currentTimers ask for a current round if no push delivers it.
type currentTimers struct {
	backoff
	// dueSince is the monotonic time at which the round became due.
	dueSince time.Duration
	// isBackfilled means that backfill has taken over the requests.
	isBackfilled bool
}

// advanceCurrentRounds requests the current rounds, and returns the highest round that is left to backfill. Only the
// highest due round is requested without end, so a stalled beacon costs a few attempts per round.
func (m *Machine) advanceCurrentRounds(e *epochState) (lastPastRound uint64) {
	dueRound := e.getDueRound(m.now.Wall)
	if !e.IsChainPaced() {
		m.wakeForNextRound(e, dueRound)
	}
	if p := e.pending[dueRound]; p != nil {
		m.queueJob(p)
	}
	lastPastRound = dueRound
	for _, round := range e.listMissingCurrent(dueRound) {
		p := m.openRound(e, round)
		if p.timers == nil {
			m.startTimers(p)
		}
		// Relays over several hops need the members to request the same round, which backfill rarely does.
		needsRelayAttempt := round < e.Rounds.GetHighest() && e.canCollect(round) && !p.relay.isRequested
		switch timers := p.timers; {
		case timers.isBackfilled:
		case round < dueRound && timers.attemptCount > firstProbeAttempt && m.now.Monotonic >= timers.dueAt && !needsRelayAttempt:
			timers.isBackfilled = true
			if round < e.Rounds.GetHighest() {
				e.resetBackoff()
			}
		default:
			lastPastRound = min(lastPastRound, round-1)
			m.advanceRequest(e, &timers.backoff, []uint64{round}, purposeCurrent)
		}
	}
	return lastPastRound
}

func (m *Machine) wakeForNextRound(e *epochState, dueRound uint64) {
	untilNextRound := min(e.schedule.GetDueTime(dueRound+1).Sub(m.now.Wall), maxTimerInterval)
	if e.pending[dueRound+1] != nil || e.canCollect(dueRound+1) {
		m.wakeAfter(untilNextRound)
	} else if dueRound < e.getLastRound() {
		m.wakeAfter(untilNextRound + pushTimeout)
	}
}

func (m *Machine) startTimers(p *pendingRound) {
	e := p.epoch
	p.timers = &currentTimers{dueSince: m.now.Monotonic}
	if !e.IsChainPaced() {
		p.timers.dueSince += e.schedule.GetDueTime(p.Round).Sub(m.now.Wall)
		// The next round replaces this one, perhaps before its second attempt.
		p.timers.attemptCount = e.failedAttemptCount
	}
	p.timers.dueAt = p.timers.dueSince + pushTimeout
	m.slots.freeSlots(p)
}

// advanceRequest makes the next attempt to get rounds, if it is due.
func (m *Machine) advanceRequest(e *epochState, b *backoff, rounds []uint64, purpose purpose) {
	if m.now.Monotonic >= b.dueAt {
		m.attemptRequest(e, b, rounds, purpose)
	}
	m.output.WakeAt.ArmBy(b.dueAt)
}

func (m *Machine) attemptRequest(e *epochState, b *backoff, rounds []uint64, purpose purpose) {
	members := m.listConnectedMembers(e)
	m.updateConfirmedWall(e)
	asksAllMembers := b.attemptCount > 0 && m.canAskAllMembers(e, slices.Min(rounds), purpose)
	if asksAllMembers && purpose == purposeCurrent {
		asksAllMembers = m.isAmongCollectors(e.pending[rounds[0]], (collectorCount+reserveCollectorCount)<<min(b.attemptCount, maxDoublingCount))
	}
	if asksAllMembers && purpose == purposeBackfill {
		if m.now.Monotonic < m.backfillLimiter.availableAt {
			b.dueAt = m.backfillLimiter.availableAt
			return
		}
		// All members draw from the same missing rounds, and each round needs only a few producers.
		share := 1 + e.Rounds.CountMissing(e.backfill.end)/uint64(1+len(members)/collectorCount)
		rounds = rounds[:min(uint64(len(rounds)), share)]
		e.backfill.window = rounds
		m.backfillLimiter.consumeRounds(m.now.Monotonic, len(rounds), len(members))
	}
	isProbe := b.attemptCount >= firstProbeAttempt
	// For a current round the collectors have already failed. Other rounds are mostly produced without relays.
	needsRelays := asksAllMembers && (purpose == purposeCurrent || isProbe || len(members)+1 < e.Announcement.Threshold)
	switch {
	case asksAllMembers && isProbe && e.isRetired():
		m.dialMembers(e, len(e.Announcement.Members))
	case isProbe && purpose == purposeClient && !e.isMember && len(members) <= firstMemberCount:
		m.dialMembersForClient(e, slices.Min(rounds))
	}
	links := m.selectLinks(e, b.attemptCount, purpose)
	switch {
	case asksAllMembers:
		for level := purpose.getPriority(); level < priorityCount; level++ {
			e.memberGates[level].recordRequest(m.now.Monotonic)
		}
	case purpose == purposeBackfill && len(links) > 0:
		// A member that lacks the round would sign it, which only backfillLimiter may cause.
		members = nil
	default:
		members = m.drawRoutes(e, members, firstMemberCount)
	}
	routes := slices.Concat(links, members)
	for _, round := range rounds {
		p := m.openRound(e, round)
		p.isRequested = true
		p.isRequestRepeated = p.isRequestRepeated || b.attemptCount > 0
		p.isUrgent = p.isUrgent || purpose != purposeBackfill
		p.relay.isRequested = p.relay.isRequested || needsRelays
		m.sendRequest(p, slices.Clone(routes))
	}
	b.dueAt = m.now.Monotonic + timing.ComputeBackoff(retryDelay, maxRetryDelay, b.attemptCount)
	b.attemptCount++
	if purpose == purposeCurrent {
		e.failedAttemptCount = max(e.failedAttemptCount, b.attemptCount)
	}
}

// selectLinks returns the gossip routes of one attempt.
func (m *Machine) selectLinks(e *epochState, attempt int, purpose purpose) []Route {
	// Other members would take an urgent request on a link for that of a client, and fetch the round in turn.
	if purpose == purposePeer {
		return nil
	}
	var routes, memberRoutes []Route
	for _, link := range m.config.ListLinks() {
		if purpose == purposeClient && !e.isMember && e.Announcement.ShareIndex(link.Peer) != 0 {
			memberRoutes = replaceRoute(memberRoutes, link.GetRoute())
		} else {
			routes = replaceRoute(routes, link.GetRoute())
		}
	}
	doublingCount := min(attempt, maxDoublingCount)
	return slices.Concat(m.drawRoutes(e, routes, firstLinkCount<<doublingCount), m.drawRoutes(e, memberRoutes, 1<<doublingCount))
}

// canAskAllMembers reports whether to ask all members for their partial signatures now.
func (m *Machine) canAskAllMembers(e *epochState, round uint64, purpose purpose) bool {
	maxDelay := maxRetryDelay
	if purpose.getPriority() == priorityUrgent {
		maxDelay = maxFetchMemberDelay
	}
	switch {
	case !e.canCollect(round) || !e.memberGates[purpose.getPriority()].canPass(m.now.Monotonic, maxDelay):
		return false
	case e.IsChainPaced():
		return purpose != purposeBackfill || !e.hasMistakenRelease()
	}
	// Without enough peers no time is confirmed, but a request and a dial reveal nothing.
	return e.confirmedWall.IsZero() || round <= e.getSignableRound()
}

// dialMembers asks for short-lived connections to at most count random members that have no connection.
func (m *Machine) dialMembers(e *epochState, count int) {
	var routes []Route
	for _, member := range e.Announcement.Members {
		if !m.meshPeers[member.ID] && member.ID != m.config.Self {
			routes = append(routes, Route{Peer: member.ID, IsMesh: true})
		}
	}
	for _, route := range m.drawRoutes(e, routes, count) {
		m.output.Dials = append(m.output.Dials, route.Peer)
	}
}

// drawRoutes returns at most count random routes to peers that are not excluded. It modifies routes.
func (m *Machine) drawRoutes(e *epochState, routes []Route, count int) []Route {
	routes = slices.DeleteFunc(routes, func(route Route) bool { return e.excluded[route.Peer] })
	m.config.Rand.Shuffle(len(routes), func(i, j int) { routes[i], routes[j] = routes[j], routes[i] })
	return routes[:min(count, len(routes))]
}

// sendRequest modifies routes.
func (m *Machine) sendRequest(p *pendingRound, routes []Route) {
	// Candidates that arrived early are still unverified if the clock has stepped past their round.
	m.queueJob(p)
	// A further reply would not shorten the wait for the CPU.
	if !p.isUrgent && p.isRequestRepeated && (len(p.candidates) > 0 || p.canAggregate()) {
		return
	}
	routes = slices.DeleteFunc(routes, func(route Route) bool { return p.epoch.excluded[route.Peer] || p.hasCandidate(route.Peer) })
	message := Message{Key: p.Key, Kind: KindRequest, IsUrgent: p.epoch.isCurrent(p.Round, m.now.Wall) || m.findFetch(p.Key) != nil}
	if p.relay.isRequested {
		message.Unconnected = m.findUnconnectedMembers(p.epoch)
	}
	m.counters.Requests += uint64(len(routes))
	m.sendMessage(routes, message)
}

// repeatRequests sends the open requests on a new route, so that a heal or a restart does not wait for their backoff.
func (m *Machine) repeatRequests(e *epochState, route Route) {
	for _, round := range slices.Sorted(maps.Keys(e.pending)) {
		if p := e.pending[round]; p.isRequested {
			m.chargePeer(route.Peer, requestCost)
			m.sendRequest(p, []Route{route})
		}
	}
}

// observeProgress resets the backoffs for which the completion of p is evidence. The epoch does not hold p yet.
func (m *Machine) observeProgress(p *pendingRound) {
	e := p.epoch
	if window := e.backfill.window; len(window) > 0 && window[len(window)-1] == p.Round {
		e.backfill.cursor = p.Round
	}
	if !p.isRequested {
		m.restartLaterTimers(p)
	}
	newestRound := e.findNewestRound(m.now.Wall)
	if p.isRequested || p.Round != newestRound+1 {
		e.resetBackoff()
	}
	if p.Round > newestRound {
		if e.failedAttemptCount > firstProbeAttempt {
			for _, other := range m.epochs {
				other.resetBackoff()
			}
		}
		e.failedAttemptCount = 0
	}
}

// restartLaterTimers is called on evidence that the current rounds after p are queued behind it, and not lost: p was
// pushed, or its job leaves others waiting. After a burst of releases their timers would otherwise multiply the work just
// when the CPU is short.
func (m *Machine) restartLaterTimers(p *pendingRound) {
	e := p.epoch
	for _, round := range e.listMissingCurrent(e.getDueRound(m.now.Wall)) {
		later := e.pending[round]
		if round <= p.Round || later == nil || later.timers == nil {
			continue
		}
		restartedAt := min(m.now.Monotonic, later.timers.dueSince+maxTimerRestart)
		later.timers.dueAt = max(later.timers.dueAt, restartedAt+pushTimeout)
		later.signing.reserveAt = max(later.signing.reserveAt, restartedAt+reserveDelay)
	}
}
