package beacon

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
)

// peerTable knows this node's connections, and selects the recipients of messages among them.
type peerTable struct {
	Config
	meshPeers map[chain.ValidatorID]bool
}

// listMembers returns, by position, the mesh routes to the epoch's other members whose connection state is isConnected.
func (t *peerTable) listMembers(e *epochState, isConnected bool) (routes []Route) {
	for _, member := range e.Announcement.Members {
		if t.meshPeers[member.ID] == isConnected && member.ID != t.Self {
			routes = append(routes, Route{Peer: member.ID, IsMesh: true})
		}
	}
	return routes
}

// selectConnected returns the epoch's members with a mesh connection, and this node if it is one of them.
func (t *peerTable) selectConnected(e *epochState) *committee.Set {
	return e.committee.SelectMembers(func(member int) bool { return member == e.position || t.meshPeers[e.Announcement.Members[member-1].ID] })
}

// readClockOffsets repeats each offset as often as its peer has weight. The own clock counts once in their median,
// because a heavy member's wrong clock and f false ones would otherwise be a majority.
func (t *peerTable) readClockOffsets(e *epochState, routes []Route) (offsets []time.Duration) {
	for _, route := range routes {
		if offset, isKnown := t.GetClockOffset(route.Peer); isKnown {
			for range e.getWeight(route.Peer) {
				offsets = append(offsets, offset)
			}
		}
	}
	return offsets
}

// findUnconnectedMembers returns a bit for the position of each other member without a mesh connection.
func (t *peerTable) findUnconnectedMembers(e *epochState) *big.Int {
	unconnected := new(big.Int)
	for index, member := range e.Announcement.Members {
		if !t.meshPeers[member.ID] && member.ID != t.Self {
			unconnected.SetBit(unconnected, index+1, 1)
		}
	}
	return unconnected
}

func (t *peerTable) listLinkRoutes() (routes []Route) {
	for _, link := range t.ListLinks() {
		routes = append(routes, link.GetRoute())
	}
	return routes
}

// selectLinks returns the gossip routes of one attempt.
func (t *peerTable) selectLinks(e *epochState, attempt int, purpose purpose) []Route {
	// Other members would take an urgent request on a link for that of a client, and fetch the round in turn.
	if purpose == purposePeer {
		return nil
	}
	var routes, memberRoutes []Route
	for _, link := range t.ListLinks() {
		if purpose == purposeClient && !e.isMember() && e.positions[link.Peer] != 0 {
			memberRoutes = replaceRoute(memberRoutes, link.GetRoute())
		} else {
			routes = replaceRoute(routes, link.GetRoute())
		}
	}
	doublingCount := min(attempt, maxDoublingCount)
	return slices.Concat(t.drawRoutes(e, routes, firstLinkCount<<doublingCount), t.drawMembers(e, memberRoutes, 1<<doublingCount))
}

// drawRoutes returns at most count random routes to peers that are not excluded. It modifies routes.
func (t *peerTable) drawRoutes(e *epochState, routes []Route, count int) []Route {
	routes = slices.DeleteFunc(routes, func(route Route) bool { return e.excluded[route.Peer] })
	t.Rand.Shuffle(len(routes), func(i, j int) { routes[i], routes[j] = routes[j], routes[i] })
	return routes[:min(count, len(routes))]
}

// drawMembers is drawRoutes for members, each with a probability in proportion to its weight.
func (t *peerTable) drawMembers(e *epochState, routes []Route, count int) []Route {
	// Equal weights need no logarithm and no sort.
	if int(e.committee.GetTotalWeight()) == e.committee.CountMembers() {
		return t.drawRoutes(e, routes, count)
	}
	var ranked []rankedRoute
	for _, route := range routes {
		if !e.excluded[route.Peer] {
			ranked = append(ranked, rankRoute(route, t.Rand.Uint64(), e.getWeight(route.Peer)))
		}
	}
	return selectRanks(ranked, 0, count)
}

type rankedRoute struct {
	route Route
	rank  float64
}

// rankRoute turns uniform into an exponential variable whose rate is weight. Ascending ranks are then a draw by weight
// without replacement, so a member gains nothing by splitting its weight. Equal weights keep the order of uniform.
func rankRoute(route Route, uniform uint64, weight committee.Weight) rankedRoute {
	return rankedRoute{route, -math.Log1p(-float64(uniform)/(1<<64)) / float64(weight)}
}

// selectRanks sorts ranked, and returns its routes from index start to before end.
func selectRanks(ranked []rankedRoute, start, end int) (routes []Route) {
	slices.SortFunc(ranked, func(a, b rankedRoute) int { return cmp.Compare(a.rank, b.rank) })
	for _, entry := range ranked[min(start, len(ranked)):min(end, len(ranked))] {
		routes = append(routes, entry.route)
	}
	return routes
}

// selectCollectors returns the collectors from index start to before end, in the round's order of this node and its
// connected members. Members that see the same connections select the same collectors.
func (t *peerTable) selectCollectors(p *pendingRound, start, end int) []Route {
	var ranked []rankedRoute
	input := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, sha256.BlockSize), p.Epoch), p.Round)
	for index, member := range p.epoch.Announcement.Members {
		if t.meshPeers[member.ID] || member.ID == t.Self {
			digest := sha256.Sum256(append(input, member.ID[:]...))
			route := Route{Peer: member.ID, IsMesh: true}
			ranked = append(ranked, rankRoute(route, binary.BigEndian.Uint64(digest[:]), p.epoch.committee.GetWeight(index+1)))
		}
	}
	return selectRanks(ranked, start, end)
}

// isAmongCollectors reports whether this node is among the first count members in the round's order.
func (t *peerTable) isAmongCollectors(p *pendingRound, count int) bool {
	return slices.Contains(t.selectCollectors(p, 0, count), Route{Peer: t.Self, IsMesh: true})
}

// selectRecipients returns one route to each peer that gets a round that has just completed.
func (t *peerTable) selectRecipients(p *pendingRound, isAggregated bool) []Route {
	// The neighbours of a node that catches up rarely lack the same rounds, and they ask if they do.
	isCatchingUp := p.isRequested && !p.isRequestRepeated && !isAggregated && !p.epoch.isRecent(p.Round)
	isFlooded := p.epoch.isUnscheduledHighest(p.Round)
	var routes []Route
	for _, link := range t.ListLinks() {
		if isFlooded || (link.IsTree && !isCatchingUp) {
			routes = append(routes, link.GetRoute())
		}
	}
	isCollected := isAggregated && (p.epoch.isCurrent(p.Round) || !p.isRequested)
	if isCollected && t.isAmongCollectors(p, collectorCount+reserveCollectorCount) {
		routes = append(routes, t.listMembers(p.epoch, true)...)
	}
	hasRound := map[chain.ValidatorID]bool{}
	for _, c := range p.candidates {
		hasRound[c.sender] = true
	}
	var recipients []Route
	for _, route := range append(routes, p.waiters...) {
		if !hasRound[route.Peer] {
			hasRound[route.Peer] = true
			recipients = append(recipients, route)
		}
	}
	return recipients
}

// replaceRoute adds route, in place of any other to the same peer.
func replaceRoute(routes []Route, route Route) []Route {
	return append(slices.DeleteFunc(routes, func(other Route) bool { return other.Peer == route.Peer }), route)
}
