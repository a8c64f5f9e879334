package ceremonysim

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// maxJobsPerDealer allows for a dealer's first dealing and its agreed one.
const maxJobsPerDealer = 2

// process is the runtime of one state machine. It orders writes, sends and reports as internal/service/epochs does.
type process struct {
	*node
	machine *ceremony.Ceremony
	// peers holds, by share index, the process at the other end of each connection that this process considers open.
	peers []*process

	isPaused  bool
	isStandby bool
	backlog   []func()
	timer     *sim.Event
	wakeAt    time.Duration
	state     ceremony.State

	// runningCommit is nil while the disk is idle.
	runningCommit *commit
	nextCommit    *commit

	// The checks keep these independently of the state machine.
	needsCatchUp     bool
	inventorySenders map[int]bool
	jobCounts        map[int]int
}

func newProcess(n *node, machine *ceremony.Ceremony, startedAt time.Time) *process {
	return &process{
		node: n, machine: machine, peers: make([]*process, n.memberCount+1), nextCommit: &commit{},
		needsCatchUp: !startedAt.Before(ceremonyStart), inventorySenders: map[int]bool{}, jobCounts: map[int]int{},
	}
}

func (p *process) isRunning() bool { return p != nil && p.process == p }

// runAction runs action now, after a pause, or never if the process has crashed.
func (p *process) runAction(action func()) {
	switch {
	case !p.isRunning():
	case p.isPaused:
		p.backlog = append(p.backlog, action)
	default:
		action()
	}
}

func (p *process) scheduleAction(delay time.Duration, action func()) *sim.Event {
	return p.After(delay, func() { p.runAction(action) })
}

func (p *process) handleEvent(event func(now timing.Instant) ceremony.Output) {
	p.runAction(func() { p.applyOutput(event(p.readClock())) })
}

func (p *process) applyOutput(output ceremony.Output) {
	p.checkRecords(output.Records)
	p.queueRecords(output.Records, output.MustSync)
	for _, envelope := range output.Envelopes {
		if envelope.IsImmediate {
			p.sendEnvelope(envelope)
		} else {
			p.runAfterSync(func() { p.sendEnvelope(envelope) })
		}
	}
	for _, job := range output.Jobs {
		p.startJob(job)
	}
	p.setTimer(output.WakeAt)
	if p.isHonest() {
		p.observeState()
	}
	p.startCommit()
}

func (p *process) setTimer(wakeAt time.Duration) {
	if wakeAt == p.wakeAt {
		return
	}
	p.timer.Cancel()
	if p.wakeAt = wakeAt; wakeAt != 0 {
		p.timer = p.scheduleAction(wakeAt-p.readClock().Monotonic, func() {
			p.wakeAt = 0
			p.handleEvent(p.machine.HandleTimer)
		})
	}
}

func (p *process) startJob(job ceremony.VerifyJob) {
	if p.jobCounts[job.Dealer]++; p.jobCounts[job.Dealer] > maxJobsPerDealer {
		p.reportViolation("burn limit: member %d verifies dealer %d more than %d times", p.member, job.Dealer, maxJobsPerDealer)
	}
	p.scheduleAction(p.burn, func() { p.applyOutput(p.machine.HandleResult(p.readClock(), p.runJob(job))) })
}

// runJob does not cache forged dealings, whose number across runs has no bound.
func (p *process) runJob(job ceremony.VerifyJob) ceremony.VerifyResult {
	if p.isForged(p.ledger.byHash[job.DealingHash]) {
		return job.Run()
	}
	return p.results.getOrCompute(resultKey{job.DealingHash, p.member}, job.Run)
}
