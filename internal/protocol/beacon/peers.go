package beacon

import (
	"cmp"
	"math/big"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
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
	return selectRanks(ranked, count)
}

type rankedRoute struct {
	route Route
	rank  float64
}

func rankRoute(route Route, uniform uint64, weight committee.Weight) rankedRoute {
	return rankedRoute{route, threshold.ComputeRank(uniform, weight)}
}

// selectRanks sorts ranked, and returns its first count routes.
func selectRanks(ranked []rankedRoute, count int) (routes []Route) {
	slices.SortFunc(ranked, func(a, b rankedRoute) int { return cmp.Compare(a.rank, b.rank) })
	for _, entry := range ranked[:min(count, len(ranked))] {
		routes = append(routes, entry.route)
	}
	return routes
}

// selectRecipients returns one route to each peer that gets a round that has just completed.
func (t *peerTable) selectRecipients(p *pendingRound, isAggregated, usesRegions bool) (recipients []Route) {
	hasRound := map[chain.ValidatorID]bool{}
	for _, c := range p.candidates {
		hasRound[c.sender] = true
	}
	addRecipients := func(routes ...Route) {
		for _, route := range routes {
			if !hasRound[route.Peer] {
				hasRound[route.Peer] = true
				recipients = append(recipients, route)
			}
		}
	}
	// The neighbours of a node that catches up rarely lack the same rounds, and they ask if they do.
	isCatchingUp := p.isRequested && !p.isRequestRepeated && !isAggregated && !p.epoch.isRecent(p.Round)
	isFlooded := p.epoch.isUnscheduledHighest(p.Round)
	links := t.ListLinks()
	for _, link := range links {
		if isFlooded || (link.IsTree && !isCatchingUp) {
			addRecipients(link.GetRoute())
		}
	}
	if usesRegions && p.epoch.isRecent(p.Round) {
		addRecipients(t.selectShortcuts(p.epoch, links, hasRound)...)
	}
	addRecipients(t.listServedMembers(p, isAggregated, usesRegions)...)
	addRecipients(p.waiters...)
	return recipients
}

// replaceRoute adds route, in place of any other to the same peer.
func replaceRoute(routes []Route, route Route) []Route {
	return append(slices.DeleteFunc(routes, func(other Route) bool { return other.Peer == route.Peer }), route)
}
