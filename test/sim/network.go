package sim

import "time"

// Conditions describe all links of a [Network].
type Conditions struct {
	// MinDelay and MaxDelay bound the uniformly distributed one-way delay. Their difference causes reordering.
	MinDelay, MaxDelay time.Duration
	// ExtraDelay, if not nil, is added for each message: it models regions, slow links and adversarial schedules.
	ExtraDelay func(from, to int) time.Duration
	// LossRate and DuplicateRate are probabilities per call of [Network.Send].
	LossRate, DuplicateRate float64
}

// Network delivers messages between nodes that are identified by integers. Each direction of a link can be
// blocked separately, which gives one-way and non-transitive partitions. A message is dropped if its link is
// blocked when it is sent or when it would arrive.
type Network struct {
	// Conditions may be changed at any time, and apply to later messages.
	Conditions Conditions

	scheduler   *Scheduler
	blocked     map[link]bool
	sides       map[int]int
	lastArrival map[link]time.Duration
}

type link struct{ from, to int }

// NewNetwork returns a network in which every node reaches every other.
func NewNetwork(scheduler *Scheduler, conditions Conditions) *Network {
	return &Network{
		Conditions:  conditions,
		scheduler:   scheduler,
		blocked:     map[link]bool{},
		sides:       map[int]int{},
		lastArrival: map[link]time.Duration{},
	}
}

// Send models a datagram: it calls deliver zero, one or two times, in any order relative to other messages.
func (n *Network) Send(from, to int, deliver func()) {
	if !n.CanReach(from, to) || n.scheduler.DrawBool(n.Conditions.LossRate) {
		return
	}
	arrive := func() {
		if n.CanReach(from, to) {
			deliver()
		}
	}
	n.scheduler.After(n.DrawDelay(from, to), arrive)
	if n.scheduler.DrawBool(n.Conditions.DuplicateRate) {
		n.scheduler.After(n.DrawDelay(from, to), arrive)
	}
}

// SendOrdered models a frame on a stream: it calls arrive exactly once, after the calls for earlier frames on the
// link. isDelivered is false if the link was blocked; the caller must then treat its connection as broken.
func (n *Network) SendOrdered(from, to int, arrive func(isDelivered bool)) {
	wasReachable := n.CanReach(from, to)
	now := n.scheduler.Elapsed()
	arrival := max(now+n.DrawDelay(from, to), n.lastArrival[link{from, to}])
	n.lastArrival[link{from, to}] = arrival
	n.scheduler.After(arrival-now, func() { arrive(wasReachable && n.CanReach(from, to)) })
}

// DrawDelay returns a random one-way delay for the link.
func (n *Network) DrawDelay(from, to int) time.Duration {
	delay := n.scheduler.DrawDuration(n.Conditions.MinDelay, n.Conditions.MaxDelay)
	if n.Conditions.ExtraDelay != nil {
		delay += n.Conditions.ExtraDelay(from, to)
	}
	return delay
}

// GetMinRoundTrip returns the round trip between two nodes without jitter and queues.
func (n *Network) GetMinRoundTrip(from, to int) time.Duration {
	if n.Conditions.ExtraDelay == nil {
		return 2 * n.Conditions.MinDelay
	}
	return 2*n.Conditions.MinDelay + n.Conditions.ExtraDelay(from, to) + n.Conditions.ExtraDelay(to, from)
}

// CanReach reports whether messages pass in the given direction now.
func (n *Network) CanReach(from, to int) bool {
	fromSide, toSide := n.sides[from], n.sides[to]
	return (fromSide == toSide || fromSide == 0 || toSide == 0) && !n.blocked[link{from, to}]
}

// BlockLink drops messages in one direction.
func (n *Network) BlockLink(from, to int) { n.blocked[link{from, to}] = true }

// UnblockLink reverses [Network.BlockLink].
func (n *Network) UnblockLink(from, to int) { delete(n.blocked, link{from, to}) }

// Partition drops messages between different sides, and replaces the previous partition. A node on no side
// reaches all sides. A call without sides ends the partition and keeps blocked links.
func (n *Network) Partition(sides ...[]int) {
	clear(n.sides)
	for sideIndex, side := range sides {
		for _, node := range side {
			n.sides[node] = sideIndex + 1
		}
	}
}

// Heal ends the partition and unblocks all links.
func (n *Network) Heal() {
	clear(n.sides)
	clear(n.blocked)
}

// regionDelays holds the one-way delays in milliseconds between three regions with round trips of 90, 160 and 240 ms.
var regionDelays = [3][3]int{{0, 45, 80}, {45, 0, 120}, {80, 120, 0}}

// GetRegionDelay is a [Conditions.ExtraDelay] that spreads the nodes over three regions.
func GetRegionDelay(from, to int) time.Duration {
	return time.Duration(regionDelays[from%3][to%3]) * time.Millisecond
}
