//go:build !linux

package pacer

import (
	"errors"
	"fmt"
	"math"
	"os/exec"
	"runtime"
)

var errNoIdlePriority = fmt.Errorf("idle priority on %s: %w", runtime.GOOS, errors.ErrUnsupported)

func buildChildCommand(bool) (*exec.Cmd, error) { return nil, errNoIdlePriority }

func setTimerSlack() {}

func setIdlePriority(int) error { return errNoIdlePriority }

func readThreadLimit() int64 { return math.MaxInt64 }

func hasFreeThreads(int64) bool { return true }
