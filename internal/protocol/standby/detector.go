// Package standby signs a node's own address record, and decides which of several processes with one identity key is
// active. [Detector] is a deterministic state machine without I/O.
//
// A record is contested if it is higher than the last one that this data directory signed. That has two causes, which
// only a probe can tell apart: the disk is old or empty, and the process must supersede the record; or another process
// runs, and this one must stand by.
//
// Invariants:
//   - A running process enters standby only on a fresh signature of another process.
//   - A process whose disk holds a contested record starts in standby.
//   - A version comes from the wall clock only on a disk without an own record, or after probes found no other active
//     process. So a replaced machine never supersedes its live replacement.
package standby

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

const (
	// PeerCount is the number of peers that a round asks.
	PeerCount = 3

	roundInterval = 4 * time.Second
	// failoverRoundCount consecutive rounds without another active process end standby. It is above 1, so that a quick
	// restart of the active process causes no failover.
	failoverRoundCount = 2
	// sharedFailoverRoundCount applies where both processes have answered at one name, so that a round can miss the
	// active one by chance.
	sharedFailoverRoundCount = 6
	// inconclusiveTimeout bounds the time for which inconclusive rounds delay a failover: the name servers may have
	// stopped with the active process. A live one has by then run a routine check and linked to the rendezvous peer.
	inconclusiveTimeout = 2 * time.Minute
	// firstAddressTimeout is the time for which a process without an own record may be active beside another one.
	firstAddressTimeout = time.Minute
	// routineCheckInterval is the period of the check for a process that uses the same record.
	routineCheckInterval = 30 * time.Second
	// tieBreakDelay covers the routine check and the deciding round of a process on a copied disk.
	tieBreakDelay = routineCheckInterval + 3*roundTimeout

	initialSupersedeBackoff = 2 * time.Second
	maxSupersedeBackoff     = 10 * time.Minute
	// relaySupersedeCount superseded records in a row indicate two processes that nobody can dial.
	relaySupersedeCount = 2
)

var (
	// ErrStandby is returned by Publish while the node is in standby.
	ErrStandby = errors.New("node is in standby: another process with its identity key is active")
	// ErrContested is returned by Publish until the probes of a contested record have ended.
	ErrContested = errors.New("node is probing a higher address record of its own identity")
)

// Host is the gossip protocol around a Detector.
type Host interface {
	// GetHighestRecord returns the highest record of this validator that was received or synced, or nil.
	GetHighestRecord() *addresstable.Entry
	// StoreOwnRecord syncs record and then spreads it.
	StoreOwnRecord(record *addresstable.Entry)
	// DeleteOwnRecord makes Config.OwnRecord nil at the next start, until StoreOwnRecord is called again.
	DeleteOwnRecord()
	HasInboundLink() bool
	// DrawPeers returns up to count linked peers.
	DrawPeers(count int) []chain.ValidatorID
	// LinkRendezvous returns the peer that every holder of the highest record selects, or dials it and returns false.
	LinkRendezvous() (chain.ValidatorID, bool)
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
	// Addresses are the normalized addresses to advertise. They are empty if they are not known yet.
	Addresses []string
	// OwnRecord is the last record that this data directory signed, or nil.
	OwnRecord *addresstable.Entry
}

// Detector is the state of one process's claim to its identity.
type Detector struct {
	// Deadline is when the host must call Advance.
	Deadline timing.Deadline

	config    Config
	self      chain.ValidatorID
	addresses []string
	own       *addresstable.Entry
	isStandby bool
	// isDuplicateSuspected makes an active process with an uncontested record run a deciding round.
	isDuplicateSuspected bool
	// isAddressShared means that peers have reached both this and another process in one round.
	isAddressShared bool
	// isCheckedWithoutInboundLink means that a routine check has reached this process since its last inbound link closed.
	isCheckedWithoutInboundLink bool
	// isInconclusive means that the last round did not show which process runs at the addresses.
	isInconclusive bool
	// inconclusiveUntil is 0, or the end of the inconclusiveTimeout that has started since the last proof.
	inconclusiveUntil time.Duration
	// tieBreakAt is 0, or the end of the last tieBreakDelay.
	tieBreakAt time.Duration

	rounds          []*round
	decidingRound   *round // one of rounds, or nil
	emptyRoundCount int
	supersedeCount  int

	nextRoundAt, nextSupersedeAt, nextRoutineCheckAt time.Duration
}

// NewDetector returns a detector in standby if the stored record is contested. Otherwise it publishes config.Addresses.
func NewDetector(now timing.Instant, config Config) (*Detector, error) {
	d := &Detector{config: config, self: chain.ValidatorID(config.Key[ed25519.SeedSize:]), addresses: config.Addresses, own: config.OwnRecord}
	if highest := config.Host.GetHighestRecord(); highest != nil && highest.Supersedes(d.own) {
		d.isStandby = true
		d.Deadline.ArmBy(now.Monotonic)
	} else if len(d.addresses) > 0 {
		return d, d.Publish(now, d.addresses)
	} else {
		d.nextRoutineCheckAt = now.Monotonic + firstAddressTimeout
	}
	return d, nil
}

// IsStandby reports whether this process must sign nothing.
func (d *Detector) IsStandby() bool { return d.isStandby }

// GetOwnRecord returns the last record that this data directory signed, or nil. It may not be synced yet.
func (d *Detector) GetOwnRecord() *addresstable.Entry { return d.own }

// Publish makes the normalized addresses the node's own. It signs a record only if they differ from the last one's.
func (d *Detector) Publish(now timing.Instant, addresses []string) error {
	switch {
	case d.isStandby:
		return ErrStandby
	case d.isContested() && d.config.Host.GetHighestRecord().Version < addresstable.MaxVersion:
		return ErrContested
	case d.own == nil:
		return d.signRecord(addresses, computeClockVersion(now))
	case slices.Equal(d.own.Addresses, addresses):
		return nil
	}
	return d.signRecord(addresses, 0)
}

// HandleRecordChange must follow each change of [Host.GetHighestRecord].
func (d *Detector) HandleRecordChange() { d.Deadline.ArmBy(0) }

// HandleTick must be called every few seconds. It looks for a process that runs from a copy of this disk, and so
// contests no record. An inbound link shows that this process answers at its IP, but a name can move at any time.
func (d *Detector) HandleTick(now timing.Instant) {
	host := d.config.Host
	if host.HasInboundLink() {
		d.isCheckedWithoutInboundLink = false
		d.expireSupersedeCount(now)
	}
	if d.needsRelay() {
		host.LinkRendezvous()
	}
	if d.needsDecision() || now.Monotonic < d.nextRoutineCheckAt {
		return
	}
	if d.own == nil { // without a record of this process, no other one can find it
		d.nextRoutineCheckAt, d.isDuplicateSuspected = now.Monotonic+routineCheckInterval, true
		d.Deadline.ArmBy(now.Monotonic)
	} else if (!host.HasInboundLink() && !d.isCheckedWithoutInboundLink) || slices.ContainsFunc(d.own.Addresses, isName) {
		d.nextRoutineCheckAt = now.Monotonic + routineCheckInterval
		d.StartCheck(now, Request{}, host.DrawPeers(1), func(result Result) { d.isCheckedWithoutInboundLink = result.ReachedCount > 0 })
	}
}

func (d *Detector) expireSupersedeCount(now timing.Instant) {
	if now.Monotonic-d.nextSupersedeAt > 2*maxSupersedeBackoff {
		d.supersedeCount = 0
	}
}

// Advance concludes the finished rounds, and starts a deciding round if one is needed and due.
func (d *Detector) Advance(now timing.Instant) {
	for _, r := range slices.Clone(d.rounds) {
		if !r.isFinished(now.Monotonic) && !d.isReplaced(r) {
			continue
		}
		d.rounds = slices.DeleteFunc(d.rounds, func(other *round) bool { return other == r })
		d.isInconclusive = r.isInconclusive()
		if r == d.decidingRound {
			d.concludeRound(now, r)
			d.decidingRound = nil
		} else {
			d.isDuplicateSuspected = d.isDuplicateSuspected || d.isInconclusive || len(r.listDuplicates(d.config.Nonce)) > 0
			r.report(Result{AskedCount: r.replyCount, ReachedCount: r.countAnswers(d.config.Nonce, pathPeer)})
		}
	}
	if d.decidingRound == nil && d.needsDecision() {
		if now.Monotonic < d.nextRoundAt {
			d.Deadline.ArmBy(d.nextRoundAt)
		} else {
			d.startDecidingRound(now)
		}
	}
	for _, r := range d.rounds {
		if r.pendingDirectCount == 0 {
			d.Deadline.ArmBy(r.deadline)
		}
	}
}

// isContested is false on a disk without an own record: that process takes over when it learns its address.
func (d *Detector) isContested() bool {
	highest := d.config.Host.GetHighestRecord()
	return d.own != nil && highest != nil && highest.Supersedes(d.own)
}

func (d *Detector) needsDecision() bool {
	return d.isStandby || d.isContested() || (d.isDuplicateSuspected && d.config.Host.GetHighestRecord() != nil)
}

func (d *Detector) needsRelay() bool {
	return d.isInconclusive || (d.own != nil && d.supersedeCount >= relaySupersedeCount)
}

func (d *Detector) startDecidingRound(now timing.Instant) {
	host := d.config.Host
	peers := host.DrawPeers(PeerCount)
	if d.needsRelay() {
		if rendezvous, isLinked := host.LinkRendezvous(); isLinked && !slices.Contains(peers, rendezvous) {
			peers = append(peers, rendezvous)
		}
	}
	r := d.startRound(now, Request{AllowsRelay: d.needsRelay()}, peers)
	d.decidingRound, r.pendingDirectCount = r, len(r.record.Addresses)
	// Each address has its own probe, because one that leads back to this process would answer first.
	for _, address := range r.record.Addresses {
		host.StartDirectProbe(r.challenge, address)
	}
}

// isReplaced reports whether r has found an active process at addresses that this active one does not claim. No later
// answer can change that result, so the round ends at once.
func (d *Detector) isReplaced(r *round) bool {
	return r == d.decidingRound && !d.isStandby && d.isContested() && !slices.Equal(r.record.Addresses, d.addresses) &&
		slices.ContainsFunc(r.listDuplicates(d.config.Nonce), func(a answer) bool { return a.path != pathRelay })
}

// mustYield decides between this process and a duplicate that answered in r. The one that peers do not reach yields,
// else the one with the lower nonce. A process in standby never displaces one that is proven to be active.
func (d *Detector) mustYield(now timing.Instant, r *round, duplicate answer) bool {
	nonce := d.config.Nonce
	isReached, isLower := r.countAnswers(nonce, pathPeer) > 0, bytes.Compare(nonce[:], duplicate.nonce[:]) < 0
	switch duplicate.path {
	case pathPeer:
		return d.isStandby || !isReached || isLower
	case pathDirect: // a handshake does not tell whether the duplicate is in standby
		return r.countAnswers(nonce, pathDirect) == 0 || (!isReached && isLower)
	default:
		return !isReached && (d.isStandby || (isLower && !d.deferTieBreak(now, r)))
	}
}

// deferTieBreak holds while a copy of this disk may still reach this process at the addresses, and yield to it.
func (d *Detector) deferTieBreak(now timing.Instant, r *round) bool {
	if d.isContested() || d.supersedeCount >= relaySupersedeCount || r.countAnswers(d.config.Nonce, pathDirect) == 0 {
		return false
	}
	if d.tieBreakAt == 0 || now.Monotonic > d.tieBreakAt+maxSupersedeBackoff {
		d.tieBreakAt = now.Monotonic + tieBreakDelay
	}
	return now.Monotonic < d.tieBreakAt
}

func (d *Detector) concludeRound(now timing.Instant, r *round) {
	duplicates, isReached := r.listDuplicates(d.config.Nonce), r.countAnswers(d.config.Nonce, pathPeer) > 0
	if len(duplicates) == 0 && d.config.Host.GetHighestRecord().Supersedes(r.record) {
		return // the round probed outdated addresses
	}
	d.nextRoundAt = now.Monotonic + timing.DrawInterval(d.config.Random, roundInterval)
	d.isDuplicateSuspected = len(duplicates) > 0
	d.isAddressShared = d.isAddressShared || (isReached && len(duplicates) > 0)
	if d.isReplaced(r) || slices.ContainsFunc(duplicates, func(a answer) bool { return d.mustYield(now, r, a) }) {
		if !d.isStandby && !d.isContested() {
			d.config.Host.DeleteOwnRecord() // the stored record is then contested, so a restart is in standby
		}
		d.isStandby, d.emptyRoundCount, d.inconclusiveUntil = true, 0, 0
		return
	}
	if r.replyCount == 0 {
		return // an isolated node cannot tell whether the other process stopped
	}
	if d.isStandby && d.isInconclusive {
		if d.inconclusiveUntil = cmp.Or(d.inconclusiveUntil, now.Monotonic+inconclusiveTimeout); now.Monotonic < d.inconclusiveUntil {
			return
		}
	}
	if d.isStandby {
		d.emptyRoundCount++
		if d.emptyRoundCount < failoverRoundCount || (d.isAddressShared && isReached && d.emptyRoundCount < sharedFailoverRoundCount) {
			return
		}
	}
	if (d.isStandby || d.isContested()) && now.Monotonic >= d.nextSupersedeAt {
		d.supersedeHighestRecord(now)
	}
}

// supersedeHighestRecord signs even if that record lists the same addresses: the new record is what makes another
// process with these addresses probe them.
func (d *Detector) supersedeHighestRecord(now timing.Instant) {
	d.expireSupersedeCount(now)
	backoff := timing.ComputeBackoff(initialSupersedeBackoff, maxSupersedeBackoff, d.supersedeCount)
	d.nextSupersedeAt = now.Monotonic + timing.DrawInterval(d.config.Random, backoff)
	d.isStandby, d.emptyRoundCount, d.nextRoundAt = false, 0, now.Monotonic
	d.supersedeCount++
	if len(d.addresses) > 0 {
		// The only error is a record with the maximum version, which stays contested.
		_ = d.signRecord(d.addresses, computeClockVersion(now))
	}
}

func (d *Detector) signRecord(addresses []string, minVersion uint64) error {
	version := max(d.own.Stamp().Version+1, d.config.Host.GetHighestRecord().Stamp().Version+1, minVersion)
	if version > addresstable.MaxVersion {
		return fmt.Errorf("own address record has the maximum version %d: register a new identity key", version-1)
	}
	d.addresses, d.own = addresses, d.config.Rules.Sign(d.config.Key, version, addresses)
	d.config.Host.StoreOwnRecord(d.own)
	return nil
}

// computeClockVersion returns the Unix milliseconds, capped so that a wrong clock cannot use up the versions.
func computeClockVersion(now timing.Instant) uint64 {
	return uint64(min(max(now.Wall.UnixMilli(), 0), addresstable.MaxVersion/2))
}

func isName(address string) bool {
	_, err := netip.ParseAddrPort(address)
	return err != nil
}
