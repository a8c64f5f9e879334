package ceremonysim

import (
	"log/slog"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/service/commitqueue"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// process runs the production runtime, commit queue and budgets on a simulated clock, disk, network and CPU.
type process struct {
	*node
	runtime      *ceremonyrunner.Runtime
	queue        *commitqueue.Queue
	budgets      *budget.Table
	participants []*participant
	// connections is indexed by share index.
	connections []connection

	isPaused     bool
	isStandby    bool
	isCommitting bool
	// isPausingBurn means that the worker pool is handling the end of a slice, which is no event of a state machine.
	isPausingBurn bool
	// isBusy means that an action is running, so production code may hold a lock.
	isBusy  bool
	backlog []func()
	cpuState

	// The checks keep these true times independently of the state machine. activeSince is the start of the process or
	// the end of standby, and disruptedAt the start of the process, the end of a pause or a clock step.
	activeSince, disruptedAt, pausedAt time.Time
}

// participant is one process's part in one epoch.
type participant struct {
	*process
	*epoch
	runner  *ceremonyrunner.Runner
	machine *ceremony.Ceremony

	// The checks keep the remaining fields independently of the state machine.
	hasSignedSinceStart bool
	// inventoryTimes holds the true time of each member's last inventory since activeSince.
	inventoryTimes map[int]time.Time
	burnCounts     map[int]int
	// burnedDealings holds the dealing of each finished burn.
	burnedDealings   []*ceremony.Message
	runningJobCount  int
	declarationCheck *sim.Event
}

func newProcess(n *node) *process {
	p := &process{node: n, connections: make([]connection, n.memberCount+1), activeSince: n.Now(), disruptedAt: n.Now()}
	clock := sim.NewProcessClock(n.clock, p.runAction)
	p.queue, p.budgets = commitqueue.New(clock, nil), budget.NewTable(func() time.Duration { return clock.Now().Monotonic })
	config := p.buildConfig(&observedClock{Clock: clock, process: p, lastSkew: n.clock.Skew()})
	config.NewCeremony = p.newCeremony
	p.runtime = ceremonyrunner.New(config)
	return p
}

func (p *process) buildConfig(clock clock.Clock) ceremonyrunner.Config {
	n := p.node
	return ceremonyrunner.Config{
		Network: &chain.Network{ChainID: n.chainID, DealingWindow: n.timing.dealingWindow, ComplaintWindow: n.timing.complaintWindow},
		Key:     n.keys[n.member], Clock: clock, Store: n, Queue: observedQueue{p.queue, p}, Verifier: verifier{p},
		Send: p.sendPayload, Charge: p.budgets.Charge, GetClockOffset: p.getClockOffset,
		IsBacklogged: func(peer chain.ValidatorID) bool { return p.isBacklogged(n.positions[peer]) },
		GetRoundTrip: func(peer chain.ValidatorID) time.Duration {
			return n.network.GetMinRoundTrip(n.address, n.getNode(n.positions[peer]).address)
		},
		Logger:    slog.New(slog.DiscardHandler),
		OnFailure: func(err error) { n.reportViolation("runtime: member %d failed: %v", n.member, err) },
		GetTenure: n.getTenure,
	}
}

func (p *process) startParticipant(announced *epoch) {
	started := &participant{process: p, epoch: announced, burnCounts: map[int]int{}}
	started.resetCatchUp()
	p.participants = append(p.participants, started)
	started.runner = mustSucceed(p.runtime.Load(announced.announcement, false))
	started.checkRestoredResult(started.runner.GetResult())
	started.runner.Start(announced.role, started.publishReport)
	started.scheduleDeclarationCheck(0)
}

// newCeremony creates the state machine of the participant that is being loaded.
func (p *process) newCeremony(config ceremony.Config, records []ceremony.Record) (_ *ceremony.Ceremony, err error) {
	loading := p.participants[len(p.participants)-1]
	if loading.isAttacking() && p.attacker.dealing != nil {
		records = append(records, encodeRecord(p.attacker.dealing))
	}
	config.VerifySignature = p.verifySignature
	config.RunCheck = loading.runCheck
	config.Dealing = loading.getDealingBody()
	if len(records) == 0 {
		p.addCost(time.Duration(p.memberCount) * dealingCostPerShare)
	}
	loading.machine, err = ceremony.New(config, records)
	for _, dealings := range loading.ledger.dealings {
		loading.replaceBodies(dealings)
	}
	return loading.machine, err
}

// findParticipant returns nil if the process is nil or has not loaded the epoch.
func (p *process) findParticipant(sought *epoch) *participant {
	if p == nil || sought == nil || sought.epochIndex >= len(p.participants) {
		return nil
	}
	return p.participants[sought.epochIndex]
}

func (p *participant) isAttacking() bool { return !p.isHonest() && p.epochIndex == 0 }

func (p *process) isRunning() bool { return p != nil && p.process == p }

// runAction runs action now, after a pause or the running action, or never if the process has crashed.
func (p *process) runAction(action func()) {
	if p.isRunning() {
		p.backlog = append(p.backlog, action)
		p.runBacklog()
	}
}

func (p *process) runBacklog() {
	if p.isBusy {
		return
	}
	p.isBusy = true
	for p.isRunning() && !p.isPaused && !p.isWaitingForCores() && len(p.backlog) > 0 {
		action := p.backlog[0]
		p.backlog = p.backlog[1:]
		action()
		p.flushQueue()
		p.checkIdleWorkers()
		p.finishAction()
	}
	p.isBusy = false
}

func (p *process) scheduleAction(delay time.Duration, action func()) *sim.Event {
	return p.After(delay, func() { p.runAction(action) })
}
