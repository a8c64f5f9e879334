package beacon

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
)

// collectorSet holds one round's collectors, as this node sees them.
//
// A collector in the receiver's own region saves the second wide-area hop. No message says which members share a region.
// But those have about the same round trip to any third member, so a signer takes the first collectorCount candidates at
// each distance. Regions that are equally far from a signer share collectors there, which costs latency and never a round:
// the global collectors are those of every signer, whatever it has measured. journal/regional-collectors.md compares other designs.
type collectorSet struct {
	// global are first in the round's order, and send the round to all members.
	global []Route
	// regional are the other candidates that are among the first at their distance. They send the round to the members near them.
	regional []Route
	// reserve are the next in the order. They get the partial signatures after reserveDelay, and are then like global ones.
	reserve []Route
}

func isSameRegion(first, second time.Duration) bool { return (first - second).Abs() <= regionRoundTrip }

// rankCollectors returns the first count in the round's order of this node and its connected members. Members that see
// the same connections have the same order.
func (t *peerTable) rankCollectors(p *pendingRound, count int) []Route {
	var ranked []rankedRoute
	for index, member := range p.epoch.Announcement.Members {
		if t.meshPeers[member.ID] || member.ID == t.Self {
			ranked = append(ranked, rankMember(p, index))
		}
	}
	return selectRanks(ranked, count)
}

func rankMember(p *pendingRound, index int) rankedRoute {
	id := p.epoch.Announcement.Members[index].ID
	return rankedRoute{Route{Peer: id, IsMesh: true}, threshold.RankMember(p.Epoch, p.Round, id, p.epoch.committee.GetWeight(index+1))}
}

// splitByRank divides routes to members into the first count in the round's order, and the others.
func splitByRank(p *pendingRound, routes []Route, count int) (first, others []Route) {
	switch {
	case count == 0:
		return nil, routes
	case len(routes) <= count:
		return routes, nil
	}
	ranked := make([]rankedRoute, len(routes))
	for index, route := range routes {
		ranked[index] = rankMember(p, p.epoch.positions[route.Peer]-1)
	}
	routes = selectRanks(ranked, len(ranked))
	return routes[:count], routes[count:]
}

// estimatePrecedingCount returns about how many members of the whole committee precede this one in the round's order. It
// takes one hash. The result is too high with uneven weights, and below the number of members.
func estimatePrecedingCount(p *pendingRound) float64 {
	members := p.epoch.committee
	return min(rankMember(p, p.epoch.position-1).rank*float64(members.GetTotalWeight()), float64(members.CountMembers()-1))
}

func (t *peerTable) containsSelf(routes []Route) bool {
	return slices.Contains(routes, Route{Peer: t.Self, IsMesh: true})
}

func (t *peerTable) measureDistance(peer chain.ValidatorID) time.Duration {
	if peer == t.Self {
		return 0
	}
	return t.GetRoundTrip(peer)
}

// selectCollectors leaves out the regional collectors unless usesRegions is true.
func (t *peerTable) selectCollectors(p *pendingRound, usesRegions bool) (set collectorSet) {
	candidates := t.rankCollectors(p, collectorCandidateCount)
	distances := make([]time.Duration, len(candidates))
	hasNeighbour := false
	for rank, route := range candidates {
		distances[rank] = t.measureDistance(route.Peer)
		hasNeighbour = hasNeighbour || (route.Peer != t.Self && isSameRegion(distances[rank], 0))
	}
	// Without a neighbour, nothing shows that members share regions. A small committee can afford a frame for each pair.
	isDirect := !hasNeighbour && p.epoch.committee.CountMembers() <= collectorCandidateCount
	for rank, route := range candidates {
		precedingCount := 0
		for _, distance := range distances[:rank] {
			if isSameRegion(distance, distances[rank]) {
				precedingCount++
			}
		}
		switch {
		case rank < collectorCount:
			set.global = append(set.global, route)
		case usesRegions && (isDirect || precedingCount < collectorCount):
			set.regional = append(set.regional, route)
		case len(set.reserve) < reserveCollectorCount:
			set.reserve = append(set.reserve, route)
		}
	}
	return set
}

// listServedMembers returns the members to which this node, as a collector, sends a round that has just completed.
func (t *peerTable) listServedMembers(p *pendingRound, isAggregated, usesRegions bool) []Route {
	e := p.epoch
	isCollected := isAggregated && (e.isCurrent(p.Round) || !p.isRequested)
	// Another collector may have been faster. A second copy spares a member the retransmission of a lost one.
	isOvertaken := usesRegions && !isAggregated && len(p.partials) > 1 && e.isCurrent(p.Round) && !p.isRequested
	if !isCollected && !isOvertaken {
		return nil
	}
	set := t.selectCollectors(p, usesRegions)
	if !t.containsSelf(slices.Concat(set.global, set.regional, set.reserve)) {
		return nil
	}
	// A regional collector that is late, or cannot tell, may be a reserve collector of the distant members.
	servesAll := isCollected && (!t.containsSelf(set.regional) || p.signing.stage != stageFirstCollectors)
	// A frame to each member takes milliseconds, so each collector begins at another one, and with those near it.
	members := t.listMembers(e, true)
	start := min(e.position-1, len(members))
	var near, far []Route
	for _, route := range slices.Concat(members[start:], members[:start]) {
		if isSameRegion(t.GetRoundTrip(route.Peer), 0) {
			near = append(near, route)
		} else if servesAll {
			far = append(far, route)
		}
	}
	return append(near, far...)
}

// selectShortcuts returns the nearest gossip links outside the tree whose peers may lack the round. The tree ignores
// regions, and gives a leaf only one path.
func (t *peerTable) selectShortcuts(e *epochState, links []Link, hasRound map[chain.ValidatorID]bool) []Route {
	var ranked []rankedRoute
	for _, link := range links {
		if !link.IsTree && !hasRound[link.Peer] && e.positions[link.Peer] == 0 {
			ranked = append(ranked, rankedRoute{link.GetRoute(), t.GetRoundTrip(link.Peer).Seconds()})
		}
	}
	return selectRanks(ranked, shortcutCount)
}
