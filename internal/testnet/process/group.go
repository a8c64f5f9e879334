// Package process starts the child processes of tests and benchmarks. None of them outlives the starting process,
// even if that receives SIGKILL.
package process

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
)

// watchdogScript waits for the end of standard input, then kills its own process group. It ignores SIGHUP,
// which the kernel sends to an orphaned group that has a paused member, and reports when it does so.
const watchdogScript = `trap '' HUP INT TERM PIPE; echo; read -r line; kill -s KILL 0`

// Group is a process group that a watchdog shell leads. Only this process holds the write end of the watchdog's
// standard input, so the kernel closes that pipe however this process exits. Unlike PR_SET_PDEATHSIG, this works
// on macOS too.
type Group struct {
	id      int
	kill    func()
	workers sync.WaitGroup
}

// NewGroup returns an empty group. The caller must call Kill.
func NewGroup() (*Group, error) {
	command := exec.Command("/bin/sh", "-c", watchdogScript)
	group := &Group{} // With ID 0, the first process leads a new group.
	pipes, err := group.startWithPipes(command)
	if err != nil {
		return nil, fmt.Errorf("start watchdog process: %w", err)
	}
	group.id = command.Process.Pid
	group.kill = sync.OnceFunc(func() {
		_ = pipes.Close()
		_ = command.Wait() // Always reports the SIGKILL that the script sends.
	})
	if _, err := pipes.Read(make([]byte, 1)); err != nil {
		group.Kill()
		return nil, fmt.Errorf("wait for watchdog process: %w", err)
	}
	return group, nil
}

// Start starts command in the group. The caller must call its Wait method.
func (g *Group) Start(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.id}
	return command.Start()
}

// StartWorker runs this program again, with arguments before its own and with additional environment entries. It
// returns the worker's standard output and input.
func (g *Group) StartWorker(arguments []string, environment ...string) (io.ReadWriteCloser, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(executable, arguments...)
	command.Args, command.Env, command.Stderr = append(command.Args, os.Args[1:]...), append(os.Environ(), environment...), os.Stderr
	pipes, err := g.startWithPipes(command)
	if err == nil {
		// Command.Wait would close the output pipe before the caller has read it.
		g.workers.Go(func() { _, _ = command.Process.Wait() })
	}
	return pipes, err
}

type pipePair struct {
	io.Reader
	io.WriteCloser
}

func (g *Group) startWithPipes(command *exec.Cmd) (io.ReadWriteCloser, error) {
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return pipePair{output, input}, g.Start(command)
}

// Signal signals every process. It must precede Kill, after which the kernel may reuse the group's ID.
func (g *Group) Signal(signal syscall.Signal) { _ = syscall.Kill(-g.id, signal) }

// Kill kills every process and reaps the workers. It may be called repeatedly.
func (g *Group) Kill() {
	g.kill()
	g.workers.Wait()
}
