package beacon

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

// maxDoublingCount keeps shifts from overflowing. Both the delay and the number of links are at their limits by then.
const maxDoublingCount = 16

// backoff schedules the attempts of one request.
type backoff struct {
	attemptCount int
	dueAt        time.Duration
}

func computeRequestDelay(attempt int) time.Duration {
	return min(requestDelay<<min(attempt, maxDoublingCount), maxRequestDelay)
}

// currentRequest asks for the current round if no push delivers it. attemptCount carries over while rounds stay
// incomplete, so a stalled beacon costs one attempt per round.
type currentRequest struct {
	backoff
	round uint64
}

// backfillState asks for the missed rounds, a window at a time.
type backfillState struct {
	backoff
	window []uint64
	// cursor is the last round of the previous window if that round arrived, and the next window follows it. Otherwise it
	// is 0 and the window is random, so that after a halt the members produce different rounds.
	cursor uint64
}

type clientFetch struct {
	backoff
	key       Key
	expiresAt time.Duration
}

// FetchRound requests a round for FetchTimeout, ahead of backfill. It returns false if too many are being fetched. It
// does nothing for a round that is not due, or is requested as the current one.
func (m *Machine) FetchRound(now timing.Instant, key Key) (output Output, isAccepted bool) {
	m.now = now
	e := m.findEpoch(key.Epoch)
	if e == nil || e.Rounds.Contains(key.Round) || m.findFetch(key) != nil {
		return m.takeOutput(), true
	}
	if current := e.schedule.GetCurrentRound(now.Wall); key.Round > current || (key.Round == current && current <= e.lastRound) {
		return m.takeOutput(), true
	}
	if len(m.fetches) >= maxFetchCount || (key.Round > e.lastRound && len(m.fetches) >= maxUnscheduledFetchCount) {
		return m.takeOutput(), false
	}
	m.fetches = append(m.fetches, &clientFetch{key: key, expiresAt: now.Monotonic + FetchTimeout})
	m.advanceFetches()
	return m.takeOutput(), true
}

func (m *Machine) findFetch(key Key) *clientFetch {
	if index := slices.IndexFunc(m.fetches, func(f *clientFetch) bool { return f.key == key }); index >= 0 {
		return m.fetches[index]
	}
	return nil
}

func (m *Machine) advanceFetches() {
	m.fetches = slices.DeleteFunc(m.fetches, func(f *clientFetch) bool {
		e := m.findEpoch(f.key.Epoch)
		return e == nil || e.Rounds.Contains(f.key.Round) || m.now.Monotonic >= f.expiresAt
	})
	for _, f := range m.fetches {
		m.advanceRequest(m.findEpoch(f.key.Epoch), &f.backoff, []uint64{f.key.Round}, maxFetchMemberDelay)
		m.wakeBy(f.expiresAt)
	}
}

func (m *Machine) advanceCurrentRound(e *epochState) {
	round := e.schedule.GetCurrentRound(m.now.Wall)
	untilNextRound := min(e.schedule.GetDueTime(round+1).Sub(m.now.Wall), maxTimerInterval)
	if e.pending[round+1] != nil || e.canProduce(round+1) {
		m.wakeAfter(untilNextRound)
	} else if round < e.lastRound {
		m.wakeAfter(untilNextRound + requestDelay)
	}
	if p := e.pending[round]; p != nil {
		m.queueJob(p)
	}
	if round == 0 || round > e.lastRound || e.Rounds.Contains(round) {
		return
	}
	if round != e.current.round {
		e.current.round = round
		e.current.dueAt = m.now.Monotonic + e.schedule.GetDueTime(round).Sub(m.now.Wall) + requestDelay
	}
	m.advanceRequest(e, &e.current.backoff, []uint64{round}, maxRequestDelay)
}

func (m *Machine) advanceBackfill(e *epochState) {
	b := &e.backfill
	lastPastRound := max(e.schedule.GetCurrentRound(m.now.Wall), 1) - 1
	end := min(lastPastRound, max(e.lastRound, e.findNewestRound(m.now.Wall)))
	b.window = slices.DeleteFunc(b.window, func(round uint64) bool { return round > end || e.Rounds.Contains(round) })
	missingCount := e.Rounds.CountMissing(end)
	switch {
	case missingCount == 0:
		return
	case len(b.window) == 0 && m.now.Monotonic < m.backfillAt:
		m.wakeBy(m.backfillAt)
		return
	case len(b.window) == 0:
		m.backfillAt, b.backoff = m.now.Monotonic+backfillInterval, backoff{}
		firstIndex := m.config.Rand.Uint64N(missingCount)
		if b.cursor != 0 {
			firstIndex, b.cursor = e.Rounds.CountMissing(b.cursor), 0
		}
		for offset := range min(missingCount, backfillWindowSize) {
			b.window = append(b.window, e.Rounds.FindMissing((firstIndex+offset)%missingCount))
		}
	case b.attemptCount > firstProbeAttempt && m.now.Monotonic >= b.dueAt:
		// The random round keeps one that nobody has from blocking the others.
		b.window = slices.Compact([]uint64{e.Rounds.FindMissing(0), e.Rounds.FindMissing(m.config.Rand.Uint64N(missingCount))})
	}
	m.advanceRequest(e, &b.backoff, b.window, maxRequestDelay)
}

// advanceRequest makes the next attempt to get rounds, if it is due.
func (m *Machine) advanceRequest(e *epochState, b *backoff, rounds []uint64, maxMemberDelay time.Duration) {
	if m.now.Monotonic >= b.dueAt {
		var links []Route
		for _, link := range m.config.ListLinks() {
			links = replaceRoute(links, link.GetRoute())
		}
		links = m.drawRoutes(e, links, firstLinkCount<<min(b.attemptCount, maxDoublingCount))
		members := m.listConnectedMembers(e)
		if b.attemptCount == 0 || !m.admitMemberRequest(e, slices.Min(rounds), maxMemberDelay) {
			members = m.drawRoutes(e, members, firstMemberCount)
		} else if b.attemptCount >= firstProbeAttempt && !e.HasMesh {
			m.dialMembers(e)
		}
		for _, round := range rounds {
			m.sendRequest(m.openRound(e, round), slices.Concat(links, members))
		}
		b.dueAt = m.now.Monotonic + computeRequestDelay(b.attemptCount)
		b.attemptCount++
	}
	m.wakeBy(b.dueAt)
}

// admitMemberRequest reports whether to ask all members for their partial signatures now. Such requests share one
// backoff per epoch, because each costs a frame per member.
func (m *Machine) admitMemberRequest(e *epochState, round uint64, maxDelay time.Duration) bool {
	if e.unansweredCount > 0 && m.now.Monotonic < e.unansweredAt+min(computeRequestDelay(e.unansweredCount-1), maxDelay) {
		return false
	}
	// Without peers no clock is known, but a request and a dial reveal nothing.
	if confirmedWall := m.computeConfirmedWall(e); !e.canProduce(round) ||
		(!confirmedWall.IsZero() && round > e.schedule.GetCurrentRound(confirmedWall)) {
		return false
	}
	e.unansweredCount, e.unansweredAt = e.unansweredCount+1, m.now.Monotonic
	return true
}

func (m *Machine) dialMembers(e *epochState) {
	for _, member := range e.Announcement.Members {
		if _, isConnected := m.meshPeers[member.ID]; !isConnected && member.ID != m.config.Self {
			m.output.Dials = append(m.output.Dials, member.ID)
		}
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
	routes = slices.DeleteFunc(routes, func(route Route) bool { return p.epoch.excluded[route.Peer] || p.hasCandidate(route.Peer) })
	p.isRequested = true
	// Candidates that arrived early are still unverified if the clock has stepped past their round.
	m.queueJob(p)
	m.counters.Requests += uint64(len(routes))
	m.sendMessage(routes, Message{Key: p.Key, Kind: KindRequest})
}

// repeatRequests sends the open requests on a new route, so that a heal or a restart does not wait for their backoff.
func (m *Machine) repeatRequests(route Route) {
	for _, e := range m.epochs {
		if len(e.pending) == 0 || (route.IsMesh && e.Announcement.ShareIndex(route.Peer) == 0) {
			continue
		}
		for _, round := range slices.Sorted(maps.Keys(e.pending)) {
			if p := e.pending[round]; p.isRequested {
				m.chargePeer(route.Peer, requestCost)
				m.sendRequest(p, []Route{route})
			}
		}
	}
}

// observeProgress resets the backoffs for which the completion of p is evidence. The epoch does not hold p yet.
func (m *Machine) observeProgress(p *pendingRound) {
	e := p.epoch
	if window := e.backfill.window; len(window) > 0 && window[len(window)-1] == p.Round {
		e.backfill.cursor = p.Round
	}
	if p.isRequested || p.Round != e.findNewestRound(m.now.Wall)+1 {
		e.resetBackoff()
	}
	if p.Round >= e.current.round {
		if e.current.attemptCount > firstProbeAttempt {
			for _, other := range m.epochs {
				other.resetBackoff()
			}
		}
		e.current.attemptCount = 0
	}
}
