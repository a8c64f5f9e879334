// Package beaconservice runs the beacon state machine: it stores and serves the rounds, sends the messages, and runs the
// cryptography outside its lock, one job of each class at a time.
//
// Signing and forwarding wait for no disk. A client sees a round when this node has synced it.
package beaconservice

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	loadRetryDelay = 2 * time.Second
	// receivedByteCost is what the transport charges for a byte, and for its part of a TLS record of 4 KiB.
	receivedByteCost = budget.ByteCost + budget.RecordCost/(4<<10)
)

// Config holds the dependencies of a Service.
type Config struct {
	Self    chain.ValidatorID
	Clock   clock.Clock
	Rand    *rand.Rand
	Epochs  Epochs
	Store   Store
	Network Network
	// NewKeys is beacon.NewBLSKeys outside the simulator.
	NewKeys func(*chain.Announcement, *chain.Certificate, chain.ValidatorID, []dkg.Share) beacon.Keys
	// OnRound is called for each new round, when it can be read. It must not block or call the Service.
	OnRound func(beacon.Round)
	// OnEpochStarted is like OnRound for a chain-paced epoch that has a verified round. It may be called again.
	OnEpochStarted func(epoch uint64)
	// RunBackground calls work when the burns and a chain node leave CPU time. It fails only when ctx ends.
	RunBackground func(ctx context.Context, work func()) error
	Logger        *slog.Logger
	// ReplyGuard, if not nil, ends the wait of a connection's reader for a stored round that its peer requested.
	ReplyGuard *store.StallGuard
}

// Service runs the beacon of one node. Its methods are safe for concurrent use, also before Run.
type Service struct {
	config  Config
	archive *archive
	epochs  *epochLoader
	// lifetime ends when Run returns.
	lifetime       context.Context
	cancelLifetime context.CancelFunc
	// sourcesMutex orders the calls of Network.SetSources.
	sourcesMutex sync.Mutex
	// corruptionError buffers one error for Run.
	corruptionError    chan error
	isLoadRetryPending atomic.Bool
	// lastRelease is written under the mutex.
	lastRelease atomic.Pointer[beacon.Key]

	// mutex guards the remaining fields. It is not held during cryptography or disk access.
	mutex   sync.Mutex
	machine *beacon.Machine
	// timer is nil unless the Service is running.
	timer                                                  *clock.WakeTimer
	isForegroundRunning, isBackgroundRunning, isPresigning bool
	// changed is closed and replaced when a round is verified, and when it becomes readable.
	changed chan struct{}
}

// New returns a Service that signs and verifies nothing until Run or Start.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	rounds := newArchive(config.Store)
	lifetime, cancelLifetime := context.WithCancel(context.Background())
	return &Service{
		config: config, archive: rounds, epochs: newEpochLoader(config, rounds), changed: make(chan struct{}),
		lifetime: lifetime, cancelLifetime: cancelLifetime, corruptionError: make(chan error, 1),
		machine: beacon.NewMachine(beacon.Config{
			Self: config.Self, Rand: config.Rand, ListLinks: config.Network.ListLinks,
			GetClockOffset: config.Network.GetClockOffset, GetRoundTrip: config.Network.GetRoundTrip,
		}),
	}
}

// Run produces and stores rounds until ctx ends, and then returns nil. It returns an error if a write fails,
// or if the records of an epoch are corrupt.
func (s *Service) Run(ctx context.Context) error {
	s.Start()
	err := s.runSyncLoop(ctx)
	s.cancelLifetime()
	s.mutex.Lock()
	s.timer.Stop()
	s.timer = nil
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	return s.Flush()
}

// runSyncLoop returns nil when ctx ends, or the first error that ends Run.
func (s *Service) runSyncLoop(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-s.corruptionError:
			return err
		case <-s.archive.syncSignal:
		}
		if err := s.Flush(); err != nil {
			return err
		}
	}
}

// Start is Run for a caller without goroutines, which calls Flush itself.
func (s *Service) Start() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timer = clock.NewWakeTimer(s.config.Clock, s.handleTimer)
	s.timer.SetDeadline(timing.NewDeadline(0))
}

// Flush syncs the rounds that have arrived, and serves them.
func (s *Service) Flush() error {
	s.archive.writeMutex.Lock()
	defer s.archive.writeMutex.Unlock()
	keys, err := s.archive.syncRounds()
	if len(keys) > 0 {
		s.stepMachine(func(timing.Instant) beacon.Output { return s.machine.HandleSynced(keys) })
	}
	return err
}

// SyncRounds is Flush, but returns when ctx ends even if the disk stalls.
func (s *Service) SyncRounds(ctx context.Context) error {
	result := make(chan error, 1)
	go func() { result <- s.Flush() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// NotifyEpochChange must be called after each change of the epochs' snapshot, roles or shares. Every later event sees
// the change. It takes no lock.
func (s *Service) NotifyEpochChange() {
	wasStale := s.epochs.isStale.Swap(true)
	if !wasStale {
		s.config.Clock.AfterFunc(0, s.handleTimer)
	}
}

// DeleteRounds durably deletes the rounds of an epoch that has left retention.
func (s *Service) DeleteRounds(epoch uint64) error {
	s.epochs.isStale.Store(true)
	s.refreshEpochs()
	s.archive.writeMutex.Lock()
	discarded := s.archive.discardUnsynced(epoch)
	s.mutex.Lock()
	s.machine.HandleDiscarded(discarded)
	s.mutex.Unlock()
	s.archive.writeMutex.Unlock()
	err := s.archive.deleteRounds(epoch)
	// A cancellation may have returned the epoch to retention meanwhile, with rounds that the disk now lacks.
	s.epochs.invalidateEpoch(epoch)
	s.refreshEpochs()
	return err
}

// GetCounters returns the machine's counters.
func (s *Service) GetCounters() Counters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.GetCounters()
}

func (s *Service) handleTimer() {
	s.mutex.Lock()
	isRunning := s.timer != nil
	s.mutex.Unlock()
	if isRunning {
		s.handleEvent(s.machine.HandleTimer)
	}
}

func (s *Service) refreshEpochs() {
	err := s.epochs.refresh(func(epochs []beacon.Epoch) {
		s.stepMachine(func(now timing.Instant) beacon.Output { return s.machine.SetEpochs(now, epochs) })
	})
	switch {
	case errors.Is(err, store.ErrCorrupt):
		select {
		case s.corruptionError <- err:
		default:
		}
	case err != nil && !s.isLoadRetryPending.Swap(true):
		s.config.Logger.Error("cannot load the beacon of an epoch", "error", err)
		s.config.Clock.AfterFunc(loadRetryDelay, func() {
			s.isLoadRetryPending.Store(false)
			s.NotifyEpochChange()
		})
	}
}

func (s *Service) handleEvent(handle func(timing.Instant) beacon.Output) {
	s.refreshEpochs()
	s.stepMachine(handle)
}

// stepMachine passes one event to the machine and applies its output.
func (s *Service) stepMachine(handle func(timing.Instant) beacon.Output) {
	s.mutex.Lock()
	now := s.config.Clock.Now()
	output := handle(now)
	for _, envelope := range output.Messages {
		s.sendEnvelope(envelope)
	}
	for _, round := range output.VerifiedRounds {
		s.archive.putRound(round)
	}
	for _, round := range output.DurableRounds {
		s.config.OnRound(round)
	}
	if len(output.VerifiedRounds)+len(output.DurableRounds) > 0 {
		close(s.changed)
		s.changed = make(chan struct{})
	}
	for _, epoch := range output.StartedEpochs {
		s.config.OnEpochStarted(epoch)
	}
	if s.timer != nil {
		s.timer.SetDeadline(output.WakeAt)
		s.startJob(beacon.ClassForeground, &s.isForegroundRunning)
		if !s.isForegroundRunning {
			s.startJob(beacon.ClassPresign, &s.isPresigning)
		}
		s.startBackgroundJob()
	}
	s.mutex.Unlock()

	if output.HaveSourcesChanged {
		s.config.Clock.AfterFunc(0, s.publishSources)
	}
	for _, charge := range output.Charges {
		s.config.Network.Charge(charge.Peer, charge.Cost)
	}
	for _, refund := range output.Refunds {
		s.config.Network.Charge(refund.Peer, -time.Duration(refund.ByteCount)*receivedByteCost)
	}
	for _, violation := range output.Violations {
		s.config.Logger.Warn("ignoring a peer that sent an invalid beacon signature",
			"epoch", violation.Epoch, "round", violation.Round, "peer", violation.Peer)
	}
	if len(output.Dials) > 0 {
		s.config.Network.LeaseConnections(output.Dials, beacon.LeaseDuration)
		s.config.Network.RedialPeers(output.Redials)
	}
	for _, reply := range output.StoredReplies {
		s.sendStoredReply(reply)
	}
}

// startJob requires the mutex.
func (s *Service) startJob(class beacon.Class, isRunning *bool) {
	if *isRunning {
		return
	}
	job := s.machine.TakeJob(class)
	if job != nil {
		*isRunning = true
		s.config.Clock.AfterFunc(0, func() { s.runJob(job, isRunning) })
	}
}

// startBackgroundJob requires the mutex.
func (s *Service) startBackgroundJob() {
	if s.isForegroundRunning || s.isBackgroundRunning || !s.machine.HasBackgroundJobs() {
		return
	}
	s.isBackgroundRunning = true
	s.config.Clock.AfterFunc(0, func() {
		_ = s.config.RunBackground(s.lifetime, s.runBackgroundJob) // After an error the Service has stopped.
	})
}

// runBackgroundJob takes its job only when it has the CPU, so a round that becomes urgent does not wait for that.
func (s *Service) runBackgroundJob() {
	s.mutex.Lock()
	job := s.machine.TakeJob(beacon.ClassBackground)
	s.isBackgroundRunning = job != nil
	s.mutex.Unlock()
	if job != nil {
		s.runJob(job, &s.isBackgroundRunning)
	}
}

// runJob clears isRunning under the mutex.
func (s *Service) runJob(job *beacon.Job, isRunning *bool) {
	job.Run()
	s.handleEvent(func(now timing.Instant) beacon.Output {
		*isRunning = false
		return s.machine.HandleJob(now, job)
	})
}
