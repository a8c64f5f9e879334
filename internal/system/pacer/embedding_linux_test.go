package pacer

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

// An init function of the host can have side effects only through package os,
// which inittrace lists if it is initialized before the child takes over.
func TestChildServesRequestsBeforePackageOSIsInitialized(t *testing.T) {
	request := burner.EncodeMessage(time.Millisecond)
	var trace strings.Builder
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^$")
	command.Env = []string{burner.CompetingEnvironment, "GODEBUG=inittrace=1"}
	command.Stdin, command.Stderr = bytes.NewReader(request[:]), &trace
	reply, err := command.Output()
	if err != nil || len(reply) != len(request) || burner.DecodeMessage(burner.Message(reply)) < time.Millisecond {
		t.Fatalf("child replied %x, %v; expected one message of at least 1ms", reply, err)
	}
	if !strings.Contains(trace.String(), "init syscall @") || strings.Contains(trace.String(), "init os @") {
		t.Errorf("expected package syscall but not os in the child's init trace:\n%s", trace.String())
	}
}
