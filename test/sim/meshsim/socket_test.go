package meshsim

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/mesh"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

const retransmissionInterval = time.Second

// socket is one end of a TCP connection. TCP turns the loss, duplication and reordering of packets into delay, or
// into the end of the connection.
type socket struct {
	owner      *process
	remote     *socket
	connection mesh.Connection
	isClosed   bool

	reportedAt, lastReceivedAt time.Time
	// discardedFor is the socket that the owner kept instead of this one after crossed dials.
	discardedFor *socket
}

func (s *socket) isActive() bool { return s.owner.activeSockets[s.connection.Peer] == s }

// sendSegment calls deliver if the segment reaches an open socket before the acknowledgement timeout.
func (s *socket) sendSegment(deliver func()) {
	c := s.owner.cluster
	source, target := s.owner.host, s.remote.owner.host
	deadline := c.Now().Add(transport.AcknowledgementTimeout)
	var arrive func()
	arrive = func() {
		switch {
		case c.Now().After(deadline):
			s.fail("acknowledgement timeout")
		case !c.canExchange(source, target) || c.DrawBool(c.lossRate):
			c.After(retransmissionInterval, arrive)
		case s.remote.isClosed || !s.remote.owner.isRunning:
			c.After(c.network.DrawDelay(target, source), func() { s.fail("connection reset") })
		default:
			s.remote.lastReceivedAt = c.Now()
			deliver()
		}
	}
	c.After(c.network.DrawDelay(source, target), arrive)
}

func (s *socket) sendHeartbeat() {
	if !s.isClosed {
		s.sendSegment(func() {})
	}
}

func (s *socket) close() {
	if !s.isClosed {
		s.isClosed = true
		s.sendSegment(func() { s.remote.fail("connection closed by peer") })
	}
}

func (s *socket) fail(reason string) {
	if !s.isClosed {
		s.isClosed = true
		s.owner.cluster.counters[reason]++
		s.reportDisconnection()
	}
}

func (s *socket) startReading() {
	s.lastReceivedAt = s.owner.cluster.Now()
	if s.isClosed {
		s.reportDisconnection()
	}
}

// reportDisconnection does nothing for a held socket, which has no reader.
func (s *socket) reportDisconnection() {
	p := s.owner
	p.scheduleTask(p.drawSchedulingDelay(), func() {
		if s.isActive() {
			p.removeSocket(s)
			p.applyOutput(p.machine.HandleDisconnection(p.cluster.Elapsed(), s.connection))
		}
	})
}

func (s *socket) scheduleMonitor() {
	p, c := s.owner, s.owner.cluster
	scheduledAt := c.Now()
	p.scheduleTask(transport.HeartbeatInterval, func() {
		if p.sockets[s.connection] == nil {
			return
		}
		switch {
		case p.pausedUntil.After(scheduledAt):
			s.lastReceivedAt = c.Now()
		case !s.isActive() && c.Now().Sub(s.reportedAt) > mesh.HoldTimeout:
			c.reportViolation("holds a connection from %s beyond the hold timeout", p, s.connection.Peer)
		case s.isActive() && c.Now().Sub(s.lastReceivedAt) >= transport.ReceiveTimeout:
			s.close()
			c.counters["receive timeout"]++
			s.reportDisconnection()
		}
		s.sendHeartbeat()
		s.scheduleMonitor()
	})
}
