package main

import "testing"

func TestEveryLibraryProducesValidShare(t *testing.T) {
	libraries := []library{{"tuvara", prepareTuvara}, {"kilic", prepareKyberKilic}, {"circl", prepareKyberCircl}}
	if err := compareLibraries(libraries, parameters{memberCount: 7, threshold: 3, shareIndex: 6}, 2); err != nil {
		t.Fatal(err)
	}
}
