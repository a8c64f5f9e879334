package pacer

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

// childTimerSlack lets the kernel delay the child's only timer: that of the Go
// runtime's monitor thread, which otherwise interrupts the burn 100 times a second.
const childTimerSlack = 500 * time.Millisecond

// buildChildCommand re-executes the running program, which works even after an
// upgrade has replaced its file. The child stays in the node's session, because
// the kernel's autogroups would otherwise give it a full share of the CPU.
func buildChildCommand() (*exec.Cmd, error) {
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			if setting.Key == "-buildmode" && setting.Value != "exe" && setting.Value != "pie" {
				return nil, fmt.Errorf("child process in build mode %q: %w", setting.Value, errors.ErrUnsupported)
			}
		}
	}
	return &exec.Cmd{
		Path:        "/proc/self/exe",
		Args:        []string{burner.ProcessName},
		Env:         []string{burner.ChildEnvironment, "GOMAXPROCS=1", "GOGC=off", "GODEBUG=asyncpreemptoff=1", "LD_LIBRARY_PATH=" + os.Getenv("LD_LIBRARY_PATH")},
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}, nil
}

// startCommand passes childTimerSlack to the child, whose threads inherit it from
// the calling thread. The slack is an optimization, so prctl may fail.
func startCommand(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(childTimerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // 0 restores the default.
	return command.Start()
}

// setIdlePriority moves the main thread of process pid to SCHED_IDLE.
func setIdlePriority(pid int) error {
	return unix.SchedSetAttr(pid, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
}
