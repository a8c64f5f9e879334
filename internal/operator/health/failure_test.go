package health

import (
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

func TestFailureNamesTheMembersThatStoppedIt(t *testing.T) {
	// A word holds the initials of a member's messages: dealing, report, confirmation and abort. "n" means that it is connected.
	// The words after a slash are the progress at the end.
	for _, test := range []struct{ members, expectedMissing, expectedText string }{
		{"da da - -", "34", "dealings of 2 of 4 members, and 3 are required; missing: 33"},
		{"da da d d", "34", "reports of 0 of 4"},
		{"da da dra dra", "12", "reports of 2 of 4"},
		{"da da da da", "", "reports of 0 of 4"},
		{"dan da dan dn / dn dn d d", "34", "reports of 0 of 4"},
		{"dan dan dn dn / dn dn - -", "34", "dealings of 2 of 4"},
		{"dan dan dn dn", "34", "reports of 0 of 4"},
		{"d d d d", "", "reports of 0 of 4"},
		{"dra dr dr dra", "23", "confirmations of 0 of 4"},
		{"drc dr dra drc", "23", "confirmations of 2 of 4"},
	} {
		current, atEnd, _ := strings.Cut(test.members, "/")
		epoch := api.Epoch{State: api.StateFailed, MemberCount: 4, Members: parseProgress(current)}
		ExplainFailure(&epoch, parseProgress(atEnd))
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
			Confirmed: strings.Contains(word, "c"), Aborted: strings.Contains(word, "a"), Connected: strings.Contains(word, "n"),
		})
	}
	return members
}
