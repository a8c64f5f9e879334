package gossipservice

import (
	"cmp"
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// ErrStopped is returned by calls that were waiting when Run returned.
var ErrStopped = errors.New("gossip service has stopped")

// Config configures a Service. Clock, Logger and GetActivity are optional.
type Config struct {
	Hooks
	Key                   ed25519.PrivateKey
	ChainID               string
	AllowPrivateAddresses bool
	Seeds                 []chain.Seed
	Advertise             gossip.Advertisement
	Validators            []chain.ValidatorID
	ListFormerMembers     func() addresstable.Registry
	Transport             *transport.Transport
	Store                 *store.Store
	Clock                 clock.Clock
	Logger                *slog.Logger
	// GetActivity describes this process to another one with its key. It must not block.
	GetActivity func() standby.Activity
	// IsTakeoverConfirmed makes NewService call [Runtime.ConfirmTakeover], and sync the result.
	IsTakeoverConfirmed bool
	// verify replaces the check of a record in tests.
	verify func(*addresstable.Entry) error
	// listInterfaceIPs replaces the interfaces of the machine in tests.
	listInterfaceIPs func() []addressvote.InterfaceIP
}

// Service is a Runtime with a goroutine for its commits and one for each connection. It is safe for concurrent use.
type Service struct {
	*Runtime
	connections *connectionManager
	topics      map[gossip.Topic]TopicHandler // constant from Run on
	stopped     chan struct{}
	// startMutex guards hasStarted, and is held during each flush before Run.
	startMutex sync.Mutex
	hasStarted bool
}

// reachabilityCheck is shared by concurrent calls of CheckReachability. result is set before done closes.
type reachabilityCheck struct {
	done   chan struct{}
	result standby.Result
}

// NewService loads the stored records, syncs the node's own, and registers with config.Transport.
func NewService(config Config) (*Service, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Clock == nil {
		config.Clock = clock.NewSystem()
	}
	if config.GetActivity == nil {
		config.GetActivity = func() standby.Activity { return standby.Activity{} }
	}
	rules := addresstable.Rules{ChainID: config.ChainID, AllowPrivateAddresses: config.AllowPrivateAddresses}
	if config.verify == nil {
		config.verify = rules.Verify
	}
	if config.listInterfaceIPs == nil {
		config.listInterfaceIPs = listInterfaceIPs
	}
	var log RecordLog
	stored, storedOwn, err := log.Load(config.Store)
	if err != nil {
		return nil, fmt.Errorf("load address records: %w", err)
	}
	history, isHistoryStored, err := LoadHistory(config.Store, config.Clock.Now().Wall, len(stored) > 0)
	if err != nil {
		return nil, fmt.Errorf("load the history of the data directory: %w", err)
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never fails
	s := &Service{topics: map[gossip.Topic]TopicHandler{}, stopped: make(chan struct{})}
	s.connections = newConnectionManager(s, config.Transport)
	s.Runtime, err = NewRuntime(RuntimeConfig{
		Hooks: config.Hooks, Log: log, Clock: config.Clock, Queue: commitqueue.New(config.Clock, config.Store.Write), Network: s.connections, Logger: config.Logger,
		Machine: gossip.MachineConfig{
			Key: config.Key, Nonce: standby.Nonce(config.Transport.Nonce()), Rules: rules, Seeds: config.Seeds, Advertise: config.Advertise,
			ListInterfaceIPs: config.listInterfaceIPs, Registry: addresstable.NewRegistry(config.Validators), Stored: stored, StoredOwn: storedOwn,
			Random: rand.New(rand.NewChaCha8(seed)), Verify: config.verify, ListFormerMembers: config.ListFormerMembers,
			History: history, IsHistoryUnsynced: !isHistoryStored, GetActivity: config.GetActivity,
		},
	})
	if err != nil {
		return nil, err
	}
	if config.IsTakeoverConfirmed {
		s.ConfirmTakeover()
	}
	for s.queue.HasWork() {
		if err := s.queue.Flush(false); err != nil {
			return nil, fmt.Errorf("store own address record: %w", err)
		}
	}
	if s.Standby() {
		config.Logger.Warn("started in standby: another data directory of this validator was active after this one")
	}
	config.Transport.Handle(transport.KindGossip, s.connections.acceptConnection)
	return s, nil
}

// Run gossips until ctx ends, and returns nil, or until a write fails. It closes all gossip connections. Call it once.
func (s *Service) Run(ctx context.Context) error {
	defer close(s.stopped)
	s.startMutex.Lock()
	s.hasStarted = true
	s.startMutex.Unlock()
	s.connections.start()
	defer s.connections.stop()
	s.Start()
	defer s.Stop()
	if err := s.queue.Run(ctx); err != nil {
		return fmt.Errorf("store address records: %w", err)
	}
	return nil
}

// Publish advertises addresses until the next start, and returns the node's record once it or a later one is synced.
// If the own record is contested, it first waits for the probes. The error wraps [addresstable.ErrInvalidAddress] or
// [standby.ErrStandby] if nothing was changed for one of those reasons. Before Run no probe can end, so it wraps
// [standby.ErrContested] for a contested record.
func (s *Service) Publish(ctx context.Context, addresses []string) (addresstable.Record, error) {
	var own *addresstable.Entry
	for err := standby.ErrContested; ; {
		var changed <-chan struct{}
		isSynced := false
		s.Apply(func(machine *gossip.Machine) {
			if err != nil {
				err = machine.Publish(addresses)
				own = machine.GetOwnRecord()
			}
			changed = s.changed
			isSynced = err == nil && !own.Supersedes(machine.GetDurable().Get(own.Validator))
		})
		if isSynced {
			return own.Record, nil
		}
		if err != nil && !errors.Is(err, standby.ErrContested) {
			return addresstable.Record{}, err
		}
		if err := s.commitBeforeRun(err); err != nil {
			return addresstable.Record{}, err
		}
		if err := s.waitFor(ctx, changed); err != nil {
			return addresstable.Record{}, err
		}
	}
}

// commitBeforeRun does nothing once Run has started. Until then it returns publishError, or else syncs the queued records.
func (s *Service) commitBeforeRun(publishError error) error {
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	if s.hasStarted {
		return nil
	}
	if publishError != nil {
		return publishError
	}
	return s.queue.Flush(false)
}

// CheckReachability asks up to peerCount peers to exchange full-size frames with the advertised addresses, or the one with a positive addressNumber.
// It counts those that tried, and those that reached this process.
func (s *Service) CheckReachability(ctx context.Context, peerCount int, addressNumber uint32) (askedCount, reachedCount int, err error) {
	var check *reachabilityCheck
	s.Apply(func(machine *gossip.Machine) {
		if s.reachability == nil {
			s.reachability = &reachabilityCheck{done: make(chan struct{})}
		}
		check = s.reachability
		machine.CheckReachability(peerCount, addressNumber)
	})
	if err := s.waitFor(ctx, check.done); err != nil {
		return 0, 0, err
	}
	return check.result.AskedCount, check.result.ReachedCount, nil
}

func (s *Service) waitFor(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-s.stopped:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Peers describes the open gossip connections, in ascending order of peer.
func (s *Service) Peers() []transport.ConnInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	peers := make([]transport.ConnInfo, 0, len(s.links))
	for _, link := range s.links {
		peers = append(peers, link.Connection.(connection).Info())
	}
	slices.SortFunc(peers, func(a, b transport.ConnInfo) int { return a.Peer.Compare(b.Peer) })
	return peers
}
