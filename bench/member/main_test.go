package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

func buildBinary(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "tuvara")
	if output, err := exec.Command("go", "build", "-C", "../..", "-o", binary, "./cmd/tuvara").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, output)
	}
	return binary
}

func TestMemberServesReceivedAndCollectedRounds(t *testing.T) {
	t.Parallel()
	_, handover, err := measureMember(buildBinary(t), options{memberCount: 31, protocolVersion: chain.ProtocolVersion3, blockInterval: 100 * time.Millisecond})
	if err != nil || !strings.Contains(handover.details, "collected") || !strings.Contains(handover.details, "received") {
		t.Errorf("error is %v and the delays are %q, expected both kinds of rounds", err, handover.details)
	}
}

func TestMemberGetsBothKeysAmongScriptedPeers(t *testing.T) {
	t.Parallel()
	const memberCount = 31
	first, handover, err := measureMember(buildBinary(t), options{memberCount: memberCount, silentCount: 2, protocolVersion: chain.ProtocolVersion3})
	if err != nil {
		t.Fatal(err)
	}
	for _, measured := range []cost{first, handover} {
		if len(measured.epoch.Qualified) != memberCount || measured.cpuSeconds <= 0 || measured.peakMemoryBytes == 0 {
			t.Errorf("epoch %d has %s, expected %d dealers, CPU time and memory", measured.epoch.Epoch, measured, memberCount)
		}
	}
}
