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
	maxLostRound uint64
	// These hold the first highest round that each peer has stated to this process.
	memberRounds, dialedPeerRounds map[chain.ValidatorID]uint64
}

func newRecoveryState(e *epochState, wall time.Time) recoveryState {
	state := recoveryState{math.MaxUint64, map[chain.ValidatorID]uint64{}, map[chain.ValidatorID]uint64{}}
	if !e.IsChainPaced() {
		state.maxLostRound = e.getDueRound(wall)
	}
	return state
}

// getMaxLostRound returns 0 when this node has reached the bound, because backfill then finds the lower rounds.
func (e *epochState) getMaxLostRound() uint64 {
	isOnlyMember := e.isMember && len(e.Announcement.Members) == 1
	if isOnlyMember || e.Rounds.GetHighest() >= e.recovery.maxLostRound {
		return 0
	}
	return e.recovery.maxLostRound
}

// recordHighestRound mirrors handleStatement. All members but f include one of the f+1 whose statements served a round.
func (t *syncTable) recordHighestRound(e *epochState, peer chain.ValidatorID, round uint64) {
	state := &e.recovery
	if e.getMaxLostRound() == 0 {
		*state = recoveryState{}
		return
	}
	if e.Announcement.ShareIndex(peer) != 0 {
		requiredCount := len(e.Announcement.Members) - e.Announcement.FaultLimit()
		if e.isMember {
			requiredCount--
		}
		state.addStatement(state.memberRounds, peer, round, requiredCount)
	}
	if isDialed, faultLimit := t.findDialedWitnesses(e); isDialed[peer] {
		state.addStatement(state.dialedPeerRounds, peer, round, faultLimit+1)
	}
}

// addStatement lowers maxLostRound to a round that requiredCount of the stated rounds do not exceed.
func (s *recoveryState) addStatement(rounds map[chain.ValidatorID]uint64, peer chain.ValidatorID, round uint64, requiredCount int) {
	if _, found := rounds[peer]; !found {
		rounds[peer] = round
	}
	if len(rounds) >= requiredCount {
		s.maxLostRound = min(s.maxLostRound, slices.Sorted(maps.Values(rounds))[requiredCount-1])
	}
}
