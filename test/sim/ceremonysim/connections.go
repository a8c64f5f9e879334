package ceremonysim

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
)

// heartbeatTimeout is how long a connection to a paused or unreachable peer appears to be open.
const heartbeatTimeout = 20 * time.Second

// connection is one process's end of a mesh connection.
type connection struct {
	// peer is the process at the other end, if this end considers the connection open and that process is simulated.
	peer   *process
	isOpen bool
	inbox
	// stream is nil without hardware, and before the first frame.
	stream *stream
}

// refreshConnections lets both ends of the node's connections notice a change of its state.
func (n *node) refreshConnections() {
	for _, other := range n.nodes {
		n.process.scheduleConnectionUpdate(other.member)
		other.process.scheduleConnectionUpdate(n.member)
	}
}

func (s *simulation) refreshAllConnections() {
	for _, n := range s.nodes {
		for member := 1; member <= s.memberCount; member++ {
			n.process.scheduleConnectionUpdate(member)
		}
	}
}

func (p *process) canConnect(peer *process) bool {
	return peer.isRunning() && !peer.isPaused && !peer.isStandby && !p.isStandby &&
		p.network.CanReach(p.address, peer.address) && p.network.CanReach(peer.address, p.address)
}

// selectPeer returns the instance of member that the mesh would be connected to, or nil.
func (p *process) selectPeer(member int) *process {
	instances := p.instances[member]
	for offset := range instances {
		// Different nodes prefer different instances.
		if peer := instances[(p.address+offset)%len(instances)].process; p.canConnect(peer) {
			return peer
		}
	}
	return nil
}

func (p *process) scheduleConnectionUpdate(member int) {
	if p == nil || member == p.member {
		return
	}
	current, selected := p.connections[member].peer, p.selectPeer(member)
	if current == selected {
		return
	}
	delay := p.DrawDuration(p.timing.minDelay, 3*p.timing.maxDelay)
	if p.hardware != nil && selected != nil {
		delay += p.DrawDuration(0, time.Duration(p.memberCount)*meshTimePerMember)
	}
	if selected == nil && (current.isRunning() || p.DrawBool(0.5)) {
		delay += heartbeatTimeout
	}
	p.scheduleAction(delay, func() { p.setPeer(member, p.selectPeer(member)) })
}

func (p *process) setPeer(member int, peer *process) {
	if p.connections[member].peer == peer {
		return
	}
	if stream := p.connections[member].stream; stream != nil {
		stream.Close()
	}
	p.connections[member] = connection{peer: peer}
	if peer == nil {
		p.setOpen(member, false)
	} else {
		p.addCost(handshakeCost)
		p.budgets.Charge(p.getMemberID(member), budget.ConnectionCost)
		p.setOpen(member, true)
	}
}

// replaceConnection makes a member see this process connect again.
func (p *process) replaceConnection(member int) {
	if p.isRemote(member) {
		p.remote.Reconnect(p.member, member)
		return
	}
	peer := p.connections[member].peer
	peer.runAction(func() {
		if peer.connections[p.member].peer == p {
			peer.setPeer(p.member, nil)
			peer.setPeer(p.member, p)
		}
	})
}

func (p *process) setOpen(member int, isOpen bool) {
	p.connections[member].isOpen = isOpen
	p.runtime.HandleConnection(p.getMemberID(member), isOpen)
}

// getClockOffset is right at once after a local step, and within maxOffsetDelay after a remote one.
func (p *process) getClockOffset(id chain.ValidatorID) (time.Duration, bool) {
	peer := p.connections[p.positions[id]].peer
	if peer == nil {
		return 0, false
	}
	offset := peer.observedSkew - p.clock.Skew()
	if !peer.isHonest() {
		offset += peer.attacker.clockError
	}
	return offset, true
}
