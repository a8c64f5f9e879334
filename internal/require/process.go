package require

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const childTestVariable = "REQUIRE_CHILD_TEST"

// OwnProcess runs the calling top-level test in a child process, for a test that changes a limit of its process. A limit on
// file sizes would otherwise fail the log by which `go test` caches results. The test must return at once if the result is false.
func OwnProcess(t *testing.T) (isChild bool) {
	t.Helper()
	if os.Getenv(childTestVariable) == t.Name() {
		return true
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childTestVariable+"="+t.Name())
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
		t.Fatalf("the test did not pass in its own process, which ended with error %v:\n%s", err, output)
	}
	return false
}
