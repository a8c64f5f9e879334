package transport

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
)

type writeBuffers struct{ record, batch *bufio.Writer }

// writeBufferPool is shared, so that an idle connection holds no write buffer.
var writeBufferPool sync.Pool

// sendState is guarded by Conn.sendMutex.
type sendState struct {
	queue sendQueue
	// writingSize is the size of the payload that the writer has taken from queue.
	writingSize int
	// isDue adds a heartbeat of that kind to the next write.
	isDue           [frameKindCount]bool
	isWriterRunning bool
	isFlushing      bool

	ticksSinceWrite, ticksSinceHeartbeat int32
}

// Send queues a frame and never blocks. The caller must not modify payload afterwards. Send returns false if the
// connection is closed; an oversized payload or a full queue closes it.
func (c *Conn) Send(priority Priority, payload []byte) bool {
	isQueued, err := c.enqueueFrame(priority, payload)
	if err != nil {
		c.closeWithWarning(err)
	}
	if isQueued {
		c.countSentFrame(payload)
		c.transport.chargeLink(c.info.Peer, budget.EstimateFrameCost(len(payload)))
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
	return slices.ContainsFunc(t.connections[peer], func(conn *Conn) bool { return conn.unsentSize.Load() > BacklogSize })
}

// limitTotalBacklog closes the connection with the largest backlog if the sum exceeds maxTotalExcess.
func (t *Transport) limitTotalBacklog() {
	total := t.totalExcess.Load()
	if total <= maxTotalExcess {
		return
	}
	if connections := t.listConnections(); len(connections) > 0 {
		largest := slices.MaxFunc(connections, func(a, b *Conn) int { return cmp.Compare(a.unsentSize.Load(), b.unsentSize.Load()) })
		largest.closeWithWarning(fmt.Errorf("%w: all queues have %d bytes above their reserves, limit is %d", ErrQueueFull, total, maxTotalExcess))
	}
}

// updateBacklog requires sendMutex.
func (c *Conn) updateBacklog() {
	size := int64(c.sendState.queue.size + c.sendState.writingSize)
	previous := c.unsentSize.Swap(size)
	if change := max(size, reservedQueueSize) - max(previous, reservedQueueSize); change != 0 {
		c.transport.totalExcess.Add(change)
	}
}

// SendHeartbeat writes a heartbeat now. If the peer has lost the connection, its reset closes this end too.
func (c *Conn) SendHeartbeat() { c.sendClockFrame(frameHeartbeat) }

// sendClockFrame writes a heartbeat of the given kind.
func (c *Conn) sendClockFrame(kind frameKind) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.sendState.isDue[kind] = true
	c.startWriter()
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
	c.startWriter()
}

func (c *Conn) enqueueFrame(priority Priority, payload []byte) (isQueued bool, err error) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	if c.sendState.isFlushing || c.ctx.Err() != nil {
		return false, nil
	}
	limits := kindProperties[c.info.Kind]
	if err := checkFrameSize(int64(len(payload)), limits.maxFrameSize); err != nil {
		return false, err
	}
	queue := &c.sendState.queue
	queue.push(priority, payload)
	c.updateBacklog()
	if queue.size > limits.maxQueueSize {
		return false, fmt.Errorf("%w: %d bytes, limit is %d", ErrQueueFull, queue.size, limits.maxQueueSize)
	}
	c.startWriter()
	return true, nil
}

// startWriter requires sendMutex.
func (c *Conn) startWriter() {
	if !c.sendState.isWriterRunning {
		c.sendState.isWriterRunning = c.transport.startTask(c.runWriter)
	}
}

// runWriter exits when the queue is empty.
func (c *Conn) runWriter() {
	for {
		if err := c.writeQueuedFrames(); err != nil {
			c.closeWithCause(err)
			return
		}
		c.sendMutex.Lock()
		isEmpty := c.sendState.queue.size == 0 && !slices.Contains(c.sendState.isDue[:], true)
		isFlushing := c.sendState.isFlushing
		c.sendState.isWriterRunning = !isEmpty || isFlushing
		c.sendMutex.Unlock()
		if !isEmpty {
			continue
		}
		if isFlushing {
			c.closeGracefully()
		}
		return
	}
}

// writeQueuedFrames coalesces the queued frames into TLS records, and those into system calls.
func (c *Conn) writeQueuedFrames() error {
	buffers, ok := writeBufferPool.Get().(*writeBuffers)
	if !ok {
		buffers = &writeBuffers{bufio.NewWriterSize(nil, recordSize), bufio.NewWriterSize(nil, writeBatchSize)}
	}
	defer writeBufferPool.Put(buffers)
	buffers.record.Reset(recordWriter{c.stream})
	defer buffers.record.Reset(nil)
	c.socket.startBatch(buffers.batch)
	for {
		next, ok := c.dequeueFrame()
		if !ok || writeFrame(buffers.record, next) != nil {
			return cmp.Or(buffers.record.Flush(), c.socket.finishBatch())
		}
	}
}

// recordWriter limits TLS records to recordSize.
type recordWriter struct{ stream *tls.Conn }

func (w recordWriter) Write(buffer []byte) (total int, err error) {
	var count int
	for ; total < len(buffer) && err == nil; total += count {
		count, err = w.stream.Write(buffer[total:min(total+recordSize, len(buffer))])
	}
	return total, err
}

func (c *Conn) dequeueFrame() (frame, bool) {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	state := &c.sendState
	state.ticksSinceWrite = 0
	if kind := slices.Index(state.isDue[:], true); kind >= 0 {
		state.isDue[kind] = false
		state.ticksSinceHeartbeat = 0
		return frame{kind: frameKind(kind), sentAt: c.transport.config.Clock.Now().Wall}, true
	}
	payload, ok := state.queue.pop()
	state.writingSize = len(payload)
	c.updateBacklog()
	if ok {
		c.transport.counters.framesSent.Add(1)
	}
	return frame{payload: payload}, ok
}

// closeGracefully waits until the peer closes or flushTimeout passes. Closing a socket with unread input would send a
// reset and discard the output that is not yet acknowledged.
func (c *Conn) closeGracefully() {
	defer c.Close()
	if c.stream.CloseWrite() != nil {
		return
	}
	c.lockReader()
	defer c.unlockReader()
	_, _ = io.Copy(io.Discard, c.socket)
}
