package pacer

import (
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
	"github.com/tuvara-chain/tuvara/internal/system/selfexec"
)

// childTimerSlack lets the kernel delay the timer of the Go runtime's monitor thread in the child, which otherwise
// interrupts the burn 100 times a second.
const childTimerSlack = 500 * time.Millisecond

// buildChildCommand leaves the child in the node's session, because the kernel's autogroups would otherwise give it a
// full share of the CPU.
func buildChildCommand(escalated bool) (*exec.Cmd, error) {
	mode := burner.YieldingEnvironment
	if escalated {
		mode = burner.CompetingEnvironment
	}
	return selfexec.BuildCommand(burner.ProcessName, mode, "GOMAXPROCS=2", "GOGC=off", "GODEBUG=asyncpreemptoff=1")
}

// setTimerSlack is an optimization, so prctl may fail.
func setTimerSlack() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(childTimerSlack), 0, 0, 0) }

// setIdlePriority moves the main thread of process pid to SCHED_IDLE.
func setIdlePriority(pid int) error {
	return unix.SchedSetAttr(pid, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
}
