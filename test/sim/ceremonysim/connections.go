package ceremonysim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// heartbeatTimeout is how long a connection to a paused or unreachable peer appears to be open.
const heartbeatTimeout = 20 * time.Second

// packet is a frame with the messages of its batch, if it has one.
type packet struct {
	frame    *wire.CeremonyFrame
	messages []*ceremony.Message
}

func (s *simulation) buildPacket(messages []*ceremony.Message, fetchID uint64) packet {
	batch := ceremony.EncodeBatch(messages)
	batch.FetchId = fetchID
	return packet{&wire.CeremonyFrame{CeremonyId: s.ceremonyID[:], Payload: &wire.CeremonyFrame_Batch{Batch: batch}}, messages}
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
	current, selected := p.peers[member], p.selectPeer(member)
	if current == selected {
		return
	}
	delay := p.DrawDuration(p.timing.minDelay, 3*p.timing.maxDelay)
	if selected == nil && (current.isRunning() || p.DrawBool(0.5)) {
		delay += heartbeatTimeout
	}
	p.scheduleAction(delay, func() { p.setPeer(member, p.selectPeer(member)) })
}

func (p *process) setPeer(member int, peer *process) {
	if p.peers[member] != peer {
		p.peers[member] = peer
		version := 0
		if peer != nil {
			version = 2
		}
		p.applyOutput(p.machine.HandleConnection(p.readClock(), member, version))
	}
}

func (p *process) sendEnvelope(envelope ceremony.Envelope) {
	outgoing := packet{envelope.Frame, mustSucceed(ceremony.DecodeBatch(envelope.Frame.GetBatch()))}
	for _, message := range outgoing.messages {
		if message.Author == p.member {
			p.checkSend(p.ledger.bySignature[message.Signature])
		}
	}
	for _, recipient := range envelope.Recipients {
		if p.isHonest() {
			p.sendPacket(recipient, outgoing)
		} else {
			p.attacker.interceptPacket(recipient, outgoing)
		}
	}
}

// sendPacket uses datagrams, so the ceremony gets weaker guarantees than from a real connection.
func (p *process) sendPacket(recipient int, outgoing packet) {
	if p == nil || p.peers[recipient] == nil {
		return
	}
	for _, rule := range p.dropRules {
		if isDropped := func(message *ceremony.Message) bool { return rule(recipient, message) }; slices.ContainsFunc(outgoing.messages, isDropped) {
			// The remaining messages no longer complete a fetch.
			outgoing = p.buildPacket(slices.DeleteFunc(slices.Clone(outgoing.messages), isDropped), 0)
		}
	}
	peer := p.peers[recipient]
	p.network.Send(p.address, peer.address, func() {
		peer.runAction(func() { peer.receivePacket(p, outgoing) })
	})
}

func (p *process) receivePacket(sender *process, incoming packet) {
	if p.peers[sender.member] != sender && p.selectPeer(sender.member) == sender {
		p.setPeer(sender.member, sender)
	}
	if p.peers[sender.member] == nil || !p.isRunning() {
		return
	}
	if incoming.frame.GetInventory() != nil {
		p.inventorySenders[sender.member] = true
	}
	if p.isHonest() && !sender.isHonest() {
		for _, message := range incoming.messages {
			if p.isForged(message) {
				p.markReached(p.forgedPaths[message.Signature])
			}
		}
	}
	output, err := p.machine.HandleFrame(p.readClock(), sender.member, incoming.frame)
	if err != nil && sender.isHonest() {
		p.reportViolation("honest frame: member %d refused a frame of member %d: %v", p.member, sender.member, err)
	}
	p.applyOutput(output)
}

// gossipCertificate passes a certificate to every reachable node, as the gossip layer does.
func (n *node) gossipCertificate(certificate *chain.Certificate) {
	for _, other := range n.nodes {
		n.network.Send(n.address, other.address, func() {
			peer := other.process
			peer.handleEvent(func(now timing.Instant) ceremony.Output { return peer.machine.HandleCertificate(now, certificate) })
		})
	}
}
