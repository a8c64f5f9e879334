// Package standby signs a node's own address record, and decides which of several processes with one identity key is
// active, and which data directory has the [VotingRight]. [Detector] is a deterministic state machine without I/O.
//
// A record is contested if it is higher than the last one that this data directory signed. That has two causes, which
// only a probe can tell apart: the disk is old or empty, and the process must supersede the record; or another process
// runs, and this one must stand by.
//
// Invariants:
//   - A running process enters standby only on a fresh signature of another process.
//   - A process whose disk holds a contested record starts in standby, and leaves it only when its takeover is synced.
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
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// PeerCount is the number of peers that a round asks.
	PeerCount = 3

	roundInterval = 4 * time.Second
	// failoverRoundCount consecutive rounds without another active process let this one supersede its record. It is above 1,
	// so that a quick restart causes no failover, and so that both processes have time to link to the relay peers.
	failoverRoundCount = 2
	// sharedFailoverRoundCount applies where both processes have answered at one name, so that a round can miss the
	// active one by chance.
	sharedFailoverRoundCount = 6
	// inconclusiveTimeout bounds the time for which inconclusive rounds delay a failover: the name servers may have
	// stopped with the active process. A live one has by then run a routine check and linked to the relay peers.
	inconclusiveTimeout = 2 * time.Minute
	// firstAddressTimeout is the time for which a process without an own record may be active beside another one.
	firstAddressTimeout = time.Minute
	// recordSyncTimeout is the time for which a process whose own record is not synced may be active beside another one.
	recordSyncTimeout = 10 * time.Second
	// routineCheckInterval is the period of the check for a process that uses the same record.
	routineCheckInterval = 30 * time.Second
	// tieBreakDelay covers the routine check and the deciding round of a process on a copied disk.
	tieBreakDelay = routineCheckInterval + 3*roundTimeout

	initialSupersedeBackoff = 2 * time.Second
	maxSupersedeBackoff     = 10 * time.Minute
	maxOverrideCount        = 3
	// relayLinkDuration is the time for which a process stays linked to the relay peers after a sign of another process.
	relayLinkDuration = 2 * time.Minute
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
	// StoreRight syncs right, atomically with the own record of the same step, and then passes it to HandleCommitted.
	StoreRight(right *StoredRight)
	HasInboundLink() bool
	// ListClockOffsets returns the peers' wall clocks minus the local one, and how many of them can date the voting right.
	ListClockOffsets() (offsets []time.Duration, minCount int)
	// DrawPeers returns up to count linked peers.
	DrawPeers(count int) []chain.ValidatorID
	// ListRelayPeers returns the linked ones of the peers that every holder of the highest record selects. The host
	// dials them while [Detector.NeedsRelayPeers] is true.
	ListRelayPeers() []chain.ValidatorID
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
	// Addresses are the normalized addresses to advertise. They are empty if the node finds them itself.
	Addresses []string
	// OwnRecord is the last record that this data directory signed, or nil.
	OwnRecord *addresstable.Entry
	// Right is the last one that Host.StoreRight has synced. Its state is RightUndecided in a new data directory.
	Right  StoredRight
	Origin Origin
	// ListenAddress is the bound address of this process.
	ListenAddress netip.AddrPort
}

func (c *Config) getSelf() chain.ValidatorID { return chain.ValidatorID(c.Key[ed25519.SeedSize:]) }

// Detector is the state of one process's claim to its identity.
type Detector struct {
	// Deadline is when the host must call Advance.
	Deadline timing.Deadline

	config Config
	self   chain.ValidatorID
	right  rightHolder
	// addresses are those that the operator has chosen, if any. Only they are signed without a probe.
	addresses []string
	own       *addresstable.Entry
	// missingMark is the mark of the records that this directory signs without the right.
	missingMark versionMark
	// firstRightVersion is the clock version at which this process found its directory to be the first, or 0.
	firstRightVersion uint64
	isStandby         bool
	// isTakingOver means that standby ends when the pending writes are synced.
	isTakingOver bool
	// isTakeoverTentative means that this process has left standby, and no deciding round has found another one since.
	isTakeoverTentative bool
	// isDuplicateSuspected makes an active process with an uncontested record run a deciding round.
	isDuplicateSuspected bool
	// isCheckRequested makes a process run the next routine check although it is known to be reachable.
	isCheckRequested bool
	// isAddressShared means that peers have reached both this and another process in one round.
	isAddressShared bool
	// isCheckedWithoutInboundLink means that all peers of a routine check have reached this process since its last inbound
	// link closed.
	isCheckedWithoutInboundLink bool
	// isInconclusive means that the last round did not show which process runs at the addresses.
	isInconclusive bool
	// inconclusiveUntil is 0, or the end of the inconclusiveTimeout that has started since the last proof.
	inconclusiveUntil time.Duration
	// recordSyncUntil is 0, or the end of the recordSyncTimeout that has started since the last own record was signed.
	recordSyncUntil time.Duration
	// tieBreakAt is 0, or the end of the last tieBreakDelay.
	tieBreakAt time.Duration
	// relayLinksUntil is the end of the last relayLinkDuration.
	relayLinksUntil time.Duration

	rounds                      []*round
	decidingRound, routineRound *round // each is one of rounds, or nil
	emptyRoundCount             int
	supersedeCount              int
	// overrideCount counts the fail-backs that this process has superseded since another one's challenge last reached it.
	overrideCount int

	nextRoundAt, nextSupersedeAt, nextRoutineCheckAt, nextRelayedCheckAt time.Duration
}

// NewDetector returns a detector in standby if the stored record is contested, or the directory has yielded. Otherwise it publishes config.Addresses.
func NewDetector(now timing.Instant, config Config) (*Detector, error) {
	d := &Detector{config: config, self: config.getSelf(), addresses: config.Addresses, own: config.OwnRecord}
	d.right = rightHolder{config: &d.config, current: &config.Right, synced: &config.Right, startRight: newHeldRight(now)}
	d.right.expectedReleases, d.right.replacedVersion = slices.Clone(config.Right.ExpectedReleases), config.Right.ReplacedVersion
	if config.Right.IsConfirmedCandidate {
		d.right.isConfirmedCandidate, d.missingMark = true, markCandidate
	} else if !IsSignedWithRight(d.own) {
		d.missingMark = getMark(d.own.Stamp().Version)
	}
	d.right.expectRelease(config.Host.GetHighestRecord())
	switch {
	case d.isContested(), d.own == nil && len(d.addresses) > 0 && config.Host.GetHighestRecord() != nil,
		d.own == nil && config.Right.IsMissingInStandby(): // the validator may have no record that could be contested
		d.isStandby = true
		d.Deadline.ArmBy(now.Monotonic)
	case len(d.addresses) > 0:
		return d, d.Publish(now, d.addresses)
	case d.own == nil:
		d.nextRoundAt = now.Monotonic + firstAddressTimeout
	}
	return d, nil
}

// IsStandby reports whether this process must sign nothing.
func (d *Detector) IsStandby() bool { return d.isStandby }

// CanPublish is false in standby, and while the own record is contested.
func (d *Detector) CanPublish() bool { return !d.isStandby && !d.isContested() }

// GetOwnRecord returns the last record that this data directory signed. It may not be synced yet. It is nil without one,
// and from a takeover until an address is proven.
func (d *Detector) GetOwnRecord() *addresstable.Entry { return d.own }

// Publish is PublishOnce for addresses that the operator has chosen. A takeover signs them again.
func (d *Detector) Publish(now timing.Instant, addresses []string) error {
	err := d.PublishOnce(now, addresses)
	if err == nil {
		d.addresses = addresses
	}
	return err
}

// PublishOnce makes the normalized addresses the node's own. It signs a record only if they differ from the last one's.
func (d *Detector) PublishOnce(now timing.Instant, addresses []string) error {
	switch {
	case d.isStandby:
		return ErrStandby
	case d.isContested() && d.config.Host.GetHighestRecord().Version < addresstable.MaxVersion:
		return ErrContested
	case d.own == nil:
		d.nextRoundAt = now.Monotonic
		d.isDuplicateSuspected = false
		return d.signRecord(addresses, computeClockVersion(now))
	case slices.Equal(d.own.Addresses, addresses):
		return nil
	}
	return d.signRecord(addresses, 0)
}

// HandleRecordChange must follow each change of [Host.GetHighestRecord].
func (d *Detector) HandleRecordChange(now timing.Instant) {
	highest := d.config.Host.GetHighestRecord()
	d.right.expectRelease(highest)
	switch {
	case d.NeedsLookup():
		d.replacePredecessor(now, highest)
	case d.own == nil && !d.isStandby && d.right.isNewerThan(highest):
		d.right.setReplacedVersion(highest.Version) // an earlier record has arrived late
	case d.own == nil:
		d.nextRoundAt = now.Monotonic
	}
	d.isTakingOver = d.isTakingOver && !highest.Supersedes(d.own)
	d.emptyRoundCount = 0
	d.isDuplicateSuspected = d.isDuplicateSuspected || d.own == nil
	d.Deadline.ArmBy(0)
}

// HandleCommitted reports that a right which was passed to [Host.StoreRight] is synced.
func (d *Detector) HandleCommitted(now timing.Instant, right *StoredRight) {
	d.right.synced = right
	if d.isTakingOver && d.right.isSynced() {
		d.isTakingOver, d.isStandby = false, false
	}
	if right.Release != 0 {
		d.nextRoundAt = now.Monotonic // that round delivers the release
	}
	d.Deadline.ArmBy(now.Monotonic)
}

// HandleTick must be called every few seconds. It looks for a process that runs from a copy of this disk, and so
// contests no record. An inbound link shows that this process answers at its IP, but a name can move at any time.
func (d *Detector) HandleTick(now timing.Instant) {
	d.right.correctSince(now)
	host := d.config.Host
	if host.HasInboundLink() {
		d.isCheckedWithoutInboundLink = false
		d.expireSupersedeCount(now)
	}
	isDue := now.Monotonic >= d.nextRoutineCheckAt && !d.isStandby && !d.isContested()
	if isDue && (d.isCheckRequested || !d.isKnownReachable() || slices.ContainsFunc(d.addresses, isName)) {
		d.isCheckRequested = false
		d.nextRoutineCheckAt = now.Monotonic + routineCheckInterval
		d.routineRound = d.startRelayedRound(now, 1)
	}
}

// RequestRoutineCheck must follow a peer's claim that it has links from two processes of this validator.
func (d *Detector) RequestRoutineCheck() { d.isCheckRequested = true }

// HandleRelayedChallenge must follow a challenge on a link, which another process has probably caused. Any peer can send
// one, so it starts at most one round per routineCheckInterval.
func (d *Detector) HandleRelayedChallenge(now timing.Instant) {
	d.relayLinksUntil = now.Monotonic + relayLinkDuration
	if now.Monotonic >= d.nextRelayedCheckAt {
		d.nextRelayedCheckAt = now.Monotonic + routineCheckInterval
		d.isDuplicateSuspected = true
		d.Deadline.ArmBy(now.Monotonic)
	}
}

// NeedsRelayPeers reports whether this process looks for another one, or another one could not find it by a dial.
func (d *Detector) NeedsRelayPeers(now timing.Instant) bool {
	return d.needsDecision() || d.isInconclusive || now.Monotonic < d.relayLinksUntil || !d.isKnownReachable()
}

func (d *Detector) isKnownReachable() bool {
	isPublished := d.own != nil && !d.own.Supersedes(d.config.Host.GetHighestRecord())
	return isPublished && (d.config.Host.HasInboundLink() || d.isCheckedWithoutInboundLink)
}

func (d *Detector) expireSupersedeCount(now timing.Instant) {
	if now.Monotonic-d.nextSupersedeAt > 2*maxSupersedeBackoff {
		d.supersedeCount, d.overrideCount = 0, 0
	}
}

// Advance concludes the finished rounds, and starts a deciding round if one is needed and due.
func (d *Detector) Advance(now timing.Instant) {
	if d.overridesFailback() {
		d.overrideCount++
		d.abandonRounds()
		d.supersedeHighestRecord(now)
		if d.own == nil {
			d.nextRoundAt = now.Monotonic + firstAddressTimeout // until an address is proven, a round finds only the other process
		}
	}
	for _, r := range slices.Clone(d.rounds) {
		if !r.canFinish(now.Monotonic) && !d.isReplaced(r) {
			continue
		}
		d.rounds = slices.DeleteFunc(d.rounds, func(other *round) bool { return other == r })
		r.IsFinished = true
		if r.lookupTime == 0 { // A longer round does not show what the rounds of another process find.
			d.isInconclusive = r.isInconclusive()
		}
		if r == d.decidingRound {
			d.concludeRound(now, r)
			// Two active processes that both answer as if in standby would otherwise never find each other.
			d.isTakeoverTentative = d.isTakeoverTentative && !r.hasOtherProcess(d.config.Nonce)
			d.decidingRound = nil
		} else {
			d.isDuplicateSuspected = d.isDuplicateSuspected || d.isInconclusive || len(r.listDuplicates(d.config.Nonce)) > 0
		}
		if r == d.routineRound {
			d.isCheckedWithoutInboundLink = len(r.ReachedBy) > 0 && len(r.FailedBy) == 0
			d.routineRound = nil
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

// overridesFailback reports whether a process without the right has taken over only because it could not reach this one,
// which has the right. Yielding would cost the votes of a running ceremony. The attempts are limited, because the other
// process may never find this one. After a confirmation this also applies in standby, where a third machine can take over first.
func (d *Detector) overridesFailback() bool {
	highest := d.config.Host.GetHighestRecord()
	return (!d.isStandby || d.right.isConfirmed) && d.isContested() && d.right.current.State == RightHeld && IsFailback(highest) &&
		!d.hasAddressesOf(highest) && d.overrideCount < maxOverrideCount
}

// abandonRounds discards what this process has found out about another one.
func (d *Detector) abandonRounds() {
	d.rounds = slices.DeleteFunc(d.rounds, func(r *round) bool { return r == d.decidingRound || r == d.routineRound })
	d.decidingRound, d.routineRound = nil, nil
	d.isDuplicateSuspected = false
}

// isContested compares the highest record with the own one, or without that with the one from which this directory took over.
func (d *Detector) isContested() bool {
	highest := d.config.Host.GetHighestRecord()
	return highest != nil && highest.Supersedes(d.own) && (d.own != nil || highest.Version > d.right.replacedVersion)
}

func (d *Detector) hasAddressesOf(record *addresstable.Entry) bool {
	return d.own != nil && slices.Equal(record.Addresses, d.own.Addresses)
}

func (d *Detector) needsDecision() bool {
	return !d.isTakingOver && (d.isStandby || d.isContested() || d.isDuplicateSuspected)
}

func (d *Detector) startRelayedRound(now timing.Instant, randomPeerCount int) *round {
	peers := d.config.Host.DrawPeers(randomPeerCount)
	for _, peer := range d.config.Host.ListRelayPeers() {
		if !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return d.startRound(now, Request{AllowsRelay: true}, peers)
}

func (d *Detector) startDecidingRound(now timing.Instant) {
	r := d.startRelayedRound(now, PeerCount)
	d.decidingRound = r
	if r.record == nil {
		return
	}
	r.pendingDirectCount = len(r.record.Addresses)
	// Each address has its own probe, because one that leads back to this process would answer first.
	for _, address := range r.record.Addresses {
		d.config.Host.StartDirectProbe(r.challenge, address)
	}
}

// isReplaced reports whether r has found an active process at addresses that this active one does not claim. No later
// answer can change that result, so the round ends at once.
func (d *Detector) isReplaced(r *round) bool {
	return r == d.decidingRound && r.record != nil && !d.isStandby && d.isContested() &&
		!d.hasAddressesOf(r.record) && len(r.listDuplicates(d.config.Nonce)) > 0
}

// mustYield decides between this process and a duplicate that answered in r. The one that peers do not reach yields,
// else the one for which yieldsToRelayedDuplicate holds, else the one with the lower nonce, which started earlier. A process
// in standby never displaces one that is proven to be active.
func (d *Detector) mustYield(now timing.Instant, r *round, duplicate answer) bool {
	nonce := d.config.Nonce
	isReached, isLower := len(r.ReachedBy) > 0, bytes.Compare(nonce[:], duplicate.nonce[:]) < 0
	switch duplicate.path {
	case pathPeer:
		return d.isStandby || !isReached || isLower
	case pathDirect: // a handshake does not tell whether the duplicate is in standby
		return r.countAnswers(nonce, pathDirect) == 0 || (!isReached && isLower)
	default:
		return !isReached && (d.yieldsToRelayedDuplicate() || (isLower && now.Monotonic >= d.tieBreakAt))
	}
}

// yieldsToRelayedDuplicate reports whether this process yields to an active one that a relay peer finds, whatever their nonces.
// After a takeover without the right and without an own record it must, because overridesFailback in the holder needs a record.
func (d *Detector) yieldsToRelayedDuplicate() bool {
	return d.isStandby || d.isContested() || (d.isTakeoverTentative && d.own == nil && d.right.current.State == RightMissing)
}

// startTieBreakDelay gives a duplicate that only a relay peer has found the time to yield first.
func (d *Detector) startTieBreakDelay(now timing.Instant) {
	if d.tieBreakAt == 0 || now.Monotonic > d.tieBreakAt+maxSupersedeBackoff {
		d.tieBreakAt = now.Monotonic + tieBreakDelay
	}
}

func (d *Detector) concludeRound(now timing.Instant, r *round) {
	d.right.deliverRelease(r)
	duplicates, isReached := r.listDuplicates(d.config.Nonce), len(r.ReachedBy) > 0
	if highest := d.config.Host.GetHighestRecord(); len(duplicates) == 0 && highest != nil && highest.Supersedes(r.record) {
		return // the round probed outdated addresses
	}
	// Probes that time out shorten the pause by as much as they extend the round.
	d.nextRoundAt = r.deadline - roundTimeout + timing.DrawInterval(d.config.Random, roundInterval)
	d.isDuplicateSuspected = len(duplicates) > 0
	d.isAddressShared = d.isAddressShared || (isReached && len(duplicates) > 0)
	// The duplicate yields if it reaches this process at the addresses.
	if len(duplicates) > 0 && r.countAnswers(d.config.Nonce, pathDirect) > 0 {
		d.startTieBreakDelay(now)
	}
	// The peers may have probed a record that the own one supersedes. Its signer then yields, so this process must not.
	if len(duplicates) > 0 && d.CanPublish() && d.own != nil && d.own.Supersedes(r.record) {
		d.recordSyncUntil = cmp.Or(d.recordSyncUntil, now.Monotonic+recordSyncTimeout)
		if now.Monotonic < d.recordSyncUntil {
			return
		}
	}
	if d.isReplaced(r) || slices.ContainsFunc(duplicates, func(a answer) bool { return d.mustYield(now, r, a) }) {
		d.enterStandby(now, r)
		return
	}
	if r.GetResult().AskedCount == 0 {
		return // an isolated node cannot tell whether the other process stopped
	}
	mayBeReplaced := d.isContested() && !isReached && !d.right.isNewerThan(d.config.Host.GetHighestRecord())
	if d.isInconclusive && (d.isStandby || mayBeReplaced) {
		d.inconclusiveUntil = cmp.Or(d.inconclusiveUntil, now.Monotonic+inconclusiveTimeout)
		if now.Monotonic < d.inconclusiveUntil {
			return
		}
	}
	if d.isStandby || d.isContested() {
		d.emptyRoundCount++
		// The backoff is for two active processes that cannot find each other. One in standby has found the other.
		if d.emptyRoundCount >= d.countRequiredRounds(r) && (d.isStandby || now.Monotonic >= d.nextSupersedeAt) {
			d.supersedeHighestRecord(now)
		}
	}
}

// enterStandby follows each round that this process loses, also in standby.
func (d *Detector) enterStandby(now timing.Instant, r *round) {
	if (!d.isStandby || !d.right.current.IsMissingInStandby()) && !d.isContested() {
		d.config.Host.DeleteOwnRecord() // the stored record is then contested, so a restart is in standby
	}
	if right := d.right.current; right.State == RightMissing && !right.Since.IsZero() {
		d.right.dropRight(0)
	}
	d.right.setReplacedVersion(0)
	d.right.isConfirmed = false // a copy of this directory can vote without a new record
	// A release is final, so it waits for the next round if the peers may have probed another record than r.record.
	highest := d.config.Host.GetHighestRecord()
	isRoundCurrent := (d.isStandby || d.isContested()) && (highest == nil || !highest.Supersedes(r.record))
	if isRoundCurrent && d.right.current.State == RightHeld {
		d.right.releaseRight(r)
	}
	if !d.isStandby && d.right.current.State == RightHeld {
		d.nextRoundAt = now.Monotonic // the release needs a peer's reply, which r has not awaited
	}
	d.isStandby = true
	d.emptyRoundCount = 0
	d.inconclusiveUntil = 0
}

// countRequiredRounds returns the number of consecutive rounds without another active process that precede a takeover.
func (d *Detector) countRequiredRounds(r *round) int {
	switch isReached := len(r.ReachedBy) > 0; {
	case isReached && !d.isStandby:
		return 1
	case isReached && d.isAddressShared:
		return sharedFailoverRoundCount
	case d.isStandby && r.hasOtherProcess(d.config.Nonce) && d.right.rejectsRelease(r.record):
		return sharedFailoverRoundCount // the other process in standby takes over first
	}
	return failoverRoundCount
}

// supersedeHighestRecord signs even if that record lists the same addresses: the new record is what makes another
// process with these addresses probe them. A node that finds its addresses itself signs when it has proven one.
func (d *Detector) supersedeHighestRecord(now timing.Instant) {
	d.expireSupersedeCount(now)
	backoff := timing.ComputeBackoff(initialSupersedeBackoff, maxSupersedeBackoff, d.supersedeCount)
	d.nextSupersedeAt = now.Monotonic + timing.DrawInterval(d.config.Random, backoff)
	d.isTakingOver, d.isTakeoverTentative = d.isStandby, d.isStandby
	d.inconclusiveUntil = 0
	d.emptyRoundCount = 0
	d.nextRoundAt = now.Monotonic
	d.relayLinksUntil = now.Monotonic + relayLinkDuration
	d.supersedeCount++
	highest := d.config.Host.GetHighestRecord()
	d.endCandidacy(d.selectTakeoverMark(highest))
	d.right.revokeUnsentRelease()
	switch {
	case d.right.current.State != RightHeld:
		d.right.takeOverWithoutRight(now)
	case IsSignedWithRight(highest) && !d.right.precedesConfirmation(highest):
		d.right.holdRight(now) // a newer copy of this directory may have signed the record, and voted
	default:
		d.right.rewriteRight() // standby ends with a commit
	}
	if len(d.addresses) == 0 {
		d.own = nil
		d.right.setReplacedVersion(highest.Stamp().Version)
		d.config.Host.DeleteOwnRecord()
		return
	}
	// The only error is a record with the maximum version, which stays contested.
	_ = d.signRecord(d.addresses, computeClockVersion(now))
}

func (d *Detector) signRecord(addresses []string, minVersion uint64) error {
	version := d.markVersion(max(d.own.Stamp().Version+1, d.config.Host.GetHighestRecord().Stamp().Version+1, minVersion), minVersion == 0)
	if version > addresstable.MaxVersion {
		return fmt.Errorf("own address record has the maximum version %d: register a new identity key", uint64(addresstable.MaxVersion))
	}
	d.own = d.config.Rules.Sign(d.config.Key, version, addresses)
	d.recordSyncUntil = 0
	d.right.expectRelease(d.own) // in the commit of the record, and so before another process can know it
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
