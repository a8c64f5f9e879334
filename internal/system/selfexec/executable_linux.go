package selfexec

import (
	"os/exec"
	"syscall"
)

// setExecutable uses a path that works even after an upgrade has replaced the program's file.
func setExecutable(command *exec.Cmd) error {
	command.Path = "/proc/self/exe"
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return nil
}
