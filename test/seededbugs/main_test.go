package main

import (
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// After a change to a seeded line, adjust its entry in bugs.go and run the command for that bug.
func TestEveryBugApplies(t *testing.T) {
	t.Chdir("../..")
	_, err := writeOverlay(t.TempDir(), bugs...)
	require.NoError(t, err)
}

func TestEveryBugCompiles(t *testing.T) {
	require.E2E(t)
	t.Chdir("../..")
	_, err := buildOverlay(t.TempDir(), bugs...)
	require.NoError(t, err)
}
