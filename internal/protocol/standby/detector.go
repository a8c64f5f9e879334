// Package standby signs a node's own address record, decides which of several processes with one identity key is active, and
// keeps the [History] of when this data directory was. [Detector] is a deterministic state machine without I/O.
//
// Standby serves availability only: on two sides of a partition, two processes are active. The History keeps the later one
// out of the ceremonies that were already announced.
//
// A record is contested if it is higher than the last one that this directory signed. A rival is another active process.
//
//	lookup      -> active       a peer knows no record
//	lookup      -> probing      a record arrives
//	probing     -> standby      a rival serves the validator
//	probing     -> takingOver   none does
//	standby     -> takingOver   none does
//	takingOver  -> active       the takeover is synced
//	takingOver  -> standby      the record is contested
//	active      -> contested    the record is contested
//	contested   -> active       no rival outranks this process
//	active      -> standby      a rival outranks it
//	contested   -> standby      a rival outranks it
//
// The operator's confirmation takes over from every state. An active process enters standby only on a fresh signature of a rival.
package standby

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// PeerCount is the number of random peers that a cycle asks. An active process asks one: missing a rival once does no harm.
	PeerCount = 3

	cycleInterval = 4 * time.Second
	// routineInterval is that of the cycles of an active process that knows of no rival.
	routineInterval = 30 * time.Second
	// suspicionDuration is how long a process keeps looking for another after a sign of one.
	suspicionDuration = 2 * time.Minute
	// A cycle waits up to rendezvousLinkTimeout for the dials of the rendezvous peers, except in standby, where another cycle follows anyway.
	rendezvousLinkTimeout  = 3 * time.Second
	rendezvousPollInterval = 50 * time.Millisecond
	// The backoff limits the records of two active processes that cannot find each other.
	initialSupersedeBackoff = 2 * time.Second
	maxSupersedeBackoff     = 10 * time.Minute
)

// Host is the gossip protocol around a Detector.
type Host interface {
	// GetHighestRecord returns the highest record of this validator that was received or synced, or nil.
	GetHighestRecord() *addresstable.Entry
	// StoreOwnRecord syncs record and then spreads it.
	StoreOwnRecord(record *addresstable.Entry)
	// DeleteOwnRecord makes Config.OwnRecord nil at the next start, until StoreOwnRecord is called again.
	DeleteOwnRecord()
	// StoreHistory syncs history, atomically with the records of the same step, and then passes it to HandleCommitted.
	StoreHistory(history *History)
	HasInboundLink() bool
	// DrawPeers returns up to count linked peers.
	DrawPeers(count int) []chain.ValidatorID
	// ListRendezvousPeers returns the linked ones of the peers that every holder of the highest record selects, and whether another one
	// is still to be dialed. The host selects and dials them while [Detector.NeedsRendezvousPeers] is true.
	ListRendezvousPeers() (linked []chain.ValidatorID, isDialing bool)
	// SendRequest does nothing without a link to peer.
	SendRequest(peer chain.ValidatorID, request Request)
	StartDirectProbe(challenge uint64, address string)
}

// Config is the initial state of a Detector.
type Config struct {
	Key    ed25519.PrivateKey
	Nonce  Nonce
	Rules  addresstable.Rules
	Random *rand.Rand
	Host   Host
	// GetActivity describes this process. It must not block.
	GetActivity func() Activity
	// Addresses are the normalized addresses to advertise. They are empty if the node finds them itself.
	Addresses []string
	// OwnRecord is the last record that this data directory signed, or nil.
	OwnRecord *addresstable.Entry
	// History is the last one that Host.StoreHistory has synced, unless IsHistoryUnsynced.
	History           History
	IsHistoryUnsynced bool
}

func (c *Config) getSelf() chain.ValidatorID { return chain.ValidatorID(c.Key[ed25519.SeedSize:]) }

type state uint8

const (
	// stateLookup is a new directory that asks its peers for the validator's record.
	stateLookup state = iota
	// stateProbing is a new directory that has found one, and has yet to learn whether its signer runs.
	stateProbing
	stateStandby
	stateTakingOver
	stateActive
	// stateContested still signs, because the signer of the higher record may be gone, or may have to yield.
	stateContested
)

// Detector is the state of one process's claim to its identity.
type Detector struct {
	// Deadline is when the host must call Advance.
	Deadline timing.Deadline
	Prober   Prober

	config  Config
	state   state
	history TenureSnapshot
	// addresses are those that the operator has chosen, if any. Only they are signed without a probe.
	addresses []string
	own       *addresstable.Entry
	// claimedAt is, in stateProbing and stateContested, the time from which this directory is active if no rival prevails.
	claimedAt time.Time
	// hasEarlierRecord means that HandleEarliestRecord was called in stateLookup.
	hasEarlierRecord bool

	search search
	watch  watch

	supersedeCount  int
	nextSupersedeAt time.Duration
}

// search is the schedule of the cycles that look for rivals.
type search struct {
	// cycle is nil unless one runs. progress was this process's at its start.
	cycle    *cycle
	progress Progress
	// hasRendezvousPeers means that the cycle also finds a rival that nobody can dial.
	hasRendezvousPeers bool
	// isReachable means that all peers of a cycle have reached this process since its last inbound link closed.
	isReachable bool

	nextCycleAt, suspectedUntil time.Duration
	rendezvousLinkDeadline      timing.Deadline
}

// NewDetector returns a detector in standby unless the directory is new, or was active and its record is not contested.
func NewDetector(now timing.Instant, config Config) (*Detector, error) {
	d := &Detector{config: config, addresses: config.Addresses, own: config.OwnRecord}
	d.Prober = Prober{config: &d.config, deadline: &d.Deadline}
	d.history = TenureSnapshot{Latest: &config.History, Synced: &config.History}
	if config.IsHistoryUnsynced {
		d.history.Synced = &History{}
		config.Host.StoreHistory(d.history.Latest)
	}
	d.storeHistory(d.history.Latest.limitTimes(now.Wall))
	switch {
	case config.History.Origin == OriginUnknown:
		d.state = stateLookup
	case config.History.isActive() && !d.isContested():
		d.state = stateActive
		d.search.nextCycleAt = now.Monotonic + cycleInterval
	default:
		d.endPeriod(now, config.Host.GetHighestRecord().Stamp().Version)
		d.enterState(stateStandby)
	}
	if d.CanPublish() && len(d.addresses) > 0 {
		return d, d.Publish(now, d.addresses)
	}
	return d, nil
}

// IsStandby reports whether this process must sign nothing.
func (d *Detector) IsStandby() bool {
	return d.state == stateProbing || d.state == stateStandby || d.state == stateTakingOver
}

// GetTenureSnapshot returns the History of this data directory.
func (d *Detector) GetTenureSnapshot() TenureSnapshot { return d.history }

// NeedsLookup reports whether the host must ask its peers for this validator's record. That ends with a change of the highest
// record, or with HandleEmptyLookup.
func (d *Detector) NeedsLookup() bool { return d.state == stateLookup }

// HandleEmptyLookup reports that a peer knows no record of this validator. The peer may be wrong, which is why [TenureFirst]
// needs a quorum.
func (d *Detector) HandleEmptyLookup(now timing.Instant) {
	history := &History{Origin: OriginFirst, Periods: []Period{{Start: now.Wall}}, FirstVersion: computeClockVersion(now.Wall)}
	if d.hasEarlierRecord {
		history.Origin = OriginSuccessor
	}
	d.storeHistory(history)
	d.state = stateActive
	d.search.nextCycleAt = now.Monotonic + cycleInterval
	if d.own != nil {
		_ = d.signRecord(d.own.Addresses, computeClockVersion(now.Wall)) // that version is below the maximum
	}
}

// HandleEarliestRecord takes the version of a verified record of this validator that a member has held. One that this directory
// cannot have published makes it a successor.
func (d *Detector) HandleEarliestRecord(version uint64) {
	switch {
	case d.state == stateLookup:
		d.hasEarlierRecord = true
	case d.history.Latest.IsEarlierVersion(version):
		next := d.history.Latest.clone()
		next.Origin = OriginSuccessor
		d.storeHistory(next)
	}
}

// HandleRecordChange must follow each change of [Host.GetHighestRecord].
func (d *Detector) HandleRecordChange(now timing.Instant) {
	version := d.config.Host.GetHighestRecord().Version
	switch {
	case d.state == stateLookup:
		d.storeHistory(&History{Origin: OriginSuccessor})
		d.claimedAt = now.Wall
		d.enterState(stateProbing)
	case !d.isContested():
	case d.state == stateActive:
		d.endPeriod(now, version)
		d.claimedAt = now.Wall
		d.enterState(stateContested)
	case d.state == stateTakingOver:
		d.endPeriod(now, version)
		d.enterState(stateStandby)
	default:
		d.claimedAt = now.Wall
		d.watch.emptyCycleCount = 0
	}
	d.Deadline.ArmBy(0) // the record selects the rendezvous peers
}

// HandleCommitted reports that a history which was passed to [Host.StoreHistory] is synced.
func (d *Detector) HandleCommitted(history *History) {
	d.history.Synced = history
	if d.state == stateTakingOver && history == d.history.Latest {
		d.enterState(stateActive)
	}
}

// ConfirmTakeover takes over at once. The directory may be a backup, so it votes only in later ceremonies.
func (d *Detector) ConfirmTakeover(now timing.Instant) {
	d.storeHistory(&History{Origin: OriginSuccessor})
	d.takeOver(now, now.Wall)
}

// HandleTick must be called every few seconds.
func (d *Detector) HandleTick(now timing.Instant) {
	d.storeHistory(d.history.Latest.limitTimes(now.Wall))
	if d.config.Host.HasInboundLink() {
		d.search.isReachable = false
	}
	if d.needsCycles(now) {
		d.Deadline.ArmBy(d.search.nextCycleAt)
	}
}

// AnswerChallenge signs a proof. A challenge that this process has not sent is a sign of another process. Any peer can send
// one, so only the first in a suspicionDuration starts a cycle early.
func (d *Detector) AnswerChallenge(now timing.Instant, challenge uint64) *Proof {
	isForeign := d.Prober.findCycle(challenge) == nil
	if isForeign {
		if now.Monotonic >= d.search.suspectedUntil && d.state == stateActive {
			d.search.nextCycleAt = 0
			d.Deadline.ArmBy(0)
		}
		d.search.suspectedUntil = now.Monotonic + suspicionDuration
	}
	proof := &Proof{Challenge: challenge, Nonce: d.config.Nonce}
	if d.IsStandby() {
		proof.Signature = proof.sign(&d.config, standbyProofDomain)
		return proof
	}
	proof.Signature = proof.sign(&d.config, activeProofDomain)
	if isForeign {
		status := d.getStatus()
		proof.Status = &status
		proof.StatusSignature = proof.sign(&d.config, statusDomain)
	}
	return proof
}

// NeedsRendezvousPeers reports whether this process looks for another one, or another one could not find it by a dial.
func (d *Detector) NeedsRendezvousPeers(now timing.Instant) bool {
	if d.state != stateActive {
		return d.state != stateLookup
	}
	isReachable := d.own != nil && (d.config.Host.HasInboundLink() || d.search.isReachable)
	return !isReachable || now.Monotonic < d.search.suspectedUntil
}

// needsCycles also holds under a DNS name, which can move to a copy of this directory at any time. A copy contests no record.
func (d *Detector) needsCycles(now timing.Instant) bool {
	return d.state != stateLookup && d.state != stateTakingOver && (d.NeedsRendezvousPeers(now) || slices.ContainsFunc(d.addresses, isName))
}

// Advance concludes a finished cycle, and starts the next one if it is due.
func (d *Detector) Advance(now timing.Instant) {
	d.Prober.finishCycles(now.Monotonic)
	if r := d.search.cycle; r != nil && r.IsFinished {
		d.search.cycle = nil
		d.concludeCycle(now, r)
	}
	switch {
	case d.search.cycle != nil || !d.needsCycles(now):
	case now.Monotonic < d.search.nextCycleAt:
		d.Deadline.ArmBy(d.search.nextCycleAt)
	default:
		d.startCycle(now)
	}
}

func (d *Detector) startCycle(now timing.Instant) {
	rendezvousPeers, isDialing := d.config.Host.ListRendezvousPeers()
	if deadline := &d.search.rendezvousLinkDeadline; isDialing && d.state != stateStandby && !deadline.IsDue(now.Monotonic) {
		deadline.ArmBy(now.Monotonic + rendezvousLinkTimeout)
		d.Deadline.ArmBy(now.Monotonic + rendezvousPollInterval)
		return
	}
	d.search.rendezvousLinkDeadline.Stop()
	peerCount := PeerCount
	if d.state == stateActive {
		peerCount = 1
	}
	peers := slices.DeleteFunc(d.config.Host.DrawPeers(peerCount), func(peer chain.ValidatorID) bool { return slices.Contains(rendezvousPeers, peer) })
	d.search.cycle = d.Prober.startCycle(now, Request{AllowsForwarding: true}, append(peers, rendezvousPeers...))
	d.search.progress, d.search.hasRendezvousPeers = d.config.GetActivity().Progress, len(rendezvousPeers) > 1 || (len(rendezvousPeers) == 1 && !isDialing)
	if d.state != stateActive {
		d.Prober.startDirectProbes(d.search.cycle)
	}
}

func (d *Detector) concludeCycle(now timing.Instant, r *cycle) {
	d.search.nextCycleAt = r.startedAt + timing.DrawInterval(d.config.Random, cycleInterval)
	rivals := r.listRivals()
	switch highest := d.config.Host.GetHighestRecord(); {
	case len(rivals) > 0:
		d.search.suspectedUntil = now.Monotonic + suspicionDuration
		d.watch.emptyCycleCount = 0
		if d.IsStandby() {
			d.waitForRivals(now, r, rivals)
		} else {
			d.meetRivals(now, r, rivals)
		}
	case r.GetResult().AskedCount == 0: // an isolated process cannot tell whether the other one has stopped
		d.claimedAt = now.Wall
	case highest != nil && highest.Supersedes(r.record): // the cycle has probed outdated addresses
	case d.state == stateActive:
		d.concludeRoutineCycle(now, r)
	default:
		d.concludeEmptyCycle(now)
	}
}

func (d *Detector) concludeRoutineCycle(now timing.Instant, r *cycle) {
	d.watch = watch{}
	d.search.isReachable = len(r.FailedBy) == 0
	d.search.nextCycleAt = r.startedAt + routineInterval
	if !r.isReached() { // inbound links can outlast an address, and another process then finds this one only at the rendezvous peers
		d.search.suspectedUntil = now.Monotonic + suspicionDuration
	}
}

func (d *Detector) concludeEmptyCycle(now timing.Instant) {
	d.watch = watch{emptyCycleCount: d.watch.emptyCycleCount + 1}
	isVacant := d.watch.emptyCycleCount >= failoverCycleCount
	switch d.state {
	case stateStandby:
		if isVacant {
			d.leaveStandby(now, now.Wall)
		}
	case stateProbing:
		if isVacant || d.search.hasRendezvousPeers {
			d.leaveStandby(now, d.claimedAt)
		}
	default:
		if isVacant || d.search.hasRendezvousPeers {
			d.reclaimRecord(now)
		}
	}
}

func (d *Detector) waitForRivals(now timing.Instant, r *cycle, rivals []*process) {
	d.state = stateStandby
	isVoting := d.config.GetActivity().IsVoting
	isServing := func(rival *process) bool {
		// No other directory can cast this one's votes.
		isBlockingVotes := isVoting && rival.status != nil && !rival.status.IsVoting
		return !isBlockingVotes && d.watch.isServing(now.Monotonic, r, d.search.progress, rival)
	}
	if !slices.ContainsFunc(rivals, isServing) {
		d.leaveStandby(now, now.Wall)
	}
}

// meetRivals yields unless this process outranks all. Without a rival's status, the higher record decides, and a voter signs
// one. If that does not separate them, the rival has the statusTimeout to yield first.
func (d *Detector) meetRivals(now timing.Instant, r *cycle, rivals []*process) {
	for _, rival := range rivals {
		var mustYield bool
		var version uint64
		if rival.status != nil {
			mustYield, version = !outranks(d.getStatus(), d.config.Nonce, r.isReached(), rival), rival.status.Version
		} else {
			d.watch.unrankedUntil.ArmBy(now.Monotonic + statusTimeout)
			mustYield = (d.state == stateContested && !d.config.GetActivity().IsVoting) || d.watch.unrankedUntil.IsDue(now.Monotonic)
		}
		if mustYield {
			d.endPeriod(now, version)
			d.enterState(stateStandby)
			return
		}
	}
	if d.state == stateContested {
		d.reclaimRecord(now)
	}
}

func (d *Detector) leaveStandby(now timing.Instant, activeSince time.Time) {
	if !d.config.GetActivity().HasFailedDisk {
		d.takeOver(now, activeSince)
	}
}

func (d *Detector) reclaimRecord(now timing.Instant) {
	if now.Monotonic < d.nextSupersedeAt {
		return
	}
	if now.Monotonic-d.nextSupersedeAt > 2*maxSupersedeBackoff {
		d.supersedeCount = 0
	}
	backoff := timing.ComputeBackoff(initialSupersedeBackoff, maxSupersedeBackoff, d.supersedeCount)
	d.nextSupersedeAt = now.Monotonic + timing.DrawInterval(d.config.Random, backoff)
	d.supersedeCount++
	d.takeOver(now, d.claimedAt)
}

// takeOver begins a period. The new version tells the replaced directory when its own has ended.
func (d *Detector) takeOver(now timing.Instant, activeSince time.Time) {
	version := d.computeNextVersion(max(computeClockVersion(activeSince), d.getVersion()+1))
	d.storeHistory(d.history.Latest.beginPeriod(activeSince, version))
	d.supersedeRecord(version)
	d.search.suspectedUntil = now.Monotonic + suspicionDuration
	if d.IsStandby() {
		d.enterState(stateTakingOver)
	} else {
		d.enterState(stateActive)
	}
}

// endPeriod follows the proof that a directory with version is or was active.
func (d *Detector) endPeriod(now timing.Instant, version uint64) {
	if d.history.Latest.isActive() {
		d.storeHistory(d.history.Latest.endPeriod(d.findReplacementTime(now.Wall, version)))
	}
}

// enterState discards what the cycles have shown in the previous state.
func (d *Detector) enterState(next state) {
	d.state, d.watch = next, watch{}
	d.search.cycle, d.search.nextCycleAt = nil, 0
	d.Deadline.ArmBy(0)
}

func (d *Detector) storeHistory(history *History) {
	if history != d.history.Latest {
		d.history.Latest = history
		d.config.Host.StoreHistory(history)
	}
}

func (d *Detector) getStatus() Status {
	return Status{Activity: d.config.GetActivity(), Version: d.getVersion()}
}
