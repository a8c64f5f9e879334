package burner

import (
	"syscall"
	"time"
	"unsafe"
)

const clockThreadCPUTimeID = 3

// readThreadClock has no stack check, which would be a preemption point: in a
// child, each preemption of the locked thread costs two context switches.
//
//go:nosplit
func readThreadClock() time.Duration {
	var now syscall.Timespec
	if _, _, errno := syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockThreadCPUTimeID, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		panic("clock_gettime(CLOCK_THREAD_CPUTIME_ID): " + errno.Error())
	}
	return time.Duration(now.Nano())
}
