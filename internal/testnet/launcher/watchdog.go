package launcher

import (
	"fmt"
	"os/exec"
	"sync"
	"syscall"
)

// watchdogScript waits for the end of standard input, then kills its own process group. It ignores SIGHUP,
// which the kernel sends to an orphaned group that has a paused member, and reports when it does so.
const watchdogScript = `trap '' HUP INT TERM PIPE; echo; read -r line; kill -s KILL 0`

// watchdog is a shell that leads the process group of all nodes and of their children. Only the launcher's
// process holds the write end of its standard input, so the kernel closes that pipe however the launcher
// exits. Unlike PR_SET_PDEATHSIG, this works on macOS too.
type watchdog struct {
	groupID int
	// killGroup kills every process in the group. It may be called repeatedly.
	killGroup func()
}

func startWatchdog() (*watchdog, error) {
	command := exec.Command("/bin/sh", "-c", watchdogScript)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	stdin, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	stdout, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start watchdog process: %w", err)
	}
	killGroup := sync.OnceFunc(func() {
		_ = stdin.Close()
		_ = command.Wait() // Always reports the SIGKILL that the script sends.
	})
	if _, err := stdout.Read(make([]byte, 1)); err != nil {
		killGroup()
		return nil, fmt.Errorf("wait for watchdog process: %w", err)
	}
	return &watchdog{groupID: command.Process.Pid, killGroup: killGroup}, nil
}

// signalGroup must precede killGroup, after which the kernel may reuse groupID.
func (w *watchdog) signalGroup(signal syscall.Signal) { _ = syscall.Kill(-w.groupID, signal) }
