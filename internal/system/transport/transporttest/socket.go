package transporttest

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// socket is one end of a connection. Its fields are guarded by Network.mutex.
type socket struct {
	network *Network
	address netip.AddrPort
	remote  *socket
	changed *sync.Cond

	inFlight     []segment
	inFlightSize int
	received     bytes.Buffer
	isAtEOF      bool
	err          error // set once the socket is closed, reset or timed out

	readDeadline, writeDeadline time.Time
}

type segment struct {
	data   []byte // nil for FIN
	sentAt time.Time
}

func newSocket(network *Network, address netip.AddrPort) *socket {
	return &socket{network: network, address: address, changed: sync.NewCond(&network.mutex)}
}

func (s *socket) Read(buffer []byte) (int, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	if err := s.waitUntil(&s.readDeadline, func() bool { return s.received.Len() > 0 || s.isAtEOF }); err != nil {
		return 0, err
	}
	if s.received.Len() == 0 {
		return 0, io.EOF
	}
	s.remote.changed.Broadcast()
	return s.received.Read(buffer)
}

func (s *socket) Write(data []byte) (int, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	hasSpace := func() bool { return s.inFlightSize+s.remote.received.Len() < socketBufferSize }
	if err := s.waitUntil(&s.writeDeadline, hasSpace); err != nil || len(data) == 0 {
		return 0, err
	}
	s.sendSegment(slices.Clone(data))
	return len(data), nil
}

func (s *socket) Close() error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	if s.err == nil {
		s.sendSegment(nil)
	}
	s.setError(net.ErrClosed)
	return nil
}

func (s *socket) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(s.address) }
func (s *socket) RemoteAddr() net.Addr { return s.remote.LocalAddr() }

func (s *socket) SetDeadline(at time.Time) error {
	return s.setDeadlines(at, &s.readDeadline, &s.writeDeadline)
}
func (s *socket) SetReadDeadline(at time.Time) error  { return s.setDeadlines(at, &s.readDeadline) }
func (s *socket) SetWriteDeadline(at time.Time) error { return s.setDeadlines(at, &s.writeDeadline) }

func (s *socket) setDeadlines(at time.Time, deadlines ...*time.Time) error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for _, deadline := range deadlines {
		*deadline = at
	}
	s.scheduleAction(time.Until(at), s.changed.Broadcast)
	return nil
}

func (s *socket) waitUntil(deadline *time.Time, isReady func() bool) error {
	for ; s.err == nil; s.changed.Wait() {
		if !deadline.IsZero() && !time.Now().Before(*deadline) {
			return os.ErrDeadlineExceeded
		}
		if isReady() {
			return nil
		}
	}
	return s.err
}

func (s *socket) setError(err error) {
	if s.err == nil {
		s.err = err
	}
	s.received.Reset()
	s.changed.Broadcast()
	s.remote.changed.Broadcast()
}

func (s *socket) scheduleAction(delay time.Duration, action func()) {
	time.AfterFunc(delay, func() {
		s.network.mutex.Lock()
		defer s.network.mutex.Unlock()
		action()
	})
}

func (s *socket) sendSegment(data []byte) {
	s.inFlight = append(s.inFlight, segment{data: data, sentAt: time.Now()})
	s.inFlightSize += len(data)
	if len(s.inFlight) == 1 {
		s.deliverSegments()
	}
}

// deliverSegments delivers the segments that are due, in order, and schedules itself for the others.
func (s *socket) deliverSegments() {
	for len(s.inFlight) > 0 {
		next := s.inFlight[0]
		age := time.Since(next.sentAt)
		switch {
		case age < s.network.Latency:
			s.scheduleAction(s.network.Latency-age, s.deliverSegments)
		case age >= transport.AcknowledgementTimeout:
			s.setError(syscall.ETIMEDOUT)
		case !s.network.canExchange(s.address.Addr(), s.remote.address.Addr()):
			s.scheduleAction(retransmissionInterval, s.deliverSegments)
		case s.remote.err != nil:
			s.scheduleAction(s.network.Latency, func() { s.setError(syscall.ECONNRESET) })
		default:
			s.inFlight, s.inFlightSize = s.inFlight[1:], s.inFlightSize-len(next.data)
			s.remote.received.Write(next.data)
			s.remote.isAtEOF = next.data == nil
			s.remote.changed.Broadcast()
			continue
		}
		return
	}
}
