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

// ReadProcessCPU returns the CPU time of process pid, or 0 if it has exited.
func ReadProcessCPU(pid int) time.Duration {
	const schedulerClock = 2
	var now syscall.Timespec
	// The clock's ID is that of clock_getcpuclockid(3).
	_, _, _ = syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, uintptr(^pid<<3|schedulerClock), uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
