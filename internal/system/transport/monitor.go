package transport

import (
	"time"
)

// monitorConnections drives the heartbeats and receive timeouts of all connections. It counts ticks instead of elapsed
// time: a Ticker drops the ticks that a stalled process misses, so a local stall never times out a peer.
func (t *Transport) monitorConnections() {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
			t.readClock()
			for _, conn := range t.listConnections() {
				conn.handleTick()
			}
		}
	}
}

func (c *Conn) handleTick() {
	if err := c.checkReceiveProgress(); err != nil {
		c.closeWithCause(err)
		return
	}
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	state := &c.sendState
	state.ticksSinceWrite++
	state.ticksSinceHeartbeat++
	isIdle := state.ticksSinceWrite >= heartbeatTicks
	if isIdle || state.ticksSinceHeartbeat >= clockSampleTicks {
		state.isDue[frameHeartbeat] = true
		c.rtt.Store(int64(c.socket.getRTT()))
	}
	if isIdle {
		c.startWriter()
	}
}
