package attestationsim

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	retainCount   = 28
	tlsRecordSize = 4 << 10
)

type neighbour struct {
	*node
	isTree bool
}

// node is one validator: what outlasts its process, and its connections.
type node struct {
	world      *world
	index      int
	id         chain.ValidatorID
	neighbours []neighbour
	// strategy is nil on an honest node.
	strategy strategy
	// isChainDown keeps the node from learning anything of the chain.
	isChainDown bool
	// skipsHistory makes the chain node announce only the first epoch, the last one, and this member's with their successors.
	// A member that never learns its successor would count as faulty.
	skipsHistory bool
	// defersShares makes the member obtain the share of an epoch that has ended before it learns the key only on request.
	defersShares bool

	epochs     map[uint64]handover.Epoch
	isIncluded map[uint64]bool
	hasShare   map[uint64]bool
	disk       map[attestation.Key]attestation.Attestation
	// signed holds the content of each message of which the node has sent a partial signature.
	signed map[attestation.Key]string

	// process is nil while the node is down.
	process     *process
	links       []beacon.Link
	isConnected []bool
	frameCount  int
	cpuTime     time.Duration
}

func newNode(w *world, index, nodeCount int) *node {
	return &node{
		world: w, index: index, id: sha256.Sum256(fmt.Append(nil, "node", index)),
		epochs: map[uint64]handover.Epoch{}, isIncluded: map[uint64]bool{}, hasShare: map[uint64]bool{},
		disk: map[attestation.Key]attestation.Attestation{}, signed: map[attestation.Key]string{}, isConnected: make([]bool, nodeCount),
	}
}

func (n *node) addNeighbour(other *node, isTree bool) {
	if other != n && !slices.ContainsFunc(n.neighbours, func(known neighbour) bool { return known.node == other }) {
		n.neighbours = append(n.neighbours, neighbour{other, isTree})
		other.neighbours = append(other.neighbours, neighbour{n, isTree})
	}

}

// process is one run of a node. It does what attestationservice does.
type process struct {
	*node
	machine *attestation.Machine
	// budgets delays no frame. It only shows which ones the transport would delay.
	budgets *budget.Table
	timer   *sim.Event
	wakeAt  timing.Deadline
	// jobTime is the CPU time of the running job.
	jobTime      time.Duration
	isJobRunning bool
	// syncedAt is when the last commit ends.
	syncedAt time.Duration
	// releaseCounts holds, by epoch, how many of its messages the chain node has released to this process.
	releaseCounts map[uint64]int

	planned    []*chainEpoch
	isExpected []bool
	leases     []time.Duration
}

func (n *node) start() {
	if n.process != nil {
		return
	}
	nodeCount := len(n.world.nodes)
	p := &process{node: n, releaseCounts: map[uint64]int{}, isExpected: make([]bool, nodeCount), leases: make([]time.Duration, nodeCount)}
	p.budgets = budget.NewTable(n.world.Elapsed)
	p.machine = attestation.NewMachine(attestation.Config{
		Self: n.id, Rand: n.world.Rand, ListLinks: func() []beacon.Link { return n.links }, LookUpEpoch: p.lookUpEpoch, VerifyHandover: p.verifyHandover,
	})
	for _, key := range slices.SortedFunc(maps.Keys(n.disk), attestation.Key.Compare) {
		record, err := attestation.DecodeRecord(key.Encode(), n.disk[key].EncodeValue())
		if err != nil {
			panic(err)
		}
		p.machine.RestoreRecord(p.getNow(), record)
	}
	n.process = p
	p.setEpochs()
	n.updateConnections()
	n.world.After(n.world.DrawDuration(0, n.world.maxChainLag), n.readChain)
}

// crash loses the records that are not synced.
func (n *node) crash() {
	n.process = nil
	n.updateConnections()
}

func (n *node) updateConnections() {
	for _, other := range n.neighbours {
		n.world.updateLink(n, other.node, other.isTree)
	}
	for _, other := range n.world.nodes {
		n.world.updateMesh(n, other)
	}
}

// readChain copies the chain's state, as a chain node, gossip and the beacon would.
func (n *node) readChain() {
	p, w := n.process, n.world
	if p == nil || n.isChainDown {
		return
	}
	governing := w.findEpoch(1)
	for index, e := range w.epochs {
		number := e.getNumber()
		known, isKnown := n.epochs[number]
		isNeeded := e.positions[n] != 0 || governing.positions[n] != 0 || index == 0 || index == len(w.epochs)-1
		if w.hasStarted(e) && !e.isCancelled {
			governing = e
		}
		if !isKnown && n.skipsHistory && !isNeeded {
			continue
		}
		epoch := handover.NewEpoch(e.announcement, 0)
		epoch.IsCancelled, epoch.HasVerifiedRound = e.isCancelled, e.isReleased
		if e.hasKey {
			epoch.Outcome = chain.OutcomeSuccess
		}
		if e.hasKey && !known.HasKey() && e.positions[n] != 0 {
			n.hasShare[number] = !n.defersShares || !slices.ContainsFunc(w.epochs[index+1:], w.hasStarted)
		}
		n.epochs[number], n.isIncluded[number] = epoch, e.isIncluded
	}
	p.setEpochs()
	for _, e := range w.epochs {
		if _, isKnown := n.epochs[e.getNumber()]; isKnown && !e.isCancelled {
			p.releaseMessages(e)
		}
	}
}

func (p *process) releaseMessages(e *chainEpoch) {
	for _, claim := range e.messages[p.releaseCounts[e.getNumber()]:] {
		output, admission := p.machine.ReleaseMessage(p.getNow(), claim)
		p.applyOutput(output)
		if admission != attestation.AdmissionRecorded {
			p.world.counters["release refused"]++
			p.after(time.Second, p.readChain)
			return
		}
		p.releaseCounts[e.getNumber()]++
	}
}

func (p *process) getNow() timing.Instant {
	return timing.Instant{Wall: p.world.Now(), Monotonic: p.world.Elapsed()}
}

// after calls run unless the process has ended by then.
func (p *process) after(delay time.Duration, run func()) *sim.Event {
	return p.world.After(delay, func() {
		if p.process == p {
			run()
		}
	})
}

func (p *process) lookUpEpoch(number uint64) (identity attestation.Identity, announced handover.Epoch) {
	p.jobTime += lookupTime
	if epoch, isKnown := p.epochs[number]; isKnown {
		identity.CeremonyID = p.world.findEpoch(number).ceremonyID
		if epoch.HasKey() {
			identity.GroupKey = p.world.findEpoch(number).groupKey
		}
	}
	return identity, p.epochs[number]
}

func (p *process) setEpochs() {
	plan := handover.ComputePlan(slices.Collect(maps.Values(p.epochs)), p.world.Now(), retainCount)
	if !plan.NextChangeAt.IsZero() {
		p.after(plan.NextChangeAt.Sub(p.world.Now()), p.setEpochs)
	}
	var epochs []attestation.Epoch
	var planned []*chainEpoch
	for _, role := range plan.Epochs {
		e := p.world.findEpoch(role.Number)
		if role.HasMesh && e.positions[p.node] != 0 {
			planned = append(planned, e)
		}
		if role.HasKey() {
			epochs = append(epochs, attestation.Epoch{
				PlannedEpoch: role, Identity: attestation.Identity{CeremonyID: e.ceremonyID, GroupKey: e.groupKey}, Announcement: e.announcement,
				Keys: hashKeys{p, e}, IsSigner: p.hasShare[role.Number], IsAdopted: p.isIncluded[role.Number], KeepsMessages: role.KeepsRounds,
			})
		}
	}
	// The mesh learns of the plan first, so a hold that came only with the new plan would be too late.
	if !slices.Equal(planned, p.planned) {
		p.planned = planned
		p.updateExpectedPeers()
	}
	p.applyOutput(p.machine.SetEpochs(p.getNow(), epochs))
}

func (p *process) updateExpectedPeers() {
	clear(p.isExpected)
	for _, e := range p.planned {
		for _, member := range e.members {
			p.isExpected[member.index] = true
		}
	}
	for _, id := range p.machine.ListHeldPeers() {
		p.isExpected[p.world.byID[id].index] = true
	}
	p.updateConnections()
}

func (p *process) handleConnected(route attestation.Route) {
	p.applyOutput(p.machine.HandleConnected(p.getNow(), route))
}

func (p *process) applyOutput(output attestation.Output) {
	w := p.world
	if output.WakeAt != p.wakeAt {
		p.timer.Cancel()
		if p.wakeAt = output.WakeAt; p.wakeAt.IsArmed() {
			p.timer = p.after(p.wakeAt.GetTime()-w.Elapsed(), func() {
				p.wakeAt = timing.Deadline{}
				p.applyOutput(p.machine.HandleTimer(p.getNow()))
			})
		}
	}
	p.storeRecords(output.Records)
	for _, charge := range output.Charges {
		p.chargePeer(charge.Peer, charge.Cost)
	}
	for _, reply := range output.StoredReplies {
		frame := attestation.Frame{IsSweepReply: reply.IsSweepReply}
		for _, key := range reply.Keys {
			if p.disk[key].IsSigned() {
				frame.Attestations = append(frame.Attestations, p.disk[key])
			}
		}
		output.Envelopes = append(output.Envelopes, attestation.Envelope{Routes: []attestation.Route{reply.Route}, Frame: frame})
	}
	for _, envelope := range output.Envelopes {
		if p.strategy == nil {
			p.checkFrame(envelope.Frame)
			p.sendFrame(envelope.Frame, envelope.Routes...)
		} else {
			p.strategy(p, envelope)
		}
	}
	for _, id := range output.Dials {
		other := w.byID[id]
		w.counters["collector dialed"]++
		p.leases[other.index] = w.Elapsed() + beacon.LeaseDuration
		w.updateMesh(p.node, other)
		w.After(beacon.LeaseDuration, func() { w.updateMesh(p.node, other) })
	}
	for _, number := range output.ShareRequests {
		w.counters["share requested"]++
		p.after(5*time.Second, func() {
			p.hasShare[number] = true
			p.setEpochs()
		})
	}
	for _, violation := range output.Violations {
		w.counters["peer excluded"]++
		if w.byID[violation.Peer].strategy == nil {
			w.reportViolation("node %d excludes the honest node %d for %+v", p.index, w.byID[violation.Peer].index, violation.Key)
		}
	}
	if output.HasHoldChanged {
		p.after(0, p.updateExpectedPeers)
	}
	p.startJob()
}

func (p *process) storeRecords(records []attestation.Attestation) {
	if len(records) == 0 {
		return
	}
	w := p.world
	p.syncedAt = max(p.syncedAt, w.Elapsed()+w.DrawDuration(2*time.Millisecond, 10*time.Millisecond))
	p.after(p.syncedAt-w.Elapsed(), func() {
		for _, record := range records {
			p.checkRecord(record)
			p.disk[record.Key] = record
		}
		p.applyOutput(p.machine.HandleSynced(p.getNow(), records))
	})
}

func (p *process) startJob() {
	if p.isJobRunning {
		return
	}
	job := p.machine.TakeJob(p.getNow())
	if job == nil {
		return
	}
	p.isJobRunning, p.jobTime = true, 0
	job.Run()
	p.cpuTime += p.jobTime
	p.after(p.jobTime, func() {
		p.isJobRunning = false
		p.applyOutput(p.machine.HandleJob(p.getNow(), job))
	})
}

func (n *node) hasRoute(route attestation.Route) bool {
	if route.IsMesh {
		return n.isConnected[n.world.byID[route.Peer].index]
	}
	return slices.ContainsFunc(n.links, func(link beacon.Link) bool { return link.ID == route.LinkID })
}

// sendFrame passes frame through its encoding. It is lost if its connection closes before it arrives.
func (p *process) sendFrame(frame attestation.Frame, routes ...attestation.Route) {
	var encoded wire.AttestationFrame
	payload := wire.Marshal(frame.Encode())
	err := wire.Unmarshal(payload, &encoded)
	if err == nil {
		frame, err = attestation.DecodeFrame(&encoded)
	}
	if err != nil {
		panic(err)
	}
	for _, route := range routes {
		receiver, from := p.world.byID[route.Peer].process, attestation.Route{Peer: p.id, IsMesh: route.IsMesh, LinkID: route.LinkID}
		if receiver == nil || !p.hasRoute(route) {
			continue
		}
		p.frameCount++
		p.chargePeer(route.Peer, budget.EstimateFrameCost(len(payload)))
		p.world.network.SendOrdered(p.index, receiver.index, func(bool) {
			if receiver.process == receiver && receiver.hasRoute(from) {
				receiver.chargePeer(p.id, budget.EstimateFrameCost(len(payload))+time.Duration(1+len(payload)/tlsRecordSize)*budget.RecordCost)
				receiver.applyOutput(receiver.machine.HandleFrame(receiver.getNow(), from, frame))
			}
		})
	}
}

func (p *process) chargePeer(peer chain.ValidatorID, cost time.Duration) {
	if p.budgets.Charge(peer, cost); p.budgets.GetDelay(peer) > 0 {
		p.world.counters["peer throttled"]++
	}
}
