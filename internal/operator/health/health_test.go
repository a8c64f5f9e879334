package health

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

func newHealthyFacts() *Facts {
	return &Facts{
		ReadinessFacts: ReadinessFacts{IsAdmitted: true, Disk: Disk{FreeBytes: 10 << 30}},
		Now:            timing.Instant{Wall: time.Unix(1_800_000_000, 0)}, Network: &chain.Network{ChainID: "test"},
		ValidatorCount: 10, GossipPeerCount: 8, Reachability: Reachability{Addresses: []string{"node:1"}, AskedCount: 3, ReachedCount: 3},
		Host: Host{Cores: 1, MemoryBytes: 1 << 30, DescriptorCount: 1024},
		Load: Load{DealingCount: 150, Duration: 375 * time.Second, Timeout: 30 * time.Minute},
	}
}

func expectCodesAfter(t *testing.T, tracker *Tracker, facts *Facts, duration time.Duration, expected ...api.ConditionCode) {
	t.Helper()
	tracker.EvaluateFacts(facts)
	facts.Now.Monotonic += duration
	var codes []api.ConditionCode
	conditions, _ := tracker.EvaluateFacts(facts)
	for _, condition := range conditions {
		codes = append(codes, condition.Code)
	}
	if !slices.Equal(codes, expected) {
		t.Errorf("codes at %s are %q, expected %q", facts.Now.Monotonic, codes, expected)
	}
}

func TestEveryRuleFollowsItsCausesAndIsDocumented(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/operate/monitoring.md")
	require.NoError(t, err)
	for index, rule := range rules {
		for _, cause := range rule.causes {
			if !slices.Contains(ListCodes()[:index], cause) {
				t.Errorf("%s precedes its cause %s", rule.code, cause)
			}
		}
		if row := fmt.Sprintf("| `%s` | %s | %d s |", rule.code, rule.severity, rule.delay/time.Second); !strings.Contains(string(manual), row) {
			t.Errorf("docs/operate/monitoring.md lacks the row %s", row)
		}
	}
}

func TestCauseHidesItsSymptomUntilThatHadTimeToClear(t *testing.T) {
	tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
	facts.Active = &api.Epoch{}
	facts.Beacons = []beacon.Status{{Period: time.Second}}
	expectCodesAfter(t, tracker, facts, time.Second)
	facts.Now.Wall = facts.Now.Wall.Add(time.Hour)
	expectCodesAfter(t, tracker, facts, time.Second)
	expectCodesAfter(t, tracker, facts, time.Minute, api.ConditionBeaconStalled)
	facts.RunningCommitTime = time.Minute
	expectCodesAfter(t, tracker, facts, time.Minute, api.ConditionDiskStalled)
	facts.RunningCommitTime = 0
	expectCodesAfter(t, tracker, facts, time.Second)
	expectCodesAfter(t, tracker, facts, time.Minute, api.ConditionBeaconStalled)
	facts.Beacons = nil
	expectCodesAfter(t, tracker, facts, 0)
}

func TestListedStallOutlastsTheLastGossipPeer(t *testing.T) {
	for _, isListedFirst := range []bool{true, false} {
		tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
		facts.Beacons = []beacon.Status{{IsChainPaced: true, MissingFor: minRoundDelay}}
		expected := []api.ConditionCode{api.ConditionNoGossipPeers}
		if isListedFirst {
			expectCodesAfter(t, tracker, facts, time.Minute, api.ConditionBeaconStalled)
			expected = append(expected, api.ConditionBeaconStalled)
		}
		facts.GossipPeerCount = 0
		expectCodesAfter(t, tracker, facts, time.Minute, expected...)
	}
}

func TestThresholdIsAtRiskWithinItsMargin(t *testing.T) {
	for name, test := range map[string]struct {
		members     *committee.Committee
		signerCount int
		isExpected  bool
	}{
		"one more than t of 7":     {committee.NewEqual(7, 3), 4, false},
		"exactly t of 7":           {committee.NewEqual(7, 3), 3, true},
		"a tenth more than t":      {committee.NewEqual(150, 52), 57, false},
		"less than a tenth":        {committee.NewEqual(150, 52), 56, true},
		"all members are needed":   {committee.NewEqual(4, 4), 4, false},
		"a heavy signer is needed": {committee.New([]committee.Weight{3, 1, 1, 1, 1, 1, 1, 1}, 4), 4, true},
	} {
		facts := newHealthyFacts()
		facts.Active = &api.Epoch{Members: make([]api.MemberProgress, test.members.CountMembers())}
		facts.ActiveCommittee = test.members
		facts.Signers = test.members.SelectMembers(func(member int) bool { return member <= test.signerCount })
		if found := detectThresholdAtRisk(facts); (found.message != "") != test.isExpected {
			t.Errorf("%s: the finding is %q, expected one: %t", name, found.message, test.isExpected)
		}
	}
}

func TestEveryRuleHasAnAlertOfItsSeverity(t *testing.T) {
	alerts, err := os.ReadFile("../../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	for _, rule := range rules {
		if pattern := fmt.Sprintf(`tuvara_health_condition{code=%q}.*\s+labels: {severity: %s}`, rule.code, rule.severity); !regexp.MustCompile(pattern).Match(alerts) {
			t.Errorf("alerts.yml does not match %s", pattern)
		}
	}
}

func TestConditionIsPendingDuringItsDelayWithoutItsSymptoms(t *testing.T) {
	tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
	members := []api.MemberProgress{{Connected: true}, {Connected: true}, {Problem: api.ProblemUnreachable}, {Problem: api.ProblemUnreachable}}
	facts.Announced = []api.Epoch{{State: api.StateRunning, ShareIndex: 1, MemberCount: 4, Members: members}}
	conditions, pending := tracker.EvaluateFacts(facts)
	if len(conditions) != 0 || len(pending) != 1 || pending[0].Code != api.ConditionQuorumUnreachable {
		t.Errorf("conditions are %+v and %+v are pending, expected only a pending quorum_unreachable", conditions, pending)
	}
	expectCodesAfter(t, tracker, facts, time.Minute, api.ConditionQuorumUnreachable)
}

func TestPortThatIsClosedOnPurposeIsNoCondition(t *testing.T) {
	tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
	facts.Reachability = Reachability{Addresses: []string{"sentry.test:7400"}, FailureCount: minProbeFailures}
	expectCodesAfter(t, tracker, facts, time.Minute, api.ConditionAddressUnreachable)
	facts.NoInbound = true
	expectCodesAfter(t, tracker, facts, time.Minute)
}

func TestShareOfAComingEpochIsMissingUnlessItIsBeingVerified(t *testing.T) {
	tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
	facts.Announced = []api.Epoch{{State: api.StateCertified}, {State: api.StateCertified, ShareIndex: 1, Phase: api.PhaseVerifying}}
	expectCodesAfter(t, tracker, facts, time.Hour)
	facts.Announced[1].Phase = api.PhaseCatchingUp
	expectCodesAfter(t, tracker, facts, time.Minute, api.ConditionShareMissing)
}

func TestSlowerMemberOfActiveEpochMissesShareOnlyAfterDeadline(t *testing.T) {
	facts := newHealthyFacts()
	facts.Active = &api.Epoch{State: api.StateCertified, ShareIndex: 1, Phase: api.PhaseVerifying}
	for timeLeft, isExpected := range map[time.Duration]bool{time.Second: false, 0: true} {
		facts.Active.CeremonyDeadline = facts.Now.Wall.Add(timeLeft)
		if found := detectMissingShare(facts); (found.message != "") != isExpected {
			t.Errorf("finding %v before the deadline is %q, expected one: %t", timeLeft, found.message, isExpected)
		}
	}
}

func TestMissingReleasedRoundStallsARecentEpochOnly(t *testing.T) {
	for number, expected := range []api.ConditionCode{api.ConditionRoundsMissing, api.ConditionBeaconStalled, api.ConditionBeaconStalled, api.ConditionBeaconStalled} {
		tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
		for index := range uint64(4) {
			facts.Plan.Epochs = append(facts.Plan.Epochs, handover.PlannedEpoch{Epoch: handover.Epoch{Number: index, Outcome: chain.OutcomeSuccess}, HasStarted: index <= 2})
		}
		facts.Beacons = []beacon.Status{{Epoch: uint64(number), IsChainPaced: true}}
		expectCodesAfter(t, tracker, facts, time.Hour)
		facts.Beacons[0].MissingCount = 1
		facts.Beacons[0].MissingFor = 14 * time.Second
		expectCodesAfter(t, tracker, facts, 11*time.Second)
		facts.Beacons[0].MissingFor = 15 * time.Second
		var delay time.Duration
		if expected == api.ConditionRoundsMissing {
			delay = 30 * time.Second
		}
		expectCodesAfter(t, tracker, facts, delay, expected)
	}
}

func TestHandoverIsMissingOnlyAfterItsFirstAttempts(t *testing.T) {
	tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
	facts.MissingHandovers = []attestation.MissingHandover{{PreviousEpoch: 1, Epoch: 2, Duration: 14 * time.Second}}
	expectCodesAfter(t, tracker, facts, time.Hour)
	facts.MissingHandovers[0].Duration = 15 * time.Second
	expectCodesAfter(t, tracker, facts, 30*time.Second, api.ConditionHandoverMissing)
}

func TestFailedEpochCountsUntilItIsCancelledOrALaterOneIsActive(t *testing.T) {
	tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
	failed := handover.Epoch{Number: 1, Start: facts.Now.Wall.Add(-time.Hour), Outcome: chain.OutcomeFailure}
	retry := handover.Epoch{Number: 2, Start: facts.Now.Wall.Add(time.Hour), Outcome: chain.OutcomeSuccess}
	facts.Plan = handover.ComputePlan([]handover.Epoch{failed, retry}, facts.Now.Wall, 28)
	expectCodesAfter(t, tracker, facts, 0, api.ConditionEpochWithoutKey)
	facts.Plan = handover.ComputePlan([]handover.Epoch{failed, retry}, retry.Start, 28)
	expectCodesAfter(t, tracker, facts, time.Minute)
	failed.IsCancelled = true
	facts.Plan = handover.ComputePlan([]handover.Epoch{failed}, facts.Now.Wall, 28)
	expectCodesAfter(t, tracker, facts, time.Minute)
}

func TestOnlyAWitnessedTimeoutSkipsTheDelay(t *testing.T) {
	tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
	deadline := facts.Now.Wall.Add(-time.Second)
	facts.Plan = handover.ComputePlan([]handover.Epoch{{CeremonyDeadline: deadline, Start: deadline}}, facts.Now.Wall, 28)
	facts.Announced = []api.Epoch{{State: api.StateTimedOut, CeremonyDeadline: deadline, Timeline: []api.PhaseChange{{At: facts.Now.Wall}}}}
	expectCodesAfter(t, tracker, facts, time.Second)
	facts.Announced[0].Timeline[0].At = deadline.Add(-time.Second)
	expectCodesAfter(t, tracker, facts, time.Second)
	facts.Announced[0].Timeline[0].At = deadline.Add(-time.Minute)
	expectCodesAfter(t, tracker, facts, 0, api.ConditionEpochWithoutKey)
}

func TestDiagnose(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "key")
	for _, test := range []struct {
		edit               func(*Facts)
		expectedResult     api.CheckResult
		name, expectedText string
	}{
		{func(*Facts) {}, api.CheckPassed, "reachability", "3 of 3"},
		{func(f *Facts) { f.IsStandby = true }, api.CheckWarning, "readiness", "Stop the other"},
		{func(f *Facts) { f.IsCatchingUp = true }, api.CheckWarning, "readiness", "catching up"},
		{func(f *Facts) { f.IsAdmitted = false }, api.CheckFailed, "readiness", "Register"},
		{func(*Facts) { _ = os.Chmod(keyPath, 0o640) }, api.CheckWarning, "key_file", "chmod"},
		{func(*Facts) { _ = os.Chmod(keyPath, 0o660) }, api.CheckFailed, "key_file", "chmod"},
		{func(*Facts) { _ = os.Remove(keyPath) }, api.CheckFailed, "key_file", "backup"},
		{func(f *Facts) { f.Disk.FreeBytes = 1 << 29 }, api.CheckWarning, "disk_space", "0.50 GiB"},
		{func(f *Facts) { f.Disk.FreeBytes = 1 << 20 }, api.CheckFailed, "disk_space", "Free disk space"},
		{func(f *Facts) { f.Disk = *ExamineDisk(keyPath+"-missing", nil) }, api.CheckFailed, "disk_space", "mounted"},
		{func(f *Facts) { f.ClockSkew = 2 * time.Second }, api.CheckWarning, "clock", "2s"},
		{func(f *Facts) { f.ClockSkew, f.GossipPeerCount = -time.Minute, 1 }, api.CheckFailed, "clock", "timedatectl"},
		{func(f *Facts) { f.Reachability.ReachedCount = 1 }, api.CheckWarning, "reachability", "firewall"},
		{func(f *Facts) { f.Reachability.ReachedCount = 0 }, api.CheckFailed, "reachability", "firewall"},
		{func(f *Facts) { f.GossipPeerCount = 0 }, api.CheckFailed, "reachability", "--seed"},
		{func(f *Facts) { f.GossipPeerCount, f.ForeignChainPeerCount = 0, 1 }, api.CheckFailed, "reachability", "network file"},
		{func(f *Facts) { f.Load.Duration = 20 * time.Minute }, api.CheckWarning, "cpu", "--workers"},
		{func(f *Facts) { f.Load.Duration = 31 * time.Minute }, api.CheckFailed, "cpu", "--workers"},
		{func(f *Facts) { f.WrongKeySource = "the registry" }, api.CheckFailed, "encryption_key_mismatch", "tuvara identity"},
	} {
		require.NoError(t, errors.Join(os.WriteFile(keyPath, nil, 0o600), os.Chmod(keyPath, 0o600)))
		facts := newHealthyFacts()
		test.edit(facts)
		conditions, _ := NewTracker(slog.New(slog.DiscardHandler)).EvaluateFacts(facts)
		checks := Diagnose(*facts, conditions, keyPath)
		if !slices.ContainsFunc(checks, func(check api.Check) bool {
			return check.Name == test.name && check.Result == test.expectedResult && strings.Contains(check.Detail+check.Action, test.expectedText)
		}) {
			t.Errorf("checks are %+v, expected %s %s with %q", checks, test.name, test.expectedResult, test.expectedText)
		}
	}
}

func TestProberRunsOnTriggersAndNeedsTwoFailuresOfTwoPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var triggers ProbeTriggers
		askedCount, reachedCount, probeCount := 3, 1, 0
		prober := NewProber(clock.NewSystem(), func(_ context.Context, peerCount int, _ uint32) (int, int, error) {
			if peerCount > 1 {
				probeCount++
			}
			return askedCount, reachedCount, nil
		})
		expectProbes := func(duration time.Duration, expectedCount int, expectsFailure bool) {
			t.Helper()
			probeCount = 0
			for range duration / time.Second {
				<-time.After(time.Second)
				if prober.UpdateInputs([]string{"node:1"}, triggers); prober.IsProbeDue() {
					require.NoError(t, prober.RunDueProbe(t.Context()))
				}
			}
			if probeCount != expectedCount || (prober.result.FailureCount >= minProbeFailures) != expectsFailure {
				t.Errorf("%d probes with result %+v, expected %d and failure %t", probeCount, prober.result, expectedCount, expectsFailure)
			}
		}
		expectProbes(90*time.Minute, 2, false)
		triggers.NextCeremonyStart = time.Now()
		expectProbes(time.Minute, 1, false)
		askedCount, reachedCount, triggers.TimeoutCount = 1, 0, 1
		expectProbes(time.Minute, 3, false)
		askedCount = 2
		expectProbes(time.Second, 1, false)
		expectProbes(minProbeInterval, 1, true)
		reachedCount = 2
		expectProbes(time.Minute, 1, false)
		reachedCount, triggers.TimeoutCount = 0, 2
		expectProbes(time.Second, 1, true)
	})
}

func TestIsolationHidesAStalledBeacon(t *testing.T) {
	tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
	facts.Active, facts.Beacons = &api.Epoch{}, []beacon.Status{{Period: time.Second}}
	facts.Now.Wall = facts.Now.Wall.Add(time.Hour)
	expectCodesAfter(t, tracker, facts, time.Minute, api.ConditionBeaconStalled)
	facts.IsAdmitted = false
	expectCodesAfter(t, tracker, facts, time.Minute, api.ConditionNotRegistered)
	facts.IsAdmitted, facts.GossipPeerCount = true, 0
	expectCodesAfter(t, tracker, facts, time.Minute, api.ConditionNoGossipPeers)
}

func TestFirewallThatBlocksOnlyNewConnectionsShowsWithinAMinute(t *testing.T) {
	const dialTimeout = 8 * time.Second
	for blockDelay := 10 * time.Minute; blockDelay < 11*time.Minute; blockDelay += time.Second {
		synctest.Test(t, func(t *testing.T) {
			blockedAt := time.Now().Add(blockDelay)
			prober := NewProber(clock.NewSystem(), func(_ context.Context, peerCount int, _ uint32) (int, int, error) {
				if time.Now().Before(blockedAt) {
					<-time.After(100 * time.Millisecond)
					return peerCount, peerCount, nil
				}
				<-time.After(dialTimeout)
				return peerCount, 0, nil
			})
			for prober.UpdateInputs([]string{"node:1"}, ProbeTriggers{}).FailureCount < minProbeFailures {
				if prober.IsProbeDue() {
					require.NoError(t, prober.RunDueProbe(t.Context()))
				}
				<-time.After(TickInterval)
			}
			if elapsed := time.Since(blockedAt); elapsed < 0 || elapsed > time.Minute {
				t.Errorf("the failure showed %s after the block, expected at most 1m0s", elapsed)
			}
		})
	}
}

func TestPeerThatFailsEverySpotCheckCausesNoFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		prober := NewProber(clock.NewSystem(), func(_ context.Context, peerCount int, _ uint32) (int, int, error) {
			return peerCount, peerCount - 1, nil
		})
		for range 100 {
			if result := prober.UpdateInputs([]string{"node:1"}, ProbeTriggers{}); result.FailureCount > 0 {
				t.Fatalf("the result is %+v, expected no failure", result)
			}
			if prober.IsProbeDue() {
				require.NoError(t, prober.RunDueProbe(t.Context()))
			}
			<-time.After(TickInterval)
		}
	})
}

func TestEachAddressIsProbedAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var closedNumber uint32
		prober := NewProber(clock.NewSystem(), func(_ context.Context, peerCount int, addressNumber uint32) (int, int, error) {
			switch {
			case addressNumber == 1: // Most peers lack this address's family.
				return peerCount, peerCount / confirmingPeerCount, nil
			case addressNumber > 0 && addressNumber == closedNumber:
				return peerCount, 0, nil
			}
			return peerCount, peerCount, nil
		})
		addresses := []string{"first:1", "second:1", "third:1"}
		for number, expected := range [][]string{nil, nil, {"second:1"}, {"third:1"}, nil} {
			closedNumber = uint32(number)
			for range 2 * time.Minute / TickInterval {
				if prober.UpdateInputs(addresses, ProbeTriggers{}); prober.IsProbeDue() {
					require.NoError(t, prober.RunDueProbe(t.Context()))
				}
				<-time.After(TickInterval)
			}
			if result := prober.result; result.FailureCount > 0 || !slices.Equal(result.FailedAddresses, expected) {
				t.Errorf("with address %d closed the result is %+v, expected the failed addresses %q", number, result, expected)
			}
		}
	})
}

func TestStandbyIsPendingUntilAnotherProcessAnswers(t *testing.T) {
	tracker, facts := NewTracker(slog.New(slog.DiscardHandler)), newHealthyFacts()
	facts.IsStandby = true
	for _, isUndecided := range []bool{true, true, false} {
		facts.Now, facts.IsUndecided = facts.Now.Add(time.Minute), isUndecided
		conditions, pending := tracker.EvaluateFacts(facts)
		if isListed := findCondition(conditions, api.ConditionStandby) != nil; isListed == isUndecided || FindUnreadyReason(facts.ReadinessFacts) == "" {
			t.Errorf("with IsUndecided %t, the conditions are %+v and the pending ones %+v", isUndecided, conditions, pending)
		}
	}
}
