package transport

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// ConnInfo describes a connection.
type ConnInfo struct {
	Peer     chain.ValidatorID
	Nonce    ProcessNonce
	Kind     Kind
	Outbound bool
	// Address is the remote IP and port of the socket.
	Address     string
	ConnectedAt time.Time
	// RTT is the kernel's recent round-trip estimate, or 0 if it has none.
	RTT time.Duration
}

// Conn is an authenticated connection. It is safe for concurrent use.
type Conn struct {
	transport *Transport
	socket    *socket
	stream    *tls.Conn
	info      ConnInfo
	ctx       context.Context
	cancel    context.CancelCauseFunc

	rtt       atomic.Int64
	clockSkew atomic.Pointer[time.Duration]

	// readSemaphore guards the reading side. It is held across socket reads, and testing/synctest advances its clock
	// while a goroutine waits for a channel, but not while one waits for a mutex.
	readSemaphore chan struct{}
	reader        frameReader
	// lastReturnAt is when the caller last left Receive, and lastDelayAt when it last came back late.
	lastReturnAt, lastDelayAt time.Time

	sendMutex sync.Mutex
	sendState sendState
}

func (t *Transport) newConn(socket *socket, stream *tls.Conn, info ConnInfo) (*Conn, error) {
	socket.isAuthenticated = true
	if err := socket.limitRetransmissions(); err != nil {
		// ReceiveTimeout still detects a broken connection.
		t.config.Logger.Debug("cannot set the TCP acknowledgement timeout", "error", err)
	}
	info.ConnectedAt = time.Now()
	c := &Conn{
		transport:     t,
		socket:        socket,
		stream:        stream,
		info:          info,
		readSemaphore: make(chan struct{}, 1),
		reader:        frameReader{source: stream, maxFrameSize: kindProperties[info.Kind].maxFrameSize},
		lastReturnAt:  info.ConnectedAt,
		sendState:     sendState{isHeartbeatDue: true},
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.rtt.Store(int64(socket.getRTT()))
	if !t.addConnection(c) {
		c.Close()
		return nil, ErrClosed
	}
	return c, nil
}

// Info describes the connection, also after it has closed.
func (c *Conn) Info() ConnInfo {
	info := c.info
	info.RTT = time.Duration(c.rtt.Load())
	return info
}

// Context returns a context that ends when the connection closes; its cause is the reason.
func (c *Conn) Context() context.Context { return c.ctx }

// Receive blocks until the next frame arrives and returns its payload, which the caller owns. After an error the
// connection is closed or closing. Time spent outside Receive does not count towards ReceiveTimeout.
func (c *Conn) Receive() ([]byte, error) {
	if err := c.checkOpen(); err != nil {
		return nil, err
	}
	c.lockReader()
	defer c.unlockReader()
	if now := time.Now(); now.Sub(c.lastReturnAt) > maxClockSampleDelay {
		c.lastDelayAt = now
	}
	for {
		received, err := c.reader.readFrame()
		if err != nil {
			c.closeWithCause(err)
		}
		if err := c.checkOpen(); err != nil {
			return nil, err
		}
		now := time.Now()
		if !received.isHeartbeat {
			c.lastReturnAt = now
			c.transport.counters.framesReceived.Add(1)
			return received.payload, nil
		}
		if now.Sub(c.lastDelayAt) > maxClockSampleDelay {
			c.clockSkew.Store(new(now.Sub(received.sentAt.Add(c.Info().RTT / 2))))
		}
	}
}

func (c *Conn) lockReader()   { c.readSemaphore <- struct{}{} }
func (c *Conn) unlockReader() { <-c.readSemaphore }

// Close closes the connection and discards the queued frames. It is idempotent and does not wait for the peer.
func (c *Conn) Close() { c.closeWithCause(ErrClosed) }

func (c *Conn) closeWithCause(cause error) {
	c.cancel(cause)
	// Frames are self-delimiting, so TLS's close_notify, which can block, is not needed to detect truncation.
	c.socket.Close()
	c.transport.removeConnection(c)
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	c.sendState.queue = sendQueue{}
}

func (c *Conn) checkOpen() error {
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	if c.sendState.isFlushing {
		return ErrClosed
	}
	return context.Cause(c.ctx)
}
