package transport

import "time"

// monitorConnections drives the heartbeats and receive timeouts of all connections. It counts ticks instead of elapsed
// time, so a local stall never times out a peer.
func (t *Transport) monitorConnections() {
	timer := time.NewTimer(monitorInterval)
	defer timer.Stop()
	for {
		dueAt := t.config.Clock.Now().Monotonic + monitorInterval
		select {
		case <-t.ctx.Done():
			return
		case <-timer.C:
		}
		now := t.readClock().Monotonic
		t.lag.addSample(now, now-dueAt)
		isBusy := t.config.IsBusy != nil && t.config.IsBusy()
		connections := t.listConnections()
		t.closeSilentConnections(connections)
		for _, conn := range connections {
			conn.handleTick(isBusy)
		}
		timer.Reset(monitorInterval)
	}
}

// handleTick sends a heartbeat on an idle connection. On a busy node that is a frameSuspension, which
// stops the timers of both ends for SuspensionDuration.
func (c *Conn) handleTick(isBusy bool) {
	isSuspended := c.suspendedTicks.Load() > 0
	if isSuspended {
		c.suspendedTicks.Add(-1)
	}
	if err := c.checkReceiveProgress(isSuspended); err != nil {
		c.closeWithCause(err)
		return
	}
	if isSuspended {
		return
	}
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	state := &c.sendState
	state.ticksSinceWrite++
	state.ticksSinceHeartbeat++
	isIdle := state.ticksSinceWrite >= heartbeatTicks
	if !isIdle && state.ticksSinceHeartbeat < clockSampleTicks {
		return
	}
	c.rtt.Store(int64(c.socket.getRTT()))
	kind := frameHeartbeat
	if isIdle && isBusy {
		kind = frameSuspension
		c.suspendedTicks.Store(suspensionTicks)
	}
	state.isDue[kind] = true
	if isIdle {
		c.delivery.awaitingTicks = max(1, c.delivery.awaitingTicks)
		c.scheduleWrite(PriorityControl)
	}
}

// handleTimeout checks all connections after one has timed out, because the cause may be this node's own link or
// address. It does so at most once per HeartbeatInterval.
func (t *Transport) handleTimeout() {
	t.counters.timeoutCount.Add(1)
	now, checkAt := t.config.Clock.Now().Monotonic, t.nextCheckAt.Load()
	if now < time.Duration(checkAt) {
		return
	}
	isFirst := t.nextCheckAt.CompareAndSwap(checkAt, int64(now+HeartbeatInterval))
	if isFirst {
		for _, conn := range t.listConnections() {
			conn.SendHeartbeat()
		}
	}
}
