package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/budget"
)

// socket is the layer below TLS. It limits the size of the handshake, charges reads, and records their progress.
type socket struct {
	net.Conn
	counters *counters
	// device reads and writes Conn.
	device device

	// spendBudget is nil during the handshake. It is set before the socket is shared between goroutines.
	spendBudget    func(cost time.Duration) error
	handshakeBytes int
	permit         handshakePermit
	records        recordCounter
	// lookahead is the part of lookaheadBuffer that Read has not yet returned.
	lookahead       []byte
	lookaheadBuffer [lookaheadSize]byte

	isReading atomic.Bool
	// readTicks counts the monitor ticks for which the current Read has been blocked.
	readTicks atomic.Int32
	// hasWritten is true after a write since the last monitor tick.
	hasWritten atomic.Bool

	// writeMutex guards batch, because crypto/tls writes alerts from the reading goroutine.
	writeMutex sync.Mutex
	batch      *bytes.Buffer
}

func (t *Transport) newSocket(raw net.Conn) *socket {
	s := &socket{Conn: raw, counters: &t.counters, device: newDevice(raw), permit: handshakePermit{limiter: &t.limiter}}
	s.useDescriptor(func(descriptor int) {
		if err := setKernelTimeout(descriptor); err != nil {
			// ReceiveTimeout still detects a broken connection.
			t.config.Logger.Debug("cannot set the TCP acknowledgement timeout", "error", err)
		}
	})
	return s
}

// Read returns no byte beyond the end of a TLS record. The input buffer of crypto/tls never shrinks, and doubles whenever a
// record begins behind another one.
func (s *socket) Read(buffer []byte) (count int, err error) {
	if len(s.lookahead) > 0 {
		count, _ = s.records.skipRecord(s.lookahead[:copy(buffer, s.lookahead)])
		s.lookahead = s.lookahead[count:]
		return count, nil
	}
	count, err = s.readDevice(buffer[:min(len(buffer), s.records.remainingSize+lookaheadSize)])
	returnedCount, _ := s.records.skipRecord(buffer[:count])
	s.lookahead = append(s.lookaheadBuffer[:0], buffer[returnedCount:count]...)
	return returnedCount, err
}

func (s *socket) readDevice(buffer []byte) (int, error) {
	if s.spendBudget == nil {
		return s.readHandshake(buffer)
	}
	s.readTicks.Store(0)
	s.isReading.Store(true)
	count, err := s.device.Read(buffer)
	s.isReading.Store(false)
	s.counters.bytesReceived.Add(uint64(count))
	if err == nil {
		ahead := s.records
		err = s.spendBudget(time.Duration(max(1, ahead.countRecords(buffer[:count]))) * budget.RecordCost)
	}
	return count, err
}

func (s *socket) readHandshake(buffer []byte) (int, error) {
	if s.handshakeBytes == maxHandshakeBytes {
		return 0, fmt.Errorf("handshake exceeds %d bytes", maxHandshakeBytes)
	}
	s.permit.free()
	count, err := s.device.Read(buffer[:min(len(buffer), maxHandshakeBytes-s.handshakeBytes)])
	s.counters.bytesReceived.Add(uint64(count))
	s.handshakeBytes += count
	if err == nil {
		s.permit.acquire()
	}
	return count, err
}

// recordCounter finds the TLS records in a stream. A frame's cost does not cover them, because a peer can split one
// frame into any number of records, and insert key updates.
type recordCounter struct {
	header                    [5]byte // the type, the version and the 16-bit length
	headerSize, remainingSize int
}

// countRecords returns the number of record headers that end in the stream's next bytes.
func (r *recordCounter) countRecords(data []byte) (count int) {
	for len(data) > 0 {
		size, hasHeader := r.skipRecord(data)
		data = data[size:]
		if hasHeader {
			count++
		}
	}
	return count
}

// skipRecord passes the stream's next bytes, up to the end of one record. hasHeader is true if its header ends in them.
func (r *recordCounter) skipRecord(data []byte) (size int, hasHeader bool) {
	if r.remainingSize == 0 {
		size = copy(r.header[r.headerSize:], data)
		r.headerSize += size
		hasHeader = r.headerSize == len(r.header)
	}
	if hasHeader {
		r.headerSize = 0
		r.remainingSize = int(binary.BigEndian.Uint16(r.header[3:]))
	}
	bodySize := min(r.remainingSize, len(data)-size)
	r.remainingSize -= bodySize
	return size + bodySize, hasHeader
}

// batchPool is shared, so that an idle connection holds no write buffer.
var batchPool = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, writeBatchSize+recordSize)) }}

// Write blocks only during the handshake. Afterwards crypto/tls writes outside a batch only to send an alert or to answer a
// key update. It then holds a lock that a sharedWriter needs, so a peer that does not read must not make it wait.
func (s *socket) Write(record []byte) (int, error) {
	if s.spendBudget == nil {
		s.permit.free()
		return s.countWrite(s.device.Write(record))
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch != nil {
		// Only the answers to a peer's key updates can exceed this, while the writer waits for that peer to read.
		if s.batch.Len() > 2*writeBatchSize {
			return 0, ErrQueueFull
		}
		return s.batch.Write(record)
	}
	count, err := s.countWrite(s.device.TryWrite(record))
	if err == nil && count < len(record) {
		err = io.ErrShortWrite
	}
	return count, err
}

// startBatch collects the following TLS records, until a flush has written all of them.
func (s *socket) startBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		s.batch, _ = batchPool.Get().(*bytes.Buffer)
	}
}

// tryFlush keeps the part of the batch that the kernel does not accept at once.
func (s *socket) tryFlush() (isBlocked bool, err error) { return s.writeBatch(s.device.TryWrite) }

func (s *socket) flush() error {
	s.hasWritten.Store(true) // The write may outlast a monitor tick.
	_, err := s.writeBatch(s.device.Write)
	return err
}

func (s *socket) writeBatch(write func([]byte) (int, error)) (hasRest bool, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch == nil {
		return false, nil
	}
	if s.batch.Len() > 0 {
		count, err := s.countWrite(write(s.batch.Bytes()))
		if s.batch.Next(count); s.batch.Len() > 0 {
			return true, err
		}
	}
	s.batch.Reset()
	batchPool.Put(s.batch)
	s.batch = nil
	return false, nil
}

func (s *socket) countWrite(count int, err error) (int, error) {
	if count > 0 {
		s.hasWritten.Store(true)
		s.counters.bytesSent.Add(uint64(count))
		s.counters.writeCount.Add(1)
	}
	return count, err
}

// useDescriptor calls operation if the connection is an open operating system socket.
func (s *socket) useDescriptor(operation func(descriptor int)) {
	conn, ok := s.Conn.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { operation(int(descriptor)) }) // fails only after Close
	}
}

func (s *socket) readDeliveryState() (state deliveryState) {
	s.useDescriptor(func(descriptor int) { state = readDeliveryState(descriptor) })
	return state
}

// discardOnClose makes Close drop the unacknowledged bytes, which the kernel would otherwise retransmit for minutes.
func (s *socket) discardOnClose() {
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // fails only after Close
	}
}

// getRTT returns the kernel's round-trip estimate, or 0 if it has none.
func (s *socket) getRTT() (rtt time.Duration) {
	s.useDescriptor(func(descriptor int) { rtt = getKernelRTT(descriptor) })
	return rtt
}
