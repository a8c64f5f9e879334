//go:build !linux

package burner

import (
	"time"

	"golang.org/x/sys/unix"
)

func readThreadClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		panic("clock_gettime(CLOCK_THREAD_CPUTIME_ID): " + err.Error())
	}
	return time.Duration(now.Nano())
}

// ReadProcessCPU returns 0, because this system has no child processes that burn.
func ReadProcessCPU(int) time.Duration { return 0 }

// ReadIdleTime returns 0, because the idle time is unknown on this system.
func ReadIdleTime() time.Duration { return 0 }

// ReadStealTime returns zeros, because both times are unknown on this system.
func ReadStealTime() (steal, busy time.Duration) { return 0, 0 }
