//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/testnet/process"
)

// processes holds the nodes and co-tenants of all trials.
var processes *process.Group

// selectCores returns the count highest usable cores.
func selectCores(count int) (chan int, error) {
	var usable unix.CPUSet
	if err := unix.SchedGetaffinity(0, &usable); err != nil {
		return nil, err
	}
	if count < 1 || count > usable.Count() {
		return nil, fmt.Errorf("-cores is %d, expected 1 to %d", count, usable.Count())
	}
	cores := make(chan int, count)
	for core := 0; usable.Count() > 0; core++ {
		if usable.IsSet(core) && usable.Count() <= count {
			cores <- core
		}
		usable.Clear(core)
	}
	return cores, nil
}

func buildRoleCommand(role string) *exec.Cmd {
	command := exec.Command(os.Args[0], append([]string{"-role", role}, os.Args[1:]...)...)
	command.Stderr = os.Stderr
	return command
}

// startPinned passes the affinity on by inheritance, so that the Go runtime of
// the new process starts as it would on a one-core machine.
func startPinned(command *exec.Cmd, core int) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var previous, pinned unix.CPUSet
	pinned.Set(core)
	if err := errors.Join(unix.SchedGetaffinity(0, &previous), unix.SchedSetaffinity(0, &pinned)); err != nil {
		return err
	}
	return errors.Join(processes.Start(command), unix.SchedSetaffinity(0, &previous))
}

func stopProcess(command *exec.Cmd) {
	_ = command.Process.Kill() // Fails only if the process has exited.
	_ = command.Wait()         // Reports the signal.
}
