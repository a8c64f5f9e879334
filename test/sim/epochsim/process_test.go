package epochsim

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// process is the node between one start and the next crash.
type process struct {
	world       *world
	clock       clock.Clock
	timer       *clock.WakeTimer
	machine     *lifecycle.Machine
	retainCount int

	isOpened, isRunning, isStandby bool
	// readCount is the number of outstanding reads.
	readCount      int
	commits        []queuedCommit
	runners        map[uint64]*runner
	unsyncedRounds map[uint64]bool
	// members follows Output.Committees, and leaseEnds Output.Requested.
	members   lifecycle.MemberSets
	leaseEnds map[uint64]time.Time
	// overdueEpoch is the epoch whose beacon waits for a round, or 0.
	overdueEpoch uint64

	observations
}

func (w *world) startProcess() {
	p := &process{
		world: w, retainCount: w.retainCount, observations: newObservations(w),
		runners: map[uint64]*runner{}, unsyncedRounds: map[uint64]bool{}, leaseEnds: map[uint64]time.Time{},
	}
	w.process = p
	p.clock = sim.NewProcessClock(w.clock, func(callback func()) {
		if w.process == p {
			callback()
		}
	})
	p.timer = clock.NewWakeTimer(p.clock, func() { p.apply(p.machine.HandleTimer(p.clock.Now())) })
	var output lifecycle.Output
	p.machine, output = lifecycle.Open(lifecycle.Config{Network: w.network, RetainCount: p.retainCount}, p.clock.Now())
	p.apply(output)
}

// runAfter drops run if the process crashes first.
func (p *process) runAfter(delay time.Duration, run func()) { p.clock.AfterFunc(delay, run) }

// apply carries out one event's effects.
func (p *process) apply(output lifecycle.Output) {
	for _, task := range output.Tasks {
		p.runTask(task)
	}
	for _, scan := range output.Scans {
		p.runScan(scan)
	}
	for _, command := range output.Commands {
		p.runCommand(command)
	}
	if output.Committees != nil {
		p.members = output.Committees.BuildMemberSets(self)
	}
	for _, announcement := range output.Requested {
		p.leaseEnds[announcement.Epoch] = p.world.Now().Add(leaseTime)
	}
	p.checkOutput(output)
	if output.IsOpened {
		p.isOpened = true
		p.runAfter(p.world.DrawDuration(0, drawOne(p.world, 0, 5*time.Second)), p.run)
	}
	p.timer.SetDeadline(output.WakeAt)
}

func (p *process) run() {
	p.isRunning = true
	p.apply(p.machine.HandleRun(p.clock.Now()))
	p.poll()
}

func (p *process) submitRequest(request lifecycle.Request) {
	if _, isPending := p.requestTimes[request.RequestKey]; !isPending {
		p.requestTimes[request.RequestKey] = p.world.Now()
	}
	p.apply(p.machine.HandleRequest(p.clock.Now(), request))
}

// poll runs the other services of the node, once per lifecycle.PollInterval.
func (p *process) poll() {
	p.runAfter(lifecycle.PollInterval, p.poll)
	readings := lifecycle.Readings{At: p.clock.Now(), ClockOffsets: p.world.listClockOffsets(), FaultLimit: 1, OverdueEpochs: []uint64{p.overdueEpoch}}
	p.apply(p.machine.HandleReadings(p.clock.Now(), readings))
	for _, number := range slices.Sorted(maps.Keys(p.runners)) {
		if r := p.runners[number]; r.isRunning {
			p.stepRunner(r)
		}
	}
	if !p.world.isIsolated {
		p.fetchCertificates()
		p.fetchRounds()
	}
}

// fetchCertificates models gossip. Peers answer for the epochs that the node lists, and with a schedule offer the last key.
func (p *process) fetchCertificates() {
	w := p.world
	numbers := slices.Clone(p.machine.ListUncertifiedEpochs())
	for _, planned := range p.machine.GetSnapshot().ComputePlan(p.clock.Now().Wall).Epochs {
		numbers = append(numbers, planned.Number)
	}
	if w.network.Schedule != nil {
		for number := uint64(len(w.epochs)); number > 0; number-- {
			if w.getOutcome(w.epochs[number]) == chain.OutcomeSuccess {
				numbers = append(numbers, number)
				break
			}
		}
	}
	for _, number := range numbers {
		epoch := w.findEpoch(number)
		outcome, held := w.getOutcome(epoch), p.known[number].Outcome
		if outcome != "" && outcome != held && w.DrawBool(0.3) {
			p.submitRequest(buildCertificateRequest(epoch, outcome))
		}
	}
}

// fetchRounds models the beacon, which stores rounds of the retained epochs, and syncs them now and then.
func (p *process) fetchRounds() {
	w := p.world
	for _, planned := range p.machine.GetSnapshot().ComputePlan(p.clock.Now().Wall).Epochs {
		epoch, stored := w.findEpoch(planned.Number), w.disk.epochs[planned.Number]
		firstRoundAt := epoch.announcement.EpochStart
		if planned.IsChainPaced() {
			firstRoundAt = epoch.releasedAt
		}
		isDeleting := !p.deletionEnds[planned.Number].IsZero()
		if !planned.HasKey() || !planned.KeepsRounds || !p.known[planned.Number].HoldsRounds() || isDeleting || !w.hasPassed(firstRoundAt) {
			continue
		}
		if !stored.hasRounds {
			p.unsyncedRounds[planned.Number] = true
		}
		if planned.IsChainPaced() && !planned.HasVerifiedRound {
			p.submitRequest(lifecycle.Request{RequestKey: buildKey(epoch, lifecycle.ChangeStart)})
		}
	}
	if len(p.unsyncedRounds) > 0 && w.DrawBool(0.2) {
		p.writeDisk("round sync", p.syncRounds, func() {})
	}
}

// receiveSyncRequest passes on a fellow member's request for an epoch's transcript.
func (p *process) receiveSyncRequest(stored *storedEpoch) {
	number := stored.index.Number
	p.leaseEnds[number] = p.world.Now().Add(leaseTime)
	frame := &wire.CeremonyFrame{CeremonyId: stored.index.CeremonyID[:], Payload: &wire.CeremonyFrame_InventoryRequest{InventoryRequest: &wire.InventoryRequest{}}}
	route, _, output := p.machine.HandleFrame(p.clock.Now(), lifecycle.Frame{Peer: getMarkerMember(stored.announcement), Frame: frame})
	p.apply(output)
	if route == lifecycle.RouteRunner {
		// The runtime defers the frame until the runner has started.
		if r := p.runners[number]; r.isRunning {
			p.answerFrame(r)
		} else {
			p.runAfter(maxDiskLatency, func() { p.receiveSyncRequest(stored) })
		}
	}
}

func (p *process) requestShare(number uint64) {
	if state, _ := p.machine.FindEpoch(number); state.IsShareDeferred {
		p.neededShares[number] = true
		p.world.counters["requested share"]++
		p.apply(p.machine.HandleShareRequest(p.clock.Now(), number))
	}
}

func (p *process) setStandby(isStandby bool) {
	p.isStandby = isStandby
	p.apply(p.machine.HandleStandby(p.clock.Now(), isStandby))
}

// learnChange and learnResult record what the machine has been told.
func (p *process) learnChange(task lifecycle.Task) {
	if task.Change != lifecycle.ChangeAnnouncement {
		p.known[task.Epoch] = p.known[task.Epoch].Apply(task.Change)
	}
	if task.Change == lifecycle.ChangePruneRounds {
		p.lastDeletionEnds[task.Epoch] = p.deletionEnds[task.Epoch]
		delete(p.deletionEnds, task.Epoch)
	}
}

func (p *process) learnResult(number uint64, result *lifecycle.Result) {
	if result.Certificate != nil {
		p.known[number] = p.known[number].Apply(lifecycle.GetOutcomeChange(result.Certificate.Outcome))
	}
	if result.Status.Phase == api.PhaseDealing {
		p.dealtEpochs[number] = true
	}
}
