package main

import (
	"strings"
	"testing"
)

func TestSeatsPrintsCostsAndChances(t *testing.T) {
	arguments := []string{"seats", "--stakes", createFile(t, strings.Repeat("7\r\n", 50)), "--total-weight", "150", "--fraction", "0.25"}
	output := strings.Join(strings.Fields(expectCommand(t, 0, "expected members: 50.0", arguments...)), " ")
	// The chances are the tails of Binomial(50, 0.75) and Binomial(150, 0.25).
	for _, expected := range []string{"f = 49, t = 52", "all 50.0 2m5s 0.50 MB", "threshold 18.0 45s 0.18 MB", "25% 5.7e-07 (0.014) 0 (0.0052)"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output is %q, expected it to contain %q", output, expected)
		}
	}
}

func TestSeatsNamesInvalidInput(t *testing.T) {
	path := createFile(t, "1\n1\n7\n1\n")
	expectCommand(t, 1, "stakes[2] gets weight 70, expected at most f = 33", "seats", "--stakes", path, "--total-weight", "100")
	expectCommand(t, 1, "total weight is 5000", "seats", "--stakes", path, "--total-weight", "5000")
	expectCommand(t, 1, "--fraction is 25", "seats", "--stakes", path, "--total-weight", "100", "--fraction", "25")
	expectCommand(t, 1, `line 2 is "x"`, "seats", "--stakes", createFile(t, "1\nx\n"), "--total-weight", "100")
}
