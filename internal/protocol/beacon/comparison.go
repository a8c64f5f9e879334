package beacon

import "github.com/tuvara-chain/tuvara/internal/timing"

// needsComparison reports whether peers can hold rounds of which no schedule tells this node. Its chain node may be down,
// and a retired epoch's members may have signed after its end.
func (e *epochState) needsComparison() bool { return e.IsChainPaced() || e.isRetired() }

// advanceComparison states this node's highest round to its links: to all when the epoch is loaded or retires, and then to
// one at a time, in rotation. No peer can postpone it.
func (m *Machine) advanceComparison(e *epochState) {
	if !e.needsComparison() {
		return
	}
	b := &e.comparison
	if m.now.Monotonic >= b.dueAt {
		routes := m.listVersion3Routes()
		for index, route := range routes {
			if b.attemptCount == 0 || index == b.attemptCount%len(routes) {
				m.sendHighestRound(e, route)
			}
		}
		interval := highestRoundInterval
		if e.isRetired() {
			interval = timing.ComputeBackoff(highestRoundInterval, maxRetryDelay, b.attemptCount)
		}
		b.dueAt = m.now.Monotonic + interval
		b.attemptCount++
	}
	m.output.WakeAt.ArmBy(b.dueAt)
}

func (m *Machine) sendHighestRound(e *epochState, route Route) {
	m.sendMessage([]Route{route}, Message{Key: Key{e.Number, e.findNewestRound(m.now.Wall)}, Kind: KindHighestRound})
}

// compareGaps asks all links for any round of the gaps after an epoch's end, or of a random selection of them. Members sign
// no such round, so most may not exist, and requests for single rounds would rarely find the others.
func (m *Machine) compareGaps(e *epochState) {
	gaps := e.Rounds.listGapsAfter(e.getLastRound())
	m.config.Rand.Shuffle(len(gaps), func(i, j int) { gaps[i], gaps[j] = gaps[j], gaps[i] })
	for _, gap := range gaps[:min(len(gaps), maxComparedGapCount)] {
		m.sendMessage(m.listVersion3Routes(), Message{Key: Key{e.Number, gap.first - 1}, Kind: KindHighestRound, Below: gap.last + 1})
	}
}

func (m *Machine) listVersion3Routes() (routes []Route) {
	for _, link := range m.config.ListLinks() {
		if link.IsVersion3 {
			routes = append(routes, link.GetRoute())
		}
	}
	return routes
}

// handleHighestRound ignores a claim above this node's highest round, because only a verified round counts.
func (m *Machine) handleHighestRound(e *epochState, from Route, message Message) {
	m.chargePeer(from.Peer, requestCost)
	last := e.getDueRound(m.now.Wall)
	if message.Below != 0 {
		last = min(last, message.Below-1)
	}
	if round := e.Rounds.FindNewest(last); round > message.Round {
		m.sendStoredRound(from, Key{e.Number, round})
	}
}
