package tuvara

import (
	"fmt"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

func TestMissingMembersAreReportedOnlyWhenFinal(t *testing.T) {
	members := []api.MemberProgress{{Dealt: true}, {Dealt: true}, {}, {}}
	for _, test := range []struct {
		isRecorded, isArchived, isCancelled bool
		expectedCount                       int
	}{{}, {isArchived: true}, {isCancelled: true}, {false, true, true, 2}, {true, false, false, 2}} {
		view := epochs.View{Announcement: &chain.Announcement{}}
		view.IsCancelled = test.isCancelled
		view.Status.State = api.StateFailed
		view.Status.Members = members
		view.Status.ProgressAfterAbort = members
		view.Status.IsArchived = test.isArchived
		if test.isRecorded {
			view.Status.ProgressAtEnd = members
		}
		if count := len(convertView(view).Missing); count != test.expectedCount {
			t.Errorf("%+v: missing has %d members", test, count)
		}
	}
}

// An epoch that retires by the clock causes no event, but gets its missing members.
func TestSummaryOfUnexplainedFailureIsNotCached(t *testing.T) {
	var cache summaryCache
	epoch := api.Epoch{State: api.StateFailed, Phase: api.PhaseDone, Members: []api.MemberProgress{{Dealt: true}}}
	for _, reason := range []string{"aborted", "aborted; missing: 1"} {
		epoch.Reason = reason
		summary, err := cache.getSummary(summaryKey{}, func(uint64) (api.Epoch, error) { return epoch, nil })
		if err != nil || summary.Reason != reason {
			t.Errorf("the reason is %q with error %v, expected %q", summary.Reason, err, reason)
		}
	}
}

// The first member has stopped after its dealing, and then received the failure certificate of the next two.
func TestRetiredFailureNamesNoMemberThatAborted(t *testing.T) {
	view := epochs.View{Announcement: &chain.Announcement{}, IsRetiredFailure: true}
	view.Status.State = api.StateFailed
	view.Status.Members = []api.MemberProgress{{Dealt: true}, {Aborted: true}, {Aborted: true}, {}}
	if count := len(convertView(view).Missing); count > 1 {
		t.Errorf("missing has %d members, expected at most the last", count)
	}
}

// checkUpgradedView gives view the state of a member that ran throughout under a release without ProgressAtEnd.
func checkUpgradedView(view epochs.View, hasAborted bool) error {
	view.Announcement = &chain.Announcement{}
	view.Status.State = api.StateFailed
	view.Status.IsArchived = true
	view.Status.Members = []api.MemberProgress{{Dealt: true, Aborted: hasAborted}, {Dealt: true}, {}, {}}
	if hasAborted {
		view.Status.ProgressAfterAbort = view.Status.Members
	}
	if count := len(convertView(view).Missing); count != 2 {
		return fmt.Errorf("missing has %d members, expected 2", count)
	}
	return nil
}

func TestUpgradeKeepsMissingMembersOfRetiredFailure(t *testing.T) {
	require.NoError(t, checkUpgradedView(epochs.View{IsRetiredFailure: true}, true))
}

func TestUpgradeKeepsMissingMembersOfEpochCancelledBeforeAbort(t *testing.T) {
	var view epochs.View
	view.IsCancelled = true
	require.NoError(t, checkUpgradedView(view, true))
	require.KnownBug(t, "operator-19", checkUpgradedView(view, false))
}
