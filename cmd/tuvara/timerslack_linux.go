package main

import (
	"syscall"
	"time"
)

// raiseTimerSlack keeps the Go runtime's monitor thread from polling every 20 µs after each wakeup. It is only an
// optimization, and has no effect in a binary that uses cgo.
func raiseTimerSlack() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0)
}
