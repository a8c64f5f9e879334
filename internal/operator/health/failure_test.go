package health

import (
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

func TestFailureNamesTheMembersThatStoppedIt(t *testing.T) {
	// A word holds the initials of a member's messages at the end: dealing, report and confirmation. "n" means that it was present.
	for _, test := range []struct{ members, expectedMissing, expectedText string }{
		{"dn dn - -", "34", "dealings of 2 of 4 members, and 3 are required; missing: 33"},
		{"dn dn d d", "34", "reports of 0 of 4"},
		{"dn dn drn drn", "12", "reports of 2 of 4"},
		{"dn dn dn dn", "", "reports of 0 of 4"},
		{"drn dr dr drn", "23", "confirmations of 0 of 4"},
		{"drc dr drn drc", "23", "confirmations of 2 of 4"},
		{"n n - -", "", ""},
		{"", "", ""},
	} {
		epoch := api.Epoch{State: api.StateFailed, MemberCount: 4, Members: parseProgress("dn - - -")}
		ExplainFailure(&epoch, parseProgress(test.members))
		var missing []byte
		for _, id := range epoch.Missing {
			missing = append(missing, id[0])
		}
		if string(missing) != test.expectedMissing || !strings.Contains(epoch.Reason, test.expectedText) {
			t.Errorf("%+v: missing is %q, and the reason %q", test, missing, epoch.Reason)
		}
	}
}

func parseProgress(text string) (members []api.MemberProgress) {
	for index, word := range strings.Fields(text) {
		members = append(members, api.MemberProgress{
			ID: chain.ValidatorID{'1' + byte(index)}, Dealt: strings.Contains(word, "d"), Reported: strings.Contains(word, "r"),
			Confirmed: strings.Contains(word, "c"), Connected: strings.Contains(word, "n"),
		})
	}
	return members
}
