package main

import (
	"strings"
	"testing"
)

// measureRun exits on a wrong verdict or share.
func TestRunWithCheatersCompletes(t *testing.T) {
	row := prepareCeremony(10, 20, 5, 10).measureRun(scenario{batchSize: 10, cheaterCount: 3})
	if !strings.HasPrefix(row, "| 10 | 3 |") || strings.Count(row, "|") != 9 {
		t.Fatalf("row is %q, expected 8 columns for a batch of 10 with 3 cheaters", row)
	}
}
