package gossip

import (
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// isAssigned reports whether listener is one of about assignedPeerCount validators that are assigned to dialer. Both
// ends compute it from the two IDs, so a validator cannot claim more assignments than any other.
func isAssigned(dialer, listener chain.ValidatorID, validatorCount int) bool {
	var hash rand.PCG
	hash.Seed(addresstable.Key(dialer), addresstable.Key(listener))
	rank, _ := bits.Mul64(hash.Uint64(), uint64(validatorCount))
	return rank < assignedPeerCount
}

// inboundPolicy decides which inbound link closes when there are too many.
//
// Refusing newcomers would let malicious validators keep every slot. Evicting at random would let them push honest
// dialers from node to node, until each has found malicious peers that never evict. So links of assigned dialers are
// evicted last, honest nodes mostly dial their assigned peers, and each validator has a quota of evictions.
type inboundPolicy struct {
	self           chain.ValidatorID
	clock          *stepClock
	random         *rand.Rand
	table          tableReader
	links          *linkSet
	dialHistory    *dialHistory
	evictionLimits map[chain.ValidatorID]tokenBucket
}

// admitLink restores the limits after opened was added.
func (p *inboundPolicy) admitLink(opened *link) {
	inbound := p.links.filterLinks(func(l *link) bool { return !l.IsOutbound })
	fromPeer := p.links.filterLinks(func(l *link) bool { return !l.IsOutbound && l.Peer == opened.Peer })
	fromProcess := slices.DeleteFunc(slices.Clone(fromPeer), func(l *link) bool { return l.Nonce != opened.Nonce })
	switch {
	case len(fromProcess) > maxInboundLinksPerProcess:
		p.links.closeLink(fromProcess[len(fromProcess)-2])
	case len(fromPeer) > maxInboundLinksPerPeer:
		// The oldest stays, so that one of many instances keeps a link for a whole probe cycle.
		p.links.closeLink(fromPeer[len(fromPeer)-2])
	case len(inbound)+len(p.links.listOutboundLinks(purposeRendezvous, purposeSample)) > maxInboundLinks:
		evicted := p.selectEvictedLink(opened, inbound)
		p.sendReferrals(evicted)
		p.links.closeLink(evicted)
	}
}

// selectEvictedLink returns opened itself if it may not displace another link.
func (p *inboundPolicy) selectEvictedLink(opened *link, inbound []*link) *link {
	// If few validators accept connections, the assigned dialers alone can fill their slots.
	registrySize := len(p.table.Registry())
	hasFewListeners := p.dialHistory.hasFewListeners(p.table)
	isProtected := func(l *link) bool {
		return isAssigned(l.Peer, p.self, registrySize) && p.links.findResponsiveLink(l.Peer) == l && (!hasFewListeners || !l.remoteStatus.IsOptional)
	}
	if opened.remoteStatus.IsOptional && !isProtected(opened) {
		return opened
	}
	others := inbound[:len(inbound)-1]
	candidates := slices.DeleteFunc(slices.Clone(others), isProtected)
	if index := slices.IndexFunc(candidates, func(l *link) bool { return l.remoteStatus.IsOptional }); index >= 0 {
		return candidates[index] // Its dialer has offered the slot, so this takes no token.
	}
	if len(candidates) == 0 && isProtected(opened) {
		candidates = others
	}
	limit := p.evictionLimits[opened.Peer]
	if len(candidates) == 0 || !limit.hasToken(p.clock.now, evictionInterval, evictionBurst) {
		return opened
	}
	limit.takeToken(p.clock.now, evictionInterval)
	p.evictionLimits[opened.Peer] = limit
	return candidates[p.random.IntN(len(candidates))]
}

// sendReferrals names random validators, but only those that have answered if most dials fail.
func (p *inboundPolicy) sendReferrals(l *link) {
	message := p.links.composeMessage(l)
	if listeners := p.dialHistory.listeners; len(listeners) > 0 && p.dialHistory.hasMostlyFailures() {
		for _, peer := range listeners[max(0, len(listeners)-referralCount):] {
			if entry := p.table.Get(peer); entry != nil && p.table.Registry().Contains(peer) {
				message.Fetched = append(message.Fetched, entry)
			}
		}
		return
	}
	for len(message.Fetched) < referralCount {
		referral := drawRecord(p.table, p.random, 0, len(p.table.Registry()), func(entry *addresstable.Entry) bool { return !slices.Contains(message.Fetched, entry) })
		if referral == nil {
			return
		}
		message.Fetched = append(message.Fetched, referral)
	}
}

func (p *inboundPolicy) pruneEvictionLimits() {
	maps.DeleteFunc(p.evictionLimits, func(_ chain.ValidatorID, limit tokenBucket) bool { return limit.isFull(p.clock.now) })
}
