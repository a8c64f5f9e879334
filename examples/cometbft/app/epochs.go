package app

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

// Selection picks a committee from the first CandidateCount validators with the randomness of block Height. The
// candidates are fixed before that value exists, so nobody can register an ID that suits it.
type Selection struct {
	Height         int64
	CandidateCount int
}

// FindUndecidedEpoch returns the announced epoch that has neither a certificate nor a cancellation, or nil.
func (s *State) FindUndecidedEpoch() *api.ChainEpoch {
	if index := len(s.Epochs) - 1; index >= 0 && s.Epochs[index].Certificate == nil && !s.Epochs[index].Cancelled {
		return &s.Epochs[index]
	}
	return nil
}

// ListAdoptedEpochs returns the epochs whose key the chain has adopted, oldest first.
func (s *State) ListAdoptedEpochs() []api.ChainEpoch {
	return slices.DeleteFunc(slices.Clone(s.Epochs), func(epoch api.ChainEpoch) bool { return epoch.Certificate == nil || epoch.Cancelled })
}

// getEpoch returns an epoch that pruneEpochs has kept.
func (s *State) getEpoch(number uint64) api.ChainEpoch {
	return s.Epochs[number-s.Epochs[0].Announcement.Epoch]
}

// applyCertificate lets the first certificate decide. A failure certificate cancels the epoch, so that sidecars do not
// activate it if a success certificate also exists.
func (s *State) applyCertificate(payload []byte) error {
	epoch := s.FindUndecidedEpoch()
	if epoch == nil {
		return errors.New("no epoch waits for a certificate")
	}
	certificate, err := verifier.VerifyCertificate(s.ChainID, &epoch.Announcement, payload)
	hasFailed := errors.Is(err, chain.ErrEpochFailed)
	if err != nil && !hasFailed {
		return err
	}
	epoch.Certificate, epoch.Cancelled = certificate, hasFailed
	return nil
}

// cancelOverdueEpoch gives up an epoch before assignRound could choose a round at or after its start. So a block's key
// never depends on a certificate that a proposer can still include or omit.
func (s *State) cancelOverdueEpoch() {
	epoch := s.FindUndecidedEpoch()
	if epoch != nil && !s.Time.Add(s.getMaxRoundDelay()).Before(epoch.Announcement.EpochStart) {
		epoch.Cancelled = true
	}
}

// advanceSelection starts or completes the selection of the next committee. A retry is a selection like any other.
func (s *State) advanceSelection() {
	adopted := s.ListAdoptedEpochs()
	switch {
	case s.FindUndecidedEpoch() != nil:
	case len(adopted) == 0:
		s.announceEpoch(len(s.Registry.Validators), chain.Hash{}) // There is no beacon yet.
	case s.Selection != nil:
		if s.Selection.Height <= int64(len(s.Randomness)) {
			s.announceEpoch(s.Selection.CandidateCount, s.Randomness[s.Selection.Height-1].Value)
			s.Selection = nil
		}
	case s.Time.Sub(adopted[len(adopted)-1].Announcement.EpochStart) >= s.Parameters.RotationDelay:
		s.Selection = &Selection{Height: s.Height, CandidateCount: len(s.Registry.Validators)}
	}
}

// announceEpoch derives the times from block time. That is old in the first block after a halt, so the deadline can be
// in the past. Such an epoch is cancelled and retried like any other, while the active epoch continues.
func (s *State) announceEpoch(candidateCount int, randomness chain.Hash) {
	announcement := chain.Announcement{Epoch: 1}
	if len(s.Epochs) > 0 {
		announcement.Epoch = s.Epochs[len(s.Epochs)-1].Announcement.Epoch + 1
	}
	seed := binary.BigEndian.AppendUint64(randomness[:], announcement.Epoch)
	announcement.Members = shuffleValidators(s.Registry.Validators[:candidateCount], seed)[:s.Parameters.CommitteeSize]
	announcement.CeremonyStart = s.Time.Add(s.Parameters.LeadTime)
	announcement.CeremonyDeadline = announcement.CeremonyStart.Add(s.Parameters.CeremonyTimeout)
	earliestStart := announcement.CeremonyDeadline.Add(s.Parameters.InclusionTimeout + s.getMaxRoundDelay())
	announcement.EpochStart = earliestStart.Add(time.Second).Truncate(time.Second) // drand clients expect whole seconds.
	s.Epochs = append(s.Epochs, api.ChainEpoch{Announcement: announcement})
}

func shuffleValidators(validators []chain.Validator, seed []byte) []chain.Validator {
	ranks := make(map[chain.ValidatorID][]byte, len(validators))
	for _, validator := range validators {
		rank := sha256.Sum256(slices.Concat(seed, validator.ID[:]))
		ranks[validator.ID] = rank[:]
	}
	return slices.SortedFunc(slices.Values(validators), func(left, right chain.Validator) int {
		return bytes.Compare(ranks[left.ID], ranks[right.ID])
	})
}

// pruneEpochs removes the epochs before that of the oldest requested round.
func (s *State) pruneEpochs() {
	for len(s.Requests) > 0 && s.Epochs[0].Announcement.Epoch < s.Requests[0].Epoch {
		s.Epochs = s.Epochs[1:]
	}
}
