package app

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// retryTimeoutFactor multiplies CeremonyTimeout for the retry after a halt.
const retryTimeoutFactor = 2

// advanceEpochs takes the next step towards a new committee at the end of a block.
//
// A selection fixes its candidates in one block, and draws from them with that block's value. Nobody knows the value until
// the block is final, and nothing that a later block includes or omits changes the result.
func (s *State) advanceEpochs(settled []BlockRandomness) error {
	if s.FindUndecidedEpoch() != nil {
		return nil
	}
	var previous Epoch
	if len(s.Epochs) > 0 {
		previous = s.Epochs[len(s.Epochs)-1]
	}
	number, timeout := previous.Announcement.Epoch+1, s.Parameters.CeremonyTimeout
	switch adopted := s.FindNewestAdoptedEpoch(); {
	case s.SelectionHeight == 0 && previous.Cancelled && previous.computeUnhaltedDuration() < timeout:
		// The first proposer after a halt has an old block time, and can announce a deadline that is near or has passed. A
		// new selection would let it discard a committee that it already knows. Silent proposers can cause short halts in
		// every attempt; without the longer timeout, a committee without a quorum would never be replaced.
		return s.announceEpoch(number, previous.Announcement.Members, retryTimeoutFactor*timeout)
	case adopted == nil && s.Height == s.SettledHeight+1:
		// The time of the first block is genesis_time, which can be long past.
	case adopted == nil:
		// There is no beacon yet, so the genesis file alone determines the committees.
		return s.announceEpoch(number, s.selectCommittee(genesisHeight, sha256.Sum256(binary.BigEndian.AppendUint64([]byte(s.ChainID), number))), timeout)
	case s.SelectionHeight == 0:
		if s.Height-adopted.FirstHeight >= s.Parameters.RotationBlockCount {
			s.SelectionHeight = s.Height
		}
	case s.SelectionHeight <= s.SettledHeight:
		selection := settled[s.SelectionHeight-settled[0].Height]
		s.SelectionHeight = 0
		return s.announceEpoch(number, s.selectCommittee(selection.Height, selection.Value), timeout)
	}
	return nil
}

// selectCommittee gives each seat to one of the remaining candidates of block height, in proportion to voting power.
func (s *State) selectCommittee(height int64, seed chain.Hash) (members []chain.Validator) {
	candidates := s.listCandidates(height)
	var remainingPower int64
	for _, index := range candidates {
		remainingPower += s.Accounts[index].VotingPower
	}
	for seat := range uint64(s.Parameters.CommitteeSize) {
		hash := sha256.Sum256(binary.BigEndian.AppendUint64(seed[:], seat))
		offset := new(big.Int).Mod(new(big.Int).SetBytes(hash[:]), big.NewInt(remainingPower)).Int64()
		position := 0
		for ; offset >= s.Accounts[candidates[position]].VotingPower; position++ {
			offset -= s.Accounts[candidates[position]].VotingPower
		}
		selected := &s.Accounts[candidates[position]]
		members = append(members, *selected.Validator)
		remainingPower -= selected.VotingPower
		candidates = slices.Delete(candidates, position, position+1)
	}
	return members
}

func (s *State) announceEpoch(number uint64, members []chain.Validator, timeout time.Duration) error {
	start := s.Time.Add(s.Parameters.LeadTime)
	deadline := start.Add(timeout)
	// epoch_start only orders the epochs. A retry's deadline can be later than that of the next epoch.
	epochStart := deadline
	if count := len(s.Epochs); count > 0 && s.Epochs[count-1].Announcement.EpochStart.After(deadline) {
		epochStart = s.Epochs[count-1].Announcement.EpochStart
	}
	// Decoding fills in an announcement's defaults, so only a normalized one has the same encoding after a restart.
	announcement, err := (&chain.Announcement{
		Epoch: number, Members: members, ProtocolVersion: chain.ProtocolVersion2, BeaconPeriod: chain.ChainPaced,
		CeremonyStart: start, CeremonyDeadline: deadline, EpochStart: epochStart,
	}).Normalize()
	if err != nil {
		return fmt.Errorf("announce epoch %d: %w", number, err)
	}
	s.Epochs = append(s.Epochs, Epoch{Announcement: *announcement})
	return nil
}
