// Package ceremonyrunner connects ceremony state machines to the clock, disk, mesh and pacer. It is the only code that
// orders a ceremony's writes, syncs, sends and publications, and the simulator runs it unchanged.
//
// Invariants:
//   - No frame leaves, and no result is visible, before the records that it depends on are synced.
//   - Loading and reading a ceremony have no side effect.
//   - Every started ceremony sees every change of a connection and of standby, in order.
//   - No worker is idle while a job waits, and no job runs on two workers at once.
//
// The lock order is Runtime.mutex, Runner.mutex, then workerPool.mutex or the commit queue's mutex.
package ceremonyrunner

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const invalidFrameLogInterval = time.Minute

// Store reads the records that the commit queue has written.
type Store interface {
	Scan(bucket store.Bucket, prefix []byte, visit func(key, value []byte) error) error
	ReadTranscript(epoch uint64, selectKey func(key string) store.Selection) (store.Transcript, error)
}

// Queue is a [commitqueue.Queue]. A simulator wraps it to see each record at the moment of its event.
type Queue interface {
	Submit(records []store.Record, mustSync bool, effect func())
	SubmitLazy(records []store.Record, maxDelay time.Duration)
	IsSynced() bool
	WaitForEffects(ctx context.Context) error
	GetLatency() time.Duration
}

// Config holds a Runtime's dependencies. The functions must not block or call the Runtime.
type Config struct {
	Network *chain.Network
	Key     ceremony.Key
	Clock   clock.Clock
	Store   Store
	Queue   Queue
	Pacer   *pacer.Pacer
	Logger  *slog.Logger
	// Send queues a mesh frame, which is payload followed by rest, and reports whether the peer is connected.
	Send func(peer chain.ValidatorID, priority transport.Priority, payload []byte, rest ...[]byte) bool
	// Charge takes the CPU time that a peer's frame caused from its budget.
	Charge func(chain.ValidatorID, time.Duration)
	// IsBacklogged reports whether the send queue to a peer is long.
	IsBacklogged func(chain.ValidatorID) bool
	// GetRoundTrip returns that of the connection to a peer without queues, or 0 if it is unknown.
	GetRoundTrip func(chain.ValidatorID) time.Duration
	// GetClockOffset returns a connected peer's wall clock minus this node's. It must not take a late heartbeat for a clock
	// that is behind.
	GetClockOffset func(chain.ValidatorID) (time.Duration, bool)
	// GetTenure returns what this data directory was to its validator at announcedAt. If it is nil, it was the active one.
	GetTenure func(announcedAt time.Time) standby.Tenure
	// OnFailure receives an error after which the node must stop.
	OnFailure func(error)

	// Verifier defaults to one that runs each job on a goroutine, with Pacer.
	Verifier Verifier
	// NewCeremony defaults to ceremony.New. A simulator wraps it to memoize signature checks and observe the machine.
	NewCeremony func(ceremony.Config, []ceremony.Record) (*ceremony.Ceremony, error)
}

// Runtime holds what the ceremonies of one process share. It is safe for concurrent use.
type Runtime struct {
	config            Config
	workers           workerPool
	jobs              sync.WaitGroup
	invalidFrameLog   rate.Sometimes
	invalidFrameCount atomic.Uint64
	// votingCount is the number of runners with isVoting.
	votingCount atomic.Int64
	// readingPeers holds the IDs of the peers that have sent a ceremony frame on their current connection.
	readingPeers sync.Map

	mutex sync.Mutex
	// runners are started and not stopped.
	runners []*Runner
	// isConnected holds the peers with an open mesh connection.
	isConnected map[chain.ValidatorID]bool
	isStandby   bool
	isClosed    bool
	// startedAt is the monotonic time at which the process started or last left standby.
	startedAt time.Duration
	// runningSince is the monotonic time of MarkRunning.
	runningSince time.Duration
}

// New returns a Runtime without ceremonies.
func New(config Config) *Runtime {
	r := &Runtime{
		config:          config,
		invalidFrameLog: rate.Sometimes{Interval: invalidFrameLogInterval},
		isConnected:     map[chain.ValidatorID]bool{},
		startedAt:       config.Clock.Now().Monotonic,
	}
	if config.Verifier == nil {
		r.config.Verifier = pacedVerifier{Pacer: config.Pacer, clock: config.Clock, jobs: &r.jobs}
	}
	if config.NewCeremony == nil {
		r.config.NewCeremony = ceremony.New
	}
	r.workers.config = &r.config
	return r
}

// HandleConnection reports that the mesh connection to peer opened or was replaced, or that it closed.
func (r *Runtime) HandleConnection(peer chain.ValidatorID, isConnected bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readingPeers.Delete(peer)
	if isConnected {
		r.isConnected[peer] = true
	} else {
		delete(r.isConnected, peer)
	}
	for _, runner := range r.runners {
		if member := runner.positions[peer]; member != 0 {
			runner.handleEvent(func(now timing.Instant) ceremony.Output {
				output := runner.machine.HandleConnection(now, member, isConnected)
				r.config.Charge(peer, output.Cost)
				return output
			})
		}
	}
}

// SetStandby makes every ceremony stop signing, or catch up and continue.
func (r *Runtime) SetStandby(isStandby bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStandby && !isStandby {
		r.startedAt = r.config.Clock.Now().Monotonic
	}
	r.isStandby = isStandby
	for _, runner := range r.runners {
		runner.handleEvent(func(now timing.Instant) ceremony.Output { return runner.machine.HandleStandby(now, isStandby) })
	}
}

// MarkRunning precedes the first start of a ceremony that takes part. Until then the process had no connection, and so no
// way to notice another one.
func (r *Runtime) MarkRunning() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.runningSince = r.config.Clock.Now().Monotonic
}

// NotifyTenure makes every ceremony call Config.GetTenure again.
func (r *Runtime) NotifyTenure() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, runner := range r.runners {
		runner.handleEvent(runner.machine.HandleTimer)
	}
}

// IsVoting reports whether this process votes in a ceremony that has started and still runs, or would outside standby.
// It does not block.
func (r *Runtime) IsVoting() bool { return r.votingCount.Load() > 0 }

// CountInvalidFrames returns the number of frames so far that no honest member would have sent.
func (r *Runtime) CountInvalidFrames() uint64 { return r.invalidFrameCount.Load() }

// Close stops every runner, prevents further starts, and waits for the jobs. The caller then flushes the queue.
func (r *Runtime) Close() {
	r.mutex.Lock()
	r.isClosed = true
	runners := slices.Clone(r.runners)
	r.mutex.Unlock()
	for _, runner := range runners {
		runner.Stop()
	}
	r.jobs.Wait()
}
