package gossip

import (
	"maps"
	"math/rand/v2"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// refusalPolicy slows the dials of a node whose links full peers refuse or evict. It never restricts a node without an
// outbound link.
//
// Each such peer gets a backoff. After several refusals, a node without inbound links assumes a shortage of slots, as
// when most validators accept no connections. It then dials unassigned peers rarely, and marks all links but one as
// optional, which leaves their slots to nodes without a link. Its assigned peers still protect its links, so malicious
// peers that feign a shortage cannot take those away. A node with inbound links keeps all, because it connects others.
type refusalPolicy struct {
	clock  *stepClock
	random *rand.Rand
	links  *linkSet

	backoffs                  map[chain.ValidatorID]refusalBackoff
	refusals, unassignedDials tokenBucket
	shortageEnd               time.Duration
}

type refusalBackoff struct {
	refusalCount int
	end          time.Duration
}

func (p *refusalPolicy) recordRefusal(peer chain.ValidatorID) {
	now, count := p.clock.now, p.backoffs[peer].refusalCount+1
	p.backoffs[peer] = refusalBackoff{count, now + timing.DrawInterval(p.random, timing.ComputeBackoff(meanTickInterval, maxRefusalBackoff, count))}
	if now < p.shortageEnd || !p.refusals.hasToken(now, refusalInterval, refusalBurst) {
		p.shortageEnd = now + shortageDuration
	} else {
		p.refusals.takeToken(now, refusalInterval)
	}
}

func (p *refusalPolicy) hasShortage() bool {
	return p.clock.now < p.shortageEnd && !p.links.hasLink(func(l *link) bool { return !l.IsOutbound })
}

func (p *refusalPolicy) limitsDials() bool { return p.hasShortage() && p.links.hasAcceptedLink() }

func (p *refusalPolicy) allowsDial(peer chain.ValidatorID, isAssigned bool) bool {
	if p.clock.now < p.backoffs[peer].end && p.links.hasAcceptedLink() {
		return false
	}
	return isAssigned || !p.limitsDials() || p.unassignedDials.hasToken(p.clock.now, shortageDialInterval, 1)
}

func (p *refusalPolicy) recordDial(isAssigned bool) {
	if !isAssigned && p.limitsDials() {
		p.unassignedDials.takeToken(p.clock.now, shortageDialInterval)
	}
}

func (p *refusalPolicy) runTick(needsLinks bool) {
	if !needsLinks {
		p.shortageEnd = 0
	}
	maps.DeleteFunc(p.backoffs, func(_ chain.ValidatorID, backoff refusalBackoff) bool {
		return p.clock.now > backoff.end+maxRefusalBackoff
	})
}

// hasAcceptedLink reports whether an outbound link is responsive, and has had the first message, in which a full peer refuses.
func (s *linkSet) hasAcceptedLink() bool {
	return s.hasLink(func(l *link) bool { return l.IsOutbound && l.hasReceived && !l.isUnresponsive })
}
