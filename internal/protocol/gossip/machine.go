package gossip

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// MachineConfig is the initial state of a Machine.
type MachineConfig struct {
	Key       ed25519.PrivateKey
	Nonce     Nonce
	Rules     addresstable.Rules
	Seeds     []chain.Seed
	Advertise []string
	Registry  addresstable.Registry
	// Stored holds the entries of all earlier commits, in any order. They are not verified again.
	Stored []*addresstable.Entry
	// StoredOwn is the last Commit.Own, if any.
	StoredOwn OwnState
	// Random must be unpredictable in production: it draws peers and challenges.
	Random *rand.Rand
	// Verify is Rules.Verify; a simulator passes a version whose results its nodes share.
	Verify func(*addresstable.Entry) error
}

// Machine is the gossip protocol of one node. The times passed to its methods must be monotonic. It is not safe for
// concurrent use.
type Machine struct {
	key    ed25519.PrivateKey
	self   chain.ValidatorID
	nonce  Nonce
	rules  addresstable.Rules
	random *rand.Rand
	verify func(*addresstable.Entry) error

	now    time.Time // of the current event
	output Output    // of the current event

	table     *addresstable.Table // the newest verified records
	links     []*link             // oldest first
	syncTimer timer
	syncIndex int

	dialing      dialState
	tree         treeState
	records      recordState
	spreading    spreadState
	commits      commitState
	certificates certificateState
	identity     identityState
}

// NewMachine returns a machine whose first event must be HandleTimer. The error wraps [ErrInvalidAddress] if
// config.Advertise cannot be published.
func NewMachine(now time.Time, config MachineConfig) (*Machine, error) {
	addresses, err := addresstable.NormalizeAddresses(config.Advertise, config.Rules.AllowPrivateAddresses)
	if err != nil {
		return nil, err
	}
	m := &Machine{
		key: config.Key, self: chain.ValidatorID(config.Key[ed25519.SeedSize:]), nonce: config.Nonce,
		rules: config.Rules, random: config.Random, verify: config.Verify, now: now,
		table: addresstable.NewTable(config.Registry, config.Stored),
	}
	m.commits = commitState{durable: addresstable.NewTable(config.Registry, config.Stored), pauseEnd: now}
	m.records.limits = map[chain.ValidatorID]*changeLimit{}
	m.records.fetcher = fetcher{isLacking: m.table.Lacks, request: m.requestRecord}
	m.certificates.fetcher = fetcher{isLacking: m.lacksCertificate, request: m.requestCertificate}
	m.syncTimer.armBy(m.drawDeadline(meanSyncInterval))
	m.initDialing(config.Seeds)
	if err := m.initIdentity(addresses, config.StoredOwn); err != nil {
		return nil, err
	}
	return m, nil
}

// Durable returns the synced records. The caller must not modify the table.
func (m *Machine) Durable() *addresstable.Table { return m.commits.durable }

// HandleTimer runs the timers that are due.
func (m *Machine) HandleTimer(now time.Time) Output {
	m.now = now
	return m.finishEvent()
}

// SetRegistry replaces the set of validators whose records are accepted and spread.
func (m *Machine) SetRegistry(now time.Time, registry addresstable.Registry) Output {
	m.now = now
	previous := m.table.Registry()
	if slices.Equal(previous, registry) {
		return m.finishEvent()
	}
	m.table.SetRegistry(registry)
	m.commits.durable.SetRegistry(registry)
	for _, l := range slices.Clone(m.links) {
		_, wasRegistered := previous.Rank(l.peer)
		if _, isRegistered := registry.Rank(l.peer); wasRegistered && !isRegistered {
			m.closeLink(l)
		}
	}
	m.dialing.timer.armBy(now)
	// Records of new validators were ignored until now.
	if l := m.selectNextLink(&m.syncIndex, func(*link) bool { return true }); l != nil {
		m.sendSummary(l)
	}
	return m.finishEvent()
}

// HandleMessage processes a message. The error describes an invalid record, for which the output closes the link.
func (m *Machine) HandleMessage(now time.Time, id LinkID, message *Message) (Output, error) {
	m.now = now
	l := m.findLink(id)
	if l == nil {
		return m.finishEvent(), nil
	}
	l.isAwaitingReply, l.isUnresponsive = false, false
	if err := m.receiveRecords(l, message); err != nil {
		m.closeLink(l)
		return m.finishEvent(), err
	}
	if message.Status != nil {
		m.receiveStatus(l, *message.Status)
	}
	m.receiveProbeFields(l, message)
	if message.Goodbye {
		m.handleGoodbye(l)
		return m.finishEvent(), nil
	}
	m.receiveRepairFields(l, message)
	m.receiveCertificateFields(l, message)
	return m.finishEvent(), nil
}

// finishEvent runs due timers, including those that the event armed for now, and returns the event's output.
func (m *Machine) finishEvent() Output {
	steps := [...]struct {
		timer *timer
		run   func()
	}{
		{&m.identity.timer, m.advanceProbeRounds},
		{&m.records.releaseTimer, m.releaseDeferredRecords},
		{&m.records.fetcher.timer, func() { m.records.fetcher.retryExpired(m.now) }},
		{&m.certificates.fetcher.timer, func() { m.certificates.fetcher.retryExpired(m.now) }},
		{&m.spreading.pushTimer, m.pushQueuedRecords},
		{&m.spreading.repairTimer, m.announceRepairedRecords},
		{&m.spreading.announceTimer, m.announceChanges},
		{&m.syncTimer, m.runPeriodicSync},
		{&m.dialing.seedTimer, m.dialSeed},
		{&m.dialing.hedgeTimer, m.resumeDialing},
		{&m.dialing.timer, m.dialMissingLinks},
		{&m.commits.timer, m.startCommit},
	}
	for _, step := range steps {
		if step.timer.fire(m.now) {
			step.run()
		}
	}
	m.sendStatusChanges()
	var next timer
	for _, step := range steps {
		next.armBy(step.timer.at)
	}
	for _, l := range m.links {
		l.outgoing = nil
	}
	output := m.output
	output.WakeAt, m.output = next.at, Output{}
	return output
}

// composeMessage returns the message that the current event sends on l.
func (m *Machine) composeMessage(l *link) *Message {
	if l.outgoing == nil {
		l.outgoing = &Message{}
		m.output.Messages = append(m.output.Messages, Envelope{Link: l.id, Message: l.outgoing})
	}
	return l.outgoing
}
