package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// ConnInfo describes a connection.
type ConnInfo struct {
	Peer     chain.ValidatorID
	Nonce    ProcessNonce
	Kind     Kind
	Outbound bool
	// Address is the remote IP and port of the socket. Through a Proxy it is the dialed address, which may have a name.
	Address string
	// HasProxy is true for all connections of a Transport with a Proxy. The Address of an inbound one is then that of a
	// forwarder, which may run on this host.
	HasProxy    bool
	ConnectedAt time.Time
	// RTT is the kernel's recent round-trip estimate, or 0 if it has none.
	RTT time.Duration
	// IsSilent is true while a heartbeat is overdue, but ReceiveTimeout has not yet passed.
	IsSilent bool
}

// Conn is an authenticated connection. It is safe for concurrent use.
type Conn struct {
	transport *Transport
	socket    *socket
	stream    *tls.Conn
	info      ConnInfo
	ctx       context.Context
	cancel    context.CancelCauseFunc

	rtt           atomic.Int64
	peerClock     peerClock
	delivery      deliveryWatch
	isUnsolicited atomic.Bool
	// suspendedTicks is the number of monitor ticks that remain of the last frameSuspension.
	suspendedTicks atomic.Int32

	// readSemaphore guards the reading side. It is held across socket reads, and testing/synctest advances its clock
	// while a goroutine waits for a channel, but not while one waits for a mutex.
	readSemaphore      chan struct{}
	reader             frameReader
	freeLargeFrameSlot func()
	// largeFrameTicks is 1 plus the monitor ticks for which a large frame has been arriving, or 0.
	largeFrameTicks atomic.Int32
	// handledFrame holds the counters of the frame that Receive returned last, until it is called again.
	handledFrame atomic.Pointer[trafficCounters]

	// unwritten is the rest of the payload that is being encrypted. It belongs to the writer.
	unwritten segments

	sendMutex sync.Mutex
	sendState sendState
	// unsentSize is the number of bytes that are not yet encrypted.
	unsentSize atomic.Int64
	// backlogNumber is Transport.backlogCount when unsentSize last rose above BacklogSize.
	backlogNumber atomic.Uint64
}

func (t *Transport) newConn(socket *socket, stream *tls.Conn, info ConnInfo) (*Conn, error) {
	info.ConnectedAt = t.config.Clock.Now().Wall
	info.HasProxy = t.config.Proxy != nil
	c := &Conn{
		transport:     t,
		socket:        socket,
		stream:        stream,
		info:          info,
		readSemaphore: make(chan struct{}, 1),
		reader:        frameReader{source: stream, maxFrameSize: kindProperties[info.Kind].maxFrameSize},
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	socket.spendBudget = c.spendBudget
	c.rtt.Store(int64(socket.getRTT()))
	isAdded := t.addConnection(c)
	if !isAdded {
		c.Close()
		return nil, ErrClosed
	}
	if info.Kind != KindProbe {
		c.deferHeartbeat()
	}
	return c, nil
}

// Info describes the connection, also after it has closed.
func (c *Conn) Info() ConnInfo {
	info := c.info
	info.RTT = time.Duration(c.rtt.Load())
	info.IsSilent = c.socket.isReading.Load() && c.socket.readTicks.Load() >= silentTicks
	return info
}

// Context returns a context that ends when the connection closes; its cause is the reason.
func (c *Conn) Context() context.Context { return c.ctx }

// Close closes the connection and discards the queued frames. It is idempotent and does not wait for the peer.
func (c *Conn) Close() { c.closeWithCause(ErrClosed) }

func (c *Conn) closeWithCause(cause error) {
	c.cancel(cause)
	cause = context.Cause(c.ctx)
	isTimeout := errors.Is(cause, ErrReceiveTimeout) || errors.Is(cause, syscall.ETIMEDOUT)
	if isTimeout || errors.Is(cause, ErrQueueFull) {
		c.socket.discardOnClose()
	}
	// Frames are self-delimiting, so TLS's close_notify, which can block, is not needed to detect truncation.
	c.socket.Close()
	wasOpen := c.transport.removeConnection(c)
	if wasOpen && isTimeout {
		c.transport.handleTimeout()
	}
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.sendState.queue = sendQueue{}
	c.sendState.writingSize = 0
	c.updateBacklog()
}

func (c *Conn) checkOpen() error {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	if c.sendState.isFlushing {
		return ErrClosed
	}
	return context.Cause(c.ctx)
}
