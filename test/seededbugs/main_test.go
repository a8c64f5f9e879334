package main

import (
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// After a change to a seeded line, adjust its entry in bugs.go and run the command for that bug.
func TestEveryBugAppliesAndCompiles(t *testing.T) {
	t.Chdir("../..")
	_, err := buildOverlay(t.TempDir(), bugs...)
	require.NoError(t, err)
}
