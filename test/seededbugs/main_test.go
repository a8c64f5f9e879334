package main

import (
	"os/exec"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// After a change to a seeded line or to its test, adjust the entry in bugs.go and run the command for that bug.
func TestEveryBugAppliesAndNamesATest(t *testing.T) {
	t.Chdir("../..")
	_, err := writeOverlay(t.TempDir(), bugs...)
	require.NoError(t, err)
	for _, seeded := range bugs {
		_, err := resolveDetector(seeded.detector)
		require.NoError(t, err)
	}
}

func TestEveryBugCompiles(t *testing.T) {
	require.E2E(t)
	t.Chdir("../..")
	overlayFlag, err := writeOverlay(t.TempDir(), bugs...)
	require.NoError(t, err)
	output, err := exec.CommandContext(t.Context(), "go", "build", overlayFlag, ".").CombinedOutput()
	if err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
}
