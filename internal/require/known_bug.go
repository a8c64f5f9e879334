package require

import "testing"

// KnownBug marks the check of an open bug as expected to fail. violation is that check's result: the test passes while it
// is not nil, and fails once the bug is fixed, so that the mark is removed. A failed setup must fail the test itself.
func KnownBug(t testing.TB, bugID string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known bug %s did not show: if it is fixed, use NoError and remove it from the README's known issues", bugID)
	}
	t.Logf("expected failure of known bug %s: %v", bugID, violation)
}
