// Package attestationservice runs the attestation state machine: it stores and serves handovers and messages, sends the frames,
// and runs the cryptography outside its lock, one job at a time.
//
// It shares no lock, runner or file with the rounds. No connection's goroutine waits for the disk. A client sees an attestation
// when this node has synced it.
package attestationservice

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/verifier"
)

// bucket maps each encoded [attestation.Key] to a release or an attestation.
const bucket store.Bucket = "attestations"

const (
	loadPageSize = 4096
	// maxQueuedReplies wait for the disk. Further ones are dropped, and their peers ask again.
	maxQueuedReplies = 256
)

// Config holds the dependencies of a Service.
type Config struct {
	Self        chain.ValidatorID
	HasSchedule bool
	Clock       clock.Clock
	Epochs      *epochs.Manager
	Store       *store.Store
	Network     Network
	// Publish is called for each new attestation, when it can be read. It must not block.
	Publish func(api.Event)
	Logger  *slog.Logger
}

// Service runs the attestations of one node. Its methods are safe for concurrent use, also before Run.
type Service struct {
	config  Config
	queue   *commitqueue.Queue
	replies chan attestation.StoredReply
	// Each of these channels buffers one wakeup of the goroutine that owns the work.
	epochWakeups, holdWakeups chan struct{}
	jobs                      chan *attestation.Job
	loader                    epochLoader

	// mutex guards the remaining fields. It is not held during cryptography or disk access.
	mutex        sync.Mutex
	machine      *attestation.Machine
	timer        *clock.WakeTimer
	isRunning    bool
	isJobRunning bool
	// synced is closed and replaced after each commit.
	synced chan struct{}
}

// Open reads the keys of the stored records. The Service signs, verifies and sends nothing until Run.
func Open(config Config) (*Service, error) {
	s := &Service{
		config: config, queue: commitqueue.New(config.Clock, config.Store.Write), replies: make(chan attestation.StoredReply, maxQueuedReplies),
		epochWakeups: make(chan struct{}, 1), holdWakeups: make(chan struct{}, 1), jobs: make(chan *attestation.Job, 1),
		loader: epochLoader{config: config}, synced: make(chan struct{}),
	}
	s.machine = attestation.NewMachine(attestation.Config{
		Self: config.Self, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), ListLinks: config.Network.ListLinks,
		LookUpEpoch: s.loader.lookUpEpoch, VerifyHandover: verifier.Handover.Verify,
	})
	s.timer = clock.NewWakeTimer(config.Clock, func() { s.handleEvent(s.machine.HandleTimer) })
	now := config.Clock.Now()
	for after := []byte(nil); ; {
		page, err := s.readPage(after, loadPageSize)
		if err != nil || len(page) == 0 {
			return s, err
		}
		for _, record := range page {
			s.machine.RestoreRecord(now, record)
		}
		after = page[len(page)-1].Encode()
	}
}

// Run works until ctx ends, and then returns nil. It returns an error if the database fails.
func (s *Service) Run(ctx context.Context) error {
	s.setRunning(true)
	s.NotifyEpochChange()
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	workers.Go(func() { consume(ctx, s.jobs, s.runJob) })
	workers.Go(func() { consume(ctx, s.replies, s.sendStoredReply) })
	workers.Go(func() { consume(ctx, s.holdWakeups, s.publishHold) })
	workers.Go(func() { consume(ctx, s.epochWakeups, s.applyEpochChange) })
	err := s.queue.Run(ctx)
	cancel()
	workers.Wait()
	s.setRunning(false)
	if err != nil {
		return fmt.Errorf("handovers and messages: %w", err)
	}
	return s.queue.Flush(true)
}

func (s *Service) setRunning(isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRunning = isRunning
	s.timer.SetDeadline(timing.Deadline{})
}

// consume returns when ctx ends.
func consume[Item any](ctx context.Context, items <-chan Item, handle func(Item)) {
	for {
		select {
		case <-ctx.Done():
			return
		case item := <-items:
			handle(item)
		}
	}
}

// offer drops item if the channel is full.
func offer[Item any](items chan<- Item, item Item) {
	select {
	case items <- item:
	default:
	}
}

// handleEvent passes one event to the machine and applies its output.
func (s *Service) handleEvent(handle func(timing.Instant) attestation.Output) {
	s.mutex.Lock()
	now := s.config.Clock.Now()
	output := handle(now)
	if len(output.Records) > 0 {
		s.storeRecords(output.Records)
	}
	if s.isRunning {
		s.timer.SetDeadline(output.WakeAt)
		s.startJob(now)
	}
	s.mutex.Unlock()

	for _, envelope := range output.Envelopes {
		s.sendFrame(envelope.Routes, envelope.Frame)
	}
	for _, reply := range output.StoredReplies {
		offer(s.replies, reply)
	}
	if output.HasHoldChanged {
		offer(s.holdWakeups, struct{}{})
	}
	if len(output.Dials) > 0 {
		s.config.Network.LeaseConnections(output.Dials, beacon.LeaseDuration)
	}
	for _, epoch := range output.ShareRequests {
		s.config.Epochs.RequestShare(epoch)
	}
	for _, charge := range output.Charges {
		s.config.Network.Charge(charge.Peer, charge.Cost)
	}
	for _, violation := range output.Violations {
		s.config.Logger.Warn("ignoring a peer that sent an invalid signature of a handover or message",
			"epoch", violation.GetSigningEpoch(), "peer", violation.Peer)
	}
}

// startJob requires the mutex.
func (s *Service) startJob(now timing.Instant) {
	if s.isJobRunning {
		return
	}
	if job := s.machine.TakeJob(now); job != nil {
		s.isJobRunning = true
		s.jobs <- job
	}
}

func (s *Service) runJob(job *attestation.Job) {
	job.Run()
	s.handleEvent(func(now timing.Instant) attestation.Output {
		s.isJobRunning = false
		return s.machine.HandleJob(now, job)
	})
}

// storeRecords requires the mutex, so that an attestation is written after the release that it replaces.
func (s *Service) storeRecords(records []attestation.Attestation) {
	encoded := make([]store.Record, len(records))
	for index, record := range records {
		encoded[index] = store.Record{Bucket: bucket, Key: record.Encode(), Value: record.EncodeValue()}
	}
	s.queue.Submit(encoded, true, func() {
		s.handleEvent(func(now timing.Instant) attestation.Output {
			close(s.synced)
			s.synced = make(chan struct{})
			return s.machine.HandleSynced(now, records)
		})
		for _, record := range records {
			s.publishRecord(record)
		}
	})
}

func (s *Service) publishRecord(record attestation.Attestation) {
	switch {
	case !record.IsSigned():
	case record.Kind == attestation.KindHandover:
		handover := record.ToHandover()
		s.config.Logger.Info("handover is signed", "previous_epoch", handover.PreviousEpoch, "epoch", handover.Epoch)
		s.config.Publish(api.Event{Kind: api.EventHandover, Handover: &handover})
	default:
		identity, _ := s.loader.lookUpEpoch(record.Epoch)
		message := record.ToMessage(identity.CeremonyID)
		s.config.Publish(api.Event{Kind: api.EventMessage, Message: &message})
	}
}

// publishHold has its own goroutine, because closing a committee's connections takes time.
func (s *Service) publishHold(struct{}) {
	s.mutex.Lock()
	peers := s.machine.ListHeldPeers()
	s.mutex.Unlock()
	s.config.Network.HoldPeers(peers)
}

// ListMissingHandovers returns the handovers that are due on this node, and that it lacks.
func (s *Service) ListMissingHandovers() []attestation.MissingHandover {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.ListMissingHandovers(s.config.Clock.Now())
}
