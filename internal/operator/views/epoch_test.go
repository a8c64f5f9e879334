package views

import (
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

func TestMissingMembersAreReportedOnlyWhenFinal(t *testing.T) {
	members := []api.MemberProgress{{Dealt: true}, {Dealt: true}, {}, {}}
	for _, test := range []struct {
		isRecorded, isCancelled bool
		expectedCount           int
	}{{}, {isCancelled: true}, {true, true, 2}, {true, false, 2}} {
		view := epochs.View{Announcement: &chain.Announcement{}}
		view.IsCancelled = test.isCancelled
		view.Status.State = api.StateFailed
		view.Status.Members = members
		if test.isRecorded {
			view.Status.ProgressAtEnd = members
		}
		if count := len(ConvertEpoch(view).Missing); count != test.expectedCount {
			t.Errorf("%+v: missing has %d members", test, count)
		}
	}
}

// An epoch that retires by the clock causes no event, but gets its missing members.
func TestSummaryOfUnexplainedFailureIsNotCached(t *testing.T) {
	var cache SummaryCache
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
	view := epochs.View{Announcement: &chain.Announcement{}}
	view.Status.State = api.StateFailed
	view.Status.Members = []api.MemberProgress{{Dealt: true}, {Aborted: true}, {Aborted: true}, {}}
	if count := len(ConvertEpoch(view).Missing); count > 1 {
		t.Errorf("missing has %d members, expected at most the last", count)
	}
}
