package beaconsim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// stallPollInterval is the longest time from the end of a disk's stall to its next sync.
const stallPollInterval = time.Second

// node is one validator's machine with one core.
type node struct {
	world *world
	index int
	id    chain.ValidatorID
	clock *sim.Clock
	disk  disk
	// process is nil while the node is down.
	process *process
	// A malicious node drops its service's frames. Its strategy sends others.
	isMalicious, isChainDown, isStandby bool
	side                                int
	// answerRequest, unless it is nil, gives the replies of a malicious node to a request on a gossip link.
	answerRequest func(request beacon.Message) []beacon.Message
	// chainLag is the time from a block's finality to its release on this node.
	chainLag time.Duration
	// stallCount faults keep the rounds from being synced.
	stallCount   int
	stallEndedAt time.Time
	// skippedEpoch ended while the node was down, so its chain node never sends it.
	skippedEpoch *chainEpoch
	// syncedAt holds when the running process wrote each group signature.
	syncedAt map[string]time.Time
	// extraRetainCount is added to the world's retainCount.
	extraRetainCount int
	// hasDeparted means that the node has left the registry.
	hasDeparted bool
	// highestRounds holds the highest round of each epoch that the node has ever verified.
	highestRounds map[uint64]uint64
	// highestSignedRound covers all epochs.
	highestSignedRound uint64
	// disturbedAt is the time of the node's last start, stop, clock step or change of standby.
	disturbedAt, steppedAt time.Time
	// wasBehindAt is the time of the last step of a clock that was behind.
	wasBehindAt time.Time
	// resumedAt holds for each epoch when a cancellation last moved its end.
	resumedAt map[uint64]time.Time
	// certifiedAt holds for each epoch when the node stored its success certificate.
	certifiedAt map[uint64]time.Time

	busyUntil time.Duration
	usage     usage
	// served holds every round that the node has served, with the time of the first.
	served map[beacon.Key]time.Time
}

// usage counts frames and bytes in both directions.
type usage struct {
	frameCount, wireBytes int
	cpuTime               time.Duration
}

// disk holds the synced state. It implements beaconservice.Store.
type disk struct {
	epochs map[uint64]epochs.Record
	rounds map[beacon.Key][]byte
}

func newDisk() disk { return disk{map[uint64]epochs.Record{}, map[beacon.Key][]byte{}} }

func (d disk) clone() disk { return disk{maps.Clone(d.epochs), maps.Clone(d.rounds)} }

func (d disk) Get(epoch, round uint64) ([]byte, error) {
	return d.rounds[beacon.Key{Epoch: epoch, Round: round}], nil
}

func (d disk) ListRanges(epoch uint64) (ranges []roundfile.Range) {
	for key := range d.rounds {
		if key.Epoch == epoch {
			ranges = append(ranges, roundfile.Range{First: key.Round, Last: key.Round})
		}
	}
	return ranges
}

func (d disk) Write(epoch uint64, records ...roundfile.Record) error {
	for _, record := range records {
		d.rounds[beacon.Key{Epoch: epoch, Round: record.Round}] = record.Value
	}
	return nil
}

func (d disk) Delete(epoch uint64) error {
	maps.DeleteFunc(d.rounds, func(key beacon.Key, _ []byte) bool { return key.Epoch == epoch })
	return nil
}

// recordedDisk notes the writes of an honest node.
type recordedDisk struct {
	disk
	node *node
}

func (d recordedDisk) Write(epoch uint64, records ...roundfile.Record) error {
	for _, record := range records {
		if !d.node.isMalicious {
			d.node.syncedAt[string(record.Value)] = d.node.world.Now()
		}
	}
	return d.disk.Write(epoch, records...)
}

// process is one run of a node. It implements beaconservice.Network.
type process struct {
	node           *node
	clock          *sim.ProcessClock
	service        *beaconservice.Service
	budgets        *budget.Table
	plan           handover.Plan
	confirmedClock timing.ConfirmedClock
	// meshPeers holds the expected peers, by index.
	meshPeers []bool
	sockets   map[beacon.Route]*socket
	links     []beacon.Link
	// sources are admitted although they have left the registry.
	sources []chain.ValidatorID
	// releases holds the highest round of each epoch that the chain node has released to this process.
	releases map[uint64]uint64
	// held lists the rounds that this process has output.
	held map[beacon.Key]bool
	// verifiedAt holds the node's clock at each round's verification, also for those that wait for a disk.
	verifiedAt map[beacon.Key]time.Time
	// loadedSignatures holds the group signatures that were on the disk at the start.
	loadedSignatures map[string]bool
	// startedEpochs lists the chain-paced epochs of which this process holds a round.
	startedEpochs []uint64
	// isSubscribed marks the rounds whose partial signatures this process has requested on a link. proxyCompletedAt holds for
	// each epoch when it last verified one of them.
	isSubscribed     map[beacon.Key]bool
	proxyCompletedAt map[uint64]time.Time
}

func (n *node) String() string {
	return fmt.Sprintf("%d (skew %v)", n.index, n.clock.Skew().Round(100*time.Millisecond))
}

func (n *node) start() {
	w := n.world
	p := &process{
		node: n, sockets: map[beacon.Route]*socket{},
		held: map[beacon.Key]bool{}, verifiedAt: map[beacon.Key]time.Time{}, releases: map[uint64]uint64{},
		isSubscribed: map[beacon.Key]bool{}, proxyCompletedAt: map[uint64]time.Time{},
	}
	p.loadedSignatures = map[string]bool{}
	for _, signature := range n.disk.rounds {
		p.loadedSignatures[string(signature)] = true
	}
	p.clock = sim.NewProcessClock(n.clock, p.dispatchTimer)
	p.budgets = budget.NewTable(w.Elapsed)
	p.service = beaconservice.New(beaconservice.Config{
		Self: n.id, Clock: p.clock, Rand: w.Rand, Epochs: n, Store: recordedDisk{n.disk, n}, Network: p, OnRound: p.handleRound,
		OnEpochStarted: p.handleEpochStarted,
		RunBackground: func(_ context.Context, work func()) error {
			work()
			return nil
		},
		NewKeys: func(_ *chain.Announcement, certificate *chain.Certificate, _ chain.ValidatorID, shares []dkg.Share) beacon.Keys {
			keys := hashKeys{node: n, epoch: w.findEpoch(certificate.Epoch), position: -1}
			if shares != nil {
				keys.position = keys.epoch.announcement.Position(n.id)
			}
			return keys
		},
	})
	n.process, n.disturbedAt = p, w.Now()
	n.syncedAt = map[string]time.Time{}
	p.service.Start()
	p.applyPlan()
	n.scheduleReplay()
}

// crash loses the rounds that are not synced. Peers notice at their next reconciliation.
func (n *node) crash() {
	n.process, n.disturbedAt = nil, n.world.Now()
}

// pause delays the node's timers and frames.
func (n *node) pause(duration time.Duration) {
	n.busyUntil = max(n.busyUntil, n.world.Elapsed()) + duration
}

func (n *node) stepClock(delta time.Duration) {
	if n.clock.Skew() < -maxClockError {
		n.wasBehindAt = n.world.Now()
	}
	n.clock.Step(delta)
	n.disturbedAt, n.steppedAt = n.world.Now(), n.world.Now()
}

func (n *node) setStandby(isStandby bool) {
	n.isStandby, n.disturbedAt = isStandby, n.world.Now()
	if n.process != nil {
		n.process.plan = handover.Plan{}
		n.process.applyPlan()
	}
}

func (n *node) useCPU(duration time.Duration) {
	duration *= time.Duration(n.world.slowdown)
	n.usage.cpuTime += duration
	n.busyUntil = max(n.busyUntil, n.world.Elapsed()) + duration
}

func (n *node) getCPUBacklog() time.Duration { return max(0, n.busyUntil-n.world.Elapsed()) }

func (n *node) hasRound(key beacon.Key) bool {
	round, found, _ := n.process.service.FindRound(key)
	if found {
		n.world.checkValue(n, round)
	}
	return found
}

// dispatchTimer runs callback when the core is free.
func (p *process) dispatchTimer(callback func()) {
	if backlog := p.node.getCPUBacklog(); backlog > 0 {
		p.node.world.After(backlog, func() { p.dispatchTimer(callback) })
	} else if p.node.process == p {
		callback()
	}
}

func (p *process) handleRound(round beacon.Round) {
	n, w := p.node, p.node.world
	w.checkNewRound(n, round)
	p.held[round.Key] = true
	w.produced[round.Key] = true
	if _, isServed := n.served[round.Key]; isServed {
		w.counters["round fetched again"]++
	} else {
		n.served[round.Key] = w.Now().Add(n.getCPUBacklog())
	}
}

func (p *process) handleVerifiedRound(key beacon.Key) {
	n := p.node
	p.verifiedAt[key] = n.clock.Now()
	if p.isSubscribed[key] {
		p.proxyCompletedAt[key.Epoch] = n.world.Now()
	}
	n.highestRounds[key.Epoch] = max(n.highestRounds[key.Epoch], key.Round)
	p.syncAfter(n.world.DrawDuration(0, n.world.maxCommitTime), func() {})
}

// syncAfter syncs the rounds after delay and any stall of the disk, and then calls onSynced.
func (p *process) syncAfter(delay time.Duration, onSynced func()) {
	p.clock.AfterFunc(delay, func() {
		if p.node.stallCount > 0 {
			p.syncAfter(stallPollInterval, onSynced)
			return
		}
		p.node.world.reportError(p.node, p.service.Flush())
		onSynced()
	})
}

// handleEpochStarted does what the epoch manager does: it syncs the rounds, and then stores the start.
func (p *process) handleEpochStarted(epoch uint64) {
	n := p.node
	p.startedEpochs = append(p.startedEpochs, epoch)
	p.syncAfter(n.world.DrawDuration(0, min(n.world.maxCommitTime, time.Second)), func() {
		record := n.disk.epochs[epoch]
		record.HasVerifiedRound = true
		n.disk.epochs[epoch] = record
		p.applyPlan()
	})
}

// applyPlan does what the epoch manager does: it follows the plan, and prunes by the plan at the confirmed time.
func (p *process) applyPlan() {
	n := p.node
	plan := n.GetSnapshot().ComputePlan(n.clock.Now())
	if p.meshPeers == nil || !slices.Equal(plan.Epochs, p.plan.Epochs) {
		p.plan, p.meshPeers = plan, make([]bool, len(n.world.nodes))
		for _, planned := range plan.Epochs {
			if members := n.world.findEpoch(planned.Number).members; planned.HasMesh && !n.isStandby && slices.Contains(members, n) {
				for _, member := range members {
					if member != n {
						p.meshPeers[member.index] = true
						n.world.getMeshConnection(n.index, member.index)
					}
				}
			}
		}
		p.service.NotifyEpochChange()
	}
	n.world.checkPlan(n, plan)
	if len(p.links) > 0 && len(n.disk.epochs) > n.world.retainCount {
		p.pruneRounds()
	}
}

func (p *process) pruneRounds() {
	n := p.node
	var offsets []time.Duration
	for _, link := range p.links {
		offset, _ := p.GetClockOffset(link.Peer)
		offsets = append(offsets, offset)
	}
	plan := n.GetSnapshot().ComputePlan(p.confirmedClock.Update(p.clock.Now(), offsets, (len(n.world.epochs[0].members)-1)/3))
	for _, epoch := range n.world.epochs {
		record, isKnown := n.disk.epochs[epoch.Number]
		if planned, _ := plan.FindEpoch(epoch.Number); isKnown && !planned.KeepsRounds && !record.AreRoundsPruned {
			n.world.checkPruning(n, record.Epoch)
			n.world.reportError(n, p.service.DeleteRounds(epoch.Number))
			record.AreRoundsPruned = true
			n.disk.epochs[epoch.Number] = record
		}
	}
}
