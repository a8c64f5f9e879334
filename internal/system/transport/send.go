package transport

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
)

// sendState is guarded by Conn.sendMutex.
type sendState struct {
	queue sendQueue
	// writingSize is the size of the payload that the writer has taken from queue.
	writingSize int
	// isDue adds a heartbeat of that kind to the next write.
	isDue [frameKindCount]bool
	// hasWriter is true while one goroutine owns Conn.unwritten and the socket's batch.
	hasWriter bool
	// isScheduled is true while the connection is in the list of that sharedWriter.
	isScheduled [priorityCount]bool
	isFlushing  bool

	ticksSinceWrite, ticksSinceHeartbeat int32
}

// Send queues a frame and never blocks. Its payload is first followed by rest, which spares dealings a copy. The caller must
// not modify them afterwards. Send returns false if the connection is closed; an oversized payload or a full queue closes it.
func (c *Conn) Send(priority Priority, first []byte, rest ...[]byte) bool {
	payload := segments{first, rest}
	isQueued, err := c.enqueueFrame(priority, payload)
	if err != nil {
		c.closeWithWarning(err)
	}
	if isQueued {
		c.countSentFrame(payload)
		c.transport.chargeLink(c.info.Peer, budget.EstimateFrameCost(payload.computeSize()))
		c.transport.limitTotalBacklog()
	}
	return isQueued
}

func (c *Conn) closeWithWarning(cause error) {
	c.transport.closeWarning.Do(func() {
		c.transport.config.Logger.Warn("closing connection", "peer", c.info.Peer.Short(), "kind", c.info.Kind.String(), "error", cause)
	})
	c.closeWithCause(cause)
}

// IsBacklogged reports whether a connection to peer has more than BacklogSize unsent bytes. A caller must then answer
// none of peer's requests, so that a peer that reads slowly occupies the memory of one reply.
func (t *Transport) IsBacklogged(peer chain.ValidatorID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.connections[peer], (*Conn).isBacklogged)
}

// limitTotalBacklog closes the connection that has been backlogged the longest, while the sum exceeds maxTotalExcess. Sizes
// do not tell an honest peer's reply from a malicious one's, but the honest peer reads it.
func (t *Transport) limitTotalBacklog() {
	for total := t.totalExcess.Load(); total > maxTotalExcess; total = t.totalExcess.Load() {
		backlogged := slices.DeleteFunc(t.listConnections(), func(conn *Conn) bool { return !conn.isBacklogged() })
		if len(backlogged) == 0 {
			return
		}
		oldest := slices.MinFunc(backlogged, func(a, b *Conn) int { return cmp.Compare(a.backlogNumber.Load(), b.backlogNumber.Load()) })
		oldest.closeWithWarning(fmt.Errorf("%w: all backlogs have %d bytes, limit is %d", ErrQueueFull, total, maxTotalExcess))
	}
}

func (c *Conn) isBacklogged() bool { return c.unsentSize.Load() > BacklogSize }

// updateBacklog requires sendMutex.
func (c *Conn) updateBacklog() {
	size := int64(c.sendState.queue.size + c.sendState.writingSize)
	if size > BacklogSize && !c.isBacklogged() {
		c.backlogNumber.Store(c.transport.backlogCount.Add(1))
	}
	previous := c.unsentSize.Swap(size)
	if change := max(size, BacklogSize) - max(previous, BacklogSize); change != 0 {
		c.transport.totalExcess.Add(change)
	}
}

// SendHeartbeat writes a heartbeat now. If the peer has lost the connection, its reset closes this end too.
func (c *Conn) SendHeartbeat() { c.sendClockFrame(frameHeartbeat) }

// deferHeartbeat puts a heartbeat before the next frame.
func (c *Conn) deferHeartbeat() {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.sendState.isDue[frameHeartbeat] = true
	c.deferWrite()
}

// sendClockFrame writes a heartbeat of the given kind.
func (c *Conn) sendClockFrame(kind frameKind) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.sendState.isDue[kind] = true
	c.scheduleWrite(PriorityControl)
}

// CloseAfterFlush sends the queued frames and then closes the connection, in the background and within a few seconds.
// Send and Receive fail from now on.
func (c *Conn) CloseAfterFlush() {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	if c.sendState.isFlushing {
		return
	}
	c.sendState.isFlushing = true
	_ = c.socket.SetDeadline(time.Now().Add(flushTimeout)) // fails only after Close
	c.scheduleWrite(PriorityControl)
}

func (c *Conn) enqueueFrame(priority Priority, payload segments) (isQueued bool, err error) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	if c.sendState.isFlushing || c.ctx.Err() != nil {
		return false, nil
	}
	limits := kindProperties[c.info.Kind]
	if err := checkFrameSize(int64(payload.computeSize()), limits.maxFrameSize); err != nil {
		return false, err
	}
	queue := &c.sendState.queue
	queue.push(priority, payload)
	c.updateBacklog()
	if queue.size > limits.maxQueueSize {
		return false, fmt.Errorf("%w: %d bytes, limit is %d", ErrQueueFull, queue.size, limits.maxQueueSize)
	}
	if priority == PriorityDeferrable {
		c.deferWrite()
	} else {
		c.scheduleWrite(priority)
	}
	return true, nil
}

func (s *sendState) hasControlFrame() bool {
	return len(s.queue.payloads[PriorityControl]) > 0 || slices.Contains(s.isDue[:], true)
}

// finishFrame frees the payload that the writer has encrypted.
func (c *Conn) finishFrame() {
	c.unwritten = segments{}
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.sendState.writingSize = 0
	c.updateBacklog()
}

func (c *Conn) dequeueFrame(mayBeBulk bool) (frame, bool) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	state := &c.sendState
	if !state.hasControlFrame() && (!mayBeBulk || state.queue.size == 0) {
		return frame{}, false
	}
	state.ticksSinceWrite = 0
	if kind := slices.Index(state.isDue[:], true); kind >= 0 {
		state.isDue[kind] = false
		state.ticksSinceHeartbeat = 0
		return frame{kind: frameKind(kind), sentAt: c.transport.config.Clock.Now().Wall}, true
	}
	payload := state.queue.pop()
	state.writingSize = payload.computeSize()
	c.updateBacklog()
	c.transport.counters.framesSent.Add(1)
	return frame{payload: payload.first, rest: payload.rest}, true
}

// closeGracefully waits until the peer closes or flushTimeout passes. Closing a socket with unread input would send a
// reset and discard the output that is not yet acknowledged.
func (c *Conn) closeGracefully() {
	defer c.Close()
	c.socket.startBatch()
	// CloseWrite leaves the write deadline in the past.
	if c.stream.CloseWrite() != nil || c.socket.SetWriteDeadline(time.Now().Add(flushTimeout)) != nil || c.socket.flush() != nil {
		return
	}
	c.lockReader()
	defer c.unlockReader()
	_, _ = io.Copy(io.Discard, c.socket)
}
