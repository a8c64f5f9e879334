package transport

import "runtime"

// handshakeLimiter lets about one handshake per core compute at a time. Without it, the hundreds that follow a start or an
// announcement all enter Go's run queue, and each step of a dealing, a vote or a round waits for all of them.
type handshakeLimiter struct {
	// A handshake's first step takes a slot of starting before it waits for one of running. So later steps go first, and
	// connections complete one after another instead of all at the end.
	starting, running chan struct{}
}

func newHandshakeLimiter() handshakeLimiter {
	// The further slot gives the mesh a larger share of a busy core, at the expense of rounds; see journal/restart-cost.md.
	slotCount := min(runtime.NumCPU(), runtime.GOMAXPROCS(0)) + 1
	return handshakeLimiter{starting: make(chan struct{}, 1), running: make(chan struct{}, slotCount)}
}

// handshakePermit is one handshake's use of a handshakeLimiter. It must be freed before any wait for the peer or a timer.
type handshakePermit struct {
	limiter *handshakeLimiter
	state   permitState
}

type permitState uint8

const (
	permitUnused permitState = iota
	permitHeld
	permitFreed
)

func (p *handshakePermit) acquire() {
	if p.state == permitUnused {
		p.limiter.starting <- struct{}{}
		defer func() { <-p.limiter.starting }()
	}
	p.limiter.running <- struct{}{}
	p.state = permitHeld
}

// free does nothing unless the permit is held.
func (p *handshakePermit) free() {
	if p.state == permitHeld {
		p.state = permitFreed
		<-p.limiter.running
	}
}
