package main

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
)

func TestMemberGetsBothKeysAmongScriptedPeers(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "tuvara")
	if output, err := exec.Command("go", "build", "-C", "../..", "-o", binary, "./cmd/tuvara").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	const memberCount = 31
	first, handover, err := measureMember(binary, options{memberCount: memberCount, silentCount: 2, protocolVersion: chain.ProtocolVersion3})
	if err != nil {
		t.Fatal(err)
	}
	for _, measured := range []cost{first, handover} {
		if len(measured.epoch.Qualified) != memberCount || measured.cpuSeconds <= 0 || measured.peakMemoryBytes == 0 {
			t.Errorf("epoch %d has %s, expected %d dealers, CPU time and memory", measured.epoch.Epoch, measured, memberCount)
		}
	}
}
