// Package epochs runs a node's ceremonies: it stores announcements, connects each ceremony state machine to the clock,
// disk, mesh and pacer, and retires and prunes old epochs.
//
// Invariants:
//   - No frame leaves, and no result is reported, before the records that it depends on are synced.
//   - A stored announcement never changes, and a pruned epoch never runs again.
//   - Only active, announced and recently requested epochs have their transcript in memory.
//
// The lock order is Manager.loadMutex, runner.mutex, Manager.mutex, commitqueue.Queue.mutex.
package epochs

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// Config connects a Manager to the rest of the node. The callbacks must not block.
type Config struct {
	Key     *keyfile.Key
	Network *chain.Network
	Store   *store.Store
	Pacer   *pacer.Pacer
	// RetainEpochs is the number of started epochs, the active one included, whose transcripts are kept.
	RetainEpochs int
	Logger       *slog.Logger
	// Send queues a mesh frame, and reports whether the peer is connected.
	Send func(chain.ValidatorID, transport.Priority, []byte) bool
	// OnMembers receives the members of all active and announced epochs, and those that share one with this node.
	OnMembers func(meshPeers, allMembers []chain.ValidatorID)
	// OnChange receives an epoch's status after its state or phase has changed and is on disk.
	OnChange func(api.Epoch)
}

// entry is what stays in memory for every stored epoch.
type entry struct {
	number     uint64
	ceremonyID chain.Hash
	deadline   time.Time
	epochStart time.Time

	// Manager.mutex guards the remaining fields.
	isPruned   bool
	isRetired  bool
	outcome    chain.Outcome
	needsShare bool
	timeline   []api.PhaseChange
	runner     *runner
	lastUsedAt time.Time
}

// Manager is safe for concurrent use.
type Manager struct {
	config Config
	clock  clock.Clock
	write  func(...store.Record) error
	queue  *commitqueue.Queue
	// maintenanceSignal wakes the maintenance loop.
	maintenanceSignal chan struct{}
	// failures holds the first error that must stop Run.
	failures chan error
	jobs     sync.WaitGroup

	// loadMutex serializes the announcing, loading, unloading and pruning of epochs.
	loadMutex sync.Mutex
	isStopped bool

	mutex sync.Mutex
	// entries ascend by epoch number.
	entries     []*entry
	entriesByID map[chain.Hash]*entry
	connected   map[chain.ValidatorID]bool
	limiters    map[chain.ValidatorID]*rate.Limiter
	isStandby   bool
	// startedAt is when the process started or last left standby.
	startedAt time.Duration

	invalidFrameLog rate.Sometimes
}

// Open restores the stored epochs. Nothing is written or sent before Run.
func Open(config Config) (*Manager, error) {
	m := &Manager{
		config:            config,
		write:             config.Store.Write,
		maintenanceSignal: make(chan struct{}, 1),
		failures:          make(chan error, 1),
		entriesByID:       map[chain.Hash]*entry{},
		connected:         map[chain.ValidatorID]bool{},
		limiters:          map[chain.ValidatorID]*rate.Limiter{},
		clock:             clock.NewSystem(),
		invalidFrameLog:   rate.Sometimes{Interval: invalidFrameLogInterval},
	}
	m.queue = commitqueue.New(clock.NewSystem(), func(records ...store.Record) error { return m.write(records...) })
	if err := m.readEntries(); err != nil {
		return nil, err
	}
	return m, nil
}

// Run drives the ceremonies until ctx ends or the store fails.
func (m *Manager) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return m.queue.Run(ctx) })
	group.Go(func() error { return m.runMaintenance(ctx) })
	err := group.Wait()

	m.loadMutex.Lock()
	m.isStopped = true
	m.loadMutex.Unlock()
	for _, runner := range m.listRunners() {
		runner.stop()
	}
	m.jobs.Wait()
	if err != nil {
		return err
	}
	// This saves the verification results that were waiting for a commit.
	return m.queue.Flush(true)
}

// SetStandby makes every ceremony stop signing, or catch up and continue.
func (m *Manager) SetStandby(isStandby bool) {
	m.mutex.Lock()
	if m.isStandby && !isStandby {
		m.startedAt = m.readClock().Monotonic
	}
	m.isStandby = isStandby
	m.mutex.Unlock()
	for _, runner := range m.listRunners() {
		runner.handleStandby(isStandby)
	}
	sendWakeup(m.maintenanceSignal)
}

func (m *Manager) readClock() timing.Instant {
	return timing.Instant(m.clock.Now())
}

func (m *Manager) listRunners() []*runner {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var runners []*runner
	for _, entry := range m.entries {
		if entry.runner != nil {
			runners = append(runners, entry.runner)
		}
	}
	return runners
}

// sendWakeup never blocks: wakeups coalesce in the channel's one-element buffer.
func sendWakeup(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
