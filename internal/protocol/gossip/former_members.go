package gossip

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// formerMemberPolicy serves the members of retained epochs that have left the registry. They may be the only holders of
// a round or a transcript, and need addresses for their own late shares. So they may open links, although nobody dials
// them for gossip or accepts their new records.
type formerMemberPolicy struct {
	random *rand.Rand
	table  tableReader
	links  *linkSet
	seeds  *seedDialer
	// listMembers is MachineConfig.ListFormerMembers.
	listMembers func() addresstable.Registry
}

func newFormerMemberPolicy(m *Machine, listMembers func() addresstable.Registry) *formerMemberPolicy {
	if listMembers == nil {
		listMembers = func() addresstable.Registry { return nil }
	}
	return &formerMemberPolicy{random: m.dialer.random, table: m.table, links: m.links, seeds: m.seeds, listMembers: listMembers}
}

// mayHaveLink reports whether peer is registered, a seed or a former member.
func (p *formerMemberPolicy) mayHaveLink(peer chain.ValidatorID) bool {
	return p.mayDial(peer) || p.listMembers().Contains(peer)
}

func (p *formerMemberPolicy) mayDial(peer chain.ValidatorID) bool {
	return p.table.Registry().Contains(peer) || slices.Contains(p.seeds.others, peer)
}

// runTick closes the links of members whose last epoch has left retention, and those that this node dialed while it needed
// the member. It also requests the records of the former members that the caller has added to the registry because it
// needs them: the peers' anti-entropy omits those.
func (p *formerMemberPolicy) runTick() {
	for _, l := range p.links.filterLinks(func(l *link) bool { return !p.mayHaveLink(l.Peer) || (l.IsOutbound && !p.mayDial(l.Peer)) }) {
		p.links.closeLink(l)
	}
	var keys []uint64
	for _, id := range p.listMembers() {
		if p.table.Registry().Contains(id) {
			keys = append(keys, addresstable.Key(id))
		}
	}
	if len(keys) == 0 {
		return
	}
	if links := p.links.filterLinks(func(l *link) bool { return !l.isUnresponsive }); len(links) > 0 {
		message := p.links.composeMessage(links[p.random.IntN(len(links))])
		message.Requests = append(message.Requests, keys...)
	}
}

// receiveMessage answers such requests with the last record from before the member left.
func (p *formerMemberPolicy) receiveMessage(l *link, message *Message) {
	for _, key := range removeDuplicates(message.Requests) {
		members := p.listMembers()
		index, found := slices.BinarySearchFunc(members, key, func(id chain.ValidatorID, key uint64) int { return cmp.Compare(addresstable.Key(id), key) })
		if !found || p.table.Registry().Contains(members[index]) {
			continue
		}
		if entry := p.table.Get(members[index]); entry != nil {
			reply := p.links.composeMessage(l)
			reply.Fetched = append(reply.Fetched, entry)
		}
	}
}
