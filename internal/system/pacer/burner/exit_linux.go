package burner

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// The last thread of a process unmaps its shared libraries, under kernel locks that every starting program needs. If
// that is a starved idle-priority thread, unrelated programs block in mmap (journal/pacing.md). So the parent does not
// kill a child but closes its standard input. The main thread then exits alone, and a normal-priority thread ends the
// process.
var (
	isInputClosed atomic.Bool
	// mainThreadWord is cleared by the kernel when the main thread exits.
	mainThreadWord atomic.Uint32
)

// startExitThread must run on the main thread, before its priority is lowered.
func startExitThread() {
	mainThreadWord.Store(1)
	_, _, _ = syscall.RawSyscall(syscall.SYS_SET_TID_ADDRESS, uintptr(unsafe.Pointer(&mainThreadWord)), 0, 0)
	started := make(chan struct{})
	go func() {
		runtime.LockOSThread()
		close(started)
		// Otherwise another thread steals the main goroutine after a short sleep, which the timer slack extends to 500 ms.
		runtime.Gosched()
		// This is a struct pollfd for standard input. Without requested events, only a hangup ends the call.
		var input [2]int32
		for errno := syscall.EINTR; errno == syscall.EINTR; {
			_, _, errno = syscall.Syscall6(syscall.SYS_PPOLL, uintptr(unsafe.Pointer(&input)), 1, 0, 0, 0, 0)
		}
		isInputClosed.Store(true)
		const futexWait = 0
		for mainThreadWord.Load() != 0 {
			_, _, _ = syscall.Syscall6(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(&mainThreadWord)), futexWait, 1, 0, 0, 0)
		}
		syscall.Exit(0)
	}()
	<-started
}

func exitMainThread() { _, _, _ = syscall.Syscall(syscall.SYS_EXIT, 0, 0, 0) }
