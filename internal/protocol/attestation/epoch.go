package attestation

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/protocol/threshold"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Identity is what this node's own announcement and certificate say of an epoch.
type Identity struct {
	CeremonyID chain.Hash
	// GroupKey is zero without a success certificate.
	GroupKey chain.Point
}

// Epoch is an epoch of the plan that has a key.
type Epoch struct {
	handover.PlannedEpoch
	Identity
	Announcement *chain.Announcement
	Keys         threshold.Keys[[]byte]
	IsStandby    bool
	// IsSigner means that Keys holds this node's shares.
	IsSigner bool
	// IsAdopted means that the node's own chain node has supplied the certificate, or that the network has a schedule.
	IsAdopted bool
	// KeepsMessages is false once the epoch's rounds have left retention.
	KeepsMessages bool
}

// meshHold is the progress of keeping a committee connected beyond its mesh.
type meshHold uint8

const (
	holdNone meshHold = iota
	// holdAhead is that of the active epoch. The hold then precedes the end of the mesh, whichever service learns of that first.
	holdAhead
	holdRetired
)

type epochState struct {
	Epoch
	committee *committee.Committee
	// position is this node's in committee, or 0.
	position  int
	hold      meshHold
	holdUntil timing.Deadline
}

// canCollect reports whether this node aggregates partial signatures, which takes no share.
func (e *epochState) canCollect() bool { return e.position != 0 && !e.IsStandby && !e.IsCancelled }

func (e *epochState) canSign() bool { return e.canCollect() && e.IsSigner }

// findSigner returns the position of peer if encoded has one signature for each of its shares, and otherwise 0.
func (e *epochState) findSigner(peer chain.ValidatorID, encoded []byte) int {
	signer := e.Announcement.Position(peer)
	if signer == 0 || len(encoded) != int(e.committee.GetWeight(signer))*int(threshold.SelectEncoding(e.Announcement)) {
		return 0
	}
	return signer
}

// rankMembers returns all positions in the order of key's collectors. Without a mesh, an epoch has one order for all keys, so
// that they share their connections.
func (e *epochState) rankMembers(key Key) []int {
	var number uint64
	if key.Kind == KindMessage && e.HasMesh {
		number = ^key.Index // The round with the same number has other collectors.
	}
	positions, ranks := make([]int, len(e.Announcement.Members)), make([]float64, len(e.Announcement.Members))
	for index, member := range e.Announcement.Members {
		positions[index] = index + 1
		ranks[index] = threshold.RankMember(e.Number, number, member.ID, e.committee.GetWeight(index+1))
	}
	slices.SortFunc(positions, func(a, b int) int { return cmp.Compare(ranks[a-1], ranks[b-1]) })
	return positions
}

// advanceHold reports whether the committee must stay connected.
func (e *epochState) advanceHold(now time.Duration, hasPending bool) bool {
	switch {
	case !e.canCollect():
		e.hold = holdNone
	case e.IsActive:
		e.hold = holdAhead
	case !hasPending || (e.hold == holdRetired && e.holdUntil.IsDue(now)):
		e.hold = holdNone
	case e.hold == holdAhead:
		e.hold = holdRetired
		e.holdUntil = timing.NewDeadline(now + maxMeshHold)
	}
	return e.hold != holdNone
}

// succession derives the handovers that are due from the plan. spec/attestation.pml models it.
type succession struct {
	// epochs ascend by start.
	epochs []*epochState
	now    time.Time
	// archive shows a node that was away which epochs have governed, also if it lacks their rounds or announcements.
	archive *archive
}

// hasGoverned does not count an epoch that has started only because a later one has.
func (s succession) hasGoverned(e *epochState) bool {
	return !e.IsCancelled && (e.HasStartedItself(s.now) || s.archive.isProven(e.Number))
}

func (e *epochState) hasHandovers() bool {
	return e.Announcement.ProtocolVersion >= chain.ProtocolVersion3
}

// getsHandover needs no adoption of a chain-paced epoch, because its round proves that a chain node has released it. It
// ignores other handovers, so that a past committee cannot make the present one sign.
func (s succession) getsHandover(e *epochState) bool {
	return e.hasHandovers() && !e.IsCancelled && e.HasStartedItself(s.now) && (e.IsChainPaced() || e.IsAdopted)
}

// listPredecessors returns the epochs that the one at index replaces. That is the last one that has governed. If no client can
// follow the chain to that one, because it was never adopted, the one before it signs too, and so on.
func (s succession) listPredecessors(index int) (predecessors []*epochState) {
	for _, e := range slices.Backward(s.epochs[:index]) {
		if !s.hasGoverned(e) {
			continue
		}
		predecessors = append(predecessors, e)
		if s.getsHandover(e) || s.archive.isProven(e.Number) || !e.hasHandovers() {
			break
		}
	}
	// Clients may trust the key of a chain's first epoch although no round of it was released.
	for _, e := range slices.Backward(s.epochs[:index]) {
		if len(predecessors) == 0 && !e.IsCancelled {
			predecessors = append(predecessors, e)
		}
	}
	return predecessors
}

// isOutdated reports whether a handover passes over an adopted epoch that has started here, to one that has not. Otherwise the leaked
// key of any past committee could name future epochs, and occupy the keys of their true handovers on every validator.
// Before the plan is loaded, every handover may do so.
func (s succession) isOutdated(key Key) bool {
	passedCount, passesAdopted := 0, false
	for _, e := range s.epochs {
		switch {
		case !e.HasStartedItself(s.now):
		case e.Number == key.Epoch:
			return false
		case key.Index < e.Number && e.Number < key.Epoch && !e.IsCancelled:
			passedCount++
			passesAdopted = passesAdopted || s.getsHandover(e) || !e.hasHandovers()
		}
	}
	return passesAdopted || passedCount > maxPassedEpochCount || len(s.epochs) == 0
}

// listDueHandovers omits the epochs whose numbers contradict their order. Clients take a lower number for a replay, and a higher one
// that precedes a started epoch never becomes active.
func (s succession) listDueHandovers() (claims []Claim) {
	for index, next := range s.epochs {
		isOvertaken := slices.ContainsFunc(s.epochs[index:], func(e *epochState) bool { return e.Number < next.Number && s.hasGoverned(e) })
		if !s.getsHandover(next) || isOvertaken {
			continue
		}
		// A held handover from a later, proven epoch shows that this node's plan has a gap.
		held := s.archive.listKeys(newRange(KindHandover, next.Number, next.Number))
		for _, previous := range s.listPredecessors(index) {
			hasGap := slices.ContainsFunc(held, func(key Key) bool { return key.Index > previous.Number && s.archive.isProven(key.Index) })
			if previous.Number < next.Number && !hasGap {
				claims = append(claims, newHandoverClaim(previous.Number, next.Identity, next.PlannedEpoch.Epoch))
			}
		}
	}
	return claims
}
