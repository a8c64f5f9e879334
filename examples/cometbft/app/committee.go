package app

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// advanceEpochs takes the next step towards a new committee at the end of a block.
//
// A selection fixes its candidates in one block, and shuffles them with that block's value. Nobody knows the value until
// the block is final, and nothing that a later block includes or omits changes the result.
func (s *State) advanceEpochs(settled []BlockRandomness) error {
	if s.FindUndecidedEpoch() != nil {
		return nil
	}
	var previous Epoch
	if len(s.Epochs) > 0 {
		previous = s.Epochs[len(s.Epochs)-1]
	}
	number := previous.Announcement.Epoch + 1
	switch adopted := s.FindNewestAdoptedEpoch(); {
	case previous.Cancelled && previous.SpansHalt:
		// The first proposer after a halt has an old block time, and can announce a deadline that has passed. A new
		// selection would let it discard a committee that it already knows.
		return s.announceEpoch(number, previous.Announcement.Members)
	case adopted == nil && s.Height == s.SettledHeight+1:
		// The time of the first block is genesis_time, which can be long past.
	case adopted == nil:
		// There is no beacon yet, so the genesis file alone determines the committees.
		return s.announceEpoch(number, s.selectCommittee(genesisHeight, sha256.Sum256(binary.BigEndian.AppendUint64([]byte(s.ChainID), number))))
	case s.SelectionHeight == 0:
		if s.Height-adopted.FirstHeight >= s.Parameters.RotationBlockCount {
			s.SelectionHeight = s.Height
		}
	case s.SelectionHeight <= s.SettledHeight:
		selection := settled[s.SelectionHeight-settled[0].Height]
		s.SelectionHeight = 0
		return s.announceEpoch(number, s.selectCommittee(selection.Height, selection.Value))
	}
	return nil
}

// selectCommittee ranks the candidates of block height by a hash of seed and their account index.
func (s *State) selectCommittee(height int64, seed chain.Hash) (members []chain.Validator) {
	candidates := s.listCandidates(height)
	ranks := make([]chain.Hash, len(s.Accounts))
	for _, index := range candidates {
		ranks[index] = sha256.Sum256(binary.BigEndian.AppendUint64(seed[:], uint64(index)))
	}
	slices.SortFunc(candidates, func(left, right int) int { return bytes.Compare(ranks[left][:], ranks[right][:]) })
	for _, index := range candidates[:s.Parameters.CommitteeSize] {
		members = append(members, *s.Accounts[index].Validator)
	}
	return members
}

func (s *State) announceEpoch(number uint64, members []chain.Validator) error {
	start := s.Time.Add(s.Parameters.LeadTime)
	deadline := start.Add(s.Parameters.CeremonyTimeout)
	// Decoding fills in an announcement's defaults, so only a normalized one has the same encoding after a restart.
	announcement, err := (&chain.Announcement{
		Epoch: number, Members: members, ProtocolVersion: chain.ProtocolVersion2, BeaconPeriod: chain.ChainPaced,
		CeremonyStart: start, CeremonyDeadline: deadline, EpochStart: deadline, // EpochStart only orders the epochs.
	}).Normalize()
	if err != nil {
		return fmt.Errorf("announce epoch %d: %w", number, err)
	}
	s.Epochs = append(s.Epochs, Epoch{Announcement: *announcement})
	return nil
}
