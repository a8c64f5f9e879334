package observer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

const (
	// viewCheckInterval is the time between two evaluations of the collected replies. It causes no request.
	viewCheckInterval = 50 * time.Millisecond
	// maxAnnounceInterval is the longest time between two attempts to announce to a member.
	maxAnnounceInterval = time.Second
)

// MemberView is the latest reply of one member.
type MemberView struct {
	// Epoch is zero until the first reply.
	Epoch api.Epoch
	// requestedAt is when the request for Epoch was sent.
	requestedAt time.Time
	// succeededAt is when the member stored its success.
	succeededAt time.Time
	// isReachable is false if the latest request failed.
	isReachable bool
}

// Watch follows the members of one announced epoch. It is safe for concurrent use.
type Watch struct {
	Announcement *chain.Announcement
	// Members is in share index order.
	Members []manifest.Node

	observer    *Observer
	announcedAt time.Time
	mutex       sync.Mutex
	views       map[chain.ValidatorID]MemberView
	// meshTimes holds, for each member with a complete mesh, when its last connection opened.
	meshTimes map[chain.ValidatorID]time.Time
}

// GetView returns the latest reply of member.
func (w *Watch) GetView(member manifest.Node) MemberView {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.views[member.ID()]
}

// followMember announces the epoch to member and polls it until ctx ends. It announces again whenever the
// member does not know the epoch, as after the loss of its disk.
func (w *Watch) followMember(ctx context.Context, member manifest.Node) {
	client := w.observer.Connect(member)
	interval := w.observer.PollInterval
	for ctx.Err() == nil {
		if _, err := client.AnnounceEpoch(ctx, w.Announcement); err != nil {
			_ = Sleep(ctx, min(interval, maxAnnounceInterval))
			continue
		}
		// A random first delay spreads the members' polls over the interval.
		for delay := rand.N(interval); Sleep(ctx, delay) == nil; delay = interval {
			if err := w.pollMember(ctx, member); errors.Is(err, api.ErrNotFound) {
				break
			}
		}
	}
}

func (w *Watch) pollMember(ctx context.Context, member manifest.Node) error {
	requestedAt := time.Now()
	epoch, err := w.observer.Connect(member).GetEpoch(ctx, w.Announcement.Epoch)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	view := w.views[member.ID()]
	view.isReachable = err == nil
	if view.isReachable {
		if epoch.State == api.StateSucceeded && view.Epoch.State != api.StateSucceeded {
			view.succeededAt = findDoneTime(epoch)
		}
		view.Epoch, view.requestedAt = epoch, requestedAt
	}
	w.views[member.ID()] = view
	return err
}

// findDoneTime returns when the node stored its final state, or the present time if a restart erased the timeline.
func findDoneTime(epoch api.Epoch) time.Time {
	for _, change := range slices.Backward(epoch.Timeline) {
		if change.Phase == api.PhaseDone {
			return change.At
		}
	}
	return time.Now()
}

// WaitForStates waits until each of members reports one of states, in a reply requested after this call.
// A member fails if it reports another state in a reply requested after deadline, or gives no such reply.
func (w *Watch) WaitForStates(ctx context.Context, members []manifest.Node, deadline time.Time, states ...api.State) error {
	calledAt := time.Now()
	deadline = findLatest(deadline, calledAt)
	err := ForEach(members, func(_ int, member manifest.Node) error {
		for {
			view := w.GetView(member)
			switch {
			case view.requestedAt.After(calledAt) && slices.Contains(states, view.Epoch.State):
				return nil
			case view.requestedAt.After(deadline):
				return fmt.Errorf("state %q, phase %q, reason %q", view.Epoch.State, view.Epoch.Phase, view.Epoch.Reason)
			case time.Since(deadline) > w.observer.PollInterval+2*requestTimeout:
				return errors.New("no reply")
			}
			if err := Sleep(ctx, viewCheckInterval); err != nil {
				return err
			}
		}
	})
	if err != nil {
		return fmt.Errorf("expected a state in %q on %w", states, err)
	}
	return nil
}

func findLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// showProgress updates the status line until ctx ends.
func (w *Watch) showProgress(ctx context.Context) {
	for Sleep(ctx, 2*viewCheckInterval) == nil {
		w.observer.Progress.SetStatus(w.formatStatus())
	}
}

func (w *Watch) formatStatus() string {
	memberCounts := map[string]int{}
	verifiedCount, dealingCount := 0, 0
	for _, member := range w.Members {
		view := w.GetView(member)
		switch {
		case !view.isReachable:
			memberCounts["no reply"]++
			continue
		case view.Epoch.State == api.StateRunning:
			memberCounts[string(view.Epoch.Phase)]++
		default:
			memberCounts[string(view.Epoch.State)]++
		}
		verifiedCount += view.Epoch.VerifiedCount
		dealingCount += view.Epoch.DealingCount
	}
	var groups []string
	for _, label := range slices.Sorted(maps.Keys(memberCounts)) {
		groups = append(groups, fmt.Sprintf("%d %s", memberCounts[label], label))
	}
	return fmt.Sprintf("epoch %d: %d%% of dealings verified; members: %s",
		w.Announcement.Epoch, 100*verifiedCount/max(1, dealingCount), strings.Join(groups, ", "))
}
