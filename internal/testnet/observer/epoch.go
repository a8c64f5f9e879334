package observer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// Plan describes one epoch to run.
type Plan struct {
	Epoch uint64
	// Members is in share index order.
	Members []manifest.Node
	// Protocol, if it is zero, selects version 2 with a BeaconPeriod, and version 1 without. Weights needs version 3.
	Protocol manifest.Protocol
	Weights  manifest.Weights
	// LeadTime runs from the announcement to ceremony_start, CeremonyTimeout from there to the deadline.
	// The epoch starts at the next whole second, because beacon clients compute with whole seconds.
	LeadTime, CeremonyTimeout time.Duration
	// BeaconPeriod is 0 in protocol version 1.
	BeaconPeriod chain.BeaconPeriod
	// Down lists nodes, members or not, that are expected to be down. They receive the announcement if they
	// return, but nothing waits for them and the reported times exclude them.
	Down []manifest.Node
	// SelectFailing, if set, is called just before the announcement. The members that it returns are treated like Down.
	SelectFailing func(*chain.Announcement) ([]manifest.Node, error)
	// UnreachableTimeout, if positive, ends the wait for a member that has not replied for that long,
	// provided that another member holds a certificate.
	UnreachableTimeout time.Duration
	// InjectFaults, if set, runs from the announcement on. The epoch does not end before it returns.
	InjectFaults func(context.Context, *Watch) error
	// TranscriptCount is the number of members whose transcripts are read into the history.
	TranscriptCount int
	// ReadsMetrics adds the members' /metrics to the snapshots.
	ReadsMetrics bool
}

// RunEpoch announces an epoch to every node, waits for its outcome and verifies it. An epoch that fails
// cleanly is not an error. If the outcome is known, the result is returned even with an error.
func (o *Observer) RunEpoch(ctx context.Context, plan Plan) (*EpochResult, error) {
	result, err := o.runEpoch(ctx, plan)
	if ctx.Err() != nil {
		return result, context.Cause(ctx)
	}
	if result != nil {
		o.Progress.Printf("%s", result.Report)
	}
	if err != nil {
		return result, fmt.Errorf("epoch %d: %w", plan.Epoch, err)
	}
	return result, nil
}

func (o *Observer) runEpoch(ctx context.Context, plan Plan) (*EpochResult, error) {
	result := o.beginResult(ctx, plan)
	if err := checkEpochIsNew(result); err != nil {
		return nil, err
	}
	watch, err := o.newWatch(plan)
	if err != nil {
		return nil, err
	}
	if plan.SelectFailing != nil {
		failing, err := plan.SelectFailing(watch.Announcement)
		if err != nil {
			return nil, err
		}
		plan.Down = slices.Concat(plan.Down, failing)
	}
	required := manifest.Subtract(plan.Members, plan.Down)
	nonMembers := manifest.Subtract(o.Manifest.Nodes, plan.Members)
	o.Progress.Printf("epoch %d: announcing %d members (weight %d, threshold %d); the ceremony starts in %s and has %s",
		plan.Epoch, len(plan.Members), watch.Announcement.TotalWeight(), watch.Announcement.Threshold, plan.LeadTime, plan.CeremonyTimeout)

	background := NewBackground(ctx)
	defer background.Stop()
	for _, member := range plan.Members {
		background.Go(func(ctx context.Context) { watch.followMember(ctx, member) })
	}
	background.Go(func(ctx context.Context) { watch.announceToNonMembers(ctx, nonMembers, plan.LeadTime) })
	background.Go(watch.showProgress)
	background.Go(func(ctx context.Context) {
		if Sleep(ctx, min(o.PollInterval, plan.LeadTime)) == nil {
			_ = watch.waitForMesh(ctx, required) // This call only measures; the one below decides.
		}
	})

	if plan.InjectFaults != nil {
		if err := plan.InjectFaults(ctx, watch); err != nil {
			return nil, err
		}
	}
	required, err = watch.waitForOutcome(ctx, required, plan)
	if err == nil {
		err = watch.waitForMesh(ctx, required)
	}
	if watch.hasCertificate() {
		result.Report.InformedCount = watch.countInformed(ctx, manifest.Subtract(nonMembers, plan.Down))
	}
	background.Stop()
	return result, errors.Join(err, watch.completeResult(ctx, result, plan, required))
}

// checkEpochIsNew prevents the announcement of an epoch number that the members would refuse or supersede.
func checkEpochIsNew(result *EpochResult) error {
	for _, member := range result.Members {
		if member.Before == nil {
			continue
		}
		known := slices.Clone(member.Before.Status.AnnouncedEpochs)
		if active := member.Before.Status.ActiveEpoch; active != nil {
			known = append(known, *active)
		}
		if len(known) > 0 && slices.Max(known) >= result.Report.Epoch {
			return fmt.Errorf("%s already holds epoch %d: select a higher epoch number", member.Name, slices.Max(known))
		}
	}
	return nil
}

func (o *Observer) newWatch(plan Plan) (*Watch, error) {
	now := time.Now()
	start := now.Add(plan.LeadTime + time.Millisecond).Truncate(time.Millisecond)
	deadline := start.Add(plan.CeremonyTimeout)
	epochStart := deadline.Add(time.Second - 1).Truncate(time.Second)
	draft := chain.Announcement{Epoch: plan.Epoch, CeremonyStart: start, CeremonyDeadline: deadline, EpochStart: epochStart, BeaconPeriod: plan.BeaconPeriod}
	if plan.BeaconPeriod != 0 {
		plan.Protocol.ProtocolVersion = cmp.Or(plan.Protocol.ProtocolVersion, chain.ProtocolVersion2)
	}
	announcement, err := plan.Protocol.CompleteAnnouncement(draft, plan.Members, plan.Weights, start.Add(-plan.LeadTime))
	if err != nil {
		return nil, err
	}
	return &Watch{
		Announcement: announcement, Members: plan.Members, observer: o, announcedAt: now,
		views: map[chain.ValidatorID]MemberView{}, meshTimes: map[chain.ValidatorID]time.Time{},
	}, nil
}

// announceToNonMembers spreads the announcements over the second half of leadTime, so that on a shared
// machine they compete with neither the members' first dials nor the ceremony.
func (w *Watch) announceToNonMembers(ctx context.Context, nodes []manifest.Node, leadTime time.Duration) {
	_ = ForEach(nodes, func(index int, node manifest.Node) error {
		delay := leadTime/2 + leadTime/2/time.Duration(len(nodes))*time.Duration(index)
		for ; Sleep(ctx, delay) == nil; delay = w.observer.PollInterval {
			if _, err := w.observer.Connect(node).AnnounceEpoch(ctx, w.Announcement); err == nil {
				break
			}
		}
		return ctx.Err()
	})
}

// waitForOutcome waits until no member of required can be expected to change its state. It returns the
// members that did not exceed plan.UnreachableTimeout.
func (w *Watch) waitForOutcome(ctx context.Context, required []manifest.Node, plan Plan) ([]manifest.Node, error) {
	calledAt := time.Now()
	certificateDeadline := findLatest(calledAt, w.Announcement.CeremonyDeadline).Add(history.GossipTimeLimit)
	shareDeadline := certificateDeadline.Add(plan.CeremonyTimeout + 2*w.observer.PollInterval)
	isPending := func(member manifest.Node) bool {
		view := w.GetView(member)
		switch view.Epoch.State {
		case api.StateSucceeded, api.StateFailed:
			return view.requestedAt.Before(calledAt) || !view.isReachable
		case api.StateTimedOut:
			// Only a majority can assemble a certificate.
			return plan.Weights.SumWeights(required) >= w.Announcement.Majority() && view.requestedAt.Before(certificateDeadline)
		default:
			return true
		}
	}
	for slices.ContainsFunc(required, isPending) {
		if time.Now().After(shareDeadline) {
			return required, w.WaitForStates(ctx, required, shareDeadline, api.StateSucceeded, api.StateFailed, api.StateTimedOut)
		}
		if err := Sleep(ctx, viewCheckInterval); err != nil {
			return required, err
		}
		if plan.UnreachableTimeout > 0 && w.hasCertificate() {
			required = w.removeUnreachable(required, plan.UnreachableTimeout)
		}
	}
	return required, nil
}

func (w *Watch) removeUnreachable(members []manifest.Node, timeout time.Duration) []manifest.Node {
	return slices.DeleteFunc(slices.Clone(members), func(member manifest.Node) bool {
		view := w.GetView(member)
		if view.isReachable || time.Since(findLatest(view.requestedAt, w.announcedAt)) < timeout+w.observer.PollInterval {
			return false
		}
		w.observer.Progress.Printf("epoch %d: %s on %s has not replied for %s, and counts as down", w.Announcement.Epoch, member.Name, member.Host, timeout)
		return true
	})
}

func (w *Watch) hasCertificate() bool {
	return slices.ContainsFunc(w.Members, func(member manifest.Node) bool { return isCertifiedState(w.GetView(member).Epoch.State) })
}

func isCertifiedState(state api.State) bool {
	return state == api.StateSucceeded || state == api.StateCertified || state == api.StateFailed
}

// countInformed waits until the reachable ones of nonMembers hold the certificate, and returns how many do.
func (w *Watch) countInformed(ctx context.Context, nonMembers []manifest.Node) int {
	var informedCount atomic.Int64
	err := w.observer.WaitForEach(ctx, nonMembers, time.Now().Add(history.GossipTimeLimit), func(node manifest.Node) error {
		epoch, err := w.observer.Connect(node).GetEpoch(ctx, w.Announcement.Epoch)
		switch {
		case isUnreachable(err):
		case err != nil:
			return err
		case !isCertifiedState(epoch.State):
			return fmt.Errorf("state %q", epoch.State)
		default:
			informedCount.Add(1)
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		w.observer.Progress.Printf("epoch %d: warning: no certificate after %s on %v", w.Announcement.Epoch, history.GossipTimeLimit, err)
	}
	return int(informedCount.Load())
}
