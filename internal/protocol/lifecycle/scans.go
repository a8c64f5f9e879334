package lifecycle

import (
	"iter"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// ScanKind names a search of the index.
type ScanKind int

const (
	// ScanPlan finds the epochs of the plan. It stops at the oldest of them.
	ScanPlan ScanKind = iota
	// ScanRetention finds the epochs with expired data, and the retained ones without a certificate. It reads the whole index.
	ScanRetention
)

// Scan is a search of the index. The caller passes the result of Run to HandleScan.
type Scan struct {
	Kind        ScanKind
	wall        time.Time
	retainCount int
}

// ScanResult is the result of a Scan.
type ScanResult struct {
	kind                ScanKind
	epochs, uncertified []uint64
	// nextStart is the earliest epoch_start at which the same index may give another result, or zero.
	nextStart time.Time
}

// Run searches records, which descend by [handover.Epoch.Compare]. They may change meanwhile. It does not use the Machine.
func (s Scan) Run(records iter.Seq[Record]) ScanResult {
	if s.Kind == ScanPlan {
		return s.findPlannedEpochs(records)
	}
	return s.findExpiredEpochs(records)
}

func (s Scan) findPlannedEpochs(records iter.Seq[Record]) ScanResult {
	result := ScanResult{kind: s.Kind}
	epochs := func(yield func(handover.Epoch) bool) {
		isStartedByRound := false
		for record := range records {
			isStartedByRound = isStartedByRound || record.HasVerifiedRound
			// A pruned epoch has yet to start only on a wrong clock, which would otherwise give every stored epoch a role.
			if record.IsTranscriptPruned && !isStartedByRound && record.Start.After(s.wall) {
				result.nextStart = record.Start
			} else if !yield(record.Epoch) {
				return
			}
		}
	}
	for _, planned := range handover.ComputePlanDescending(epochs, s.wall, s.retainCount).Epochs {
		result.epochs = append(result.epochs, planned.Number)
	}
	return result
}

func (s Scan) findExpiredEpochs(records iter.Seq[Record]) ScanResult {
	var record Record
	epochs := func(yield func(handover.Epoch) bool) {
		for record = range records {
			if !yield(record.Epoch) {
				return
			}
		}
	}
	result := ScanResult{kind: s.Kind}
	for role := range handover.AssignRoles(epochs, s.wall, s.retainCount) {
		if computeExpiry(record, role).hasExpiredData() {
			result.epochs = append(result.epochs, record.Number)
		}
		if role.KeepsRounds && role.HasStarted && role.Outcome == "" {
			result.uncertified = append(result.uncertified, record.Number)
		}
		if record.Start.After(s.wall) {
			result.nextStart = record.Start
		}
	}
	return result
}

// scanState lets one scan of a kind run at a time, and repeats one that a change has overtaken.
type scanState int

const (
	scanCurrent scanState = iota
	scanStale
	scanRunning
	scanRunningStale
)

func (s *scanState) markStale() {
	switch *s {
	case scanCurrent:
		*s = scanStale
	case scanRunning:
		*s = scanRunningStale
	}
}

func (s *scanState) complete() {
	if *s == scanRunningStale {
		*s = scanStale
	} else {
		*s = scanCurrent
	}
}

func (m *Machine) markScansStale() {
	m.window.scan.markStale()
	m.retention.scan.markStale()
}

func hasReached(wall, limit time.Time) bool { return !limit.IsZero() && !wall.Before(limit) }

func (m *Machine) advanceScans() {
	if hasReached(m.now.Wall, m.window.rescanAt) {
		m.window.rescanAt = time.Time{}
		m.window.scan.markStale()
	}
	// Each epoch that the last scan found changes the plan when it arrives, so one scan follows them all.
	if m.window.scan == scanStale && !m.window.isReading() {
		m.beginScan(&m.window.scan, ScanPlan, m.now.Wall)
	}
	if m.phase != phaseRunning {
		return
	}
	m.loadNominatedEpoch()
	wall := m.getPruningWall()
	hasStartedEpoch := !wall.IsZero() || slices.ContainsFunc(m.window.entries, func(e *entry) bool { return e.record.HasVerifiedRound })
	if m.retention.scan == scanStale && hasStartedEpoch {
		m.retention.scannedAt = wall
		m.retention.rescanAt = time.Time{}
		m.beginScan(&m.retention.scan, ScanRetention, wall)
	}
}

func (m *Machine) beginScan(state *scanState, kind ScanKind, wall time.Time) {
	*state = scanRunning
	m.output.Scans = append(m.output.Scans, Scan{Kind: kind, wall: wall, retainCount: m.config.RetainCount})
}

// HandleScan completes a Scan.
func (m *Machine) HandleScan(now timing.Instant, result ScanResult) Output {
	switch result.kind {
	case ScanPlan:
		m.window.scan.complete()
		m.window.rescanAt = result.nextStart
		for _, number := range result.epochs {
			m.loadEpoch(number)
		}
	case ScanRetention:
		m.retention.scan.complete()
		m.retention.backlog = result.epochs
		m.retention.rescanAt = result.nextStart
		m.output.HasPlanChanged = !slices.Equal(m.retention.uncertified, result.uncertified)
		m.retention.uncertified = result.uncertified
	}
	return m.advance(now)
}
