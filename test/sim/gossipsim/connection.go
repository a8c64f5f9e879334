package gossipsim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// Sizes in bytes.
const (
	frameOverhead   = 4 + 22  // length prefix and TLS record
	segmentOverhead = 52 + 52 // IP and TCP headers of a segment and of its acknowledgement
	maxSegmentSize  = 1448
)

// endpoint is one end of a connection. The first lost frame breaks the connection, and each end notices as it would
// with the transport: by an acknowledgement timeout, a reset or the peer's close.
type endpoint struct {
	process *process
	peer    *endpoint
	id      gossip.LinkID
	// onProof is set for the dialing end of a probe, which is no link of the machine.
	onProof            func(*gossip.Proof)
	isClosed, isBroken bool
	lastSentAt         time.Time
}

func connectProcesses(dialer, listener *process) (outbound, inbound *endpoint) {
	outbound, inbound = &endpoint{process: dialer}, &endpoint{process: listener}
	outbound.peer, inbound.peer = inbound, outbound
	return outbound, inbound
}

// findEndpoint returns nil for a link whose failure the paused machine has not seen yet.
func (p *process) findEndpoint(id gossip.LinkID) *endpoint {
	if index := slices.IndexFunc(p.endpoints, func(e *endpoint) bool { return e.id == id }); index >= 0 {
		return p.endpoints[index]
	}
	return nil
}

func (e *endpoint) openLink(isOutbound bool) {
	p := e.process
	p.lastLinkID++
	e.id, p.endpoints = p.lastLinkID, append(p.endpoints, e)
	p.host.world.After(transport.HeartbeatInterval, e.sendHeartbeat)
	p.handleEvent(func(now time.Time) gossip.Output {
		return p.machine.HandleLinkOpened(now, e.id, e.peer.process.host.ID(), isOutbound)
	})
}

func (e *endpoint) sendHeartbeat() {
	w := e.process.host.world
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
		e.transmit(func() {})
	}
	w.After(transport.HeartbeatInterval, e.sendHeartbeat)
}

func (e *endpoint) countFrame(payloadSize int) {
	size, traffic := payloadSize+frameOverhead, &e.process.host.Traffic
	traffic.ByteCount += size + (size+maxSegmentSize-1)/maxSegmentSize*segmentOverhead
	traffic.SentFrameCount++
	e.peer.process.host.Traffic.ReceivedFrameCount++
}

// sendMessage delivers message itself, so that all hosts share its entries, and encodes it only to count and check.
func (e *endpoint) sendMessage(message *gossip.Message) {
	if e == nil {
		return
	}
	sender, receiver := e.process.host, e.peer.process
	withoutCertificate := *message
	withoutCertificate.Certificate = nil
	payloads, err := gossip.EncodeMessage(&withoutCertificate)
	for _, payload := range payloads {
		e.countFrame(len(payload))
		if err == nil && sender.world.config.IsChecked {
			_, err = gossip.DecodeMessage(payload)
		}
	}
	sender.world.reportViolation(sender, err)
	e.transmit(func() {
		if e.peer.onProof != nil {
			if message.Proof != nil {
				e.peer.onProof(message.Proof)
			}
			return
		}
		receiver.host.Traffic.ReceivedRecordCount += len(message.Pushed) + len(message.Fetched)
		receiver.handleEvent(func(now time.Time) gossip.Output {
			output, err := receiver.machine.HandleMessage(now, e.peer.id, message)
			if sender.Tamper == nil {
				sender.world.reportViolation(sender, err)
			} else if err != nil {
				sender.world.Counters["invalid record rejected"]++
			}
			return output
		})
	})
}

func (e *endpoint) transmit(deliver func()) {
	w, from, to := e.process.host.world, e.process.host, e.peer.process.host
	e.lastSentAt = w.Now()
	w.Network.SendOrdered(from.Index, to.Index, func(isDelivered bool) {
		switch {
		case e.isBroken:
		case !isDelivered || !w.Network.CanReach(to.Index, from.Index) || !to.IsRunning():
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

func (e *endpoint) close(notifiesPeer bool) {
	if e == nil || e.isClosed {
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
		p.handleEvent(func(now time.Time) gossip.Output { return p.machine.HandleLinkClosed(now, e.id) })
	}
}
