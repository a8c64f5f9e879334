//go:build !linux

package selfexec

import (
	"os"
	"os/exec"
)

func setExecutable(command *exec.Cmd) (err error) {
	command.Path, err = os.Executable()
	return err
}
