//go:build linux

package main

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

// designs each return when all jobs are done. "no-burn" is the control for delays.
var designs = map[string]func() error{
	"no-burn":     func() error { time.Sleep(getFloor()); return nil },
	"unpaced":     runUnpaced,
	"one-worker":  runOneWorker,
	"idle-thread": runIdleThread,
	"idle-child":  runIdleChild,
}

// runUnpaced starts one goroutine per job.
func runUnpaced() error {
	var jobs sync.WaitGroup
	for range *jobCount {
		jobs.Go(func() { burner.BurnCPU(*burn) })
	}
	jobs.Wait()
	return nil
}

func runOneWorker() error {
	for range *jobCount {
		burner.BurnCPU(*burn)
	}
	return nil
}

// runIdleThread burns on a SCHED_IDLE thread of the node and never escalates. A
// second P lets the other goroutines run without preempting it.
func runIdleThread() error {
	runtime.GOMAXPROCS(2)
	runtime.LockOSThread()
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
		return err
	}
	return runOneWorker()
}

// runIdleChild is the product.
func runIdleChild() error {
	pool, err := pacer.New(pacer.Config{Burn: *burn})
	if err != nil {
		return err
	}
	defer pool.Close()
	finishBy := time.Now().Add(getTimeout() / 2)
	for remaining := *jobCount; remaining > 0; remaining-- {
		backlog := pacer.Backlog{JobCount: remaining, FinishWithin: time.Until(finishBy)}
		if _, err := pool.Run(context.Background(), pacer.Slice{Backlog: backlog}, func() {}); err != nil {
			return err
		}
	}
	return nil
}

func getTimeout() time.Duration { return time.Duration(timeoutPerFloor * float64(getFloor())) }
