// Package cputime reads the process's CPU clock.
package cputime

import (
	"log"
	"syscall"
	"time"
)

// Read returns the user and system time that the process has used.
func Read() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Fatalf("getrusage: %v", err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
