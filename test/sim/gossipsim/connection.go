package gossipsim

import (
	"errors"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// Sizes in bytes.
const (
	frameOverhead   = 4 + 22  // length prefix and TLS record
	segmentOverhead = 52 + 52 // IP and TCP headers of a segment and of its acknowledgement
	maxSegmentSize  = 1448
	// backlogSize is the transport's limit of queued bytes, plus the socket buffers.
	backlogSize = 256 << 10
)

// endpoint is one end of a connection. The first lost frame breaks the connection, and each end notices as it would
// with the transport: by an acknowledgement timeout, a reset or the peer's close.
type endpoint struct {
	process *process
	peer    *endpoint
	// info.ID is 0 until the endpoint is a link.
	info gossip.LinkInfo
	// onMessage is set for an end that is no link of the machine, such as the dialing end of a probe.
	onMessage          func(*gossip.Message)
	isClosed, isBroken bool
	// No heartbeat is sent or expected before suspendedUntil.
	lastSentAt, suspendedUntil time.Time
	// unread holds the messages that wait for the process or for the peer's budget.
	unread     []sizedMessage
	unreadSize int
}

type sizedMessage struct {
	*gossip.Message
	size int
}

func connectProcesses(dialer, listener *process) (outbound, inbound *endpoint) {
	describePeer := func(peer *process) gossip.LinkInfo {
		return gossip.LinkInfo{
			Peer: peer.host.ID(), Nonce: peer.nonce, RemoteIP: peer.host.ip, IsOutbound: peer == listener,
		}
	}
	outbound, inbound = &endpoint{process: dialer, info: describePeer(listener)}, &endpoint{process: listener, info: describePeer(dialer)}
	outbound.peer, inbound.peer = inbound, outbound
	return outbound, inbound
}

func (e *endpoint) openLink(firstMessage *gossip.Message) (err error) {
	p := e.process
	p.endpoints = append(p.endpoints, e)
	p.host.world.After(transport.HeartbeatInterval, e.sendHeartbeat)
	e.info, err = p.OpenLink(e, e.info, firstMessage)
	return err
}

func (e *endpoint) sendHeartbeat() {
	w := e.process.host.world
	if e.suspendedUntil.After(w.Now()) {
		w.At(e.suspendedUntil, e.sendHeartbeat)
		return
	}
	if !e.process.isPaused && e.peer.process.isPaused && w.Now().Sub(e.peer.lastSentAt) > transport.ReceiveTimeout {
		e.fail()
	}
	if e.isClosed {
		return
	}
	if dueAt := e.lastSentAt.Add(transport.HeartbeatInterval); dueAt.After(w.Now()) {
		w.At(dueAt, e.sendHeartbeat)
		return
	}
	if !e.process.isPaused {
		e.countFrame(0)
		e.process.host.Traffic.HeartbeatCount++
		e.peer.process.host.Traffic.HeartbeatCount++
		if e.process.isBusy {
			e.suspendedUntil = w.Now().Add(transport.SuspensionDuration)
		}
		e.transmit(func() { e.peer.suspendedUntil = e.suspendedUntil })
	}
	w.After(transport.HeartbeatInterval, e.sendHeartbeat)
}

func (e *endpoint) countFrame(payloadSize int) {
	size, traffic := payloadSize+frameOverhead, &e.process.host.Traffic
	traffic.ByteCount += size + (size+maxSegmentSize-1)/maxSegmentSize*segmentOverhead
	traffic.SentFrameCount++
	e.peer.process.host.Traffic.ReceivedFrameCount++
}

// SendMessage delivers message itself, so that all hosts share its entries, and encodes it only to count and check.
func (e *endpoint) SendMessage(message *gossip.Message) {
	sender := e.process.host
	if sender.Tamper != nil {
		sender.Tamper(message)
	}
	if e.onMessage == nil {
		e.sendUntampered(message)
	}
}

func (e *endpoint) sendUntampered(message *gossip.Message) {
	if e.isClosed {
		return
	}
	sender, sized := e.process.host, sizedMessage{Message: message}
	withoutCertificate := *message
	withoutCertificate.Certificate = nil
	payloads, err := gossip.EncodeMessage(&withoutCertificate)
	for _, payload := range payloads {
		e.countFrame(len(payload))
		sized.size += len(payload)
		if err == nil && sender.world.config.IsChecked {
			_, err = gossip.DecodeMessage(payload)
		}
	}
	if e.process.checker != nil && sender.Tamper == nil {
		err = errors.Join(err, e.process.checker.checkSentMessage(message))
	}
	sender.world.reportViolation(sender, err)
	e.process.Charge(e.info.Peer, budget.EstimateFrameCost(sized.size))
	e.transmit(func() { e.peer.receiveMessage(sized) })
}

func (e *endpoint) receiveMessage(message sizedMessage) {
	if e.onMessage != nil {
		e.onMessage(message.Message)
		return
	}
	if e.unread, e.unreadSize = append(e.unread, message), e.unreadSize+message.size; len(e.unread) == 1 {
		e.process.handleEvent(e.readMessages)
	}
}

// readMessages waits for the peer's budget before each message, like the transport.
func (e *endpoint) readMessages() {
	p, w, sender := e.process, e.process.host.world, e.peer.process.host
	for len(e.unread) > 0 && !e.isClosed {
		if delay := p.budgets.GetDelay(e.info.Peer); delay > 0 {
			w.Counters["budget exhausted"]++
			w.After(delay, func() { p.handleEvent(e.readMessages) })
			return
		}
		message := e.unread[0]
		e.unread, e.unreadSize = e.unread[1:], e.unreadSize-message.size
		p.Charge(e.info.Peer, budget.EstimateFrameCost(message.size))
		p.host.Traffic.ReceivedRecordCount += len(message.Pushed) + len(message.Fetched)
		p.host.Traffic.ReceivedStampCount += len(message.Stamps)
		p.host.Traffic.ReceivedRequestCount += len(message.Requests)
		var err error
		if e.info.ID == 0 {
			err = e.openLink(message.Message)
		} else {
			err = p.HandleMessage(e.info, message.Message)
		}
		if sender.Tamper == nil {
			w.reportViolation(sender, err)
		} else if err != nil {
			w.Counters["invalid record rejected"]++
		}
	}
}

func (e *endpoint) transmit(deliver func()) {
	w, from, to := e.process.host.world, e.process.host, e.peer.process.host
	e.lastSentAt = w.Now()
	w.Network.SendOrdered(from.Index, to.Index, func(isDelivered bool) {
		switch {
		case e.isBroken:
		case !isDelivered || !w.Network.CanReach(to.Index, from.Index) || !to.IsRunning() || !to.hasConnectionsOn(e.info.RemoteIP) || !from.hasConnectionsOn(e.peer.info.RemoteIP):
			e.isBroken = true
			w.After(transport.AcknowledgementTimeout, e.fail)
		case e.peer.isClosed || w.DrawBool(w.Network.Conditions.LossRate):
			e.isBroken = true
			w.After(w.Network.DrawDelay(to.Index, from.Index), e.fail)
		default:
			deliver()
			if w.DrawBool(w.Network.Conditions.DuplicateRate) {
				w.After(w.DrawDuration(0, 5*time.Second), deliver)
			}
		}
	})
}

// CloseAfterFlush does nothing for an endpoint that a test has detached from its machine.
func (e *endpoint) CloseAfterFlush() {
	if e.onMessage == nil {
		e.close(true)
	}
}

func (e *endpoint) close(notifiesPeer bool) {
	if e.isClosed {
		return
	}
	e.isClosed = true
	e.process.endpoints = slices.DeleteFunc(e.process.endpoints, func(other *endpoint) bool { return other == e })
	if notifiesPeer {
		e.transmit(e.peer.fail)
	}
}

func (e *endpoint) fail() {
	if p := e.process; !e.isClosed {
		e.close(false)
		p.callMachine(func(m *gossip.Machine) { m.HandleLinkClosed(e.info.ID) })
	}
}
