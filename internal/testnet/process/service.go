package process

import (
	"context"
	"fmt"
	"os"
	"os/exec"
)

const logTailSize = 3000

// StartService starts a program that should run until kill is called, and appends its output to logPath. onExit is called
// if it exits earlier. kill sends SIGKILL, and waits for the exit.
func (g *Group) StartService(logPath string, onExit func(error), name string, arguments ...string) (kill func(), err error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	ctx, cancel := context.WithCancel(context.Background())
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stdout = logFile
	command.Stderr = logFile
	if err := g.Start(command); err != nil {
		cancel()
		return nil, err
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait() // ProcessState has the result.
		if ctx.Err() == nil {
			onExit(fmt.Errorf("%s exited (%s); its log ends with:\n%s", command, command.ProcessState, ReadLogTail(logPath)))
		}
	}()
	return func() {
		cancel()
		<-exited
	}, nil
}

// ReadLogTail returns the end of a service's log.
func ReadLogTail(logPath string) []byte {
	log, _ := os.ReadFile(logPath) // A service that never ran has no log.
	return log[max(0, len(log)-logTailSize):]
}
