package gossip

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

type dialPurpose uint8

const (
	purposeNone dialPurpose = iota // of an inbound link
	purposeRandom
	purposeParent
	purposeSeed
	purposeRedial
	purposeRendezvous
	purposeSample
)

type pendingDial struct {
	purpose dialPurpose
	hedgeAt time.Duration
}

// dialer keeps the outbound links.
type dialer struct {
	self   chain.ValidatorID
	clock  *stepClock
	random *rand.Rand
	table  tableReader
	links  *linkSet
	tree   *pushTree
	filler *filler
	seeds  []chain.Seed

	refusals refusalPolicy
	history  dialHistory
	// sampleAt is the earliest time of the next dial by dialSample.
	sampleAt time.Duration
	// hasFailed means that scheduleRedial was needed since the last tick.
	hasFailed bool

	assignedPeers []chain.ValidatorID
	// started holds the dials of the current step.
	started                 []Dial
	pending                 map[chain.ValidatorID]pendingDial
	deadline, hedgeDeadline timing.Deadline
	failureCount            int
	// rotateAt is the time from which the node dials one surplus random link, which replaces the oldest.
	rotateAt time.Duration
	// redialQueue holds the last peers whose dial or link failed, oldest first. Both sides of a long partition refill
	// their links internally, so these redials are what joins them again. An eviction adds random peers.
	redialQueue []chain.ValidatorID
	// Each of rendezvousPeers is dialed once per tick, as soon as its record is known. undialedRendezvousPeers wait for that.
	rendezvousPeers, undialedRendezvousPeers []chain.ValidatorID
}

func (d *dialer) initialize() {
	d.pending = map[chain.ValidatorID]pendingDial{}
	d.refusals = refusalPolicy{clock: d.clock, random: d.random, links: d.links, backoffs: map[chain.ValidatorID]refusalBackoff{}}
	d.rotateAt = d.clock.now + timing.DrawInterval(d.random, meanRotationInterval)
	d.handleRegistryChange()
}

func (d *dialer) handleRegistryChange() {
	registry := d.table.Registry()
	d.assignedPeers = nil
	for _, id := range registry {
		if isAssigned(d.self, id, len(registry)) {
			d.assignedPeers = append(d.assignedPeers, id)
		}
	}
	d.deadline.ArmBy(d.clock.now)
}

func (d *dialer) takeDials() []Dial { return takeValue(&d.started) }

func (d *dialer) listAddresses(id chain.ValidatorID) []string {
	var addresses []string
	if entry := d.table.Get(id); entry != nil {
		addresses = slices.Clone(entry.Addresses)
	}
	for _, seed := range d.seeds {
		if seed.ID == id && !slices.Contains(addresses, seed.Address) {
			addresses = append(addresses, seed.Address)
		}
	}
	return addresses
}

// failDial ends the pending dial of peer, and returns its purpose.
func (d *dialer) failDial(peer chain.ValidatorID) dialPurpose {
	purpose := d.pending[peer].purpose
	d.history.addResult(peer, purpose, false)
	d.queueRedial(peer, purpose)
	delete(d.pending, peer)
	// A missed ping alone closes nothing, because overload causes it too.
	for _, l := range d.listUnresponsiveLinks(peer) {
		d.links.removeLink(l)
	}
	d.scheduleRedial()
	return purpose
}

func (d *dialer) completeDial(opened *link) {
	opened.purpose = d.pending[opened.Peer].purpose
	d.history.addResult(opened.Peer, opened.purpose, true)
	delete(d.pending, opened.Peer)
	for _, l := range d.listUnresponsiveLinks(opened.Peer) {
		d.links.closeLink(l)
	}
	if opened.purpose == purposeParent && d.tree.needsParent() {
		d.tree.setParent(opened)
	}
	if opened.purpose == purposeRandom && d.clock.now > d.rotateAt {
		d.rotateAt = d.clock.now + timing.DrawInterval(d.random, meanRotationInterval)
		d.closeOldestLinks(0, purposeSeed, purposeRedial, purposeSample)
	}
	d.closeSurplusLinks()
	d.resumeDialing()
}

// markOptionalLinks offers the slots of samples to other dialers and, in a shortage, those of all outbound links but one.
// That is the oldest to an assigned peer, or else the oldest.
func (d *dialer) markOptionalLinks() {
	var required *link
	if d.refusals.hasShortage() || d.expectsShortage() {
		for _, l := range d.links.open {
			if l.IsOutbound && !l.isUnresponsive && (required == nil || (d.isAssignedPeer(l.Peer) && !d.isAssignedPeer(required.Peer))) {
				required = l
			}
		}
	}
	for _, l := range d.links.open {
		l.isOptional = l.IsOutbound && l != required && l.purpose != purposeRendezvous && (required != nil || l.purpose == purposeSample)
	}
}

// expectsShortage covers a node without inbound links that finds too few listeners to be refused often.
func (d *dialer) expectsShortage() bool {
	return d.history.hasMostlyFailures() && d.history.hasFewListeners(d.table) && !d.links.hasLink(func(l *link) bool { return !l.IsOutbound })
}

func (d *dialer) listUnresponsiveLinks(peer chain.ValidatorID) []*link {
	return d.links.filterLinks(func(l *link) bool { return l.Peer == peer && l.isUnresponsive })
}

// handlePeerClose schedules auxiliary dials after the peer closed l on purpose. They continue while they are evicted too,
// and each runs anti-entropy. They go to random validators: dialing the full peer again would evict without end.
func (d *dialer) handlePeerClose(l *link, referrals []*addresstable.Entry) {
	if l.IsOutbound {
		d.refusals.recordRefusal(l.Peer)
		for _, entry := range referrals[:min(len(referrals), referralCount)] {
			d.history.referrals.addPeer(entry.Validator)
		}
	}
	queueLength := map[dialPurpose]int{purposeRandom: 1, purposeRedial: maxQueuedRedials}[l.purpose]
	for range queueLength - len(d.redialQueue) {
		candidate := d.drawCandidate()
		if candidate != nil {
			d.queueRedial(candidate.Validator, l.purpose)
		}
	}
}

// closeSurplusLinks enforces the outbound limits. Only a random dial displaces a random link: a malicious validator can
// make the node dial it as parent or as unreachable peer.
func (d *dialer) closeSurplusLinks() {
	d.closeOldestLinks(randomLinkCount, purposeRandom)
	d.closeOldestLinks(maxAuxiliaryLinks, purposeSeed, purposeRedial)
	d.closeOldestLinks(1, purposeSample)
	d.closeOldestLinks(0, purposeParent)
	for _, l := range d.links.listOutboundLinks(purposeRendezvous) {
		switch {
		case len(d.table.Registry()) <= assignedPeerCount && len(d.links.listOutboundLinks(purposeRandom)) < randomLinkCount:
			l.purpose = purposeRandom // a small network has few other peers
		case !slices.Contains(d.rendezvousPeers, l.Peer):
			d.links.closeLink(l)
		}
	}
	d.closeOldestLinks(maxInboundLinks-d.links.countLinks(func(l *link) bool { return !l.IsOutbound }), purposeRendezvous, purposeSample)
}

func (d *dialer) setRendezvousPeers(peers []chain.ValidatorID) {
	if !slices.Equal(peers, d.rendezvousPeers) {
		d.rendezvousPeers = peers
		d.undialedRendezvousPeers = peers
		d.closeSurplusLinks()
	}
}

func (d *dialer) isDialingRendezvousPeer(peer chain.ValidatorID) bool {
	_, isPending := d.pending[peer]
	return isPending || slices.Contains(d.undialedRendezvousPeers, peer)
}

func (d *dialer) dialRendezvousPeers() {
	for _, peer := range takeValue(&d.undialedRendezvousPeers) {
		if d.table.Get(peer) == nil {
			d.undialedRendezvousPeers = append(d.undialedRendezvousPeers, peer)
		} else if d.hasDialSlot(peer) && d.links.findResponsiveLink(peer) == nil { // Standby depends on these, so no refusal delays them.
			d.startDialAt(peer, d.listAddresses(peer), purposeRendezvous)
		}
	}
}

func (d *dialer) closeOldestLinks(keptCount int, purposes ...dialPurpose) {
	links := d.links.listOutboundLinks(purposes...)
	for _, l := range links[:max(0, len(links)-keptCount)] {
		d.links.closeLink(l)
	}
}

// scheduleRedial retries with backoff if a failure or a closed link left a link missing. Each attempt starts all missing
// dials, so failures share one delay: the least of many would be no backoff.
func (d *dialer) scheduleRedial() {
	if !d.needsLinks() {
		return
	}
	d.hasFailed = true
	if !d.deadline.IsArmed() {
		d.failureCount++
		d.deadline.ArmBy(d.drawRetryTime(d.failureCount))
	}
}

// drawRetryTime applies capped exponential backoff with full jitter.
func (d *dialer) drawRetryTime(failureCount int) time.Duration {
	return d.clock.now + 1 + time.Duration(d.random.Int64N(int64(timing.ComputeBackoff(initialDialBackoff, maxDialBackoff, failureCount))))
}

// resumeDialing dials at once if the last attempt stopped because it found no candidate.
func (d *dialer) resumeDialing() {
	if !d.deadline.IsArmed() && d.needsLinks() {
		d.deadline.ArmBy(d.clock.now)
	}
}

func (d *dialer) needsLinks() bool { return d.countMissingRandomLinks() > 0 || d.needsParent() }

func (d *dialer) needsParent() bool { return !d.postponesDials() && d.tree.needsParent() }

// postponesDials reports whether the node dials only fillingLinkCount random links. In a cold start, all validators
// dial the few whose records are known, which have too few inbound slots for the usual number.
func (d *dialer) postponesDials() bool { return d.filler.isFilling() }

func (d *dialer) countMissingRandomLinks() int {
	if d.postponesDials() {
		return fillingLinkCount - len(d.links.listOutboundLinks(purposeRandom))
	}
	count := randomLinkCount - len(d.links.listOutboundLinks(purposeRandom))
	if d.clock.now > d.rotateAt {
		count++
	}
	return count
}

func (d *dialer) dialMissingLinks() {
	if d.needsParent() && d.countRecentDials(purposeParent) == 0 {
		d.seekParent()
	}
	for range d.countMissingRandomLinks() - d.countRecentDials(purposeRandom) {
		candidate := d.drawCandidate()
		if candidate == nil {
			break
		}
		d.startDial(candidate.Validator, purposeRandom)
	}
	for _, dial := range d.pending {
		if dial.hedgeAt > d.clock.now {
			d.hedgeDeadline.ArmBy(dial.hedgeAt)
		}
	}
}

// seekParent adopts a linked validator of lower rank, or dials a few.
func (d *dialer) seekParent() {
	if d.tree.canAdoptAnyRank() {
		d.adoptParent(d.tree.drawIdleLink())
		return
	}
	candidate, start, end := d.tree.drawCandidate(func(entry *addresstable.Entry) bool {
		existing := d.links.findResponsiveLink(entry.Validator)
		return d.canDial(entry.Validator) || (existing != nil && !existing.isParent && !d.tree.isTooBusy(existing))
	})
	if candidate == nil {
		return
	}
	if existing := d.links.findResponsiveLink(candidate.Validator); existing != nil {
		d.adoptParent(existing)
		return
	}
	for count := 0; count < parentCandidateCount && candidate != nil; count++ {
		d.startDial(candidate.Validator, purposeParent)
		candidate = drawRecord(d.table, d.random, start, end, func(entry *addresstable.Entry) bool {
			return d.canDial(entry.Validator) && !slices.Contains(d.tree.busyPeers, entry.Validator)
		})
	}
}

func (d *dialer) adoptParent(l *link) {
	d.tree.setParent(l)
	d.closeSurplusLinks()
	d.resumeDialing()
}

func (d *dialer) countRecentDials(purpose dialPurpose) int {
	count := 0
	for _, dial := range d.pending {
		if dial.purpose == purpose && dial.hedgeAt > d.clock.now {
			count++
		}
	}
	return count
}

// drawCandidate prefers assigned peers, from which no flood can evict the node. Some draws are unrestricted, because
// the assignment is public and all assigned peers may be down. If most dials fail in a shortage, a node without a link
// prefers the peers that are known to answer.
func (d *dialer) drawCandidate() *addresstable.Entry {
	if d.random.IntN(unassignedDialDivisor) > 0 {
		groups := [][]chain.ValidatorID{d.assignedPeers}
		if d.refusals.hasShortage() && !d.links.hasAcceptedLink() && d.history.hasMostlyFailures() {
			groups = [][]chain.ValidatorID{d.history.listeners, d.history.referrals}
		}
		for _, peers := range groups {
			if entry := d.drawFromPeers(peers); entry != nil {
				return entry
			}
		}
	}
	return drawRecord(d.table, d.random, 0, len(d.table.Registry()), func(entry *addresstable.Entry) bool { return d.canDial(entry.Validator) })
}

// drawFromPeers returns the record of a random one of peers that can be dialed, or nil.
func (d *dialer) drawFromPeers(peers []chain.ValidatorID) *addresstable.Entry {
	var entries []*addresstable.Entry
	for _, id := range peers {
		if entry := d.table.Get(id); entry != nil && d.table.Registry().Contains(id) && d.canDial(id) && !slices.Contains(d.redialQueue, id) {
			entries = append(entries, entry)
		}
	}
	if len(entries) == 0 {
		return nil
	}
	return entries[d.random.IntN(len(entries))]
}

func (d *dialer) canDial(peer chain.ValidatorID) bool {
	return d.hasDialSlot(peer) && d.isDialUseful(peer)
}

// isDialUseful is canDial without the limit on pending dials.
func (d *dialer) isDialUseful(peer chain.ValidatorID) bool {
	return d.isIdlePeer(peer) && d.links.findResponsiveLink(peer) == nil && d.refusals.allowsDial(peer, d.isExemptFromShortage(peer))
}

// isExemptFromShortage reports whether peer is assigned, and not one of many validators that accept no connections.
func (d *dialer) isExemptFromShortage(peer chain.ValidatorID) bool {
	return d.isAssignedPeer(peer) && (!d.history.hasFailed(peer) || !d.history.hasFewListeners(d.table))
}

func (d *dialer) isAssignedPeer(peer chain.ValidatorID) bool {
	return isAssigned(d.self, peer, len(d.table.Registry()))
}

// isIdlePeer reports whether peer is another validator without a pending dial.
func (d *dialer) isIdlePeer(peer chain.ValidatorID) bool {
	_, isPending := d.pending[peer]
	return peer != d.self && !isPending
}

func (d *dialer) hasDialSlot(peer chain.ValidatorID) bool {
	return d.isIdlePeer(peer) && len(d.pending) < maxPendingDials
}

func (d *dialer) hasSeedSlot() bool {
	count := 0
	for _, dial := range d.pending {
		if dial.purpose == purposeSeed {
			count++
		}
	}
	return count < maxPendingDials
}

func (d *dialer) startDial(peer chain.ValidatorID, purpose dialPurpose) {
	d.refusals.recordDial(d.isExemptFromShortage(peer))
	d.startDialAt(peer, d.listAddresses(peer), purpose)
}

func (d *dialer) startDialAt(peer chain.ValidatorID, addresses []string, purpose dialPurpose) {
	d.pending[peer] = pendingDial{purpose: purpose, hedgeAt: d.clock.now + dialHedgeDelay + LagFactor*d.clock.lag}
	d.started = append(d.started, Dial{Peer: peer, Addresses: addresses})
}

func (d *dialer) queueRedial(peer chain.ValidatorID, purpose dialPurpose) {
	if (purpose == purposeRandom || purpose == purposeRedial) && !slices.Contains(d.redialQueue, peer) {
		d.redialQueue = append(d.redialQueue, peer)
		d.redialQueue = d.redialQueue[max(0, len(d.redialQueue)-maxQueuedRedials):]
	}
}

// runTick dials the oldest queued peer. A failure appends the peer again.
func (d *dialer) runTick() {
	d.refusals.runTick(d.needsLinks())
	if d.postponesDials() {
		d.resumeDialing()
		return
	}
	d.undialedRendezvousPeers = d.rendezvousPeers
	hasFailed := takeValue(&d.hasFailed)
	if !d.needsLinks() || (len(d.redialQueue) == 0 && !hasFailed) {
		d.failureCount = 0
	}
	for len(d.redialQueue) > 0 && len(d.pending) < maxPendingDials {
		peer := d.redialQueue[0]
		d.redialQueue = d.redialQueue[1:]
		if d.table.Registry().Contains(peer) && d.table.Get(peer) != nil && d.canDial(peer) {
			d.startDial(peer, purposeRedial)
			break
		}
	}
	d.dialSample()
	d.resumeDialing()
}

// dialSample runs anti-entropy with a new peer. Peers that forward nothing cannot be recognized, and all random links
// can lead to such peers.
func (d *dialer) dialSample() {
	inboundCount := d.links.countLinks(func(l *link) bool { return !l.IsOutbound })
	assignedCount := d.links.countLinks(func(l *link) bool { return !l.IsOutbound && isAssigned(l.Peer, d.self, len(d.table.Registry())) })
	isUnreachable := inboundCount == 0 && len(d.rendezvousPeers) > 0
	if d.clock.now < d.sampleAt || d.countMissingRandomLinks() > 0 || (!isUnreachable && assignedCount < maxInboundLinks) {
		return
	}
	if candidate := d.drawCandidate(); candidate != nil {
		d.sampleAt = d.clock.now + timing.DrawInterval(d.random, meanSampleInterval)
		purpose := purposeSample
		if inboundCount == maxInboundLinks {
			purpose = purposeRedial // A sample uses a free inbound slot.
		}
		d.startDial(candidate.Validator, purpose)
	}
}
