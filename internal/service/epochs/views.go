package epochs

import (
	"context"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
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
	ShareIndex   int
	Share        dkg.Share
}

// lookUpEntry returns an epoch's entry for reading, and leaves the window as it is.
func (m *Manager) lookUpEntry(number uint64) (*entry, error) {
	if found := m.window.findEntry(number); found != nil {
		return found, nil
	}
	return m.readEntry(number, nil)
}

// GetRecord returns the record of any stored epoch.
func (m *Manager) GetRecord(number uint64) (Record, error) {
	if found := m.window.findEntry(number); found != nil {
		return *found.record.Load(), nil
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
	if found := m.window.findEntry(number); found != nil {
		return found.announcement, nil
	}
	return m.catalog.readAnnouncement(number)
}

// GetCertificate returns the epoch's certificate, which the caller must not modify.
func (m *Manager) GetCertificate(number uint64) (certificate *chain.Certificate, err error) {
	if found := m.window.findEntry(number); found != nil {
		certificate = found.result.Load().Certificate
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
	found, err := m.lookUpEntry(number)
	if err != nil {
		return SigningKey{}, err
	}
	switch result := found.result.Load(); {
	case found.record.Load().IsCancelled:
		return SigningKey{}, api.Errorf(api.ErrConflict, "epoch %d is cancelled and signs nothing", number)
	case result.Status.State != api.StateSucceeded:
		return SigningKey{}, api.Errorf(api.ErrConflict, "epoch %d is in state %s, but signing requires succeeded", number, result.Status.State)
	case m.GetSnapshot().IsStandby:
		return SigningKey{}, ErrStandby
	default:
		return SigningKey{found.announcement, result.Certificate, result.Status.ShareIndex, result.Share}, nil
	}
}

// GetView returns the current view of an epoch. A state that rests on a certificate appears only once it is published.
func (m *Manager) GetView(number uint64) (View, error) {
	found, err := m.lookUpEntry(number)
	if err != nil {
		return View{}, err
	}
	runner, err := m.loadForReading(found, true)
	if err != nil {
		return View{}, err
	}
	status, projectedFinish := runner.GetStatus()
	view := m.window.buildView(found)
	if status.State == view.Status.State || (!hasCertificate(status.State) && !hasCertificate(view.Status.State)) {
		view.Status = status
		view.ProjectedFinish = projectedFinish
	} else if hasCertificate(status.State) && !hasCertificate(view.Status.State) {
		view.Status = status.WithOutcomeOf(view.Status)
	}
	if found.isShareDeferred.Load() {
		view.Status.Reason = deferredShareReason
	}
	view.copyCertifiedDealers(found.result.Load().Certificate)
	return view, nil
}

// copyCertifiedDealers sets the lists of dealers from a version 2 success certificate, which may be nil. They are then
// known also to a node without the transcript.
func (v *View) copyCertifiedDealers(certificate *chain.Certificate) {
	if certificate == nil || len(certificate.Qualified) == 0 || v.Status.GroupKey != certificate.GroupKey {
		return
	}
	var qualified, disqualified, absent []chain.ValidatorID
	for index, member := range v.Announcement.Members {
		_, isQualified := slices.BinarySearch(certificate.Qualified, index+1)
		_, isDisqualified := slices.BinarySearch(certificate.Disqualified, index+1)
		switch {
		case isQualified:
			qualified = append(qualified, member.ID)
		case isDisqualified:
			disqualified = append(disqualified, member.ID)
		default:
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

// loadForReading returns the started runner if it holds enough, and otherwise a private one that is never started.
func (m *Manager) loadForReading(entry *entry, isArchiveEnough bool) (*ceremonyrunner.Runner, error) {
	if started := entry.slot.getRunner(); started != nil && (isArchiveEnough || !started.isArchived) {
		return started.Runner, nil
	}
	return m.runtime.Load(entry.announcement, isArchiveEnough)
}

// ListEvidence returns the proofs of misbehaviour in an epoch. Pruning keeps them.
func (m *Manager) ListEvidence(ctx context.Context, number uint64) ([]api.Evidence, error) {
	found, err := m.lookUpEntry(number)
	if err != nil {
		return nil, err
	}
	runner, err := m.loadForReading(found, true)
	if err != nil {
		return nil, err
	}
	return runner.ListEvidence(ctx)
}

// ListTranscript returns every signed message that this node holds for an epoch.
func (m *Manager) ListTranscript(ctx context.Context, number uint64) ([]api.SignedMessage, error) {
	found, err := m.lookUpEntry(number)
	if err != nil {
		return nil, err
	}
	runner, err := m.loadForReading(found, found.record.Load().IsTranscriptPruned)
	if err != nil {
		return nil, err
	}
	// The record is read after the transcript, which pruning may have deleted meanwhile.
	if record, err := m.GetRecord(number); err != nil {
		return nil, err
	} else if record.IsTranscriptPruned {
		return nil, api.Errorf(api.ErrPruned, "the transcript of epoch %d is pruned: this node retains %d epochs", number, m.config.RetainEpochs)
	}
	return runner.ListTranscript(ctx)
}

// CatchingUp reports whether a running ceremony must sync with f+1 members before this node may vote. A late share does
// not count: the node can take part in every new ceremony without it.
func (m *Manager) CatchingUp() bool {
	return slices.ContainsFunc(m.window.listEntries(), func(entry *entry) bool {
		runner := entry.slot.getRunner()
		if runner == nil {
			return false
		}
		status := runner.GetResult().Status
		return status.State == api.StateRunning && status.Phase == api.PhaseCatchingUp
	})
}
