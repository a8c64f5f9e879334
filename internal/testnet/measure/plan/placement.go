package plan

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// Role says in which epochs a node is a member.
type Role string

// The roles. A third of the seats alternate between two nodes.
const (
	RoleNone       Role = ""
	RoleAllEpochs  Role = "all"
	RoleOddEpochs  Role = "odd"
	RoleEvenEpochs Role = "even"
)

// Placement is one node's part in a Plan.
type Placement struct {
	// Index is the node's index in the manifest.
	Index    int     `json:"index"`
	Name     string  `json:"name"`
	Host     string  `json:"host"`
	LinkMbit float64 `json:"link_mbit,omitzero"`
	Role     Role    `json:"role,omitzero"`
	// Weight is 0 for a node that is never a member. Two nodes that alternate have one weight.
	Weight int `json:"weight,omitzero"`
	// Slot numbers the seats of a host from 0, and then its non-members. Two nodes that alternate on a host have one slot.
	Slot int `json:"slot"`
	// Faults lists the faults that hit the node.
	Faults []Fault `json:"faults"`
}

// IsMember reports whether the node is in the committee of epoch.
func (p Placement) IsMember(epoch uint64) bool {
	return p.Role == RoleAllEpochs || p.Role == [2]Role{RoleEvenEpochs, RoleOddEpochs}[epoch%2]
}

// PlaceNodes returns the placement of each of nodes. Both committees are spread evenly over the hosts.
func (p *Plan) PlaceNodes(nodes []manifest.Node) ([]Placement, error) {
	placements := make([]Placement, len(nodes))
	nodeCounts := map[string]int{}
	var eligible []*Placement
	for index, node := range nodes {
		placements[index] = Placement{
			Index: index, Name: node.Name, Host: node.Host, LinkMbit: node.LinkMbit, Slot: nodeCounts[node.Host], Faults: []Fault{FaultKillAll},
		}
		nodeCounts[node.Host]++
		if node.CommitteeEligible {
			eligible = append(eligible, &placements[index])
		}
	}
	if err := manifest.ValidateCommitteeSize(p.CommitteeSize, len(eligible)); err != nil {
		return nil, err
	}
	slices.SortStableFunc(eligible, func(a, b *Placement) int { return cmp.Compare(a.Slot, b.Slot) })
	seats, err := p.drawSeats(eligible[:p.CommitteeSize], nodes)
	if err != nil {
		return nil, err
	}
	if len(seats) < p.CommitteeSize {
		assignSlots(seats, placements)
	}
	spares := slices.DeleteFunc(eligible, func(placement *Placement) bool { return placement.Weight > 0 })
	continuing := assignRoles(seats, spares[:min(len(spares), len(seats)/3)])

	// A stopped member belongs to both committees, so the beacon loses it too.
	rand.New(rand.NewPCG(p.Seed, 0)).Shuffle(len(continuing), func(i, j int) { continuing[i], continuing[j] = continuing[j], continuing[i] })
	p.assignFault(FaultStop, continuing)
	slices.SortStableFunc(continuing, func(a, b *Placement) int { return cmp.Compare(b.Weight, a.Weight) })
	p.assignFault(FaultHeaviestDown, continuing)
	region, hasRegions := findSmallestRegion(seats, nodes)
	if !hasRegions && slices.ContainsFunc(p.Handovers, func(handover Handover) bool { return handover.Fault == FaultKillRegion }) {
		return nil, errors.New("--handovers has kill-region, which needs members in at least two regions: add region=NAME to the hosts file")
	}
	for index, node := range nodes {
		if node.Region == region {
			placements[index].Faults = append(placements[index].Faults, FaultKillRegion)
		}
	}
	return placements, nil
}

// assignFault takes seats in order while they fit into the weight f.
func (p *Plan) assignFault(fault Fault, seats []*Placement) {
	remainingWeight := (cmp.Or(p.TotalWeight, p.CommitteeSize) - 1) / 3
	for _, seat := range seats {
		if seat.Weight <= remainingWeight {
			seat.Faults = append(seat.Faults, fault)
			remainingWeight -= seat.Weight
		}
	}
}

// drawSeats returns the candidates that get a weight, and sets it.
func (p *Plan) drawSeats(candidates []*Placement, nodes []manifest.Node) (seats []*Placement, err error) {
	var candidateNodes []manifest.Node
	for _, candidate := range candidates {
		candidateNodes = append(candidateNodes, nodes[candidate.Index])
	}
	members, weights, err := p.DrawCommittee(candidateNodes, p.Seed, 0)
	for _, candidate := range candidates {
		if node := nodes[candidate.Index]; slices.Contains(members, node) {
			candidate.Weight = weights.GetWeight(node)
			seats = append(seats, candidate)
		}
	}
	return seats, err
}

// assignSlots gives seats the lowest slots of their hosts.
func assignSlots(seats []*Placement, placements []Placement) {
	slotCounts := map[string]int{}
	assignSlot := func(placement *Placement) {
		placement.Slot = slotCounts[placement.Host]
		slotCounts[placement.Host]++
	}
	for _, seat := range seats {
		assignSlot(seat)
	}
	for index := range placements {
		if placements[index].Weight == 0 {
			assignSlot(&placements[index])
		}
	}
}

// assignRoles lets each of joining alternate with one of seats, on its own host if possible. It returns the other seats.
func assignRoles(seats, joining []*Placement) (continuing []*Placement) {
	for _, seat := range seats {
		seat.Role = RoleAllEpochs
	}
	// The lightest seats alternate, because a large stake has seats in every draw.
	continuing = slices.SortedStableFunc(slices.Values(seats), func(a, b *Placement) int { return cmp.Compare(a.Weight, b.Weight) })
	for _, node := range joining {
		node.Role = RoleEvenEpochs
		index := slices.IndexFunc(continuing, func(seat *Placement) bool { return seat.Host == node.Host })
		if index >= 0 {
			node.Slot = continuing[index].Slot
		} else {
			index = 0
		}
		node.Weight = continuing[index].Weight
		continuing[index].Role = RoleOddEpochs
		continuing = slices.Delete(continuing, index, index+1)
	}
	return continuing
}

func findSmallestRegion(seats []*Placement, nodes []manifest.Node) (region string, hasSeveral bool) {
	seatCounts := map[string]int{}
	for _, seat := range seats {
		seatCounts[nodes[seat.Index].Region]++
	}
	regions := slices.Sorted(maps.Keys(seatCounts))
	return slices.MinFunc(regions, func(a, b string) int { return cmp.Compare(seatCounts[a], seatCounts[b]) }), len(regions) > 1
}

// AssignCores returns the core of each of one host's placements. Non-members get the cores that no member has, if there are any.
func AssignCores(placements []Placement, cores []int) []int {
	seatCount := 0
	for _, placement := range placements {
		if placement.Role != RoleNone {
			seatCount = max(seatCount, placement.Slot+1)
		}
	}
	spareCores := cores
	if seatCount < len(cores) {
		spareCores = cores[seatCount:]
	}
	assigned := make([]int, len(placements))
	for index, placement := range placements {
		candidates := cores
		if placement.Role == RoleNone {
			candidates = spareCores
		}
		assigned[index] = candidates[placement.Slot%len(candidates)]
	}
	return assigned
}
