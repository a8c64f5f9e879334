package observer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

var phaseOrder = []api.Phase{
	api.PhaseWaiting, api.PhaseDealing, api.PhaseDealingAgreement, api.PhaseVerifying, api.PhaseReporting,
	api.PhaseComplaintAgreement, api.PhaseRecovering, api.PhaseConfirming, api.PhaseDone,
}

var errPhaseReached = errors.New("a member has reached the phase")

// WaitForPhase waits until the first of members has reached or passed phase. It subscribes to their events,
// because a phase can be shorter than the poll interval.
func (w *Watch) WaitForPhase(ctx context.Context, members []manifest.Node, phase api.Phase) error {
	ctx, cancelDeadline := context.WithDeadline(ctx, w.Announcement.CeremonyDeadline)
	defer cancelDeadline()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := ForEach(members, func(_ int, member manifest.Node) error {
		err := w.readEventsUntilPhase(ctx, member, phase)
		if err == nil {
			cancel(errPhaseReached)
		}
		return err
	})
	if err != nil && !errors.Is(context.Cause(ctx), errPhaseReached) {
		return fmt.Errorf("wait for phase %s on %w", phase, err)
	}
	return nil
}

// HasReachedPhase asks each of members once, and reports whether one has reached or passed phase.
func (w *Watch) HasReachedPhase(ctx context.Context, members []manifest.Node, phase api.Phase) (bool, error) {
	var hasReached atomic.Bool
	err := ForEach(members, func(_ int, member manifest.Node) error {
		epoch, err := w.observer.Connect(member).GetEpoch(ctx, w.Announcement.Epoch)
		if err == nil && w.isAtOrPastPhase(epoch.Summary(), phase) {
			hasReached.Store(true)
		}
		return err
	})
	if err != nil {
		return false, fmt.Errorf("read the phase of %w", err)
	}
	return hasReached.Load(), nil
}

func (w *Watch) isAtOrPastPhase(epoch api.EpochSummary, phase api.Phase) bool {
	return epoch.Epoch == w.Announcement.Epoch && slices.Index(phaseOrder, epoch.Phase) >= slices.Index(phaseOrder, phase)
}

func (w *Watch) readEventsUntilPhase(ctx context.Context, member manifest.Node, phase api.Phase) error {
	client := w.observer.Connect(member)
	client.HTTPClient.Timeout = 0 // ctx has a deadline.
	stream, err := client.StreamEvents(ctx, api.EventEpoch)
	if err != nil {
		return err
	}
	defer stream.Close()
	if epoch, err := client.GetEpoch(ctx, w.Announcement.Epoch); err == nil && w.isAtOrPastPhase(epoch.Summary(), phase) {
		return nil
	}
	for {
		event, err := stream.Next()
		if err != nil {
			return err
		}
		if event.Epoch != nil && w.isAtOrPastPhase(*event.Epoch, phase) {
			return nil
		}
	}
}
