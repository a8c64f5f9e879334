package epochs

import (
	"context"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// View is one node's view of one epoch. It contains no secret. The caller must not modify its slices.
type View struct {
	Record
	Announcement *chain.Announcement
	Status       ceremony.Status
	// ProjectedFinish estimates the end of this member's verification. It is zero if none is left to do.
	ProjectedFinish time.Time
	// Timeline lists the phase changes of the current process.
	Timeline []api.PhaseChange
}

// SigningKey is a member's part of an epoch's threshold key.
type SigningKey struct {
	Announcement *chain.Announcement
	Certificate  *chain.Certificate
	// ShareIndex is that of the first of Shares.
	ShareIndex int
	Shares     []dkg.Share
}

func buildView(state lifecycle.EpochState) View {
	return View{Record: state.Record, Announcement: state.Announcement, Status: state.Result.Status, Timeline: state.Timeline}
}

// GetSnapshot returns the current snapshot. It does not block.
func (m *Manager) GetSnapshot() *Snapshot { return m.snapshot.Load() }

// GetMembers returns the current member sets.
func (m *Manager) GetMembers() MemberSets {
	m.mutex.Lock()
	committees := m.machine.GetCommittees()
	m.mutex.Unlock()
	return committees.BuildMemberSets(m.config.Self)
}

func (m *Manager) findEpoch(number uint64) (lifecycle.EpochState, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.machine.FindEpoch(number)
}

func (m *Manager) listEpochs() []lifecycle.EpochState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.machine.ListEpochs()
}

// lookUpEpoch reads an epoch that is not in memory from the disk, and does not keep it.
func (m *Manager) lookUpEpoch(number uint64) (lifecycle.EpochState, error) {
	if found, isFound := m.findEpoch(number); isFound {
		return found, nil
	}
	stored, err := m.readEpoch(number)
	if err != nil {
		return lifecycle.EpochState{}, err
	}
	return lifecycle.EpochState{Stored: *stored}, nil
}

// GetRecord returns the record of any stored epoch.
func (m *Manager) GetRecord(number uint64) (Record, error) {
	if found, isFound := m.findEpoch(number); isFound {
		return found.Record, nil
	}
	return m.catalog.readRecord(number)
}

// ListRecords returns the last limit epochs in descending order, without those that a wrong clock has derived early. limit must
// be positive.
func (m *Manager) ListRecords(limit int) (records []Record, err error) {
	now := m.readClock().Wall
	err = m.catalog.visitDescending(nil, indexPageSize, func(record Record) bool {
		if record.IsAnnounced(now) {
			records = append(records, record)
		}
		return len(records) < limit
	})
	return records, err
}

// GetAnnouncement returns a stored announcement, which the caller must not modify.
func (m *Manager) GetAnnouncement(number uint64) (*chain.Announcement, error) {
	if found, isFound := m.findEpoch(number); isFound {
		return found.Announcement, nil
	}
	return m.catalog.readAnnouncement(number)
}

// CheckCeremonyID is api.ErrConflict unless the epoch's stored announcement has ceremonyID.
func (m *Manager) CheckCeremonyID(number uint64, ceremonyID chain.Hash) error {
	record, err := m.GetRecord(number)
	if err == nil && record.CeremonyID != ceremonyID {
		return api.Errorf(api.ErrConflict, "ceremony_id is %s, but epoch %d is announced with %s", ceremonyID, number, record.CeremonyID)
	}
	return err
}

// GetCertificate returns the epoch's certificate, which the caller must not modify.
func (m *Manager) GetCertificate(number uint64) (certificate *chain.Certificate, err error) {
	if found, isFound := m.findEpoch(number); isFound {
		certificate = found.Result.Certificate
	} else {
		certificate, err = m.catalog.readCertificate(number)
	}
	if certificate == nil && err == nil {
		err = api.Errorf(api.ErrNotFound, "this node has no certificate for epoch %d", number)
	}
	return certificate, err
}

// ErrStandby refuses a signature in standby.
var ErrStandby = api.Errorf(api.ErrConflict, "this node is in standby and signs nothing")

// GetSigningKey returns this member's share of a succeeded epoch, if it may sign with it.
func (m *Manager) GetSigningKey(number uint64) (SigningKey, error) {
	found, err := m.lookUpEpoch(number)
	if err != nil {
		return SigningKey{}, err
	}
	switch result := found.Result; {
	case found.Record.IsCancelled:
		return SigningKey{}, api.Errorf(api.ErrConflict, "epoch %d is cancelled and signs nothing", number)
	case result.Status.State != api.StateSucceeded:
		return SigningKey{}, api.Errorf(api.ErrConflict, "epoch %d is in state %s, but signing requires succeeded", number, result.Status.State)
	case m.GetSnapshot().IsStandby:
		return SigningKey{}, ErrStandby
	default:
		return SigningKey{found.Announcement, result.Certificate, result.Status.ShareIndex, result.Shares}, nil
	}
}

const deferredShareReason = "the epoch has ended; this node obtains its share when a round or a signature needs it"

// RequestShare makes this member obtain its share of an epoch, if it has deferred that. It does not block.
func (m *Manager) RequestShare(number uint64) {
	m.handleEvent(func(now timing.Instant) lifecycle.Output { return m.machine.HandleShareRequest(now, number) })
}

// RequestSigningKey is [Manager.GetSigningKey] for a client. It also makes this member obtain a deferred share.
func (m *Manager) RequestSigningKey(number uint64) (SigningKey, error) {
	if found, _ := m.findEpoch(number); !found.IsShareDeferred {
		return m.GetSigningKey(number)
	}
	m.RequestShare(number)
	return SigningKey{}, api.Errorf(api.ErrConflict, "epoch %d is in state certified: this node requests the transcript, obtains its share if a member retains it, "+
		"and signs in state succeeded", number)
}

// GetView returns the current view of an epoch. A state that rests on a certificate appears only once it is published.
func (m *Manager) GetView(number uint64) (View, error) {
	found, err := m.lookUpEpoch(number)
	if err != nil {
		return View{}, err
	}
	runner, err := m.loadForReading(found.Announcement, true)
	if err != nil {
		return View{}, err
	}
	status, projectedFinish := runner.GetStatus()
	view := buildView(found)
	if found.IsPruningTranscript {
		// ListTranscript may already have replied that it is pruned.
		record, err := m.catalog.readRecord(number)
		if err != nil {
			return View{}, err
		}
		view.IsTranscriptPruned = record.IsTranscriptPruned
	}
	if status.State == view.Status.State || (!hasCertificate(status.State) && !hasCertificate(view.Status.State)) {
		view.Status = status
		view.ProjectedFinish = projectedFinish
	} else if hasCertificate(status.State) && !hasCertificate(view.Status.State) {
		view.Status = status.WithOutcomeOf(view.Status)
	}
	if found.IsShareDeferred {
		view.Status.Reason = deferredShareReason
	}
	view.copyCertifiedDealers(found.Result.Certificate)
	return view, nil
}

// copyCertifiedDealers sets the lists of dealers from a success certificate of version 2 or 3, which may be nil. They are
// then known also to a node without the transcript.
func (v *View) copyCertifiedDealers(certificate *chain.Certificate) {
	if certificate == nil || len(certificate.Qualified) == 0 || v.Status.GroupKey != certificate.GroupKey {
		return
	}
	agreed, err := v.Announcement.FindPositions(slices.Concat(certificate.Qualified, certificate.Disqualified))
	if err != nil {
		return // A verified certificate names only first shares.
	}
	isAsked := map[int]bool{}
	for _, position := range v.Announcement.ListAskedDealers(certificate.CeremonyID, agreed) {
		isAsked[position] = true
	}
	var qualified, disqualified, absent []chain.ValidatorID
	shareIndexes := v.Announcement.ListShareIndexes()
	for index, member := range v.Announcement.Members {
		_, isQualified := slices.BinarySearch(certificate.Qualified, shareIndexes[index])
		_, isDisqualified := slices.BinarySearch(certificate.Disqualified, shareIndexes[index])
		switch {
		case isQualified:
			qualified = append(qualified, member.ID)
		case isDisqualified:
			disqualified = append(disqualified, member.ID)
		case isAsked[index+1]:
			absent = append(absent, member.ID)
		}
	}
	v.Status.Qualified = qualified
	v.Status.Disqualified = disqualified
	v.Status.Absent = absent
}

func hasCertificate(state api.State) bool {
	return state != api.StateRunning && state != api.StateTimedOut
}

// loadForReading returns the epoch's runner if it holds enough, and otherwise a private one that is never started.
func (m *Manager) loadForReading(announcement *chain.Announcement, isArchiveEnough bool) (*ceremonyrunner.Runner, error) {
	// A runner has not read the clock before its start.
	if slot := m.findLoadedSlot(announcement.Epoch); slot != nil && slot.isSettled() && (isArchiveEnough || !slot.isArchived) {
		return slot.runner, nil
	}
	return m.runtime.Load(announcement, isArchiveEnough)
}

// ListEvidence returns the proofs of misbehaviour in an epoch. Pruning keeps them.
func (m *Manager) ListEvidence(ctx context.Context, number uint64) ([]api.Evidence, error) {
	found, err := m.lookUpEpoch(number)
	if err != nil {
		return nil, err
	}
	runner, err := m.loadForReading(found.Announcement, true)
	if err != nil {
		return nil, err
	}
	return runner.ListEvidence(ctx)
}

// ListTranscript returns every signed message that this node holds for an epoch.
func (m *Manager) ListTranscript(ctx context.Context, number uint64) ([]api.SignedMessage, error) {
	found, err := m.lookUpEpoch(number)
	if err != nil {
		return nil, err
	}
	runner, err := m.loadForReading(found.Announcement, found.Record.IsTranscriptPruned)
	if err != nil {
		return nil, err
	}
	// Pruning may have deleted the transcript meanwhile, in one commit with its marker on disk.
	if record, err := m.catalog.readRecord(number); err != nil {
		return nil, err
	} else if record.IsTranscriptPruned {
		return nil, api.Errorf(api.ErrPruned, "the transcript of epoch %d is pruned: this node retains %d epochs", number, m.config.RetainEpochs)
	}
	return runner.ListTranscript(ctx)
}

// CatchingUp reports whether a running ceremony must sync with f+1 members before this node may vote. A late share does
// not count: the node can take part in every new ceremony without it.
func (m *Manager) CatchingUp() bool {
	return slices.ContainsFunc(m.listEpochs(), func(state lifecycle.EpochState) bool {
		slot := m.findLoadedSlot(state.Record.Number)
		if slot == nil {
			return false
		}
		status := slot.runner.GetResult().Status
		return status.State == api.StateRunning && status.Phase == api.PhaseCatchingUp
	})
}
