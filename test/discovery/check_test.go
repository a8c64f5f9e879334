//go:build e2e

package main

import "testing"

func TestParseOutagesRejectsInvalidIntervals(t *testing.T) {
	for _, arguments := range [][]string{{"10"}, {"a-b"}, {"10-20:pause"}, {"20-10"}, {"10-30", "20-40"}} {
		if outages, err := parseOutages(arguments); err == nil {
			t.Errorf("parseOutages(%q) returned %v, expected an error", arguments, outages)
		}
	}
}
