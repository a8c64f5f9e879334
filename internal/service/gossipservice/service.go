package gossipservice

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// ErrStopped is returned by calls that were waiting when Run returned.
var ErrStopped = errors.New("gossip service has stopped")

// Certificates is the node's store of epoch outcomes.
type Certificates interface {
	// Outcomes returns the newest 32 announced epochs, with "" where no certificate is held.
	Outcomes() map[uint64]chain.Outcome
	Certificate(epoch uint64) (*chain.Certificate, error)
	// AcceptCertificate verifies a certificate. [Service.NotifyEpochChange] must follow when it is stored.
	AcceptCertificate(*chain.Certificate) error
}

// Config configures a Service. Certificates, Logger and the callbacks are optional. Callbacks are called without a
// lock and must not block.
type Config struct {
	Key                   ed25519.PrivateKey
	ChainID               string
	AllowPrivateAddresses bool
	Seeds                 []chain.Seed
	Advertise             []string
	Validators            []chain.ValidatorID
	Transport             *transport.Transport
	Store                 *store.Store
	Certificates          Certificates
	// OnAddressChange reports a verified new record before it is synced. Calls are concurrent and unordered.
	OnAddressChange func(addresstable.Record)
	// OnRecord reports, in order, each record that becomes durable.
	OnRecord func(addresstable.Record)
	// OnStandby reports, in order, each change of [Service.Standby].
	OnStandby func(bool)
	// Busy reports whether the node is verifying dealings. It then trades up to a second of delay for fewer packets.
	Busy   func() bool
	Logger *slog.Logger
	// verify replaces the check of a record in tests.
	verify func(*addresstable.Entry) error
}

// Service runs a Machine. It is safe for concurrent use.
type Service struct {
	config Config
	log    recordLog // used by one goroutine at a time

	topics map[gossip.Topic]TopicHandler // constant from Run on

	commits          chan *gossip.Commit
	certificateTasks chan gossip.CertificateTask
	refreshSignal    chan struct{}
	stopped          chan struct{}
	probeSlots       chan struct{}
	waitingSlots     chan struct{}
	pendingRegistry  atomic.Pointer[addresstable.Registry]
	isStandby        atomic.Bool
	tasks            sync.WaitGroup

	// mutex guards the fields below. Each connection's reader calls the machine itself, so that a forwarded record
	// costs one wakeup.
	mutex        sync.Mutex
	machine      *gossip.Machine
	timer        *time.Timer
	wakeAt       time.Time
	runContext   context.Context // nil before Run
	earlyTasks   []func(context.Context)
	connections  map[gossip.LinkID]*transport.Conn
	lastLinkID   gossip.LinkID
	limiters     map[chain.ValidatorID]*peerLimiter
	committed    chan struct{} // closed and replaced after each commit
	reachability *reachabilityCheck
}

// NewService loads the stored records, syncs the node's own, and registers with config.Transport.
func NewService(config Config) (*Service, error) {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Service{
		config: config, log: recordLog{store: config.Store},
		commits: make(chan *gossip.Commit, 1), certificateTasks: make(chan gossip.CertificateTask, certificateQueueSize),
		refreshSignal: make(chan struct{}, 1), stopped: make(chan struct{}), probeSlots: make(chan struct{}, maxConcurrentProbes),
		connections: map[gossip.LinkID]*transport.Conn{}, limiters: map[chain.ValidatorID]*peerLimiter{},
		topics:    map[gossip.Topic]TopicHandler{},
		committed: make(chan struct{}), timer: time.NewTimer(0), waitingSlots: make(chan struct{}, maxWaitingConnections),
	}
	stored, storedOwn, err := s.log.load()
	if err != nil {
		return nil, fmt.Errorf("load address records: %w", err)
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never fails
	rules := addresstable.Rules{ChainID: config.ChainID, AllowPrivateAddresses: config.AllowPrivateAddresses}
	if config.verify == nil {
		config.verify = rules.Verify
	}
	s.machine, err = gossip.NewMachine(time.Now(), gossip.MachineConfig{
		Key: config.Key, Nonce: gossip.Nonce(config.Transport.Nonce()), Rules: rules, Seeds: config.Seeds, Advertise: config.Advertise,
		Registry: addresstable.NewRegistry(config.Validators), Stored: stored, StoredOwn: storedOwn,
		Random: rand.New(rand.NewChaCha8(seed)), Verify: config.verify,
	})
	if err != nil {
		return nil, err
	}
	if s.applyEvent(s.machine.HandleTimer).Commit != nil {
		if err := s.writeCommit(<-s.commits); err != nil {
			return nil, err
		}
		s.applyEvent(s.machine.HandleCommitted)
	}
	config.Transport.Handle(transport.KindGossip, s.acceptConnection)
	return s, nil
}

// Run gossips until ctx ends, and returns nil, or until a write fails. It closes all gossip connections. Call it once.
func (s *Service) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer close(s.stopped)
	s.mutex.Lock()
	s.runContext = ctx
	for _, task := range append(s.earlyTasks, s.runTimers, s.runCertificateTasks) {
		s.startTask(task)
	}
	s.earlyTasks = nil
	s.mutex.Unlock()

	err := s.runCommits(ctx)
	s.mutex.Lock()
	cancel() // under the mutex, so that startTask cannot race with Wait
	s.mutex.Unlock()
	s.tasks.Wait()
	return err
}

// startTask runs task in a goroutine that Run waits for. It returns false if Run has ended. The caller holds the mutex.
func (s *Service) startTask(task func(context.Context)) bool {
	switch ctx := s.runContext; {
	case ctx == nil:
		s.earlyTasks = append(s.earlyTasks, task)
	case ctx.Err() != nil:
		return false
	default:
		s.tasks.Go(func() { task(ctx) })
	}
	return true
}

// handleEvent applies event and then calls the record callbacks.
func (s *Service) handleEvent(event func(now time.Time) gossip.Output) {
	output := s.applyEvent(event)
	reportRecords(s.config.OnAddressChange, output.Received)
	reportRecords(s.config.OnRecord, output.Visible)
}

func reportRecords(callback func(addresstable.Record), entries []*addresstable.Entry) {
	if callback != nil {
		for _, entry := range entries {
			callback(entry.Record)
		}
	}
}

// applyEvent runs event under the mutex and starts its effects. None of them blocks.
func (s *Service) applyEvent(event func(now time.Time) gossip.Output) gossip.Output {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	output := event(time.Now())
	s.applyNetworkOutput(&output)
	if output.Commit != nil {
		s.commits <- output.Commit // only one is in flight
	}
	for _, task := range output.CertificateTasks {
		trySend(s.certificateTasks, task)
	}
	if check := s.reachability; output.Reachability != nil {
		check.result, s.reachability = *output.Reachability, nil
		close(check.done)
	}
	if isStandby := s.machine.IsStandby(); s.isStandby.Swap(isStandby) != isStandby {
		s.requestRefresh()
	}
	if !output.WakeAt.Equal(s.wakeAt) || time.Until(output.WakeAt) <= 0 {
		s.wakeAt = output.WakeAt
		s.timer.Reset(time.Until(s.wakeAt))
	}
	return output
}

func trySend[Item any](queue chan<- Item, item Item) bool {
	select {
	case queue <- item:
		return true
	default:
		return false
	}
}

func (s *Service) requestRefresh() { trySend(s.refreshSignal, struct{}{}) }

// runTimers drives the machine's timers and passes on the changes that other components signal.
func (s *Service) runTimers(ctx context.Context) {
	s.requestRefresh()
	for wasStandby := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-s.timer.C:
			isBusy := s.config.Busy != nil && s.config.Busy()
			s.handleEvent(func(now time.Time) gossip.Output { return s.machine.SetBusy(now, isBusy) }) // every event runs due timers
		case <-s.refreshSignal:
			s.refreshChainState()
			if isStandby := s.Standby(); isStandby != wasStandby {
				wasStandby = isStandby
				s.reportStandby(isStandby)
			}
		}
	}
}

func (s *Service) refreshChainState() {
	if registry := s.pendingRegistry.Swap(nil); registry != nil {
		s.handleEvent(func(now time.Time) gossip.Output { return s.machine.SetRegistry(now, *registry) })
	}
	if s.config.Certificates != nil {
		outcomes := s.config.Certificates.Outcomes()
		s.handleEvent(func(now time.Time) gossip.Output { return s.machine.SetOutcomes(now, outcomes) })
	}
}

func (s *Service) reportStandby(isStandby bool) {
	if isStandby {
		s.config.Logger.Warn("entered standby: another process with this identity key holds a higher address record",
			"addresses", s.DialAddresses(chain.ValidatorID(s.config.Key[ed25519.SeedSize:])))
	} else {
		s.config.Logger.Info("left standby: the other process with this identity key no longer answers")
	}
	if s.config.OnStandby != nil {
		s.config.OnStandby(isStandby)
	}
}

func (s *Service) runCommits(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case commit := <-s.commits:
			if err := s.writeCommit(commit); err != nil {
				return err
			}
			s.handleEvent(func(now time.Time) gossip.Output {
				close(s.committed)
				s.committed = make(chan struct{})
				return s.machine.HandleCommitted(now)
			})
		}
	}
}

func (s *Service) writeCommit(commit *gossip.Commit) error {
	var snapshot []*addresstable.Entry
	if s.log.needsCompaction(s.RecordCount()) {
		snapshot = s.listDurableEntries()
	}
	if err := s.log.write(commit, snapshot); err != nil {
		return fmt.Errorf("store address records: %w", err)
	}
	return nil
}
