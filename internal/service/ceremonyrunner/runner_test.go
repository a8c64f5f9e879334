package ceremonyrunner

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestOwnMessageLeavesOnlyAfterSync(t *testing.T) {
	f := newFixture(t)
	runner := f.startRunner(f.loadEpoch(1, time.Second))
	f.flushQueue()
	f.scheduler.RunFor(time.Second)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if messages, err := runner.ListTranscript(ctx); len(f.sentMessages) > 0 || !errors.Is(err, context.Canceled) {
		t.Errorf("before the sync, %d messages were sent and %d exported; expected none", len(f.sentMessages), len(messages))
	}
	f.flushQueue()
	if messages, err := runner.ListTranscript(ctx); len(f.sentMessages) != testMemberCount-1 || len(messages) != 1 {
		t.Errorf("after the sync, %d messages were sent and %d exported (%v); expected the dealing", len(f.sentMessages), len(messages), err)
	}
	if restored := f.loadEpoch(1, 0).GetResult(); restored.Status.DealingHash == (chain.Hash{}) {
		t.Error("the dealing was sent but is not on disk")
	}
}

func TestOutcomeIsVisibleOnlyAfterSync(t *testing.T) {
	f := newFixture(t)
	runner := f.startCeremony(1)
	f.flushQueue()
	runner.HandleCertificate(f.buildFailureCertificate(runner))
	for _, expected := range []api.State{api.StateRunning, api.StateFailed} {
		status, _ := runner.GetStatus()
		if result, published := runner.GetResult(), f.published[len(f.published)-1]; status.State != expected || result.Status.State != expected || published != result {
			t.Errorf("status is %s, result %s and publication %s; expected %s", status.State, result.Status.State, published.Status.State, expected)
		}
		if !status.Members[1].Aborted {
			t.Errorf("in state %s the status lacks the abort of member 2", expected)
		}
		f.flushQueue()
	}
}

func TestTimedOutEpochIsNotRunningWhileItsCertificateIsStored(t *testing.T) {
	for name, start := range map[string]func(*fixture) *Runner{
		"loaded after the deadline": func(f *fixture) *Runner { return f.startRunner(f.loadEpoch(1, -2*time.Hour)) },
		"disk stalled at the deadline": func(f *fixture) *Runner {
			runner := f.startCeremony(1)
			f.scheduler.RunFor(time.Hour)
			return runner
		},
	} {
		f := newFixture(t)
		runner := start(f)
		before, _ := runner.GetStatus()
		runner.HandleCertificate(f.buildFailureCertificate(runner))
		if status, _ := runner.GetStatus(); before.State != api.StateTimedOut || status.State != before.State || status.Phase != api.PhaseDone {
			t.Errorf("%s: state is %s, and then %s in phase %s; expected timed_out and done", name, before.State, status.State, status.Phase)
		}
	}
}

func TestProgressAtEndIsVisibleOnlyAfterSync(t *testing.T) {
	f := newFixture(t)
	runner := f.startRunner(f.loadEpoch(1, -2*time.Hour))
	f.flushQueue()
	f.scheduler.RunFor(time.Minute)
	if status, _ := runner.GetStatus(); status.ProgressAtEnd != nil {
		t.Errorf("before the sync the progress at the end is %+v, expected nil", status.ProgressAtEnd)
	}
	f.flushQueue()
	status, _ := runner.GetStatus()
	published, restored := f.published[len(f.published)-1].Status.ProgressAtEnd, f.loadEpoch(1, -2*time.Hour-time.Minute).GetResult().Status.ProgressAtEnd
	if status.ProgressAtEnd == nil || !slices.Equal(published, status.ProgressAtEnd) || !slices.Equal(restored, published) {
		t.Errorf("the status has %+v, the publication %+v and the disk %+v; expected equal lists", status.ProgressAtEnd, published, restored)
	}
}

func TestLoadedRunnerHasNoSideEffect(t *testing.T) {
	f := newFixture(t)
	runner := f.loadEpoch(1, time.Second)
	f.scheduler.RunFor(time.Minute)
	f.deliverDealing(runner, 2)
	runner.GetStatus()
	if _, err := runner.ListEvidence(t.Context()); err != nil || f.queue.HasWork() || len(f.startedJobs) > 0 {
		t.Errorf("error is %v, HasWork %v and the job count %d; expected nil, false and 0", err, f.queue.HasWork(), len(f.startedJobs))
	}
}

func TestPhaseFollowsStandbyAndStartTime(t *testing.T) {
	leaveStandby := func(f *fixture) {
		f.SetStandby(true)
		f.scheduler.RunFor(time.Minute)
		f.SetStandby(false)
	}
	cases := map[string]struct {
		start    func(*fixture) *Runner
		expected api.Phase
	}{
		"standby_before_start": {func(f *fixture) *Runner {
			f.SetStandby(true)
			return f.startCeremony(1)
		}, api.PhaseStandby},
		"standby_after_start": {func(f *fixture) *Runner {
			defer f.SetStandby(true)
			return f.startRunner(f.loadEpoch(1, time.Second))
		}, api.PhaseStandby},
		"late_process": {func(f *fixture) *Runner { return f.startRunner(f.loadEpoch(1, -time.Second)) }, api.PhaseCatchingUp},
		"late_announcement": {func(f *fixture) *Runner {
			f.scheduler.RunFor(time.Minute)
			return f.startRunner(f.loadEpoch(1, -time.Second))
		}, api.PhaseDealing},
		"standby_ends_before_load": {func(f *fixture) *Runner {
			leaveStandby(f)
			return f.startRunner(f.loadEpoch(1, -time.Second))
		}, api.PhaseCatchingUp},
		"standby_ends_between_load_and_start": {func(f *fixture) *Runner {
			runner := f.loadEpoch(1, time.Second)
			leaveStandby(f)
			return f.startRunner(runner)
		}, api.PhaseCatchingUp},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			runner := test.start(f)
			f.scheduler.RunFor(time.Second)
			f.flushQueue()
			status, _ := runner.GetStatus()
			phase, hasDealt := status.Phase, status.DealingHash != chain.Hash{}
			if phase != test.expected || hasDealt == (phase == api.PhaseStandby) {
				t.Errorf("phase is %s and hasDealt %v, expected %s and a dealing unless in standby", phase, hasDealt, test.expected)
			}
		})
	}
}

func TestInvalidFrameIsCharged(t *testing.T) {
	f := newFixture(t)
	f.deliverFrame(f.startCeremony(1), 2, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Batch{Batch: &wire.MessageBatch{Messages: []byte{1}}}})
	if cost := f.charges[f.keys[1].ID()]; cost < invalidFrameCost || f.CountInvalidFrames() != 1 {
		t.Errorf("%d invalid frames cost %v, expected 1 and at least %v", f.CountInvalidFrames(), cost, invalidFrameCost)
	}
}

func (f *fixture) requestOwnDealing(runner *Runner) {
	status, _ := runner.GetStatus()
	request := &wire.FetchRequest{Id: 1, Hashes: status.DealingHash[:]}
	f.deliverFrame(runner, 2, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_FetchRequest{FetchRequest: request}})
}

func TestBackloggedPeerGetsNoReply(t *testing.T) {
	f := newFixture(t)
	runner := f.startCeremony(1)
	f.flushQueue()
	for expectedCount, isBacklogged := range []bool{true, false} {
		f.sentMessages, f.isBacklogged = nil, isBacklogged
		if f.requestOwnDealing(runner); len(f.sentMessages) != expectedCount {
			t.Errorf("with isBacklogged %v, %d messages were sent, expected %d", isBacklogged, len(f.sentMessages), expectedCount)
		}
	}
}

func TestRepliesDuringStalledCommitAreBounded(t *testing.T) {
	f := newFixture(t)
	runner := f.startCeremony(1)
	for range 5000 {
		f.requestOwnDealing(runner)
	}
	f.flushQueue()
	if size := len(f.sentMessages) * len(f.sentMessages[0].Body); size > maxUnsentBytes || size < maxUnsentBytes/2 || runner.isBacklogged(2) {
		t.Errorf("%d bytes of dealings waited for the commit, expected nearly %d and no backlog afterwards", size, maxUnsentBytes)
	}
}

func TestResultIsStoredAfterLazyDelay(t *testing.T) {
	f := newFixture(t)
	f.startCeremony(1)
	f.flushQueue()
	f.finishJob()
	finishedAt := f.scheduler.Now()
	f.scheduler.RunUntil(finishedAt.Add(time.Minute), func() bool {
		f.flushQueue()
		return f.loadEpoch(1, finishedAt.Sub(f.scheduler.Now())).GetResult().Status.VerifiedCount == 1
	})
	if delay, expected := f.scheduler.Now().Sub(finishedAt), lazyDelay; delay != expected {
		t.Errorf("the result was on disk after %v, expected %v", delay, expected)
	}
}

func TestStopAndCancelEndTheBurn(t *testing.T) {
	for _, end := range []func(*Runner){(*Runner).Stop, (*Runner).Cancel} {
		f := newFixture(t)
		ended, _ := f.startCeremony(1), f.startCeremony(2)
		end(ended)
		if !f.startedJobs[0].isCancelled {
			t.Error("the job of the ended ceremony still runs")
		}
		if f.startedJobs[0].finish(ceremony.VerifyResult{}, context.Canceled); len(f.startedJobs) != 2 {
			t.Errorf("%d jobs have started, expected the second ceremony to get the worker", len(f.startedJobs))
		}
	}
}

func TestEarlierDeadlineKeepsWorkerAndDelaysProjection(t *testing.T) {
	f := newFixture(t)
	first, second := f.startCeremony(2), f.startCeremony(1)
	for index, runner := range []*Runner{first, second} {
		expected := f.scheduler.Now().Add(f.ProjectDuration((index + 1) * testMemberCount))
		if _, projected := runner.GetStatus(); !projected.Equal(expected) {
			t.Errorf("ceremony %d is projected to finish at %v, expected %v", index, projected, expected)
		}
	}
	expected := f.deliverDealing(first, 2)
	if next := f.finishJob(); next.DealingHash != expected || next.backlog.JobCount != 2*testMemberCount-1 {
		t.Errorf("the next job is %s with a backlog of %d, expected %s and %d", next.DealingHash, next.backlog.JobCount, expected, 2*testMemberCount-1)
	}
	if status, _ := second.GetStatus(); f.finishJob().DealingHash != status.DealingHash {
		t.Error("the second ceremony did not get the worker although the first has no job")
	}
}

// The ceremony of one hour has run for a minute, which leaves 29 of the 30 minutes that the burns may take.
func TestBacklogFollowsCorrectedClock(t *testing.T) {
	for _, clockError := range []time.Duration{0, 2 * time.Hour} {
		f := newFixture(t)
		f.clockOffset = -clockError
		runner := f.startRunner(f.loadEpoch(1, -time.Minute-clockError))
		f.scheduler.RunFor(time.Second)
		for dealer := 2; dealer <= testMemberCount; dealer++ {
			f.deliverDealing(runner, dealer)
		}
		expected := pacer.Backlog{JobCount: testMemberCount - 1, FinishWithin: 29*time.Minute - time.Second}
		if backlog := f.finishJob().backlog; backlog != expected {
			t.Errorf("with a clock error of %v the backlog is %+v, expected %+v", clockError, backlog, expected)
		}
	}
}

func TestFrameOfAnotherReleaseCostsNothing(t *testing.T) {
	f := newFixture(t)
	runner := f.startCeremony(1)
	for _, fieldNumber := range []protowire.Number{8, 9} {
		var frame wire.CeremonyFrame
		require.NoError(t, wire.Unmarshal(protowire.AppendBytes(protowire.AppendTag(nil, fieldNumber, protowire.BytesType), []byte{0x10, 2}), &frame))
		f.deliverFrame(runner, 2, &frame)
	}
	if cost := f.charges[f.keys[1].ID()]; cost != 0 || f.CountInvalidFrames() != 0 {
		t.Errorf("a clock query and a reading cost %v, and %d are invalid; expected 0 and 0", cost, f.CountInvalidFrames())
	}
}

func TestIsVotingOnlyWhileCeremonyRuns(t *testing.T) {
	f := newFixture(t)
	runner := f.startRunner(f.loadEpoch(1, time.Second))
	for _, step := range []struct {
		name     string
		apply    func()
		expected bool
	}{
		{"before ceremony_start", func() {}, false},
		{"after ceremony_start", func() { f.scheduler.RunFor(time.Second) }, true},
		{"in standby", func() { f.SetStandby(true) }, true},
		{"after standby", func() { f.SetStandby(false) }, true},
		{"after Stop", runner.Stop, false},
	} {
		if step.apply(); f.IsVoting() != step.expected {
			t.Errorf("%s: IsVoting is %t", step.name, !step.expected)
		}
	}
}

func TestRestartPublishesCatchingUp(t *testing.T) {
	f := newFixture(t)
	runner := f.startCeremony(1)
	f.deliverDealing(runner, 2)
	f.scheduler.RunFor(time.Second)
	f.flushQueue()
	runner.Stop()
	f.published = nil
	restarted, err := f.Load(runner.announcement, false)
	require.NoError(t, err)
	f.startRunner(restarted)
	if f.flushQueue(); len(f.published) != 1 || f.published[0].Status.Phase != api.PhaseCatchingUp {
		t.Errorf("the runner published %d results, expected one in phase catching_up", len(f.published))
	}
}
