package app

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

var errNoUndecidedEpoch = errors.New("no epoch waits for a certificate")

// Epoch is announced, and then either adopted or cancelled. That decision is final.
type Epoch struct {
	Announcement chain.Announcement `json:"announcement"`
	// Certificate is the first one that a block included, or nil.
	Certificate *chain.Certificate `json:"certificate,omitempty"`
	// FirstHeight is the block of round 1. It is 0 unless the epoch is adopted.
	FirstHeight int64 `json:"first_height,omitempty"`
	Cancelled   bool  `json:"cancelled,omitempty"`
	// HaltDuration sums the excess over HaltThreshold of the block intervals that began before the deadline.
	HaltDuration time.Duration `json:"halt_duration_ns,omitempty"`
	TimeoutVotes []TimeoutVote `json:"timeout_votes,omitempty"`
	// ProvenShareIndexes lists the members that have proved possession of their share.
	ProvenShareIndexes []int `json:"proven_share_indexes,omitempty"`
}

// TimeoutVote is a proposer's statement that its sidecar has no certificate after the deadline.
type TimeoutVote struct {
	Operator Operator `json:"operator"`
	Height   int64    `json:"height"`
}

// IsAdopted reports whether blocks take their values from this epoch's key.
func (e *Epoch) IsAdopted() bool { return e.FirstHeight != 0 }

func (e *Epoch) computeUnhaltedDuration() time.Duration {
	return e.Announcement.CeremonyDeadline.Sub(e.Announcement.CeremonyStart) - e.HaltDuration
}

// FindUndecidedEpoch returns the epoch that is neither adopted nor cancelled, or nil.
func (s *State) FindUndecidedEpoch() *Epoch {
	return findElement(s.Epochs, func(epoch *Epoch) bool { return !epoch.IsAdopted() && !epoch.Cancelled })
}

// FindNewestAdoptedEpoch returns the epoch of the next block, or nil before the first key.
func (s *State) FindNewestAdoptedEpoch() *Epoch { return findElement(s.Epochs, (*Epoch).IsAdopted) }

func newCertificateTransaction(certificate *chain.Certificate) ([]byte, error) {
	data, err := certificate.MarshalBinary()
	return append([]byte{kindCertificate}, data...), err
}

// applyCertificate lets the first certificate decide, also after the deadline. The new key signs from the next block on,
// so no transaction changes its own block's round. The first key also signs for all earlier blocks.
func (s *State) applyCertificate(payload []byte) error {
	epoch := s.FindUndecidedEpoch()
	if epoch == nil {
		return errNoUndecidedEpoch
	}
	certificate, err := verifier.VerifyCertificate(s.ChainID, &epoch.Announcement, payload)
	switch {
	case errors.Is(err, chain.ErrEpochFailed):
		if err := s.checkDeadlinePassed(epoch); err != nil {
			return err
		}
		epoch.Cancelled = true
	case err != nil:
		return err
	case s.FindNewestAdoptedEpoch() == nil:
		epoch.FirstHeight = s.SettledHeight + 1
	default:
		epoch.FirstHeight = s.Height + 1
	}
	epoch.Certificate = certificate
	s.creditDealers(epoch)
	return nil
}

// checkDeadlinePassed precedes every cancellation. A halt during the ceremony is then in HaltDuration, even if proposers
// held block time back afterwards.
func (s *State) checkDeadlinePassed(epoch *Epoch) error {
	if deadline := epoch.Announcement.CeremonyDeadline; s.Time.Before(deadline) {
		return fmt.Errorf("block time %s is before ceremony_deadline %s of epoch %d", s.Time, deadline, epoch.Announcement.Epoch)
	}
	return nil
}

func newTimeoutVoteTransaction(operatorKey ed25519.PrivateKey, chainID string, epoch uint64) []byte {
	return operatorMessage{chainID: chainID, kind: kindTimeoutVote, nonce: epoch}.signTransaction(operatorKey)
}

// applyTimeoutVote cancels the epoch when more than a third of the voting power has voted, each voter in a block of its
// own. One of them is honest and would have included a certificate, so proposers cannot discard a committee by omitting
// it. The vote is signed because CometBFT does not authenticate the header's proposer_address.
func (s *State) applyTimeoutVote(payload []byte) error {
	epoch := s.FindUndecidedEpoch()
	if epoch == nil {
		return errNoUndecidedEpoch
	}
	if err := s.checkDeadlinePassed(epoch); err != nil {
		return err
	}
	voter, _, err := s.authenticateOperator(kindTimeoutVote, payload, func(*Account) uint64 { return epoch.Announcement.Epoch })
	if err != nil {
		return err
	}
	if !voter.IsRegistered() {
		return fmt.Errorf("operator %s is not registered", voter.Operator)
	}
	for _, vote := range epoch.TimeoutVotes {
		if vote.Operator == voter.Operator || vote.Height == s.Height {
			return fmt.Errorf("block %d has a timeout vote of %s, expected one per block and per operator", vote.Height, vote.Operator)
		}
	}
	epoch.TimeoutVotes = append(slices.Clip(epoch.TimeoutVotes), TimeoutVote{Operator: voter.Operator, Height: s.Height})
	epoch.Cancelled = s.exceedsThirdOfVotingPower(epoch.TimeoutVotes)
	return nil
}

func (s *State) exceedsThirdOfVotingPower(votes []TimeoutVote) bool {
	hasVoted := make(map[Operator]bool, len(votes))
	for _, vote := range votes {
		hasVoted[vote.Operator] = true
	}
	var votedPower, totalPower int64
	for _, account := range s.Accounts {
		if account.IsRegistered() {
			totalPower += account.VotingPower
			if hasVoted[account.Operator] {
				votedPower += account.VotingPower
			}
		}
	}
	return 3*votedPower > totalPower
}

// pruneEpochs removes an adopted epoch when all its blocks have their values. A cancelled epoch stays while it is one of
// the newest two, so that sidecars get the cancellation. One that misses it never gets a release for that epoch.
func (s *State) pruneEpochs() {
	if len(s.Epochs) == 0 {
		return
	}
	var oldestNumber uint64
	if epoch := s.findEpochOfBlock(s.SettledHeight + 1); epoch != nil {
		oldestNumber = epoch.Announcement.Epoch
	}
	newestNumber := s.Epochs[len(s.Epochs)-1].Announcement.Epoch
	s.Epochs = slices.DeleteFunc(s.Epochs, func(epoch Epoch) bool {
		return epoch.Announcement.Epoch < oldestNumber || epoch.Cancelled && epoch.Announcement.Epoch+1 < newestNumber
	})
}
