package gossip

import "time"

// tableGrowth tells whether the node is filling a large table, and should then open only the links that it needs for that.
//
// In a cold start, all validators dial the few whose records are known. With the usual number of links, those would have
// too few inbound slots, and each eviction would cause another dial and another run of anti-entropy. Only a validator's
// first record counts as growth, so malicious validators can cause little of it.
type tableGrowth struct {
	clock *stepClock
	table tableReader
	// lastLength is the length of the table at grownAt, when it had last grown by minTableGrowth.
	lastLength int
	grownAt    time.Duration
}

func (g *tableGrowth) observeChange() {
	if g.table.Len() >= g.lastLength+minTableGrowth {
		g.lastLength = g.table.Len()
		g.grownAt = g.clock.now
	}
}

func (g *tableGrowth) isFilling() bool {
	return len(g.table.Registry())-g.table.Len() > fetchWindowSize && g.clock.now-g.grownAt < tableGrowthTimeout
}
