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
	// provenKeys holds the epochs to which this node has verified a handover. It shows a node that was away that they have
	// governed, also after their rounds were pruned.
	provenKeys map[uint64]chain.Point
}

func (s succession) isProven(e *epochState) bool {
	_, isProven := s.provenKeys[e.Number]
	return isProven
}

// hasGoverned does not count an epoch that has started only because a later one has.
func (s succession) hasGoverned(e *epochState) bool {
	return !e.IsCancelled && (e.HasStartedItself(s.now) || s.isProven(e))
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
		if s.getsHandover(e) || s.isProven(e) || !e.hasHandovers() {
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

// listDueHandovers omits an epoch with a lower number than its predecessor's, which clients would take for a replay.
func (s succession) listDueHandovers() (claims []Claim) {
	for index, next := range s.epochs {
		if !s.getsHandover(next) {
			continue
		}
		for _, previous := range s.listPredecessors(index) {
			if previous.Number < next.Number {
				claims = append(claims, newHandoverClaim(previous.Number, next.Epoch))
			}
		}
	}
	return claims
}
