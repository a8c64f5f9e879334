package gossip

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// dialSeed dials one seed that the node still needs. A node without outbound links needs any seed. Other nodes need a
// seed whose record they lack, and a seed needs every other seed once: otherwise each could grow a separate network.
func (m *Machine) dialSeed() {
	d := &m.dialing
	isConnected := slices.ContainsFunc(m.links, func(l *link) bool { return l.purpose != purposeNone && !l.isUnresponsive })
	needed := slices.DeleteFunc(slices.Clone(d.seeds), func(seed chain.Seed) bool {
		isKnown := d.contactedSeeds[seed.ID] || (!d.isSeed && m.table.Get(seed.ID) != nil)
		return (isConnected && isKnown) || !m.canDial(seed.ID)
	})
	if len(needed) > 0 {
		m.startDial(needed[m.random.IntN(len(needed))].ID, purposeSeed)
		d.seedTimer.armBy(m.now.Add(dialHedgeDelay))
	}
}

func (d *dialState) markSeedContacted(peer chain.ValidatorID) {
	if slices.ContainsFunc(d.seeds, func(seed chain.Seed) bool { return seed.ID == peer }) {
		d.contactedSeeds[peer] = true
	}
}
