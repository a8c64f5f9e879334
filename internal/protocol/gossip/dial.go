package gossip

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

type dialPurpose uint8

const (
	purposeNone dialPurpose = iota // of an inbound link
	purposeRandom
	purposeParent
	purposeSeed
	purposeRedial
)

type pendingDial struct {
	purpose dialPurpose
	hedgeAt time.Time
}

type dialState struct {
	pending      map[chain.ValidatorID]pendingDial
	timer        timer
	hedgeTimer   timer
	failureCount int
	// rotateAt is the time from which the node dials one surplus random link, which replaces the oldest.
	rotateAt time.Time
	// redialQueue holds the last peers whose dial or link failed, oldest first. Both sides of a long partition refill
	// their links internally, so these redials are what joins them again. An eviction adds random peers.
	redialQueue []chain.ValidatorID

	seeds            []chain.Seed
	isSeed           bool
	contactedSeeds   map[chain.ValidatorID]bool
	seedTimer        timer
	seedFailureCount int
}

func (m *Machine) initDialing(seeds []chain.Seed) {
	d := &m.dialing
	d.pending, d.contactedSeeds = map[chain.ValidatorID]pendingDial{}, map[chain.ValidatorID]bool{}
	d.seeds = slices.DeleteFunc(slices.Clone(seeds), func(seed chain.Seed) bool { return seed.ID == m.self })
	d.isSeed = len(d.seeds) < len(seeds)
	d.rotateAt = m.drawDeadline(meanRotationInterval)
	d.timer.armBy(m.now)
	d.seedTimer.armBy(m.now.Add(dialHedgeDelay))
	if m.table.Len() <= 1 {
		d.seedTimer.armBy(m.now)
	}
}

// DialAddresses returns the addresses of the newest verified record of id, then its configured seed addresses.
func (m *Machine) DialAddresses(id chain.ValidatorID) []string {
	var addresses []string
	if entry := m.table.Get(id); entry != nil {
		addresses = slices.Clone(entry.Addresses)
	}
	for _, seed := range m.dialing.seeds {
		if seed.ID == id && !slices.Contains(addresses, seed.Address) {
			addresses = append(addresses, seed.Address)
		}
	}
	return addresses
}

// HandleDialFailed ends the pending dial of peer.
func (m *Machine) HandleDialFailed(now time.Time, peer chain.ValidatorID) Output {
	m.now = now
	d := &m.dialing
	if d.pending[peer].purpose == purposeSeed {
		d.seedFailureCount++
		d.seedTimer.at = m.drawRetryTime(d.seedFailureCount)
	}
	d.queueRedial(peer, d.pending[peer].purpose)
	delete(d.pending, peer)
	// A missed ping alone closes nothing, because overload causes it too.
	for _, l := range m.filterLinks(func(l *link) bool { return l.peer == peer && l.isUnresponsive }) {
		m.removeLink(l)
	}
	m.scheduleRedial()
	return m.finishEvent()
}

func (m *Machine) completeDial(opened *link) {
	d := &m.dialing
	opened.purpose = d.pending[opened.peer].purpose
	delete(d.pending, opened.peer)
	for _, l := range m.filterLinks(func(l *link) bool { return l.peer == opened.peer && l.isUnresponsive }) {
		m.closeLink(l)
	}
	if opened.purpose == purposeParent && m.needsParent() {
		m.setParent(opened)
	}
	if opened.purpose == purposeRandom && m.now.After(d.rotateAt) {
		d.rotateAt = m.drawDeadline(meanRotationInterval)
		m.closeOldestLinks(0, purposeSeed, purposeRedial)
	}
	m.closeSurplusLinks()
	m.resumeDialing()
}

// scheduleRedial retries with backoff if a failure or a closed link left a link missing.
func (m *Machine) scheduleRedial() {
	if m.needsLinks() {
		m.dialing.failureCount++
		m.dialing.timer.armBy(m.drawRetryTime(m.dialing.failureCount))
	}
}

// resumeDialing dials at once if the last attempt stopped because it found no candidate.
func (m *Machine) resumeDialing() {
	if m.dialing.timer.at.IsZero() && m.needsLinks() {
		m.dialing.timer.armBy(m.now)
	}
}

func (m *Machine) needsLinks() bool { return m.countMissingRandomLinks() > 0 || m.needsParent() }

func (m *Machine) countMissingRandomLinks() int {
	count := randomLinkCount - len(m.listOutboundLinks(purposeRandom))
	if m.now.After(m.dialing.rotateAt) {
		count++
	}
	return count
}

func (m *Machine) dialMissingLinks() {
	if m.needsParent() && m.countRecentDials(purposeParent) == 0 {
		m.seekParent()
	}
	for range m.countMissingRandomLinks() - m.countRecentDials(purposeRandom) {
		candidate := m.drawDialCandidate()
		if candidate == nil {
			break
		}
		m.startDial(candidate.Validator, purposeRandom)
	}
	for _, dial := range m.dialing.pending {
		if dial.hedgeAt.After(m.now) {
			m.dialing.hedgeTimer.armBy(dial.hedgeAt)
		}
	}
}

func (m *Machine) countRecentDials(purpose dialPurpose) int {
	count := 0
	for _, dial := range m.dialing.pending {
		if dial.purpose == purpose && dial.hedgeAt.After(m.now) {
			count++
		}
	}
	return count
}

// drawRecord returns the first eligible record from a random rank in [start, end), cyclically, or nil.
func (m *Machine) drawRecord(start, end int, isEligible func(*addresstable.Entry) bool) *addresstable.Entry {
	if start >= end {
		return nil
	}
	offset := m.random.IntN(end - start)
	for step := range end - start {
		if entry := m.table.GetByRank(start + (offset+step)%(end-start)); entry != nil && isEligible(entry) {
			return entry
		}
	}
	return nil
}

func (m *Machine) drawDialCandidate() *addresstable.Entry {
	return m.drawRecord(0, len(m.table.Registry()), func(entry *addresstable.Entry) bool { return m.canDial(entry.Validator) })
}

func (m *Machine) canDial(peer chain.ValidatorID) bool {
	_, isPending := m.dialing.pending[peer]
	return peer != m.self && !isPending && len(m.dialing.pending) < maxPendingDials && m.findResponsiveLink(peer) == nil
}

func (m *Machine) startDial(peer chain.ValidatorID, purpose dialPurpose) {
	m.dialing.pending[peer] = pendingDial{purpose: purpose, hedgeAt: m.now.Add(dialHedgeDelay)}
	m.output.Dials = append(m.output.Dials, Dial{Peer: peer, Addresses: m.DialAddresses(peer)})
}

func (d *dialState) queueRedial(peer chain.ValidatorID, purpose dialPurpose) {
	if (purpose == purposeRandom || purpose == purposeRedial) && !slices.Contains(d.redialQueue, peer) {
		d.redialQueue = append(d.redialQueue, peer)
		d.redialQueue = d.redialQueue[max(0, len(d.redialQueue)-maxQueuedRedials):]
	}
}

// startQueuedRedial dials the oldest queued peer. A failure appends the peer again.
func (m *Machine) startQueuedRedial() {
	for d := &m.dialing; len(d.redialQueue) > 0 && len(d.pending) < maxPendingDials; {
		peer := d.redialQueue[0]
		d.redialQueue = d.redialQueue[1:]
		if _, isRegistered := m.table.Registry().Rank(peer); isRegistered && m.table.Get(peer) != nil && m.canDial(peer) {
			m.startDial(peer, purposeRedial)
			return
		}
	}
}
