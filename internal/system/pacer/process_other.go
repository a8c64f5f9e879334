//go:build !linux

package pacer

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
)

var errNoIdlePriority = fmt.Errorf("idle priority on %s: %w", runtime.GOOS, errors.ErrUnsupported)

func buildChildCommand(bool) (*exec.Cmd, error) { return nil, errNoIdlePriority }

func setTimerSlack() {}

func setIdlePriority(int) error { return errNoIdlePriority }

func countFreeThreads(requiredCount int64) int64 { return requiredCount }
