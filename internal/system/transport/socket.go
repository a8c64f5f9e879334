package transport

import (
	"bufio"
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
	device io.ReadWriter

	// spendBudget is nil during the handshake. It is set before the socket is shared between goroutines.
	spendBudget    func(cost time.Duration) error
	handshakeBytes int
	records        recordCounter

	isReading atomic.Bool
	// readTicks counts the monitor ticks for which the current Read has been blocked.
	readTicks atomic.Int32
	// hasWritten is true after a write since the last monitor tick.
	hasWritten atomic.Bool

	// writeMutex guards batch, because crypto/tls writes alerts from the reading goroutine.
	writeMutex sync.Mutex
	batch      *bufio.Writer
}

func (t *Transport) newSocket(raw net.Conn) *socket {
	s := &socket{Conn: raw, counters: &t.counters, device: newDevice(raw)}
	s.useDescriptor(func(descriptor int) {
		if err := setKernelTimeout(descriptor); err != nil {
			// ReceiveTimeout still detects a broken connection.
			t.config.Logger.Debug("cannot set the TCP acknowledgement timeout", "error", err)
		}
	})
	return s
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.spendBudget == nil {
		if s.handshakeBytes == maxHandshakeBytes {
			return 0, fmt.Errorf("handshake exceeds %d bytes", maxHandshakeBytes)
		}
		buffer = buffer[:min(len(buffer), maxHandshakeBytes-s.handshakeBytes)]
	}
	s.readTicks.Store(0)
	s.isReading.Store(true)
	count, err := s.device.Read(buffer)
	s.isReading.Store(false)
	s.counters.bytesReceived.Add(uint64(count))
	recordCount := s.records.countRecords(buffer[:count])
	if s.spendBudget == nil {
		s.handshakeBytes += count
	} else if err == nil {
		err = s.spendBudget(time.Duration(max(1, recordCount)) * budget.RecordCost)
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
	for len(data) > r.remainingSize {
		copied := copy(r.header[r.headerSize:], data[r.remainingSize:])
		data = data[r.remainingSize+copied:]
		r.remainingSize = 0
		r.headerSize += copied
		if r.headerSize == len(r.header) {
			r.headerSize = 0
			r.remainingSize = int(binary.BigEndian.Uint16(r.header[3:]))
			count++
		}
	}
	r.remainingSize -= len(data)
	return count
}

func (s *socket) Write(record []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.batch != nil {
		return s.batch.Write(record)
	}
	return deviceWriter{s}.Write(record)
}

// startBatch lets the following TLS records share system calls, until finishBatch.
func (s *socket) startBatch(batch *bufio.Writer) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.batch = batch
	batch.Reset(deviceWriter{s})
}

func (s *socket) finishBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	err := s.batch.Flush()
	s.batch.Reset(nil)
	s.batch = nil
	return err
}

type deviceWriter struct{ socket *socket }

func (w deviceWriter) Write(buffer []byte) (int, error) {
	w.socket.hasWritten.Store(true)
	count, err := w.socket.device.Write(buffer)
	w.socket.counters.bytesSent.Add(uint64(count))
	w.socket.counters.writeCount.Add(1)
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
