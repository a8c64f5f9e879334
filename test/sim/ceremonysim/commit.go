package ceremonysim

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// commit is a group of outputs that share one sync.
type commit struct {
	batches  [][]ceremony.Record
	mustSync bool
	isDue    bool
	// actions are the sends and reports that wait for the sync.
	actions []func()
}

// crashPoint is a position within a commit. Its value is its coverage path.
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

func (p *process) queueRecords(records []ceremony.Record, mustSync bool) {
	next := p.nextCommit
	next.mustSync = next.mustSync || mustSync
	if len(records) == 0 {
		return
	}
	if next.batches = append(next.batches, records); len(next.batches) == 1 && !mustSync {
		p.scheduleAction(p.timing.flushDelay, func() {
			next.isDue = true
			p.startCommit()
		})
	}
}

func (p *process) runAfterSync(action func()) {
	switch {
	case p.nextCommit.mustSync:
		p.nextCommit.actions = append(p.nextCommit.actions, action)
	case p.runningCommit != nil:
		p.runningCommit.actions = append(p.runningCommit.actions, action)
	default:
		action()
	}
}

func (p *process) startCommit() {
	next := p.nextCommit
	if p.runningCommit != nil || (!next.mustSync && !next.isDue) || p.crashAt(crashBeforeWrite) {
		return
	}
	p.runningCommit, p.nextCommit = next, &commit{}
	for _, batch := range next.batches {
		p.disk.Write(batch...)
	}
	latency := p.DrawDuration(p.timing.commitLatency*3/4, p.timing.commitLatency*5/4)
	p.scheduleAction(latency, func() {
		p.machine.SetCommitLatency(latency)
		p.finishCommit()
	})
}

func (p *process) finishCommit() {
	if p.crashAt(crashBeforeSync) {
		return
	}
	p.disk.Sync()
	if p.crashAt(crashAfterSync) {
		return
	}
	if p.isCrashDue(crashDuringSend) {
		for _, member := range p.drawMembers(p.drawMember()) {
			p.peers[member] = nil
		}
	}
	for _, action := range p.runningCommit.actions {
		action()
	}
	if p.crashAt(crashDuringSend) {
		return
	}
	if p.plannedCrash != nil {
		p.plannedCrash.skipCount--
	}
	p.runningCommit = nil
	p.startCommit()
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
