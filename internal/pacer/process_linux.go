package pacer

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/pacer/burner"
)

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

// setIdlePriority moves the main thread of process pid to SCHED_IDLE.
func setIdlePriority(pid int) error {
	return unix.SchedSetAttr(pid, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
}
