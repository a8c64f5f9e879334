package ceremonyrunner

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

const (
	// lazyDelay is how long received messages and results wait for a commit. A crash repeats the burns that finished within
	// it, and the unfinished ones.
	lazyDelay = 500 * time.Millisecond
	// maxUnsentBytes is the size of a member's frames that wait for a sync, above which its requests get no answer.
	maxUnsentBytes = 256 << 10
)

// applyOutput carries out one event's effects. The caller holds the mutex.
func (r *Runner) applyOutput(output ceremony.Output) {
	r.storeRecords(output.Records, output.MustSync)
	for _, envelope := range output.Envelopes {
		r.sendEnvelope(envelope)
	}
	if last := &r.submitted.Status; r.machine.State() != last.State || r.machine.Phase() != last.Phase ||
		r.machine.HasProgressAtEnd() != (last.ProgressAtEnd != nil) || r.machine.IsNonVoter() != last.IsNonVoter {
		r.submitResult()
	}
	r.runtime.workers.updateRunner(r, r.describeDemand(), output.Jobs, output.CancelledJobs)
	r.setVoting(r.machine.IsVoting())
	r.timer.SetDeadline(output.WakeAt)
	r.updateBodies(output)
}

func (r *Runner) storeRecords(records []ceremony.Record, mustSync bool) {
	config := &r.runtime.config
	stored := make([]store.Record, len(records))
	for index, record := range records {
		stored[index] = store.Record{Bucket: Bucket, Key: BuildKey(r.announcement.Epoch, record.Key), Value: record.Value}
		if record.IsInTranscript() {
			stored[index].Bucket = store.TranscriptBucket
		}
	}
	if mustSync {
		config.Queue.Submit(stored, true, nil)
	} else if len(stored) > 0 {
		config.Queue.SubmitLazy(stored, lazyDelay)
	}
}

func (r *Runner) sendEnvelope(envelope ceremony.Envelope) {
	config := &r.runtime.config
	segments := envelope.Encode()
	priority, recipients := transport.PriorityControl, envelope.Recipients
	if envelope.IsBulk {
		priority = transport.PriorityBulk
	}
	send := func() {
		for _, member := range recipients {
			config.Send(r.getMemberID(member), priority, segments[0], segments[1:]...)
		}
	}
	if envelope.IsImmediate || config.Queue.IsSynced() {
		send()
		return
	}
	size := 0
	for _, segment := range segments {
		size += len(segment)
	}
	r.addUnsentBytes(recipients, size)
	config.Queue.Submit(nil, false, func() {
		send()
		r.addUnsentBytes(recipients, -size)
	})
}

func (r *Runner) addUnsentBytes(members []int, size int) {
	for _, member := range members {
		r.unsentBytes[member].Add(int64(size))
	}
}

func (r *Runner) isBacklogged(member int) bool {
	return r.unsentBytes[member].Load() > maxUnsentBytes || r.runtime.config.IsBacklogged(r.getMemberID(member))
}

// submitResult publishes the current result once its records are synced. The caller holds the mutex.
func (r *Runner) submitResult() {
	result := r.captureResult()
	r.submitted = result
	r.runtime.config.Queue.Submit(nil, false, func() { r.publishResult(result) })
}

func (r *Runner) publishResult(result *Result) {
	r.durable.Store(result)
	r.onPublish(result)
}
