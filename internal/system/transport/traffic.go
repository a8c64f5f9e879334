package transport

import (
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Traffic counts one kind of frame since Listen. Sizes are those of the payloads, and a frame counts as sent when it is queued.
type Traffic struct {
	FramesSent, FramesReceived, BytesSent, BytesReceived uint64
	// Charged is what the peers' budgets paid for the work that received frames caused, before refunds.
	Charged time.Duration
}

type trafficCounters struct {
	framesSent, framesReceived, bytesSent, bytesReceived atomic.Uint64
	charged                                              atomic.Int64
}

func (c *trafficCounters) addCharge(cost time.Duration) { c.charged.Add(int64(max(0, cost))) }

// trafficTable holds the counters of each wire.FrameKind, and those of charges that belong to no frame.
type trafficTable struct {
	frames []trafficCounters
	// link pays for handshakes and for the bytes of all frames, deferred for work that a service charges outside a handler.
	link, deferred trafficCounters
}

// GetTraffic returns the counters by the name of their kind. The kinds "link" and "deferred" have only charges.
func (t *Transport) GetTraffic() map[string]Traffic {
	byKind := map[string]Traffic{}
	addKind := func(name string, c *trafficCounters) {
		byKind[name] = Traffic{c.framesSent.Load(), c.framesReceived.Load(), c.bytesSent.Load(), c.bytesReceived.Load(), time.Duration(c.charged.Load())}
	}
	for kind, name := range wire.ListFrameKinds() {
		addKind(name, &t.traffic.frames[kind])
	}
	addKind("link", &t.traffic.link)
	addKind("deferred", &t.traffic.deferred)
	return byKind
}

// Charge adds the estimated CPU time of work that peer caused to its budget. It never blocks.
func (t *Transport) Charge(peer chain.ValidatorID, cost time.Duration) {
	if cost > 0 {
		t.findHandledFrame(peer).addCharge(cost)
	}
	t.budgets.Charge(peer, cost)
}

// findHandledFrame returns the counters of the frame of peer that a service has received and not finished.
func (t *Transport) findHandledFrame(peer chain.ValidatorID) *trafficCounters {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, conn := range t.connections[peer] {
		if counters := conn.handledFrame.Load(); counters != nil {
			return counters
		}
	}
	return &t.traffic.deferred
}

// chargeLink is Charge for the transport's own work.
func (t *Transport) chargeLink(peer chain.ValidatorID, cost time.Duration) {
	t.traffic.link.addCharge(cost)
	t.budgets.Charge(peer, cost)
}

func (c *Conn) findCounters(payload []byte) *trafficCounters {
	if c.info.Kind == KindGossip {
		return &c.transport.traffic.frames[wire.ClassifyGossipFrame(payload)]
	}
	return &c.transport.traffic.frames[wire.ClassifyMeshFrame(payload)]
}

func (c *Conn) countSentFrame(payload segments) {
	counters := &c.transport.traffic.frames[wire.DealingFrame] // No other kind has several segments.
	if len(payload.rest) == 0 {
		counters = c.findCounters(payload.first)
	}
	counters.framesSent.Add(1)
	counters.bytesSent.Add(uint64(payload.computeSize()))
}

func (c *Conn) countReceivedFrame(payload []byte) {
	counters := c.findCounters(payload)
	counters.framesReceived.Add(1)
	counters.bytesReceived.Add(uint64(len(payload)))
	c.handledFrame.Store(counters)
}
