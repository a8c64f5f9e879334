package transport

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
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
			t.budget.removeFullLimiters()
			for _, conn := range t.listConnections() {
				conn.handleTick()
			}
		}
	}
}

func (c *Conn) handleTick() {
	if c.socket.isReading.Load() && c.socket.readTicks.Add(1) >= receiveTicks {
		c.closeWithCause(fmt.Errorf("%w: no data for %s", ErrReceiveTimeout, ReceiveTimeout))
		return
	}
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	state := &c.sendState
	state.ticksSinceWrite++
	state.ticksSinceHeartbeat++
	isIdle := state.ticksSinceWrite >= heartbeatTicks
	if isIdle || state.ticksSinceHeartbeat >= clockSampleTicks {
		state.isHeartbeatDue = true
		c.rtt.Store(int64(c.socket.getRTT()))
	}
	if isIdle {
		c.startWriter()
	}
}

// ClockSkew returns the local clock minus the median of the connected validators' clocks, or 0 without a sample.
func (t *Transport) ClockSkew() time.Duration {
	skewByPeer := map[chain.ValidatorID]time.Duration{}
	for _, conn := range t.listConnections() {
		if skew := conn.clockSkew.Load(); skew != nil {
			skewByPeer[conn.info.Peer] = *skew
		}
	}
	if len(skewByPeer) == 0 {
		return 0
	}
	return slices.Sorted(maps.Values(skewByPeer))[len(skewByPeer)/2]
}
