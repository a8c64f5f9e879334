// Package require holds the assertions that the tests of several packages share. Each one ends its test on failure.
// It imports nothing of this module, so that any package's tests can use it.
package require

// TB is the part of testing.TB that a property test's *rapid.T also has.
type TB interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// NoError fails the test if err is not nil.
func NoError(t TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}
