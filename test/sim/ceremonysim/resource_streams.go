package ceremonysim

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// meshTimePerMember is the time in which a mesh forms, divided by its size.
const meshTimePerMember = 8 * time.Millisecond

// stream carries one direction of a connection between nodes with hardware.
type stream struct {
	*sim.Stream
	sender, receiver *process
	// inTransit holds the packets that have not arrived in full. arrivedSize bytes of the first one have.
	inTransit   []unreadPacket
	arrivedSize int
}

func (p *process) writeToStream(member int, outgoing unreadPacket) {
	connection := &p.connections[member]
	s := connection.stream
	if s == nil {
		s = &stream{sender: p, receiver: connection.peer}
		// A stream stalls only by congestion or a closed window, to which AcknowledgementTimeout does not apply.
		s.Stream = p.network.NewStream(&p.hardware.Endpoint, &s.receiver.hardware.Endpoint, transport.ReceiveTimeout, s)
		connection.stream = s
	}
	p.addCost(sentFrameCost + time.Duration(outgoing.size)*sentByteCost)
	s.inTransit = append(s.inTransit, outgoing)
	s.Write(outgoing.size)
	if s.CountPendingBytes() > transport.MaxMeshQueueSize {
		s.Close()
		s.HandleTimeout()
	}
}

// HandleArrival fills the receiver's buffer without its process, unless that has yet to accept the connection.
func (s *stream) HandleArrival(size int) {
	if !s.sender.isRunning() || !s.receiver.isRunning() {
		s.Close()
		return
	}
	for s.arrivedSize += size; len(s.inTransit) > 0 && s.inTransit[0].size <= s.arrivedSize; s.inTransit = s.inTransit[1:] {
		incoming := s.inTransit[0]
		s.arrivedSize -= incoming.size
		incoming.arrivedAt = s.sender.Elapsed()
		if s.receiver.connections[s.sender.member].peer == s.sender {
			s.receiver.bufferPacket(incoming)
		} else {
			s.receiver.runAction(func() { s.receiver.receivePacket(incoming) })
		}
	}
	if len(s.inTransit) == 0 {
		s.inTransit = nil
	}
}

// CountUnreadBytes implements [sim.StreamHandler].
func (s *stream) CountUnreadBytes() int { return s.receiver.connections[s.sender.member].byteCount }

// HandleTimeout loses what both directions hold, and lets the mesh dial again.
func (s *stream) HandleTimeout() {
	if !s.sender.isRunning() || !s.receiver.isRunning() {
		return
	}
	s.sender.closedConnectionCount++
	s.sender.reconnect(s.receiver)
	s.receiver.reconnect(s.sender)
}

func (p *process) reconnect(peer *process) {
	p.runAction(func() {
		if p.connections[peer.member].peer == peer {
			p.setPeer(peer.member, nil)
		}
		p.scheduleConnectionUpdate(peer.member)
	})
}
