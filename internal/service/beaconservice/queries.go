package beaconservice

import (
	"context"
	"errors"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// earlyRequestTolerance is how long before a round's time a request waits instead of failing. It covers a client's
	// clock error and the fraction of a second that genesis_time omits.
	earlyRequestTolerance = time.Second
	// latestWaitTimeout is how long a request for the newest round waits for the one that is due.
	latestWaitTimeout = time.Second
	// unscheduledWaitTimeout bounds the wait for a round that is not due on this node, which peers hold only if they have
	// another plan, or if this node is catching up.
	unscheduledWaitTimeout = 2 * time.Second
	// syncWaitTimeout bounds the wait for the sync of a verified round. After it, the client is better served by another node.
	syncWaitTimeout = 2 * time.Second
	// pollInterval is how often a waiting request repeats a fetch that the machine did not start.
	pollInterval = time.Second
	// overdueRoundDelay exceeds the time in which peers supply a round that they hold or can sign.
	overdueRoundDelay = 5 * time.Second
)

type (
	// Status describes an epoch's beacon on this node.
	Status = beacon.Status
	// Counters count events since the start of the process.
	Counters = beacon.Counters
)

// GetSchedule returns the due times of an epoch's rounds. It is api.ErrConflict for a chain-paced epoch, and otherwise
// api.ErrNotFound without a success certificate.
func (s *Service) GetSchedule(epoch uint64) (beacon.Schedule, error) {
	record, err := s.getRecordWithKey(epoch)
	if record.IsChainPaced() {
		return beacon.Schedule{}, api.Errorf(api.ErrConflict, "epoch %d is chain-paced, so its rounds have no period and no times", epoch)
	}
	return beacon.Schedule{Start: record.Start, Period: record.BeaconPeriod}, err
}

// getRecordWithKey returns the record of a known epoch also if it fails for lack of a success certificate.
func (s *Service) getRecordWithKey(epoch uint64) (epochs.Record, error) {
	record, err := s.config.Epochs.GetRecord(epoch)
	switch {
	case err != nil:
	case record.Outcome == chain.OutcomeFailure:
		err = api.Errorf(api.ErrNotFound, "no beacon: the ceremony of epoch %d failed", epoch)
	case !record.HasKey():
		err = api.Errorf(api.ErrNotFound, "no beacon: this node has no certificate for epoch %d", epoch)
	}
	return record, err
}

// ListStatuses returns the status of each epoch whose rounds are kept, by start time.
func (s *Service) ListStatuses() []Status {
	s.refreshEpochs()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.ListStatuses(s.config.Clock.Now())
}

// GetStatus returns the status of the active epoch, if there is one.
func (s *Service) GetStatus() (Status, bool) {
	active, found := s.config.Epochs.GetSnapshot().ComputePlan(s.config.Clock.Now().Wall).FindActive()
	if !found {
		return Status{}, false
	}
	status, err := s.GetEpochStatus(active.Number)
	return status, err == nil
}

// GetEpochStatus returns the status of an epoch whose rounds are kept. It is api.ErrUnavailable for one that has left
// retention by this node's clock, until the peers' clocks agree and it is pruned.
func (s *Service) GetEpochStatus(epoch uint64) (Status, error) {
	if status, found := s.findStatus(epoch); found {
		return status, nil
	}
	if _, err := s.getRecordWithKey(epoch); err != nil {
		return Status{}, err
	}
	// A snapshot is visible just before its notification.
	s.epochs.checkSnapshot()
	if status, found := s.findStatus(epoch); found {
		return status, nil
	}
	record, err := s.config.Epochs.GetRecord(epoch)
	if err != nil {
		return Status{}, err
	}
	if !record.AreRoundsPruned {
		return Status{}, api.Errorf(api.ErrUnavailable, "epoch %d has left retention by this node's clock, so only its stored rounds are served", epoch)
	}
	return Status{}, api.Errorf(api.ErrPruned, "the beacon rounds of epoch %d are pruned", epoch)
}

// HasOverdueRound reports whether a due round of an epoch has failed to arrive.
func (s *Service) HasOverdueRound(epoch uint64) bool {
	status, err := s.GetEpochStatus(epoch)
	return err == nil && status.MissingFor >= overdueRoundDelay
}

func (s *Service) findStatus(epoch uint64) (Status, bool) {
	s.refreshEpochs()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.GetStatus(s.config.Clock.Now(), epoch)
}

// GetLatestRound returns the active epoch's newest round. It is api.ErrUnavailable if there is none, or if it is
// clock-paced and more than two periods old.
func (s *Service) GetLatestRound(ctx context.Context) (beacon.Round, error) {
	requestedAt := s.config.Clock.Now().Wall
	status, found := s.GetStatus()
	if found {
		s.waitForDueRound(ctx, status)
		status, found = s.GetStatus()
	}
	switch {
	case !found:
		return beacon.Round{}, api.Errorf(api.ErrUnavailable, "no epoch is active: this node has no success certificate of an epoch that has started")
	case status.NewestRound == 0:
		return beacon.Round{}, api.Errorf(api.ErrUnavailable, "this node has no round of the active epoch %d yet", status.Epoch)
	// While rounds only wait for a slow disk, this request's own wait does not count towards their age.
	case status.IsStalled(s.config.Clock.Now().Wall), status.IsTooOld(status.NewestRound, requestedAt):
		return beacon.Round{}, api.Errorf(api.ErrUnavailable, "the newest round, %d of epoch %d, was due at %s, more than two periods of %s ago",
			status.NewestRound, status.Epoch, status.NewestDueAt.UTC().Format(time.RFC3339), status.Period)
	}
	return s.GetRound(ctx, beacon.Key{Epoch: status.Epoch, Round: status.NewestRound})
}

// GetNewestRound returns an epoch's newest round, after a short wait for the one that is due.
func (s *Service) GetNewestRound(ctx context.Context, epoch uint64) (beacon.Round, error) {
	status, err := s.GetEpochStatus(epoch)
	if err == nil {
		due, dueErr := s.waitForRound(ctx, beacon.Key{Epoch: epoch, Round: max(status.DueRound, status.NewestRound, 1)}, latestWaitTimeout)
		if status, err = s.GetEpochStatus(epoch); err == nil && status.NewestRound == 0 {
			return due, dueErr
		}
	}
	if errors.Is(err, api.ErrUnavailable) {
		status.NewestRound = s.archive.readRoundSet(epoch).GetHighest()
	} else if err != nil {
		return beacon.Round{}, err
	}
	return s.GetRound(ctx, beacon.Key{Epoch: epoch, Round: max(status.NewestRound, 1)})
}

func (s *Service) waitForDueRound(ctx context.Context, status Status) {
	s.waitUntil(ctx, latestWaitTimeout, func() bool {
		current, found := s.findStatus(status.Epoch)
		return !found || current.NewestRound >= status.DueRound
	})
}

// GetRound returns a round that this node holds, whatever the clock and the later epochs say. It waits for another one
// that is due, or will be within a second, and fetches it from peers if necessary.
func (s *Service) GetRound(ctx context.Context, key beacon.Key) (beacon.Round, error) {
	return s.waitForRound(ctx, key, beacon.FetchTimeout)
}

func (s *Service) waitForRound(ctx context.Context, key beacon.Key, timeout time.Duration) (beacon.Round, error) {
	round, found, err := s.FindRound(key)
	if found || err != nil {
		return round, err
	}
	status, err := s.GetEpochStatus(key.Epoch)
	if err != nil {
		return round, err
	}
	isEarly := round.DueAt.Sub(s.config.Clock.Now().Wall) > earlyRequestTolerance
	if key.Round > status.LastRound || (status.IsChainPaced && key.Round > status.DueRound) {
		timeout = min(timeout, unscheduledWaitTimeout)
	}
	deadline := s.config.Clock.Now().Monotonic + timeout
	isFetched, isVerified := true, false
	if !isEarly {
		s.waitUntil(ctx, timeout, func() bool {
			if isEarly = status.IsChainPaced && key.Round > s.GetReleaseMark(key.Epoch); isEarly {
				return !s.isCatchingUp()
			}
			isFetched = s.FetchRound(key)
			isVerified = s.isWithheld(key)
			round, found, err = s.FindRound(key)
			return found || err != nil || isVerified
		})
	}
	if isVerified && !found && err == nil {
		s.waitUntil(ctx, min(syncWaitTimeout, deadline-s.config.Clock.Now().Monotonic), func() bool {
			round, found, err = s.FindRound(key)
			return found || err != nil
		})
	}
	switch {
	case found || err != nil:
		return round, err
	case !isFetched:
		return round, api.Errorf(api.ErrUnavailable, "round %d of epoch %d must be fetched, and too many others are being fetched", key.Round, key.Epoch)
	case ctx.Err() != nil:
		return round, api.Errorf(api.ErrUnavailable, "wait for round %d of epoch %d: %w", key.Round, key.Epoch, ctx.Err())
	}
	return round, s.explainMissingRound(round, isEarly)
}

// explainMissingRound returns api.ErrNotFound for a round that is not due on this node, and otherwise api.ErrUnavailable.
// isEarly means that the round was in the future, or above the release mark.
func (s *Service) explainMissingRound(round beacon.Round, isEarly bool) error {
	status, err := s.GetEpochStatus(round.Epoch)
	// The clock says which clock-paced rounds are in the future, so those need no catch-up.
	mayExist := round.Round > status.LastRound && !isEarly
	if status.IsChainPaced {
		mayExist = round.Round > status.LastRound || isEarly
	}
	switch {
	case err != nil:
		return err
	case s.isWithheld(round.Key):
		return api.Errorf(api.ErrUnavailable, "round %d of epoch %d is not ready: this node has not synced it to its disk", round.Round, round.Epoch)
	case mayExist && s.isCatchingUp():
		return api.Errorf(api.ErrUnavailable, "round %d of epoch %d may exist: since this node's start, its chain node has released no round, "+
			"and no gossip sync has finished", round.Round, round.Epoch)
	case status.LastRound == 0:
		return api.Errorf(api.ErrNotFound, "epoch %d has no round %d: it is cancelled, or ended before its first round", round.Epoch, round.Round)
	case round.Round > status.LastRound:
		return api.Errorf(api.ErrNotFound, "round %d is after the end of epoch %d, whose last round is %d", round.Round, round.Epoch, status.LastRound)
	case isEarly && status.IsChainPaced:
		return api.Errorf(api.ErrNotFound, "round %d of epoch %d is not released: the release mark is %d", round.Round, round.Epoch, status.DueRound)
	case isEarly:
		return api.Errorf(api.ErrNotFound, "round %d of epoch %d is not due until %s", round.Round, round.Epoch, round.DueAt.UTC().Format(time.RFC3339))
	case !status.IsSigner:
		return api.Errorf(api.ErrUnavailable, "round %d of epoch %d is not ready: no peer has sent it", round.Round, round.Epoch)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return api.Errorf(api.ErrUnavailable, "round %d of epoch %d is not ready: this node holds %d of %d partial signatures",
		round.Round, round.Epoch, s.machine.CountPartials(round.Key), status.Threshold)
}

// FindRound returns a round without waiting. Its key and due time are set also if this node lacks it.
func (s *Service) FindRound(key beacon.Key) (round beacon.Round, found bool, err error) {
	record, err := s.getRecordWithKey(key.Epoch)
	if err != nil {
		return round, false, err
	}
	round.Key = key
	if !record.IsChainPaced() {
		round.DueAt = beacon.Schedule{Start: record.Start, Period: record.BeaconPeriod}.GetDueTime(key.Round)
	}
	// A read of the store could wait for a stalled disk until after the round has arrived.
	if s.isAbsent(key) {
		return round, false, nil
	}
	signature, found, err := s.readSignature(key, nil)
	if !found || s.isWithheld(key) {
		return round, false, err
	}
	round.Signature = signature
	return round, true, nil
}

func (s *Service) isAbsent(key beacon.Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.IsAbsent(key)
}

func (s *Service) isCatchingUp() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.IsCatchingUp(s.config.Clock.Now())
}

func (s *Service) isWithheld(key beacon.Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.IsWithheld(key)
}

// FetchRound requests a round from peers without waiting. It returns false if too many are being fetched.
func (s *Service) FetchRound(key beacon.Key) (isAccepted bool) {
	s.handleEvent(func(now timing.Instant) (output beacon.Output) {
		output, isAccepted = s.machine.FetchRound(now, key)
		return output
	})
	return isAccepted
}

// waitUntil evaluates isDone after each verified or synced round and each pollInterval, until it holds, ctx ends or timeout passes.
func (s *Service) waitUntil(ctx context.Context, timeout time.Duration, isDone func() bool) {
	deadline := s.config.Clock.Now().Monotonic + timeout
	for {
		s.mutex.Lock()
		changed := s.changed
		s.mutex.Unlock()
		remaining := deadline - s.config.Clock.Now().Monotonic
		if isDone() || remaining <= 0 || ctx.Err() != nil {
			return
		}
		elapsed := make(chan struct{})
		timer := s.config.Clock.AfterFunc(min(remaining, pollInterval), func() { close(elapsed) })
		select {
		case <-ctx.Done():
		case <-changed:
		case <-elapsed:
		}
		timer.Stop()
	}
}
