package ceremonysim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// crashPoint is a step of a commit, and the coverage path of a crash there.
type crashPoint string

const (
	crashBeforeWrite crashPoint = "fault/crash_before_write"
	crashBeforeSync  crashPoint = "fault/crash_before_sync"
	crashAfterSync   crashPoint = "fault/crash_after_sync"
	crashDuringSend  crashPoint = "fault/crash_during_send"
)

var crashPoints = []crashPoint{crashBeforeWrite, crashBeforeSync, crashAfterSync, crashDuringSend}

// plannedCrash restarts a node at a point of the commit that follows skipCount other commits.
type plannedCrash struct {
	point     crashPoint
	skipCount int
	downtime  time.Duration
}

// observedQueue shows the checks each record at the moment of its event.
type observedQueue struct {
	*commitqueue.Queue
	process *process
}

func (q observedQueue) Submit(records []store.Record, mustSync bool, effect func()) {
	q.process.checkRecords(records)
	q.process.sharedDealing.replaceValues(records)
	q.Queue.Submit(records, mustSync, effect)
}

func (q observedQueue) SubmitLazy(records []store.Record, maxDelay time.Duration) {
	q.process.checkRecords(records)
	q.process.sharedDealing.replaceValues(records)
	q.Queue.SubmitLazy(records, maxDelay)
}

// flushQueue takes the place of the goroutine of commitqueue.Queue.Run.
func (p *process) flushQueue() {
	for p.isRunning() && !p.isCommitting && p.queue.HasWork() {
		p.queue.StartFlush(false, p.startWrite)
	}
}

func (p *process) startWrite(records []store.Record, finish func(error)) {
	if p.crashAt(crashBeforeWrite) {
		return
	}
	p.isCommitting = true
	p.addCommitCost(records)
	// The store syncs the transcripts first, and the database afterwards.
	isInTranscript := func(record store.Record) bool { return record.Bucket == store.TranscriptBucket }
	p.disk.Write(slices.DeleteFunc(slices.Clone(records), func(record store.Record) bool { return !isInTranscript(record) })...)
	p.disk.Write(slices.DeleteFunc(slices.Clone(records), isInTranscript)...)
	p.commitCount++
	latency := cmp.Or(p.commitLatency, p.timing.commitLatency)
	p.scheduleAction(p.DrawDuration(latency*3/4, latency*5/4), func() { p.finishWrite(finish) })
}

func (p *process) finishWrite(finish func(error)) {
	if p.crashAt(crashBeforeSync) {
		return
	}
	p.disk.Sync()
	if p.crashAt(crashAfterSync) {
		return
	}
	if p.isCrashDue(crashDuringSend) {
		for _, member := range p.drawMembers(p.drawMember()) {
			p.connections[member].peer = nil
		}
	}
	p.isCommitting = false
	finish(nil)
	if !p.crashAt(crashDuringSend) && p.plannedCrash != nil {
		p.plannedCrash.skipCount--
	}
}

func (p *process) isCrashDue(point crashPoint) bool {
	return p.plannedCrash != nil && p.plannedCrash.point == point && p.plannedCrash.skipCount <= 0
}

// crashAt crashes the process if that is planned for point, and reports whether it did.
func (p *process) crashAt(point crashPoint) bool {
	if !p.isCrashDue(point) {
		return false
	}
	p.markReached(string(point))
	p.restartAfter(p.plannedCrash.downtime)
	p.plannedCrash = nil
	return true
}
