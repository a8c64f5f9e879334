package epochs

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// runner feeds events to one ceremony and carries out their effects. Events run on the goroutines that deliver them.
type runner struct {
	manager      *Manager
	entry        *entry
	announcement *chain.Announcement
	// durable is the last result whose records are synced.
	durable    atomic.Pointer[result]
	jobContext context.Context
	cancelJobs context.CancelFunc

	mutex     sync.Mutex
	machine   *ceremony.Ceremony
	timer     *time.Timer
	isStopped bool
	// state and phase are the last ones submitted for publication.
	state ceremony.State
	phase ceremony.Phase
}

func newRunner(manager *Manager, entry *entry, announcement *chain.Announcement, machine *ceremony.Ceremony) *runner {
	r := &runner{manager: manager, entry: entry, announcement: announcement, machine: machine}
	r.durable.Store(captureResult(announcement, machine))
	r.jobContext, r.cancelJobs = context.WithCancel(context.Background())
	r.timer = time.AfterFunc(maxTimerDelay, func() {
		r.runLocked(func(r *runner) { r.apply(r.machine.HandleTimer(r.manager.readClock())) })
	})
	return r
}

// runLocked calls use with the runner locked, and reports false instead if the runner has stopped.
func (r *runner) runLocked(use func(*runner)) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return false
	}
	r.machine.SetCommitLatency(r.manager.queue.GetLatency())
	use(r)
	return true
}

func (r *runner) stop() {
	r.runLocked(func(r *runner) {
		r.isStopped = true
		r.timer.Stop()
		r.cancelJobs()
	})
}

func (r *runner) handleStandby(isStandby bool) {
	r.runLocked(func(r *runner) { r.apply(r.machine.HandleStandby(r.manager.readClock(), isStandby)) })
}

func (r *runner) setRetired(isRetired bool) {
	r.runLocked(func(r *runner) { r.machine.SetRetired(isRetired) })
}

// apply carries out one event's effects. The caller holds the mutex.
func (r *runner) apply(output ceremony.Output) {
	records := make([]store.Record, len(output.Records))
	for index, record := range output.Records {
		records[index] = store.Record{Bucket: ceremonyBucket, Key: buildKey(r.entry.number, record.Key), Value: record.Value}
	}
	queue := r.manager.queue
	queue.Submit(records, output.MustSync, nil)
	for _, envelope := range output.Envelopes {
		if envelope.IsImmediate {
			r.send(envelope)
		} else {
			queue.Submit(nil, false, func() { r.send(envelope) })
		}
	}
	if state, phase := r.machine.State(), r.machine.Phase(); state != r.state || phase != r.phase {
		r.state, r.phase = state, phase
		captured := captureResult(r.announcement, r.machine)
		queue.Submit(nil, false, func() { r.publish(captured) })
	}
	for _, job := range output.Jobs {
		r.startJob(job)
	}
	delay := maxTimerDelay
	if output.WakeAt != 0 {
		delay = min(delay, output.WakeAt-r.manager.readClock().Monotonic)
	}
	r.timer.Reset(delay)
}

func (r *runner) send(envelope ceremony.Envelope) {
	payload, err := proto.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: envelope.Frame}})
	if err != nil {
		_ = r.manager.reportFailure(fmt.Errorf("encode a ceremony frame: %w", err))
		return
	}
	priority := transport.PriorityControl
	if envelope.IsBulk {
		priority = transport.PriorityBulk
	}
	for _, member := range envelope.Recipients {
		r.manager.config.Send(r.announcement.Members[member-1].ID, priority, payload)
	}
}

func (r *runner) startJob(job ceremony.VerifyJob) {
	timeout := r.announcement.CeremonyDeadline.Sub(r.announcement.CeremonyStart)
	backlog := pacer.Backlog{JobCount: max(1, r.machine.RemainingJobCount()), FinishBy: r.announcement.CeremonyStart.Add(timeout / 2)}
	r.manager.jobs.Go(func() {
		var verified ceremony.VerifyResult
		burnCPU, err := r.manager.config.Pacer.Run(r.jobContext, backlog, func() {
			startedAt := time.Now()
			verified = job.Run()
			verified.CheckTime = time.Since(startedAt)
		})
		if err == nil {
			verified.BurnCPU = burnCPU
			r.runLocked(func(r *runner) { r.apply(r.machine.HandleResult(r.manager.readClock(), verified)) })
		} else if r.jobContext.Err() == nil {
			_ = r.manager.reportFailure(fmt.Errorf("verify the dealing of member %d in epoch %d: %w", job.Dealer, r.entry.number, err))
		}
	})
}
