// Package selfexec starts the running program again as a child process. An init function of the calling package
// recognizes the child by its environment and never returns, so a program that embeds the node needs no change.
package selfexec

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
)

// BuildCommand returns a command whose only other environment is the dynamic linker's search path. It fails if the
// program is a library inside another executable.
func BuildCommand(processName string, environment ...string) (*exec.Cmd, error) {
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			if setting.Key == "-buildmode" && setting.Value != "exe" && setting.Value != "pie" {
				return nil, fmt.Errorf("child process in build mode %q: %w", setting.Value, errors.ErrUnsupported)
			}
		}
	}
	command := &exec.Cmd{Args: []string{processName}, Env: append(environment, "LD_LIBRARY_PATH="+os.Getenv("LD_LIBRARY_PATH"))}
	return command, setExecutable(command)
}

// Start starts command and returns a channel that closes when the process is reaped. Linux kills the child when the
// thread that started it exits, and any goroutine of the program can end a thread by exiting while it is locked. So the
// child gets a thread of its own, which it inherits from after prepareThread has run there.
func Start(command *exec.Cmd, prepareThread func()) (<-chan struct{}, error) {
	started, reaped := make(chan error), make(chan struct{})
	go func() {
		defer close(reaped)
		runtime.LockOSThread() // The thread exits with this goroutine, and prepareThread's changes with it.
		prepareThread()
		started <- command.Start()
		_ = command.Wait() // The caller reads command.ProcessState.
	}()
	return reaped, <-started
}
