package meshsim

import (
	"encoding/binary"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/mesh"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// process runs one Machine, in the role of mesh.Service, and checks its outputs.
type process struct {
	cluster     *cluster
	validator   *validator
	host        int
	nonce       mesh.Nonce
	isRunning   bool
	pausedUntil time.Time
	// busyUntil is when the process has finished its queued handshake steps.
	busyUntil time.Time

	machine       *mesh.Machine
	timer         *sim.Event
	wakeAt        timing.Deadline
	peers         []chain.ValidatorID
	isExpected    map[chain.ValidatorID]bool
	leasedUntil   map[chain.ValidatorID]time.Time
	records       map[chain.ValidatorID]addressRecord
	dials         map[chain.ValidatorID]*dial
	sockets       map[mesh.Connection]*socket
	activeSockets map[chain.ValidatorID]*socket
	// allSockets lists the sockets in the order in which the Machine received them.
	allSockets []*socket
	// budgetRefilledAt is when the dial budget would be full again.
	budgetRefilledAt time.Time
	dialCount        int
}

func (c *cluster) startProcess(v *validator, host int) *process {
	p := &process{
		cluster: c, validator: v, host: host, isRunning: true,
		machine:       mesh.NewMachine(v.id, c.Rand),
		leasedUntil:   map[chain.ValidatorID]time.Time{},
		records:       map[chain.ValidatorID]addressRecord{},
		dials:         map[chain.ValidatorID]*dial{},
		sockets:       map[mesh.Connection]*socket{},
		activeSockets: map[chain.ValidatorID]*socket{},
	}
	c.processCount++
	binary.BigEndian.PutUint64(p.nonce[:], c.processCount)
	c.processByHost[host] = p
	return p
}

// kill ends the process. After a power loss its peers' connections stay half-open.
func (p *process) kill(isPowerLoss bool) {
	p.isRunning = false
	for _, s := range p.allSockets {
		s.isClosed = s.isClosed || isPowerLoss
		s.close()
	}
}

// scheduleTask runs task after delay, or after a pause that includes that time, unless the process has ended.
func (p *process) scheduleTask(delay time.Duration, task func()) *sim.Event {
	return p.cluster.After(delay, func() {
		if remaining := p.pausedUntil.Sub(p.cluster.Now()); remaining > 0 {
			p.scheduleTask(remaining+p.drawSchedulingDelay(), task)
		} else if p.isRunning {
			task()
		}
	})
}

// queueHandshakeStep returns the time until the process has computed one more step.
func (p *process) queueHandshakeStep() time.Duration {
	c := p.cluster
	slowdown := []int{1, 1, 1, 1, 2, 2, 2, 4}[p.host%8]
	delay := max(0, p.busyUntil.Sub(c.Now())) + time.Duration(slowdown)*c.handshakeStepCost
	p.busyUntil = c.Now().Add(delay)
	return delay
}

// drawSchedulingDelay reorders the events of different goroutines.
func (p *process) drawSchedulingDelay() time.Duration {
	return p.cluster.DrawDuration(0, 20*time.Millisecond)
}

func (p *process) setPeers(peers []*validator) {
	previous := p.peers
	p.peers, p.isExpected = nil, map[chain.ValidatorID]bool{}
	for _, peer := range peers {
		p.peers = append(p.peers, peer.id)
		p.isExpected[peer.id] = peer != p.validator
	}
	output := p.machine.SetPeers(p.cluster.Elapsed(), p.peers)
	p.cluster.counters["held connection activated"] += len(output.Activated)
	p.cluster.counters["departed connection closed"] += len(output.Closed)
	p.applyOutput(output)
	for _, id := range previous {
		if !p.needsPeer(id) && (p.activeSockets[id] != nil || p.dials[id] != nil) {
			p.cluster.reportViolation("keeps a connection or dial to departed %s", p, id)
		}
	}
}

func (p *process) requestConnections(peers []chain.ValidatorID) {
	for _, id := range peers {
		p.leasedUntil[id] = p.cluster.Now().Add(mesh.LeaseDuration)
	}
	p.applyOutput(p.machine.RequestConnections(p.cluster.Elapsed(), peers))
}

func (p *process) needsPeer(id chain.ValidatorID) bool {
	return p.isExpected[id] || p.leasedUntil[id].After(p.cluster.Now())
}

func (p *process) applyOutput(output mesh.Output) {
	c := p.cluster
	for _, id := range output.CancelledDials {
		if p.dials[id] == nil {
			c.reportViolation("cancels a dial to %s that is not in progress", p, id)
		}
		delete(p.dials, id)
	}
	for _, connection := range output.Closed {
		p.removeSocket(p.sockets[connection])
	}
	for _, id := range output.Dials {
		p.checkDial(id)
		p.startDial(id)
	}
	for _, connection := range output.Activated {
		if connection.IsTransient {
			c.counters["transient connection activated"]++
		}
		if !p.needsPeer(connection.Peer) && !connection.IsTransient || p.activeSockets[connection.Peer] != nil || p.sockets[connection] == nil {
			c.reportViolation("activates an unexpected, second or closed connection to %s", p, connection.Peer)
		}
		p.activeSockets[connection.Peer] = p.sockets[connection]
		p.sockets[connection].startReading()
	}
	for _, connection := range output.Heartbeats {
		if s := p.sockets[connection]; s != nil {
			s.sendHeartbeat()
		}
	}
	p.setTimer(output.WakeAt)
}

func (p *process) setTimer(wakeAt timing.Deadline) {
	if wakeAt == p.wakeAt {
		return
	}
	p.wakeAt = wakeAt
	p.timer.Cancel()
	if !wakeAt.IsArmed() {
		return
	}
	p.timer = p.scheduleTask(wakeAt.GetTime()-p.cluster.Elapsed(), func() {
		output := p.machine.HandleTimer(p.cluster.Elapsed())
		p.cluster.counters["hold expired"] += len(output.Closed)
		p.applyOutput(output)
	})
}

func (p *process) checkDial(id chain.ValidatorID) {
	c := p.cluster
	if !p.needsPeer(id) || p.dials[id] != nil || p.activeSockets[id] != nil {
		c.reportViolation("dials %s, which is unexpected, being dialed or connected", p, id)
	}
	p.dialCount++
}

// checkDialBudget takes each dial that sends a packet.
func (p *process) checkDialBudget(id chain.ValidatorID) {
	const dialCost = time.Second / mesh.DialsPerSecond
	c := p.cluster
	usedBudget := max(0, p.budgetRefilledAt.Sub(c.Now())) + dialCost
	p.budgetRefilledAt = c.Now().Add(usedBudget)
	if usedBudget > time.Duration(max(mesh.DialBurst, 2*len(p.peers)-mesh.DialBurst)+1)*dialCost {
		c.reportViolation("exceeds the dial budget with a dial to %s", p, id)
	}
}

func (p *process) reportSocket(s *socket) {
	c := p.cluster
	peer := s.remote.owner
	p.allSockets = append(p.allSockets, s)
	s.connection.ID, s.connection.Peer, s.connection.Nonce = uint64(len(p.allSockets)), peer.validator.id, peer.nonce
	s.reportedAt = c.Now()
	p.sockets[s.connection] = s
	previous := p.activeSockets[s.connection.Peer]
	p.applyOutput(p.machine.HandleConnection(c.Elapsed(), s.connection))
	if previous != nil {
		p.checkDuplicateResolution(previous, s)
	}
	s.scheduleMonitor()
}

func (p *process) checkDuplicateResolution(kept, discarded *socket) {
	c := p.cluster
	if p.sockets[kept.connection] == nil {
		kept, discarded = discarded, kept
	}
	switch {
	case kept.connection.Nonce != discarded.connection.Nonce:
		c.counters["connection of another process replaced"]++
		if kept.connection.ID < discarded.connection.ID {
			c.reportViolation("refuses a new process of %s", p, kept.connection.Peer)
		}
	case kept.connection.Outbound == discarded.connection.Outbound:
		c.counters["abandoned connection replaced"]++
	default:
		c.counters["crossed dials resolved"]++
		discarded.discardedFor = kept
		if kept.remote.discardedFor == discarded.remote {
			c.reportViolation("and %s resolve crossed dials differently", p, kept.connection.Peer)
		}
	}
}

func (p *process) removeSocket(s *socket) {
	s.close()
	delete(p.sockets, s.connection)
	if s.isActive() {
		delete(p.activeSockets, s.connection.Peer)
	}
}
