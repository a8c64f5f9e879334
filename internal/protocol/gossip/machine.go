package gossip

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// MachineConfig is the initial state of a Machine.
type MachineConfig struct {
	Key       ed25519.PrivateKey
	Nonce     standby.Nonce
	Rules     addresstable.Rules
	Seeds     []chain.Seed
	Advertise Advertisement
	// ListInterfaceIPs is called only with Advertise.AutoPort.
	ListInterfaceIPs func() []addressvote.InterfaceIP
	Registry         addresstable.Registry
	// GetActivity describes this process to another one with its key. It must not block.
	GetActivity func() standby.Activity
	// ListFormerMembers, if not nil, returns the members of retained epochs that have left the registry. It must not block.
	ListFormerMembers func() addresstable.Registry
	// Stored holds the entries of all earlier commits, in any order. They are not verified again.
	Stored []*addresstable.Entry
	// StoredOwn is the last Commit.Own, if any.
	StoredOwn *addresstable.Entry
	// History is the last Commit.History. IsHistoryUnsynced means that there is none, so the machine stores this one.
	History           standby.History
	IsHistoryUnsynced bool
	// Random must be unpredictable in production: it draws peers and challenges.
	Random *rand.Rand
	// Verify is Rules.Verify; a simulator passes a version whose results its nodes share.
	Verify func(*addresstable.Entry) error
}

// Advertisement says what the node publishes.
type Advertisement struct {
	Addresses []string
	// AutoPort, if not 0, replaces Addresses with this port of the IPs that peers observe.
	AutoPort uint16
}

// stepClock is the time of the current step. Only the Machine writes it.
type stepClock struct {
	instant timing.Instant
	now     time.Duration // instant.Monotonic
	// lag is how late the timers of this process run. Timeouts grow with it, so that retries do not add to an overload.
	lag time.Duration
}

// timerTask is a deadline of one part, and what runs when it expires.
type timerTask struct {
	deadline *timing.Deadline
	run      func()
}

// Machine is the gossip protocol of one node. A step is a call of BeginStep, any number of other calls, and a call of
// FinishStep, which returns their effects. A Machine is not safe for concurrent use.
type Machine struct {
	self  chain.ValidatorID
	clock *stepClock
	table tableReader
	// output holds the effects of the current step, except those that FinishStep takes from the parts.
	output Output

	links        *linkSet
	inbound      *inboundPolicy
	tree         *pushTree
	quiet        *quietMode
	filler       *filler
	dialer       *dialer
	seeds        *seedDialer
	former       *formerMemberPolicy
	records      *recordFilter
	spreader     *spreader
	syncer       *syncer
	committer    *committer
	certificates *certificateExchange
	probes       *probeServer
	identity     *identity
	timerTasks   []timerTask
}

// NewMachine returns a machine in its first step. The error wraps [addresstable.ErrInvalidAddress] if config.Advertise
// cannot be published.
func NewMachine(now timing.Instant, config MachineConfig) (*Machine, error) {
	self, random := chain.ValidatorID(config.Key[ed25519.SeedSize:]), config.Random
	clock := &stepClock{instant: now, now: now.Monotonic}
	spread, private := splitPrivateRecords(config.listSendableRecords(self), self, config.Rules)
	table := addresstable.NewTable(config.Registry, spread)
	m := &Machine{self: self, clock: clock, table: table}
	m.links = &linkSet{clock: clock, table: table, onRemoved: m.handleLinkRemoved}
	m.spreader = &spreader{self: self, clock: clock, table: table, links: m.links}
	m.quiet = &quietMode{clock: clock, links: m.links, unconfirmed: map[uint64]time.Duration{}}
	m.tree = &pushTree{self: self, clock: clock, random: random, table: table, links: m.links, onParentChange: m.spreader.announceBacklog, quiet: m.quiet}
	m.filler = &filler{clock: clock, random: random, table: table, links: m.links}
	m.dialer = &dialer{self: self, clock: clock, random: random, table: table, links: m.links, tree: m.tree, filler: m.filler, seeds: config.Seeds}
	m.inbound = &inboundPolicy{
		self: self, clock: clock, random: random, table: table, links: m.links, dialHistory: &m.dialer.history,
		evictionLimits: map[chain.ValidatorID]tokenBucket{},
	}
	m.seeds = &seedDialer{clock: clock, random: random, table: table, links: m.links, dialer: m.dialer}
	m.former = newFormerMemberPolicy(m, config.ListFormerMembers)
	m.records = &recordFilter{
		clock: clock, table: table, self: self, private: private, tree: m.tree, verify: config.Verify, onChange: m.handleChange,
		limits: map[chain.ValidatorID]*changeLimit{},
	}
	m.certificates = newCertificateExchange(clock, m.links)
	m.syncer = &syncer{clock: clock, random: random, table: table, links: m.links, dialer: m.dialer, filler: m.filler, certificates: m.certificates}
	m.committer = &committer{self: self, clock: clock, durable: addresstable.NewTable(config.Registry, config.Stored)}
	m.records.replaced = findReplacedRecords(config.Stored, m.committer.durable, self)
	m.probes = &probeServer{clock: clock, rules: config.Rules, links: m.links, records: m.records}
	m.identity = &identity{self: self, clock: clock, random: random, table: table, links: m.links, dialer: m.dialer, records: m.records, committer: m.committer}
	m.dialer.initialize()
	m.seeds.initialize(self, config.Seeds)
	m.syncer.initialize(config.Advertise.AutoPort != 0)
	m.timerTasks = []timerTask{
		{&m.records.flushDeadline, m.records.flushDeferredRecords},
		{&m.syncer.fetcher.deadline, m.syncer.fetcher.handleTimeouts},
		{&m.certificates.fetcher.deadline, m.certificates.fetcher.handleTimeouts},
		{&m.spreader.pushDeadline, m.spreader.pushQueuedRecords},
		{&m.spreader.ownDeadline, m.spreader.pushOwnRecord},
		{&m.spreader.repairDeadline, m.spreader.announceRepairedRecords},
		{&m.spreader.announceDeadline, m.spreader.announceChanges},
		{&m.syncer.replyDeadline, m.syncer.checkLiveness},
		{&m.syncer.tickDeadline, m.runTick},
		{&m.probes.challengeDeadline, m.probes.expireChallenges},
		{&m.filler.deadline, m.filler.sendRequests},
		{&m.seeds.deadline, m.seeds.dialSeeds},
		{&m.dialer.hedgeDeadline, m.dialer.resumeDialing},
		{&m.dialer.deadline, m.dialer.dialMissingLinks},
		{&m.committer.deadline, m.committer.startCommit},
	}
	return m, m.identity.initialize(config, m.seeds.others)
}

// BeginStep sets the time of the following calls.
func (m *Machine) BeginStep(now timing.Instant) {
	m.clock.instant = now
	m.clock.now = now.Monotonic
}

// FinishStep runs the timers that are due, and returns the effects of the step.
func (m *Machine) FinishStep() Output {
	m.identity.runTimers()
	for _, task := range m.timerTasks {
		if task.deadline.IsDue(m.clock.now) {
			task.deadline.Stop()
			task.run()
		}
	}
	m.dialer.dialRendezvousPeers()
	m.dialer.markOptionalLinks()
	m.filler.sendRequests()
	m.tree.sendStatusChanges(m.filler.isFilling())
	m.identity.addLookupRequests()
	next := m.identity.getNextDeadline()
	for _, task := range m.timerTasks {
		next.Merge(*task.deadline)
	}
	output := takeValue(&m.output)
	output.Messages, output.ClosedLinks = m.links.takeEffects()
	output.Dials = m.dialer.takeDials()
	output.Probes = m.probes.takeProbes()
	output.Commit = m.committer.takeCommit()
	if output.Commit != nil {
		output.Commit.Replaced = m.records.replaced
	}
	output.IdentityEffects = m.identity.takeEffects()
	output.WakeAt = next
	return output
}

// takeValue returns *source and resets it.
func takeValue[Value any](source *Value) Value {
	taken := *source
	*source = *new(Value)
	return taken
}

// GetDurable returns the synced records. The caller must not modify the table.
func (m *Machine) GetDurable() *addresstable.Table { return m.committer.durable }

// GetOwnRecord returns the last record that the node signed, or nil. It is synced once GetDurable holds it or a higher one.
func (m *Machine) GetOwnRecord() *addresstable.Entry { return m.identity.detector.GetOwnRecord() }

// GetDialAddresses returns the addresses of the newest verified record of id, then its configured seed addresses.
func (m *Machine) GetDialAddresses(id chain.ValidatorID) []string { return m.dialer.listAddresses(id) }

// IsStandby reports whether this process must sign nothing, because another one with its identity key is active.
func (m *Machine) IsStandby() bool { return m.identity.detector.IsStandby() }

// IsUndecided reports whether Publish would return [standby.ErrContested].
func (m *Machine) IsUndecided() bool { return m.identity.detector.IsUndecided() }

// GetTenureSnapshot returns when this data directory was the validator's active one.
func (m *Machine) GetTenureSnapshot() standby.TenureSnapshot {
	return m.identity.detector.GetTenureSnapshot()
}

// ConfirmTakeover takes over at once. This data directory then votes only in later ceremonies.
func (m *Machine) ConfirmTakeover() { m.identity.detector.ConfirmTakeover(m.clock.instant) }

// IsTreeLink reports whether link id leads to the node's parent or to one of its children.
func (m *Machine) IsTreeLink(id LinkID) bool {
	l := m.links.findLink(id)
	return l != nil && l.isInTree()
}

// Publish advertises addresses until the next start, instead of MachineConfig.Advertise. The error wraps
// [addresstable.ErrInvalidAddress], [standby.ErrStandby] or [standby.ErrContested].
func (m *Machine) Publish(addresses []string) error { return m.identity.overrideAddresses(addresses) }

// CheckReachability asks peerCount peers to dial the advertised addresses, or the one with a positive addressNumber, unless a
// check is running. This or a later output has the result.
func (m *Machine) CheckReachability(peerCount int, addressNumber uint32) {
	m.identity.checkReachability(peerCount, addressNumber)
}

// SetRegistry replaces the set of validators whose links and records are accepted.
func (m *Machine) SetRegistry(registry addresstable.Registry) {
	previous := m.table.Registry()
	if slices.Equal(previous, registry) {
		return
	}
	m.records.setRegistry(registry)
	m.committer.setRegistry(registry)
	for _, l := range m.links.filterLinks(func(l *link) bool { return previous.Contains(l.Peer) && !registry.Contains(l.Peer) }) {
		m.links.closeLink(l)
	}
	m.dialer.handleRegistryChange()
	if m.identity.detector.NeedsLookup() {
		m.syncer.pingAllLinks()
	}
	// Records of new validators were ignored until now.
	l := m.syncer.takeNextLink()
	if l != nil {
		m.links.sendSummary(l)
	}
}

// SetOutcomes replaces the epochs whose certificates are repaired, and the outcomes of the stored ones.
func (m *Machine) SetOutcomes(outcomes map[uint64]chain.Outcome) {
	m.certificates.setOutcomes(outcomes)
}

// SetBusy tells whether the node is verifying dealings. A busy node accepts later records for fewer packets and commits.
func (m *Machine) SetBusy(isBusy bool) {
	m.tree.setBusy(isBusy)
	if m.tree.isBusy != m.committer.isBusy {
		m.committer.setBusy(m.tree.isBusy)
		m.dialer.resumeDialing()
	}
}

// SetMember tells whether the node is a member of an announced or active committee, and so checks its addresses more often.
func (m *Machine) SetMember(isMember bool) {
	if tracker := m.identity.tracker; tracker != nil {
		tracker.SetMember(m.clock.now, isMember)
	}
}

// GetAutoStatus returns false unless the node finds its addresses itself.
func (m *Machine) GetAutoStatus() (addressvote.Status, bool) {
	if tracker := m.identity.tracker; tracker != nil {
		return tracker.GetStatus(), true
	}
	return addressvote.Status{}, false
}

// SetLag tells how late the timers of this process run.
func (m *Machine) SetLag(lag time.Duration) { m.clock.lag = lag }

// HandleLinkOpened adds an authenticated connection. firstMessage, if not nil, is handled before an inbound link takes
// a slot: a probe then evicts nobody, and a full seed learns the record of every joiner. The error is that of
// HandleMessage.
func (m *Machine) HandleLinkOpened(info LinkInfo, firstMessage *Message) error {
	opened := m.links.addLink(info)
	m.spreader.handleLinkOpened(opened)
	m.filler.handleLinkOpened()
	if !m.former.mayHaveLink(info.Peer) {
		if info.IsOutbound { // the peer has left the registry during the dial
			m.dialer.failDial(info.Peer)
		}
		m.links.closeLink(opened)
		return nil
	}
	m.seeds.markContacted(info.Peer)
	m.identity.sendGreeting(opened)
	m.records.sendPrivateRecord(m.links, opened)
	if firstMessage != nil {
		err := m.HandleMessage(info.ID, firstMessage)
		if opened.isClosed {
			return err
		}
	}
	m.certificates.sendAllOutcomes(opened)
	if info.IsOutbound {
		m.dialer.completeDial(opened)
		m.links.sendSummary(opened)
	} else {
		m.inbound.admitLink(opened)
	}
	return nil
}

// HandleLinkClosed removes a connection that failed or that the peer closed. It ignores an unknown id.
func (m *Machine) HandleLinkClosed(id LinkID) {
	if l := m.links.findLink(id); l != nil {
		l.hasFailed = true
		m.dialer.queueRedial(l.Peer, l.purpose)
		m.links.removeLink(l)
	}
}

// HandleDialFailed ends the pending dial of peer.
func (m *Machine) HandleDialFailed(peer chain.ValidatorID) {
	purpose := m.dialer.failDial(peer)
	if purpose == purposeSeed {
		m.seeds.handleFailure()
	}
}

// HandleMessage processes a message. The error describes an invalid record, for which the output closes the link.
func (m *Machine) HandleMessage(id LinkID, message *Message) error {
	l := m.links.findLink(id)
	if l == nil {
		return nil
	}
	defer func() { m.output.Cost += takeValue(&l.cost) }()
	m.syncer.markResponsive(l)
	if err := m.records.receiveRecords(l, message); err != nil {
		m.links.closeLink(l)
		return err
	}
	if l.isParent && l.localStatus.IsQuiet {
		m.handleQuietParentMessage(l, message)
	}
	if message.Status != nil {
		m.spreader.prepareStatusChange(l, *message.Status)
		l.setRemoteStatus(*message.Status)
		m.dialer.resumeDialing()
	}
	m.identity.receiveMessage(l, message)
	if message.IsClosing {
		m.dialer.handlePeerClose(l, message.Fetched)
		m.links.removeLink(l)
		return nil
	}
	if message.Ping {
		m.spreader.pushBatch(l)
	}
	if message.Pong {
		m.filler.handlePong(l)
	}
	m.probes.receiveMessage(l, message)
	m.syncer.receiveMessage(l, message)
	m.former.receiveMessage(l, message)
	m.certificates.receiveMessage(l, message, &m.output.Certificates)
	return nil
}

// HandleProbeResult ends probe. proof is nil if no process of the peer runs at the addresses.
func (m *Machine) HandleProbeResult(probe Probe, proof *standby.Proof) {
	m.probes.finishProbe(probe, proof)
}

// HandleSelfProbeResult ends probe.
func (m *Machine) HandleSelfProbeResult(probe SelfProbe, result standby.DirectResult) {
	m.identity.finishSelfProbe(probe.Challenge, result)
}

// HandleAddressAnswer ends query. ip is the zero value if the validator reported none.
func (m *Machine) HandleAddressAnswer(query AddressQuery, ip netip.Addr) {
	if tracker := m.identity.tracker; tracker != nil {
		tracker.HandleAnswer(query.Query, ip)
	}
}

// HandleCommitted reports that the last Output.Commit is synced.
func (m *Machine) HandleCommitted() {
	if history := m.committer.inFlight.History; history != nil {
		m.identity.detector.HandleCommitted(history)
	}
	own, visible := m.committer.finishCommit()
	m.output.Visible = append(m.output.Visible, visible...)
	if own != nil && !m.identity.detector.WithholdsRecord() && own.Supersedes(m.records.getHighestRecord(m.self)) {
		m.records.admitChange(change{entry: own})
		if m.identity.tracker != nil {
			m.syncer.pingAllLinks() // finds the links that broke when the IP changed
		}
	}
}

// handleQuietParentMessage commits the batch that comes with a pong, and syncs with a parent that omitted a record.
func (m *Machine) handleQuietParentMessage(parent *link, message *Message) {
	m.quiet.confirmRecords(message)
	if message.Pong {
		m.committer.skipPause()
		if m.quiet.hasOmittedRecord() {
			m.quiet.suspend()
			m.links.sendSummary(parent)
		}
	}
}

func (m *Machine) handleChange(c change) {
	m.quiet.observeChange(c)
	m.syncer.observeChange()
	m.filler.observeChange(c)
	m.output.Received = append(m.output.Received, c.entry)
	m.committer.stageRecord(c.entry)
	m.spreader.spreadChange(c)
	m.dialer.resumeDialing()
	if c.entry.Validator == m.self {
		m.identity.detector.HandleRecordChange(m.clock.instant)
	}
}

func (m *Machine) handleLinkRemoved(removed *link) {
	m.dialer.scheduleRedial()
	m.syncer.fetcher.removeLink(removed)
	m.certificates.fetcher.removeLink(removed)
	if m.links.findResponsiveLink(removed.Peer) == nil {
		m.identity.detector.Prober.HandlePeerLost(removed.Peer)
	}
}

// runTick runs all periodic maintenance. It is the only timer of an idle node.
func (m *Machine) runTick() {
	m.records.pruneChangeLimits()
	m.inbound.pruneEvictionLimits()
	m.former.runTick()
	m.tree.evaluateParent()
	m.dialer.runTick()
	m.seeds.runTick()
	m.syncer.runTick()
	m.identity.runTick()
	m.probes.notifyDuplicates()
}
