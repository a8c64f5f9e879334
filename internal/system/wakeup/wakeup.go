// Package wakeup tells a goroutine that it has work, without blocking the sender.
package wakeup

import "context"

// Signal is a channel in whose one-element buffer wakeups coalesce. A receive follows every Send, so the receiver must
// look for all pending work.
type Signal chan struct{}

// NewSignal returns a Signal without a pending wakeup.
func NewSignal() Signal { return make(Signal, 1) }

// Send never blocks.
func (s Signal) Send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns after a wakeup, and false once ctx has ended.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-s:
	}
	return ctx.Err() == nil
}
