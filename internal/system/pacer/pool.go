package pacer

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// childPool keeps children between jobs, and terminates them when no job has
// returned one for childIdleTimeout. It holds at most one child per worker.
type childPool struct {
	mutex     sync.Mutex
	unused    []*child
	idleTimer *time.Timer
	reapers   sync.WaitGroup
	// startingCount counts the children whose threads may not exist yet.
	startingCount atomic.Int64
}

func (p *childPool) createChild(ctx context.Context, escalated bool) (*child, error) {
	startingCount := p.startingCount.Add(1)
	defer p.startingCount.Add(-1)
	ownCount, _ := runtime.ThreadCreateProfile(nil)
	if !hasFreeThreads(max(minFreeThreadCount, countReservedThreads()-int64(ownCount)) + startingCount*threadsPerChild) {
		return nil, errThreadLimit
	}
	return startChild(ctx, escalated)
}

// takeChild returns nil if the pool is empty.
func (p *childPool) takeChild() *child {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.unused) == 0 {
		return nil
	}
	taken := p.unused[0]
	p.unused = p.unused[1:]
	return taken
}

func (p *childPool) returnChild(process *child) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unused = append(p.unused, process)
	if p.idleTimer == nil {
		p.idleTimer = time.AfterFunc(childIdleTimeout, p.discardUnused)
	} else {
		p.idleTimer.Reset(childIdleTimeout)
	}
}

func (p *childPool) discardChild(process *child) { p.reapers.Go(process.terminate) }

func (p *childPool) discardUnused() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, process := range p.unused {
		p.discardChild(process)
	}
	p.unused = nil
	if p.idleTimer != nil {
		p.idleTimer.Stop()
	}
}
