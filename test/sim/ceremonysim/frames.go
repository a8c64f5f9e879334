package ceremonysim

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// maxUnreadBytes models the socket buffers and the part of the send queue that is not yet a backlog.
const maxUnreadBytes = 256 << 10

// packet is a frame with the messages of its batch, if it has one.
type packet struct {
	frame    *wire.CeremonyFrame
	messages []*ceremony.Message
	// omittedSize is what sharedDealing has removed from the frame.
	omittedSize int
}

// inbox holds the frames that a process has not read, because their sender is over its budget.
type inbox struct {
	packets   []unreadPacket
	byteCount int
}

type unreadPacket struct {
	packet
	sender    *process
	size      int
	arrivedAt time.Duration
}

func (c *committee) buildPacket(messages []*ceremony.Message, fetchID uint64) packet {
	batch := ceremony.EncodeBatch(messages)
	batch.FetchId = fetchID
	return packet{frame: &wire.CeremonyFrame{CeremonyId: c.ceremonyID[:], Payload: &wire.CeremonyFrame_Batch{Batch: batch}}, messages: messages}
}

// buildFrame returns a packet without messages.
func (c *committee) buildFrame(frame *wire.CeremonyFrame) packet {
	frame.CeremonyId = c.ceremonyID[:]
	return packet{frame: frame}
}

// decodePayload decodes a broadcast once for all its recipients. The frame is nil for another protocol's payload.
func (s *simulation) decodePayload(payload []byte) packet {
	if !bytes.Equal(payload, s.lastPayload) {
		var frame wire.MeshFrame
		decoded := mustSucceed(&frame, wire.Unmarshal(payload, &frame)).GetCeremony()
		s.lastPayload, s.lastPacket = payload, s.sharedDealing.compactPacket(packet{frame: decoded, messages: mustSucceed(ceremony.DecodeBatch(decoded.GetBatch()))})
	}
	return s.lastPacket
}

func (s *simulation) findEpoch(frame *wire.CeremonyFrame) *epoch {
	for _, candidate := range s.epochs {
		if bytes.Equal(frame.GetCeremonyId(), candidate.ceremonyID[:]) {
			return candidate
		}
	}
	return nil
}

// sendPayload receives everything that the runtime sends.
func (p *process) sendPayload(peer chain.ValidatorID, _ transport.Priority, payload []byte, rest ...[]byte) bool {
	if len(rest) > 0 {
		payload = slices.Concat(append([][]byte{payload}, rest...)...)
	}
	recipient, outgoing := p.positions[peer], p.decodePayload(payload)
	sender := p.findParticipant(p.findEpoch(outgoing.frame))
	if sender == nil {
		// The frame says that this node lacks the announcement.
		p.sendPacket(recipient, outgoing)
		return true
	}
	for _, message := range outgoing.messages {
		if message.Author == p.member {
			sender.checkSend(sender.ledger.bySignature[message.Signature])
		}
	}
	if sender.isAttacking() {
		p.attacker.interceptPacket(recipient, outgoing)
	} else {
		p.sendPacket(recipient, outgoing)
	}
	return p.connections[recipient].isOpen
}

// sendPacket uses datagrams unless the node has hardware, so the ceremony gets weaker guarantees than from a real connection.
func (p *process) sendPacket(recipient int, outgoing packet) {
	if p == nil {
		return
	}
	if p.isRemote(recipient) {
		p.sendToRemote(recipient, outgoing)
		return
	}
	peer := p.connections[recipient].peer
	if peer == nil {
		return
	}
	if owner := p.findEpoch(outgoing.frame); owner != nil {
		outgoing = owner.applyDropRules(recipient, outgoing)
	}
	size := proto.Size(outgoing.frame) + outgoing.omittedSize
	p.sentFrameCount++
	p.sentByteCount += size
	p.budgets.Charge(p.getMemberID(recipient), budget.EstimateFrameCost(size))
	if p.hardware != nil {
		p.countTraffic(outgoing, size)
		p.addPartCost(outgoing.messages)
		p.writeToStream(recipient, unreadPacket{packet: outgoing, sender: p, size: size})
		return
	}
	p.network.Send(p.address, peer.address, func() {
		peer.runAction(func() { peer.receivePacket(unreadPacket{outgoing, p, size, p.Elapsed()}) })
	})
}

func (e *epoch) applyDropRules(recipient int, outgoing packet) packet {
	var fetchID uint64
	if e.isDropUnnoticed {
		fetchID = outgoing.frame.GetBatch().GetFetchId()
	}
	for _, rule := range e.dropRules {
		if isDropped := func(message *ceremony.Message) bool { return rule(recipient, message) }; slices.ContainsFunc(outgoing.messages, isDropped) {
			outgoing = e.buildPacket(slices.DeleteFunc(slices.Clone(outgoing.messages), isDropped), fetchID)
		}
	}
	return outgoing
}

func (p *process) isBacklogged(member int) bool {
	if p.isRemote(member) {
		return p.remote.IsBacklogged(p.member, member)
	}
	unsentBytes := 0
	if stream := p.connections[member].stream; stream != nil {
		unsentBytes = stream.CountPendingBytes()
	}
	return unsentBytes+p.countUnreadBytes(member) > maxUnreadBytes
}

func (p *process) countUnreadBytes(member int) int {
	if peer := p.connections[member].peer; peer != nil {
		return peer.connections[p.member].byteCount
	}
	return 0
}

func (p *process) receivePacket(incoming unreadPacket) {
	member := incoming.sender.member
	connection := &p.connections[member]
	if connection.peer != incoming.sender && p.selectPeer(member) == incoming.sender {
		p.setPeer(member, incoming.sender)
	}
	if connection.peer != nil {
		p.bufferPacket(incoming)
	}
}

func (p *process) bufferPacket(incoming unreadPacket) {
	member := incoming.sender.member
	connection := &p.connections[member]
	connection.packets, connection.byteCount = append(connection.packets, incoming), connection.byteCount+incoming.size
	switch {
	case len(connection.packets) > 1:
	case p.hardware == nil:
		p.readInbox(member)
	default:
		p.runAction(func() { p.readInbox(member) })
	}
}

// readInbox applies the budget as the transport does: it reads nothing from a member that is in debt.
func (p *process) readInbox(member int) {
	connection, id := &p.connections[member], p.getMemberID(member)
	for len(connection.packets) > 0 {
		if delay := p.budgets.GetDelay(id); delay > 0 && p.isHonest() {
			p.markReached(pathBudgetExhausted)
			p.scheduleAction(delay, func() { p.readInbox(member) })
			return
		}
		next := connection.packets[0]
		connection.packets, connection.byteCount = connection.packets[1:], connection.byteCount-next.size
		p.budgets.Charge(id, budget.EstimateFrameCost(next.size))
		if next.sender.isHonest() {
			p.longestHonestWait = max(p.longestHonestWait, p.Elapsed()-next.arrivedAt)
		}
		if recipient := p.findParticipant(p.findEpoch(next.frame)); recipient != nil {
			recipient.handlePacket(next.sender.node, expandPacket(next.packet))
		} else {
			p.runtime.HandleUnknownFrame(id, next.frame)
		}
		if p.hardware != nil {
			p.finishRead(next)
			return
		}
	}
}

// finishRead lets the other connections and the timers go before the sender's next frame, as goroutines do.
func (p *process) finishRead(read unreadPacket) {
	member := read.sender.member
	p.addCost(receivedFrameCost + time.Duration(read.size)*receivedByteCost)
	p.addPartCost(read.messages)
	p.receivedByteCount += read.size
	if stream := read.sender.connections[p.member].stream; stream != nil {
		stream.Transmit()
	}
	if connection := &p.connections[member]; len(connection.packets) == 0 {
		connection.packets = nil
	} else {
		p.runAction(func() { p.readInbox(member) })
	}
}

func (p *participant) handlePacket(sender *node, incoming packet) {
	if incoming.frame.GetInventory() != nil {
		p.inventoryTimes[sender.member] = p.Now()
	}
	if p.isHonest() && !sender.isHonest() {
		p.markForgedPaths(incoming)
	}
	incoming = p.cutToParts(incoming)
	invalidCount := p.runtime.CountInvalidFrames()
	p.runner.HandleFrame(p.getMemberID(sender.member), incoming.frame)
	p.replaceBodies(incoming.messages)
	if sender.isHonest() && p.runtime.CountInvalidFrames() > invalidCount {
		p.reportViolation("honest frame: member %d refused a frame of member %d: %.200v", p.member, sender.member, incoming.frame)
	}
}

func (e *epoch) markForgedPaths(delivered packet) {
	for _, message := range delivered.messages {
		if e.isForged(message) {
			e.markReached(e.forgedPaths[message.Signature])
		}
	}
}

// gossipCertificate passes a certificate to every reachable node, as the gossip layer does.
func (p *participant) gossipCertificate(certificate *chain.Certificate) {
	for _, other := range p.nodes {
		p.network.Send(p.address, other.address, func() {
			if peer := other.process.findParticipant(p.epoch); peer != nil {
				peer.runAction(func() { peer.runner.HandleCertificate(certificate) })
			}
		})
	}
}
