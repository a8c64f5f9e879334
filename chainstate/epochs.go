package chainstate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

var errNoUndecidedEpoch = errors.New("no epoch waits for a certificate")

// Epoch is announced, and then either adopted or cancelled. That decision is final. Its large parts are in its [Committee].
type Epoch struct {
	Number uint64 `json:"number"`
	// FreezeHeight is the block from whose stakes the committee was drawn.
	FreezeHeight     int64     `json:"freeze_height"`
	CeremonyStart    time.Time `json:"ceremony_start"`
	CeremonyDeadline time.Time `json:"ceremony_deadline"`
	EpochStart       time.Time `json:"epoch_start"`
	// HaltDuration sums the excess over HaltThreshold of the block intervals that began before the deadline.
	HaltDuration time.Duration `json:"halt_duration_ns,omitempty"`
	TimeoutTally Tally         `json:"timeout_tally,omitzero"`

	// DecisionHeight is the block that adopted or cancelled the epoch, or 0.
	DecisionHeight int64 `json:"decision_height,omitempty"`
	Cancelled      bool  `json:"cancelled,omitempty"`
	// FirstHeight is the block of round 1. It and GroupKey are zero unless the epoch is adopted.
	FirstHeight int64       `json:"first_height,omitempty"`
	GroupKey    chain.Point `json:"group_key,omitzero"`
	// Challenge is nil before the epoch's first value.
	Challenge *Challenge `json:"challenge,omitempty"`
}

// Committee is an epoch's members and certificate.
type Committee struct {
	Announcement chain.Announcement `json:"announcement"`
	// Members has the order of Announcement.Members.
	Members []Member `json:"members"`
	// Certificate is the first one that a block included, or nil.
	Certificate *chain.Certificate `json:"certificate,omitempty"`
}

// Member holds Weight shares. They are consecutive, in the committee's order, from share index 1.
type Member struct {
	Operator string `json:"operator"`
	Weight   int    `json:"weight"`
}

// GetCommittee returns the committee of one of Status.Epochs.
func (m *Machine) GetCommittee(epoch uint64) (*Committee, error) {
	return loadRecord[Committee](m.store, formatCommitteeKey(epoch))
}

// ListShareIndexes returns the first share index of each member, and then the index after the last share.
func (c *Committee) ListShareIndexes() []int {
	indexes := []int{1}
	for position, member := range c.Members {
		indexes = append(indexes, indexes[position]+member.Weight)
	}
	return indexes
}

// IsAdopted reports whether blocks take their values from this epoch's key.
func (e *Epoch) IsAdopted() bool { return e.FirstHeight != 0 }

func (e *Epoch) computeUnhaltedDuration() time.Duration {
	return e.CeremonyDeadline.Sub(e.CeremonyStart) - e.HaltDuration
}

// FindEpoch returns the epoch with that number, or nil.
func (s *Status) FindEpoch(number uint64) *Epoch {
	if index := slices.IndexFunc(s.Epochs, func(epoch Epoch) bool { return epoch.Number == number }); index >= 0 {
		return &s.Epochs[index]
	}
	return nil
}

// FindUndecidedEpoch returns the epoch that is neither adopted nor cancelled, or nil.
func (s *Status) FindUndecidedEpoch() *Epoch {
	if epoch := s.getNewestEpoch(); epoch.Number != 0 && !epoch.IsAdopted() && !epoch.Cancelled {
		return epoch
	}
	return nil
}

// getNewestEpoch returns an epoch with number 0 before the first announcement.
func (s *Status) getNewestEpoch() *Epoch {
	if len(s.Epochs) == 0 {
		return &Epoch{}
	}
	return &s.Epochs[len(s.Epochs)-1]
}

// announceDraw announces the committee that draw gives with the stakes under stakesKey.
func (m *Machine) announceDraw(status *Status, draw Draw, stakesKey string, timeout time.Duration) error {
	frozen, err := loadRecord[FrozenStakes](m.store, stakesKey)
	if err != nil {
		return err
	}
	members, err := frozen.drawMembers(draw)
	if err != nil {
		return err
	}
	validators := make([]chain.Validator, len(members))
	for index, member := range members {
		account, err := m.GetAccount(member.Operator)
		if err != nil {
			return err
		}
		if !account.IsRegistered() {
			return wrapStorageError(stakesKey, fmt.Errorf("candidate %s is not registered", member.Operator))
		}
		validators[index] = *account.Validator
	}
	previous := status.getNewestEpoch()
	epoch := Epoch{Number: previous.Number + 1, FreezeHeight: draw.FreezeHeight, CeremonyStart: status.Time.Add(status.Parameters.LeadTime)}
	epoch.CeremonyDeadline = epoch.CeremonyStart.Add(timeout)
	// epoch_start only orders the epochs. A retry's deadline can be later than that of the next epoch.
	epoch.EpochStart = slices.MaxFunc([]time.Time{epoch.CeremonyDeadline, previous.EpochStart}, time.Time.Compare)
	draft := &chain.Announcement{Members: validators, ProtocolVersion: frozen.ProtocolVersion, Dealers: frozen.Dealers, AnnouncedAt: status.Time}
	announcement, err := completeAnnouncement(draft, &epoch, members)
	if err != nil {
		return fmt.Errorf("announce epoch %d: %w", epoch.Number, err)
	}
	status.Epochs = append(status.Epochs, epoch)
	status.SelectionProblem = nil
	return saveRecord(m.store, formatCommitteeKey(epoch.Number), Committee{Announcement: *announcement, Members: members})
}

// IncludeCertificate decides the undecided epoch with a certificate's binary form, which anyone may supply. The first one
// decides, also after the deadline. A new key signs from the next block on, so no certificate changes a released round,
// except those of a lost committee. The first key also signs for all earlier blocks.
func (m *Machine) IncludeCertificate(data []byte) error {
	return m.updateStatus(func(status *Status) error {
		epoch := status.FindUndecidedEpoch()
		if epoch == nil {
			return errNoUndecidedEpoch
		}
		committee, err := m.GetCommittee(epoch.Number)
		if err != nil {
			return err
		}
		committee.Certificate, err = verifier.VerifyCertificate(status.ChainID, &committee.Announcement, data)
		switch {
		case err == nil:
			err = m.adoptEpoch(status, epoch, committee)
		case errors.Is(err, chain.ErrEpochFailed):
			err = m.cancelEpoch(status, epoch)
		}
		if err != nil {
			return err
		}
		return saveRecord(m.store, formatCommitteeKey(epoch.Number), committee)
	})
}

func (m *Machine) adoptEpoch(status *Status, epoch *Epoch, committee *Committee) error {
	predecessor := status.getLastSpan().Epoch
	epoch.DecisionHeight = status.Height
	epoch.GroupKey = committee.Certificate.GroupKey
	epoch.FirstHeight = status.Height + 1
	status.assignNextBlocks(RoundID{Epoch: epoch.Number, Round: 1})
	if status.ValueWait.IsLost {
		if err := m.reassignBlocks(status, predecessor); err != nil {
			return err
		}
	}
	status.NextSelectionHeight = epoch.FirstHeight + status.Parameters.RotationBlockCount
	if err := m.deleteVotes(CeremonyTimeout, epoch.TimeoutTally); err != nil {
		return err
	}
	return m.creditDealers(committee)
}

func (m *Machine) cancelEpoch(status *Status, epoch *Epoch) error {
	if err := status.checkDeadlinePassed(epoch); err != nil {
		return err
	}
	epoch.DecisionHeight = status.Height
	epoch.Cancelled = true
	return m.deleteVotes(CeremonyTimeout, epoch.TimeoutTally)
}

// checkDeadlinePassed precedes every cancellation. A halt during the ceremony is then in HaltDuration, even if proposers
// held block time back afterwards.
func (s *Status) checkDeadlinePassed(epoch *Epoch) error {
	if s.Time.Before(epoch.CeremonyDeadline) {
		return fmt.Errorf("block time %s is before ceremony_deadline %s of epoch %d", s.Time, epoch.CeremonyDeadline, epoch.Number)
	}
	return nil
}

// pruneEpochs removes an adopted epoch when no block waits for it. A cancelled epoch stays while it is one of the newest
// two, so that sidecars get the cancellation. One that misses it never gets a release for that epoch.
func (m *Machine) pruneEpochs(status *Status) error {
	var retained []Epoch
	for _, epoch := range status.Epochs {
		isNeeded := slices.ContainsFunc(status.Spans, func(span Span) bool { return span.Epoch == epoch.Number })
		if !epoch.IsAdopted() {
			isNeeded = epoch.Number+1 >= status.getNewestEpoch().Number && epoch.Number > status.Spans[0].Epoch
		}
		if isNeeded {
			retained = append(retained, epoch)
		} else if err := deleteRecord(m.store, formatCommitteeKey(epoch.Number)); err != nil {
			return err
		}
	}
	status.Epochs = retained
	return nil
}
