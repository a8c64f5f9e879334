package main

import (
	"regexp"
	"strings"
	"testing"

	"go.uber.org/goleak"
)

func TestExamplePrintsKeyRoundsAndSignature(t *testing.T) {
	defer goleak.VerifyNone(t)
	var output strings.Builder
	err := runExample(t.Context(), &output)
	if expected := regexp.MustCompile(`^group key: \w{96}\n(verified round \d: \w{64}\n){3}verified signature: \w{192}\n$`); err != nil || !expected.MatchString(output.String()) {
		t.Errorf("runExample printed %q and returned %v, expected a match for %s", output.String(), err, expected)
	}
}
