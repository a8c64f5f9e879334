// Package burner consumes CPU time, in the calling thread or as a child process
// of the pacer.
//
// On Linux any program that links this package becomes such a child when it is
// started with [YieldingEnvironment]. There the package must import nothing beyond
// runtime, sync/atomic, syscall, time and unsafe: Go then initializes it before package os,
// so no init function of the host program that uses os runs in the child.
package burner

import (
	"runtime"
	"time"
)

// iterationsPerClockRead is about 20 µs of work, which keeps the overshoot of a
// burn and the share of time in the clock's system call both small.
const iterationsPerClockRead = 1 << 14

// Message is a duration on the pipe to or from a child: the CPU time to burn,
// and in the reply the CPU time that was burned.
type Message [8]byte

// EncodeMessage returns duration as little-endian nanoseconds.
func EncodeMessage(duration time.Duration) (message Message) {
	for index := range message {
		message[index] = byte(duration >> (8 * index))
	}
	return message
}

// DecodeMessage is the inverse of EncodeMessage.
func DecodeMessage(message Message) (duration time.Duration) {
	for index, value := range message {
		duration |= time.Duration(value) << (8 * index)
	}
	return duration
}

// BurnCPU computes until the calling thread's CPU clock has advanced by at least
// duration, and returns by how much it advanced.
func BurnCPU(duration time.Duration) (burned time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := readThreadClock()
	state := uint64(start)
	for burned < duration {
		for range iterationsPerClockRead {
			state = state*6364136223846793005 + 1442695040888963407
		}
		burned = readThreadClock() - start
	}
	runtime.KeepAlive(state) // Prevents dead-code elimination of the loop body.
	return burned
}
