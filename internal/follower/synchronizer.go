package follower

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
	"github.com/tuvara-chain/tuvara/lightclient"
)

const (
	pollInterval = time.Second
	// minPollInterval bounds the polls that an upstream's own events can cause.
	minPollInterval = 50 * time.Millisecond
	// polledEpochCount is how far back a poll lists handovers, because a late one can lead to an epoch below the highest.
	polledEpochCount = 3
	scanInterval     = time.Minute
	// divergenceTimeout is how long an upstream's active epoch may differ, as it does until a handover is signed and spread.
	divergenceTimeout = 10 * time.Second
)

var errDiverged = errors.New("the upstream's latest round is not in the highest trusted epoch")

// synchronizer copies one upstream's new data to the archive, in three loops. The poll suffices for the active epoch, and
// decides the upstream's state. The event stream only shortens the delay. The scan finds late data of older epochs.
type synchronizer struct {
	archive                *archive
	upstream               *upstream
	pollSignal, scanSignal wakeup.Signal
	// divergedAt is when the current divergence began, or zero.
	divergedAt time.Time
}

func newSynchronizer(archive *archive, source *upstream) *synchronizer {
	return &synchronizer{archive: archive, upstream: source, pollSignal: wakeup.NewSignal(), scanSignal: wakeup.NewSignal()}
}

func (s *synchronizer) run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() {
		for isActive := true; isActive; isActive = sleep(ctx, pollInterval, nil) {
			s.upstream.recordIfInvalid(s.readEvents(ctx))
		}
	})
	loops.Go(func() {
		for sleep(ctx, scanInterval, s.scanSignal) {
			s.upstream.recordIfInvalid(s.scanEpochs(ctx))
			sleep(ctx, pollInterval, nil)
		}
	})
	s.runPolls(ctx)
}

func (s *synchronizer) runPolls(ctx context.Context) {
	var scannedEpoch *epochState
	for isActive := true; isActive; isActive = sleep(ctx, minPollInterval, nil) && sleep(ctx, pollInterval-minPollInterval, s.pollSignal) {
		err := s.pollActiveEpoch(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			s.upstream.recordFailure(err)
			scannedEpoch = nil
			sleep(ctx, pollInterval/2, nil)
			continue
		}
		s.upstream.recordSuccess()
		if active := s.archive.getActiveEpoch(); scannedEpoch == nil || scannedEpoch.number != active.number {
			scannedEpoch = active
			s.scanSignal.Send()
		}
	}
}

func (s *synchronizer) readEvents(ctx context.Context) error {
	stream, err := s.upstream.client.StreamEvents(ctx, api.EventRound, api.EventHandover, api.EventMessage)
	if err != nil {
		return err
	}
	defer stream.Close()
	// The stream has no replay, so a poll covers the time before it.
	s.pollSignal.Send()
	for {
		event, err := stream.Next()
		switch {
		case err != nil:
		case event.Round != nil:
			err = s.archive.addRound(event.Round.Epoch, event.Round.Round, event.Round.Signature)
		case event.Message != nil:
			err = s.archive.addMessage(*event.Message)
		case event.Handover != nil:
			err = s.archive.addHandover(*event.Handover)
			// The epoch's first round comes before its handover, and was dropped.
			s.pollSignal.Send()
		default:
			err = fmt.Errorf("event of kind %.80q has no round, message or handover", event.Kind)
		}
		if errors.Is(err, lightclient.ErrUntrustedEpoch) {
			s.pollSignal.Send()
		} else if err != nil {
			return err
		}
	}
}

func (s *synchronizer) pollActiveEpoch(ctx context.Context) error {
	newest := s.archive.listNewestEpochs(polledEpochCount)
	if err := s.copyHandovers(ctx, newest[len(newest)-1].number); err != nil {
		return err
	}
	active := s.archive.getActiveEpoch()
	latest, err := callWithTimeout(ctx, s.upstream.client.GetLatestRound)
	// Without a schedule, only the upstream's latest round shows that the held one is current.
	isDiverged := latest.Epoch != active.number && (err == nil || (!active.hasSchedule() && active.highestRound > 0))
	switch {
	case err == nil && latest.Epoch == active.number:
		err = s.archive.addRound(latest.Epoch, latest.Round, latest.Signature)
	case ignoreAbsence(err) == nil:
		err = s.copyNewestRound(ctx, active.number)
	}
	if err == nil {
		err = s.copyAnnouncement(ctx, active)
	}
	if err != nil {
		return err
	}
	switch {
	case !isDiverged:
		s.divergedAt = time.Time{}
	case s.divergedAt.IsZero():
		s.divergedAt = time.Now()
	case time.Since(s.divergedAt) >= divergenceTimeout:
		return fmt.Errorf("%w, %d: it has epoch %d and round %d", errDiverged, active.number, latest.Epoch, latest.Round)
	}
	return nil
}

func (s *synchronizer) scanEpochs(ctx context.Context) error {
	if err := s.copyHandovers(ctx, s.archive.trustedEpoch); err != nil {
		return err
	}
	for _, epoch := range s.archive.listRetainedEpochs() {
		if err := errors.Join(s.copyNewestRound(ctx, epoch.number), s.copyAnnouncement(ctx, epoch)); err != nil {
			return err
		}
	}
	return nil
}

// copyHandovers continues after a page only from a trusted epoch, so an upstream cannot invent further pages.
func (s *synchronizer) copyHandovers(ctx context.Context, afterEpoch uint64) error {
	for {
		page, err := callWithTimeout(ctx, func(ctx context.Context) ([]api.Handover, error) {
			return s.upstream.client.ListHandovers(ctx, afterEpoch)
		})
		if err != nil {
			return fmt.Errorf("list the handovers: %w", err)
		}
		nextAfterEpoch := afterEpoch
		for _, handover := range page {
			if err := s.archive.addHandover(handover); err == nil {
				nextAfterEpoch = max(nextAfterEpoch, handover.Epoch)
			} else if !errors.Is(err, lightclient.ErrUntrustedEpoch) {
				return err
			}
		}
		if nextAfterEpoch == afterEpoch {
			return nil
		}
		afterEpoch = nextAfterEpoch
	}
}

func (s *synchronizer) copyNewestRound(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return ignoreAbsence(copyRound(ctx, s.upstream.client, s.archive, roundKey{epoch, 0}))
}

// copyRound copies the upstream's newest round if key.round is 0.
func copyRound(ctx context.Context, client *api.Client, archive *archive, key roundKey) error {
	round, err := client.GetBeaconRound(ctx, key.epoch, key.round)
	if err != nil {
		return err
	}
	if key.round != 0 && round.Round != key.round {
		return fmt.Errorf("%w: the reply has round %d, expected %d", errInvalid, round.Round, key.round)
	}
	return archive.addRound(key.epoch, round.Round, round.Signature)
}

// copyAnnouncement takes only the alleged chain ID from drand's info.
func (s *synchronizer) copyAnnouncement(ctx context.Context, epoch *epochState) error {
	if !epoch.needsAnnouncement() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	info, err := s.upstream.client.GetBeaconInfo(ctx, epoch.number)
	if err != nil {
		return ignoreAbsence(err)
	}
	announcement, err := s.upstream.client.GetAnnouncement(ctx, epoch.number)
	if err != nil {
		return ignoreAbsence(err)
	}
	return s.archive.addAnnouncement(epoch, strings.TrimSuffix(info.Metadata.BeaconID, fmt.Sprintf("-%d", epoch.number)), announcement)
}

func callWithTimeout[Reply any](ctx context.Context, call func(context.Context) (Reply, error)) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return call(ctx)
}

// ignoreAbsence returns nil for the replies with which an honest upstream says that it lacks something.
func ignoreAbsence(err error) error {
	for _, kind := range []error{api.ErrNotFound, api.ErrPruned, api.ErrUnavailable, api.ErrConflict} {
		if errors.Is(err, kind) {
			return nil
		}
	}
	return err
}
