package standby

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	releaseDomain = "tuvara/voting-right-release/v1"
	// maxExpectedReleases is the number of pairs of a process and a highest record, newest first, to which a release may refer.
	maxExpectedReleases = 64
	// maxWithheldRecordAge is the age above which a first directory signs its record again. It is well below that of a candidate's.
	maxWithheldRecordAge = 5 * time.Second
	// clockStepTolerance is far above the error of two consecutive clock readings.
	clockStepTolerance = time.Second
)

// RightState says whether a data directory has the voting right. The values are stored.
type RightState uint8

const (
	// RightHeld means that no other directory votes for this validator.
	RightHeld RightState = iota
	// RightUndecided means that the process has yet to learn from its peers whether another directory exists.
	RightUndecided
	// RightMissing means that another directory may vote.
	RightMissing
)

// Origin is what the machine itself knows about a new data directory. Peers cannot always tell a spare from a first start.
type Origin uint8

const (
	// OriginUnknown leaves the decision to the peers' answers.
	OriginUnknown Origin = iota
	// OriginFirst means that no process has used the key since it was generated on this machine.
	OriginFirst
	// OriginSpare means that the operator has stated that another directory exists.
	OriginSpare
)

// VotingRight is the permission to sign the ceremony messages that can conflict. Standby cannot prevent those, because
// two processes on different sides of a partition are both active. So at most one data directory of a validator has the
// right, and no timeout moves it. A directory obtains it:
//   - as the validator's first, if its peers know no record of the validator and it is not [OriginSpare];
//   - if its process is bound to a loopback address of the holder's record, so that the holder's process has ended;
//   - by a release, which the holder sends from standby once it has durably given up the right; or
//   - when the operator confirms that all other processes are off.
//
// spec/failover.pml models these rules.
type VotingRight struct {
	State RightState
	// Since is when a held right was obtained: another directory may have voted until then. It is zero in the first one.
	// Without the right, it is the time of the takeover, and zero in standby.
	Since time.Time
	// heldAt is Since on the monotonic clock, if this process has obtained the right. It is not stored.
	heldAt *time.Duration
}

func newHeldRight(now timing.Instant) VotingRight {
	return VotingRight{State: RightHeld, Since: now.Wall, heldAt: &now.Monotonic}
}

// IsMissingInStandby reports whether the directory lacks the right, and has not taken over since it last yielded.
func (r VotingRight) IsMissingInStandby() bool { return r.State == RightMissing && r.Since.IsZero() }

// FollowClockStep returns r with Since according to the wall clock of now, if that has stepped since this process obtained r.
func (r VotingRight) FollowClockStep(now timing.Instant) VotingRight {
	if r.hasClockStepped(now) {
		r.Since = now.ConvertToWall(*r.heldAt)
	}
	return r
}

func (r VotingRight) hasClockStepped(now timing.Instant) bool {
	return r.heldAt != nil && now.HasSteppedSince(timing.Instant{Wall: r.Since, Monotonic: *r.heldAt}, clockStepTolerance)
}

// StoredRight is what a data directory stores about its voting right.
type StoredRight struct {
	VotingRight
	// PeerSince is a time on the peers' clocks at which the right was held. While it is zero, a nonzero Since is provisional:
	// the next process cannot know the error of the clock that it came from.
	PeerSince time.Time
	// Release, if not 0, is the challenge that passes the right to one other process.
	Release uint64
	// ReplacedVersion is that of the record from which this directory has taken over, until it signs its own. It is 0 in standby.
	ReplacedVersion uint64
	// ExpectedReleases is empty while the right is held. A release names one process, which may end before it arrives.
	ExpectedReleases []uint64
	// IsConfirmedCandidate means that a candidate has the right only by a confirmation, and may still prove to be the first.
	IsConfirmedCandidate bool
}

// rightHolder is one process's state of the voting right.
type rightHolder struct {
	config *Config
	// current and synced are the same pointer unless a write is pending. Their targets never change.
	current, synced *StoredRight
	// startRight is a right that dates from this process's start. A loaded right is older than that.
	startRight VotingRight
	// requiredClockCount keeps a few remaining peers from replacing a PeerSince that came from more clocks.
	requiredClockCount int
	// expectedReleases are the unused challenges that pass the right to this directory.
	expectedReleases []uint64
	// revocableRight is the right that this process has last given up, until it sends the release.
	revocableRight *StoredRight
	// usedReleases are those that this process has taken or discarded. Two records can have one version, and so one release.
	usedReleases         []uint64
	replacedVersion      uint64
	isConfirmedCandidate bool
	// isConfirmed means that the operator has confirmed a takeover to this process, and that it has not yielded since.
	// confirmedRecord was the highest at the confirmation.
	isConfirmed     bool
	confirmedRecord *addresstable.Entry
	// confirmedVersion is an upper bound on the versions of the records from before this process's last confirmation, or 0 without one.
	confirmedVersion uint64
}

func (h *rightHolder) storeRight(right StoredRight) {
	right.ReplacedVersion, right.IsConfirmedCandidate = h.replacedVersion, h.isConfirmedCandidate
	if right.State != RightHeld {
		right.ExpectedReleases = slices.Clone(h.expectedReleases)
	}
	h.current = &right
	h.config.Host.StoreRight(h.current)
}

func (h *rightHolder) rewriteRight() { h.storeRight(*h.current) }

func (h *rightHolder) setReplacedVersion(version uint64) {
	if version != h.replacedVersion {
		h.replacedVersion = version
		h.rewriteRight()
	}
}

// precedesConfirmation reports whether record is older than the operator's confirmation, so its signer has not voted since.
func (h *rightHolder) precedesConfirmation(record *addresstable.Entry) bool {
	return h.isConfirmed && (!record.Supersedes(h.confirmedRecord) || h.isNewerThan(record))
}

// isNewerThan reports whether this directory took over or obtained the right after the takeover whose time is record's version.
func (h *rightHolder) isNewerThan(record *addresstable.Entry) bool {
	return int64(record.Version) <= h.current.Since.UnixMilli()
}

func (h *rightHolder) isSynced() bool { return h.current == h.synced }

func (h *rightHolder) holdRight(now timing.Instant) {
	h.requiredClockCount = 0
	peerSince, _ := h.convertToPeerTime(now.Wall)
	h.storeRight(StoredRight{VotingRight: newHeldRight(now), PeerSince: peerSince})
}

func (h *rightHolder) holdFirstRight() {
	h.storeRight(StoredRight{VotingRight: VotingRight{State: RightHeld}})
}

func (h *rightHolder) dropRight(release uint64) {
	h.storeRight(StoredRight{VotingRight: VotingRight{State: RightMissing}, Release: release})
}

func (h *rightHolder) takeOverWithoutRight(now timing.Instant) {
	h.storeRight(StoredRight{VotingRight: VotingRight{State: RightMissing, Since: now.Wall}})
}

// computeRelease returns the challenge that passes the right to the process with nonce while record is the highest.
// Only a holder of the identity key can compute it, and every peer delivers it like any other challenge.
func (h *rightHolder) computeRelease(nonce Nonce, record *addresstable.Entry) uint64 {
	mac := hmac.New(sha256.New, h.config.Key.Seed())
	mac.Write(h.config.Rules.SigningBytes(releaseDomain, h.config.getSelf(), binary.BigEndian.AppendUint64(nonce[:], record.Stamp().Version)))
	return max(1, binary.BigEndian.Uint64(mac.Sum(nil)))
}

func (h *rightHolder) expectRelease(highest *addresstable.Entry) {
	release := h.computeRelease(h.config.Nonce, highest)
	if slices.Contains(h.expectedReleases, release) || slices.Contains(h.usedReleases, release) {
		return
	}
	h.expectedReleases = append(h.expectedReleases, release)
	h.expectedReleases = h.expectedReleases[max(0, len(h.expectedReleases)-maxExpectedReleases):]
	if h.current.State != RightHeld {
		h.rewriteRight()
	}
}

// takeRelease reports whether challenge is a release. Each one counts once, so a peer cannot replay it.
func (h *rightHolder) takeRelease(challenge uint64) bool {
	if h.current.State == RightUndecided || !slices.Contains(h.expectedReleases, challenge) {
		return false
	}
	h.expectedReleases = slices.DeleteFunc(h.expectedReleases, func(expected uint64) bool { return expected == challenge })
	h.usedReleases = append(h.usedReleases, challenge)
	return true
}

// discardStaleReleases must precede a release under record. A confirmation replaces a release that may still arrive, and would
// then give a second right. The addressee knows record, so the right never returns under an earlier one.
func (h *rightHolder) discardStaleReleases(record *addresstable.Entry) {
	if h.confirmedVersion == 0 {
		return
	}
	currentRelease := h.computeRelease(h.config.Nonce, record)
	for _, release := range slices.Clone(h.expectedReleases) {
		if release != currentRelease || record.Stamp().Version <= h.confirmedVersion {
			h.takeRelease(release)
		}
	}
}

// rejectsRelease reports whether this process lacks the right, and would take a release under record for a replay.
func (h *rightHolder) rejectsRelease(record *addresstable.Entry) bool {
	return h.current.State != RightHeld && slices.Contains(h.usedReleases, h.computeRelease(h.config.Nonce, record))
}

// releaseRight gives up the held right in favour of an active process, if r has its signature.
func (h *rightHolder) releaseRight(r *round) {
	duplicates := r.listDuplicates(h.config.Nonce)
	if index := slices.IndexFunc(duplicates, func(a answer) bool { return a.path != pathDirect }); index >= 0 {
		h.revocableRight = h.current
		h.discardStaleReleases(r.record)
		h.dropRight(h.computeRelease(duplicates[index].nonce, r.record))
	}
}

// deliverRelease follows each round in standby, also one without an active process: the addressee may be in standby too.
// The peer varies, because only the relay peers then have a link to it. If all peers have reached this process, it is about
// to take over, so it asks them all.
func (h *rightHolder) deliverRelease(r *round) {
	if h.current.Release == 0 || !h.isSynced() {
		return
	}
	peers := r.ReachedBy
	answers := slices.DeleteFunc(slices.Clone(r.answers), func(a answer) bool { return a.path == pathDirect || a.nonce == h.config.Nonce })
	if len(answers) > 0 {
		peers, h.revocableRight = []chain.ValidatorID{answers[r.challenge%uint64(len(answers))].peer}, nil
	} else if h.revocableRight != nil {
		return
	}
	for _, peer := range peers {
		h.config.Host.SendRequest(peer, Request{Challenge: h.current.Release, AllowsRelay: true})
	}
}

// revokeUnsentRelease takes the right back if its release has never left this process.
func (h *rightHolder) revokeUnsentRelease() {
	if h.current.Release != 0 && h.revocableRight != nil {
		h.storeRight(*h.revocableRight)
	}
}

// GetVotingRight returns the right of this data directory. A contested record shows that the directory is an old copy or
// has a successor, so it suspends the right.
func (d *Detector) GetVotingRight() VotingRight {
	if d.right.current.State == RightHeld && (d.isStandby || d.isContested()) {
		return VotingRight{State: RightUndecided}
	}
	return d.right.getRight()
}

// NeedsLookup reports whether the host must ask its peers for this validator's record. It ends with a change of the
// highest record, or with HandleEmptyLookup.
func (d *Detector) NeedsLookup() bool { return d.right.current.State == RightUndecided }

// WithholdsRecord reports whether the host must not send the own record. It would replace the one that the lookup asks
// for, so it waits until the lookup's result is synced.
func (d *Detector) WithholdsRecord() bool { return d.right.synced.State == RightUndecided }

// MayBeFirst is true during the lookup, and after its timeout until the host knows whether the network is new.
func (d *Detector) MayBeFirst() bool { return d.NeedsLookup() || d.isCandidate() }

// HandleEmptyLookup reports that no earlier record of this validator exists.
func (d *Detector) HandleEmptyLookup(now timing.Instant) {
	if d.config.Origin == OriginSpare {
		d.replacePredecessor(now, nil)
		return
	}
	d.firstRightVersion = computeClockVersion(now)
	needsNewRecord := d.isCandidate() || (d.own != nil && d.own.Version+uint64(maxWithheldRecordAge.Milliseconds()) < d.firstRightVersion)
	if !needsNewRecord {
		d.sendWithheldRecord()
	}
	d.right.isConfirmedCandidate = false
	d.right.holdFirstRight()
	if needsNewRecord {
		d.replaceOwnRecord(d.firstRightVersion) // candidates count only a record that is newer than their own
	}
}

// HandleLookupTimeout sends the withheld record, if there is one, without the right.
func (d *Detector) HandleLookupTimeout(now timing.Instant) {
	if d.own == nil {
		return
	}
	if d.config.Origin != OriginSpare {
		d.missingMark = markCandidate
	}
	d.right.takeOverWithoutRight(now)
	d.replaceOwnRecord(1)
}

// HandleEstablishedNetwork reports, after HandleLookupTimeout, that the network is older than this directory.
func (d *Detector) HandleEstablishedNetwork() {
	d.endCandidacy(markSpare)
	d.replaceOwnRecord(1)
}

// replaceOwnRecord signs the same addresses with the current mark. minVersion must not be 0.
func (d *Detector) replaceOwnRecord(minVersion uint64) {
	_ = d.signRecord(d.own.Addresses, minVersion) // the only error is a record with the maximum version, which stays contested
}

// ConfirmTakeover takes the operator's statement that every other process of this validator is off and stays off.
// A candidate stays one if hasMetPeers. Otherwise the confirmation may be that of a restore, and the directory a candidate's backup.
func (d *Detector) ConfirmTakeover(now timing.Instant, hasMetPeers bool) {
	d.right.isConfirmedCandidate = hasMetPeers && d.isCandidate()
	d.abandonRounds() // they may hold answers from before the other process ended
	d.right.isConfirmed = true
	d.right.confirmedRecord = d.config.Host.GetHighestRecord()
	d.right.confirmedVersion = max(d.right.confirmedRecord.Stamp().Version, computeClockVersion(now))
	d.sendWithheldRecord()
	d.obtainRight(now)
}

// HandleChallenge must follow each received challenge, because it may be a release. One that this process has not sent is a sign
// of another, which must find this one at the relay peers as soon as its probes fail.
func (d *Detector) HandleChallenge(now timing.Instant, challenge uint64) {
	if !slices.ContainsFunc(d.rounds, func(r *round) bool { return r.challenge == challenge }) {
		d.relayLinksUntil = now.Monotonic + relayLinkDuration
		d.overrideCount = 0
	}
	if d.right.takeRelease(challenge) {
		d.right.isConfirmedCandidate = false
		d.obtainRight(now)
	}
}

// obtainRight also replaces an own record that is marked as signed without the right.
func (d *Detector) obtainRight(now timing.Instant) {
	wasMissing := d.right.current.State == RightMissing
	d.right.holdRight(now)
	if wasMissing && d.own != nil && (d.CanPublish() || d.isTakingOver) {
		d.replaceOwnRecord(1)
	}
}

func (d *Detector) sendWithheldRecord() {
	if d.NeedsLookup() && d.own != nil {
		d.config.Host.StoreOwnRecord(d.own)
	}
}

// replacePredecessor ends the lookup of a directory that is not the first, and supersedes the earlier one's record, which may be nil.
func (d *Detector) replacePredecessor(now timing.Instant, record *addresstable.Entry) {
	if d.own != nil && record.Stamp() == d.own.Stamp() {
		if d.config.Origin == OriginSpare {
			d.replacePredecessor(now, nil)
			return
		}
		d.sendWithheldRecord() // a release without the lookup has sent it from this directory
		d.right.holdFirstRight()
		return
	}
	// Any other IP can be in use on two machines, on different sides of a partition.
	socket := d.config.ListenAddress
	if IsSignedWithRight(record) && socket.Addr().IsLoopback() && slices.Contains(record.Addresses, socket.String()) {
		d.right.holdRight(now)
	} else {
		d.right.takeOverWithoutRight(now)
	}
	if d.own != nil {
		d.replaceOwnRecord(computeClockVersion(now))
	} else {
		d.right.setReplacedVersion(record.Stamp().Version)
	}
}
