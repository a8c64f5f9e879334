// Package beaconservice produces and serves each epoch's random beacon. At a round's time every member sends its
// partial signature to all others, and each member aggregates the first threshold that it holds. Missed rounds are
// requested from peers.
//
// Invariants: no round is signed or served before its time on this node's clock, or past the epoch's known end; every
// served round has passed verification under the group key; memory and CPU are bounded whatever peers and clients send.
// A round is served before it is synced, because peers can recompute the same signature.
package beaconservice

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// Epochs is the part of *epochs.Manager that the beacon reads.
type Epochs interface {
	Current() (active *chain.Announcement, announced []*chain.Announcement)
	EpochNumbers() []uint64
	EpochEnd(epoch uint64) (time.Time, bool)
	Announcement(epoch uint64) (*chain.Announcement, error)
	Certificate(epoch uint64) (*chain.Certificate, error)
	SigningKey(epoch uint64) (epochs.SigningKey, error)
}

// Config holds the dependencies of a Service.
type Config struct {
	Self    chain.ValidatorID
	Network *chain.Network
	Epochs  Epochs
	Store   *store.Store
	// RetainEpochs is the number of epochs before the active one whose rounds are kept.
	RetainEpochs int
	// Send queues an encoded wire.MeshFrame and reports whether the peer is connected. It must not block or call
	// the Service.
	Send   func(chain.ValidatorID, transport.Priority, []byte) bool
	Logger *slog.Logger
}

// Service runs the beacon of one node. Its methods are safe for concurrent use, also before Run.
type Service struct {
	config  Config
	archive *archive

	replySigningLimiter *rate.Limiter
	clientFetchLimiter  *rate.Limiter
	wakeSignal          chan struct{}
	// hasCurrentEpochs is false while an epoch may have gained a signing key since the last refresh.
	hasCurrentEpochs atomic.Bool

	// mutex guards the maps and the mutable fields of their values. It is not held during cryptography or a call
	// to Epochs.
	mutex        sync.Mutex
	committees   map[uint64]*committee
	peerLimiters map[chain.ValidatorID]*rate.Limiter
}

// New returns a Service that is idle until Run.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Service{
		config:              config,
		archive:             newArchive(config.Store),
		replySigningLimiter: rate.NewLimiter(replySigningRate, replySigningBurst),
		clientFetchLimiter:  rate.NewLimiter(clientFetchRate, clientFetchBurst),
		wakeSignal:          make(chan struct{}, 1),
		committees:          map[uint64]*committee{},
		peerLimiters:        map[chain.ValidatorID]*rate.Limiter{},
	}
}

// Run produces rounds until ctx ends, and then returns nil. It returns an error if the store fails. Call it once.
func (s *Service) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.archive.runWriter(ctx) })
	group.Go(func() error { return s.runRounds(ctx) })
	return group.Wait()
}

// NotifyEpochChange must be called after an epoch is announced or changes state, and after standby starts or ends.
// It does not block.
func (s *Service) NotifyEpochChange() {
	s.hasCurrentEpochs.Store(false)
	s.wakeLoop()
}

func (s *Service) wakeLoop() {
	select {
	case s.wakeSignal <- struct{}{}:
	default:
	}
}

func (s *Service) runRounds(ctx context.Context) error {
	for {
		// A node without a share sets a timer only for the next epoch change, at which old rounds expire.
		var timeout <-chan time.Time
		wakeAt := time.Now().Add(maxTimerInterval)
		wakeBy := func(deadline time.Time) {
			wakeAt = minTime(wakeAt, deadline)
			timeout = time.After(time.Until(wakeAt))
		}
		_, announced := s.config.Epochs.Current()
		for _, announcement := range announced {
			wakeBy(announcement.EpochStart)
		}
		running, expired := s.classifyEpochs()
		for _, committee := range s.refreshCommittees(running) {
			next, err := s.advanceCommittee(ctx, committee)
			if err != nil {
				return err
			}
			wakeBy(next)
		}
		s.archive.expireEpochs(expired)
		select {
		case <-ctx.Done():
			return nil
		case <-s.wakeSignal:
		case <-timeout:
		}
	}
}

func minTime(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}
