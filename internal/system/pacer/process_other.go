//go:build !linux

package pacer

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"time"
)

var errNoIdlePriority = fmt.Errorf("idle priority on %s: %w", runtime.GOOS, errors.ErrUnsupported)

func buildChildCommand(bool) (*exec.Cmd, error) { return nil, errNoIdlePriority }

func setTimerSlack() {}

func readProcessCPU(int) time.Duration { return 0 }

func setIdlePriority(int) error { return errNoIdlePriority }
