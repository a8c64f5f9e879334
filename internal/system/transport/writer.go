package transport

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
)

// sharedWriter writes the frames of one priority for all connections, and never waits for a socket. A connection gets a
// goroutine of its own only while its socket is full. So a broadcast adds one goroutine to the run queue instead of
// one per peer, and control frames do not wait for the encryption of other connections' bulk frames.
type sharedWriter struct {
	mutex   sync.Mutex
	ready   []*Conn
	wakeups wakeup.Signal
}

func (w *sharedWriter) addConnection(conn *Conn) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.ready = append(w.ready, conn)
	if len(w.ready) > 1 {
		return
	}
	w.wakeups.Send()
}

func (t *Transport) runSharedWriter(priority Priority) {
	w := &t.writers[priority]
	var connections []*Conn
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-w.wakeups:
		}
		w.mutex.Lock()
		connections, w.ready = w.ready, connections[:0]
		w.mutex.Unlock()
		for _, conn := range connections {
			conn.writeWithoutBlocking(priority)
		}
		clear(connections)
	}
}

// scheduleWrite requires sendMutex.
func (c *Conn) scheduleWrite(priority Priority) {
	if state := &c.sendState; !state.hasWriter && !state.isScheduled[priority] {
		state.isScheduled[priority] = true
		c.transport.writers[priority].addConnection(c)
	}
}

// deferredWrites holds the connections whose control frames wait for a later frame. One timer serves all of them.
type deferredWrites struct {
	mutex       sync.Mutex
	connections []*Conn
}

// deferWrite schedules the control frames within maxDeferral, unless another write has taken them by then.
func (c *Conn) deferWrite() {
	deferred := &c.transport.deferredWrites
	deferred.mutex.Lock()
	defer deferred.mutex.Unlock()
	if deferred.connections = append(deferred.connections, c); len(deferred.connections) == 1 {
		time.AfterFunc(maxDeferral, deferred.scheduleWrites)
	}
}

func (d *deferredWrites) scheduleWrites() {
	d.mutex.Lock()
	connections := d.connections
	d.connections = nil
	d.mutex.Unlock()
	for _, conn := range connections {
		conn.sendMutex.Lock()
		if conn.sendState.hasControlFrame() {
			conn.scheduleWrite(PriorityControl)
		}
		conn.sendMutex.Unlock()
	}
}

// writeWithoutBlocking writes one batch of frames up to priority, and the rest of a frame that it has begun.
func (c *Conn) writeWithoutBlocking(priority Priority) {
	c.sendMutex.Lock()
	isTaken := c.sendState.hasWriter
	c.sendState.hasWriter = true
	c.sendState.isScheduled[priority] = false
	isFlushing := c.sendState.isFlushing
	c.sendMutex.Unlock()
	if isTaken {
		return
	}
	for isBlocked, err := isFlushing, error(nil); ; {
		if isBlocked || err != nil {
			c.transport.startTask(func() { c.writeAndBlock(err) })
			return
		}
		isBlocked, err = c.encryptBatch(priority)
		if err == nil && !isBlocked {
			isBlocked, err = c.socket.tryFlush()
		}
		if err == nil && !isBlocked && len(c.unwritten.first) == 0 {
			c.yieldWriter()
			return
		}
	}
}

// yieldWriter passes what remains to the shared writers.
func (c *Conn) yieldWriter() {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	state := &c.sendState
	state.hasWriter = false
	if state.isFlushing || state.hasControlFrame() {
		c.scheduleWrite(PriorityControl)
	} else if state.queue.size > 0 {
		c.scheduleWrite(PriorityBulk)
	}
}

// writeAndBlock continues after a shared writer, whose error it takes, until the queue is empty.
func (c *Conn) writeAndBlock(err error) {
	for err == nil {
		if err = c.socket.flush(); err != nil {
			break
		}
		c.sendMutex.Lock()
		isEmpty := len(c.unwritten.first) == 0 && c.sendState.queue.size == 0 && !c.sendState.hasControlFrame()
		isFlushing := c.sendState.isFlushing
		c.sendMutex.Unlock()
		switch {
		case isEmpty && isFlushing:
			c.closeGracefully()
			return
		case isEmpty:
			c.yieldWriter()
			return
		}
		var needsDrain bool
		if needsDrain, err = c.encryptBatch(PriorityBulk); needsDrain && err == nil {
			err = c.socket.device.WaitForDrain()
		}
	}
	c.closeWithCause(err)
}

// recordBufferPool is shared, so that an idle connection holds no write buffer.
var recordBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordSize) }}

// encryptBatch coalesces up to writeBatchSize bytes of frames, up to priority, into TLS records in the socket's batch.
//
// Nothing overtakes the bytes that the kernel has accepted. So a bulk frame begins only behind fewer than maxUnsentSize of
// them. needsDrain means that this has left the batch empty.
func (c *Conn) encryptBatch(priority Priority) (needsDrain bool, err error) {
	records, _ := recordBufferPool.Get().(*bufio.Writer)
	defer recordBufferPool.Put(records)
	records.Reset(recordWriter{c.stream})
	defer records.Reset(nil)
	bulkLimit := 0
	if priority == PriorityBulk {
		bulkLimit = maxUnsentSize - c.socket.device.CountUnsentBytes()
	}
	c.socket.startBatch()
	size := 0
	for size < writeBatchSize && err == nil {
		if len(c.unwritten.first) == 0 {
			next, ok := c.dequeueFrame(size < bulkLimit)
			if !ok {
				break
			}
			count, _ := records.Write(appendHeader(records.AvailableBuffer(), next)) // records retains its first error.
			size += count
			c.unwritten = segments{next.payload, next.rest}
		}
		var count int
		count, err = records.Write(c.unwritten.first[:min(len(c.unwritten.first), max(0, writeBatchSize-size))])
		size += count
		c.unwritten.discardPrefix(count)
	}
	if len(c.unwritten.first) == 0 {
		c.finishFrame()
	}
	return size == 0 && priority == PriorityBulk && bulkLimit <= 0, cmp.Or(err, records.Flush())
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
