package beacon

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// recoveryState bounds the rounds that an earlier process may have served and lost. A process whose disk stalls serves
// rounds on its peers' statements, and can record neither them nor its crash. So after every start, an absent round may
// exist until enough peers have stated a lower highest round. The zero value means that none is lost.
type recoveryState struct {
	// storedRound is the highest round on the disk at the start.
	storedRound          uint64
	members, dialedPeers roundBound
}

// roundBound is the upper bound that the statements of one group of peers put on an epoch's rounds.
type roundBound struct {
	maxRound uint64
	// statedRounds holds the first highest round that each peer has stated to this process.
	statedRounds map[chain.ValidatorID]uint64
}

func newRecoveryState(e *epochState, wall time.Time) recoveryState {
	maxRound := uint64(math.MaxUint64)
	if !e.IsChainPaced() {
		maxRound = e.getDueRound(wall)
	}
	return recoveryState{
		storedRound: e.Rounds.GetHighest(),
		members:     roundBound{maxRound, map[chain.ValidatorID]uint64{}},
		dialedPeers: roundBound{maxRound, map[chain.ValidatorID]uint64{}},
	}
}

// getMaxLostRound returns 0 when this node has reached the bound, because backfill then finds the lower rounds. The dialed
// peers count only if isReceivingRounds, because otherwise they may be cut off from the holders together with this node.
func (e *epochState) getMaxLostRound(isReceivingRounds bool) uint64 {
	maxRound := e.recovery.members.maxRound
	if isReceivingRounds {
		maxRound = min(maxRound, e.recovery.dialedPeers.maxRound)
	}
	if e.countRequiredStatements() == 0 || e.Rounds.GetHighest() >= maxRound {
		return 0
	}
	return maxRound
}

// isReceivingRounds reports whether the active epoch's highest round shows that its signers reach this node. A chain-paced
// round has no time, so it must reach the members' bound, or be released by the chain node and new both to this
// process and to most dialed peers.
func (t *roundTable) isReceivingRounds(wall time.Time) bool {
	return slices.ContainsFunc(t.epochs, func(e *epochState) bool {
		switch {
		case !e.IsActive:
			return false
		case e.IsChainPaced():
			return e.getMaxLostRound(false) == 0 || min(e.Rounds.GetHighest(), e.releasedRound) > max(e.recovery.storedRound, e.recovery.dialedPeers.maxRound)
		}
		return e.Rounds.GetHighest() >= max(e.getDueRound(wall.Add(-FetchTimeout)), 1)
	})
}

// countRequiredStatements returns how many other members make all members but f.
func (e *epochState) countRequiredStatements() int {
	count := len(e.Announcement.Members) - e.Announcement.FaultLimit()
	if e.isMember {
		count--
	}
	return count
}

// recordHighestRound mirrors handleStatement. All members but f include one of the f+1 whose statements served a round.
func (t *syncTable) recordHighestRound(e *epochState, peer chain.ValidatorID, round uint64) {
	if e.getMaxLostRound(false) == 0 {
		return
	}
	if e.Announcement.ShareIndex(peer) != 0 {
		e.recovery.members.addStatement(peer, round, e.countRequiredStatements())
	}
	if isDialed, faultLimit := t.findDialedWitnesses(e); isDialed[peer] && e.getMaxLostRound(true) != 0 {
		e.recovery.dialedPeers.addStatement(peer, round, faultLimit+1)
	}
}

// addStatement lowers maxRound to a round that requiredCount of the stated rounds do not exceed.
func (b *roundBound) addStatement(peer chain.ValidatorID, round uint64, requiredCount int) {
	if _, found := b.statedRounds[peer]; !found {
		b.statedRounds[peer] = round
	}
	if len(b.statedRounds) >= requiredCount {
		b.maxRound = min(b.maxRound, slices.Sorted(maps.Values(b.statedRounds))[requiredCount-1])
	}
}
