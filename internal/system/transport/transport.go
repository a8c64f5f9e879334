// Package transport carries length-prefixed frames between validators over TCP with mutual TLS 1.3.
//
// Invariants:
//   - The peer of a Conn has proven possession of its identity key and uses the same chain ID.
//   - An open connection loses no frame, and keeps the order within a priority. Any failure closes it.
//   - Frames, send queues and inbound handshakes are bounded, per connection and in total.
//   - Every connection, and every frame in either direction, is charged to the validator's one budget.
//   - Unless the configuration allows it, no private IP is dialed, whether given directly or resolved from a name here.
//   - With a Proxy, no packet goes to a peer or its name server, except in reply to an inbound connection.
//   - An idle connection has no goroutine and no timer of its own.
package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Errors that the methods of Transport and Conn wrap.
var (
	ErrClosed          = errors.New("closed locally")
	ErrQueueFull       = errors.New("send queue is full")
	ErrFrameTooLarge   = errors.New("frame is too large")
	ErrReceiveTimeout  = errors.New("receive timeout")
	ErrPrivateAddress  = errors.New("private addresses are not allowed")
	ErrUnknownProtocol = errors.New("the peer has another chain_id, or another wire version")
	ErrWrongIdentity   = errors.New("wrong identity")
)

// Config configures a Transport.
type Config struct {
	Key     ed25519.PrivateKey
	ChainID string
	// ListenAddress is HOST:PORT. If it names one IP, dials in that address family use it as their source address.
	ListenAddress         string
	AllowPrivateAddresses bool
	// Proxy, if not nil, carries all dials.
	Proxy *Proxy
	// Admit reports whether a validator may connect to this node. It is called concurrently and must not block.
	Admit func(chain.ValidatorID) bool
	// IsBusy, if not nil, reports whether the node needs all its CPU time, and should suspend its heartbeats.
	IsBusy func() bool
	// OnOwnProbe, if not nil, receives each probe from another process with this node's key. It must not block.
	OnOwnProbe func(ConnInfo)
	// Clock defaults to the operating system's.
	Clock clock.Clock
	// Logger defaults to no output.
	Logger *slog.Logger
	// Network defaults to the operating system's sockets and resolver.
	Network Network
}

// Stats holds counters since Listen.
type Stats struct {
	// BytesSent and BytesReceived count TCP payload: TLS overhead is included, TCP/IP headers are not.
	BytesSent, BytesReceived uint64
	// FramesSent and FramesReceived exclude heartbeats.
	FramesSent, FramesReceived uint64
	// WriteCount counts socket writes.
	WriteCount uint64
	// RefusedHandshakeCount counts inbound TCP connections that did not complete a handshake.
	RefusedHandshakeCount uint64
	// ThrottleCount counts the waits of Conn.Receive for a validator's budget.
	ThrottleCount uint64
	// TimeoutCount counts the connections that AcknowledgementTimeout or ErrReceiveTimeout ended.
	TimeoutCount uint64
	// ConnectionCount is the number of open connections.
	ConnectionCount int
}

type counters struct {
	bytesSent, bytesReceived, framesSent, framesReceived, writeCount, refusedHandshakeCount atomic.Uint64
	throttleCount, timeoutCount                                                             atomic.Uint64
}

// Transport is one node's listener and dialer. It is safe for concurrent use.
type Transport struct {
	config        Config
	identity      *identity
	listener      net.Listener
	handshakes    handshakeTable
	limiter       handshakeLimiter
	budgets       *budget.Table
	counters      counters
	traffic       trafficTable
	foreignChains foreignChainTable

	writers         [priorityCount]sharedWriter
	deferredWrites  deferredWrites
	largeFrameSlots chan struct{}
	totalExcess     atomic.Int64
	backlogCount    atomic.Uint64
	closeWarning    rate.Sometimes
	// announcedClockOrigin is the result of getClockOrigin that the peers know, in Unix microseconds.
	announcedClockOrigin atomic.Int64
	// nextCheckAt is the monotonic time from which handleTimeout sends heartbeats again.
	nextCheckAt atomic.Int64
	lag         lagMeter
	// nat64Prefixes is the result of the last successful discovery.
	nat64Prefixes   atomic.Pointer[[]netip.Prefix]
	descriptorLimit int

	ctx    context.Context // ends at Close
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup

	mutex           sync.Mutex
	handlers        map[Kind]func(*Conn)
	connections     map[chain.ValidatorID][]*Conn // oldest first
	connectionCount int
}

// Listen binds the listen address. The caller must call Run or Close. Connections are accepted, and heartbeats sent, only during Run.
func Listen(config Config) (*Transport, error) {
	if config.Admit == nil {
		return nil, errors.New("transport: Config.Admit is nil")
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Clock == nil {
		config.Clock = clock.NewSystem()
	}
	if config.Network == nil {
		config.Network = &systemNetwork{}
	}
	identity, err := newIdentity(config.Key, config.ChainID)
	if err != nil {
		return nil, err
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	listener, err := config.Network.Listen(config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", config.ListenAddress, err)
	}
	t := &Transport{
		config:          config,
		identity:        identity,
		listener:        listener,
		limiter:         newHandshakeLimiter(),
		handlers:        map[Kind]func(*Conn){},
		connections:     map[chain.ValidatorID][]*Conn{},
		budgets:         budget.NewTable(func() time.Duration { return config.Clock.Now().Monotonic }),
		largeFrameSlots: make(chan struct{}, largeFrameSlotCount),
		closeWarning:    rate.Sometimes{Interval: time.Minute},
		descriptorLimit: int(min(limit.Cur, math.MaxInt32)),
	}
	t.traffic.frames = make([]trafficCounters, len(wire.ListFrameKinds()))
	t.SetMemberCount(0)
	t.readClock()
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	for priority := range priorityCount {
		t.writers[priority].wakeups = wakeup.NewSignal()
		t.startTask(func() { t.runSharedWriter(priority) })
	}
	return t, nil
}

// Handle registers the receiver of inbound connections of one kind. Call it before Run. accept owns the Conn and must
// not block.
func (t *Transport) Handle(kind Kind, accept func(*Conn)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handlers[kind] = accept
}

// Run accepts and monitors connections until ctx ends or Close is called. It closes the Transport and returns nil.
func (t *Transport) Run(ctx context.Context) error {
	t.startTask(t.acceptConnections)
	t.startTask(t.monitorConnections)
	select {
	case <-ctx.Done():
	case <-t.ctx.Done():
	}
	return t.Close()
}

// Close closes the listener and every connection, and waits for the Transport's goroutines. It is idempotent.
func (t *Transport) Close() error {
	t.mutex.Lock()
	t.cancel(ErrClosed)
	t.mutex.Unlock()
	err := t.listener.Close()
	for _, conn := range t.listConnections() {
		conn.Close()
	}
	t.tasks.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// Address returns the bound listen address.
func (t *Transport) Address() string { return t.listener.Addr().String() }

// Nonce returns the value that peers see as ConnInfo.Nonce.
func (t *Transport) Nonce() ProcessNonce { return t.identity.nonce }

// SetMemberCount sizes the shared reserve of the budgets and the handshake table for the members of this node's
// committees, which all dial at once after a restart.
func (t *Transport) SetMemberCount(count int) {
	t.budgets.SetMemberCount(count)
	t.handshakes.setCapacity(t.LimitPoolSize(max(maxInboundHandshakes, count)))
}

// LimitPoolSize returns size, but at most an eighth of the process's limit on descriptors. It is for a pool of
// connections that peers can fill.
func (t *Transport) LimitPoolSize(size int) int { return min(size, max(1, t.descriptorLimit/8)) }

// Stats returns the current counters.
func (t *Transport) Stats() Stats {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return Stats{
		BytesSent:             t.counters.bytesSent.Load(),
		BytesReceived:         t.counters.bytesReceived.Load(),
		FramesSent:            t.counters.framesSent.Load(),
		FramesReceived:        t.counters.framesReceived.Load(),
		WriteCount:            t.counters.writeCount.Load(),
		RefusedHandshakeCount: t.counters.refusedHandshakeCount.Load(),
		ThrottleCount:         t.counters.throttleCount.Load(),
		TimeoutCount:          t.counters.timeoutCount.Load(),
		ConnectionCount:       t.connectionCount,
	}
}

// startTask runs task in a goroutine that Close waits for. After Close it returns false instead.
func (t *Transport) startTask(task func()) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.tasks.Go(task)
	return true
}

func (t *Transport) getHandler(kind Kind) func(*Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.handlers[kind]
}

func (t *Transport) addConnection(conn *Conn) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.connections[conn.info.Peer] = append(t.connections[conn.info.Peer], conn)
	t.connectionCount++
	return true
}

// removeConnection returns false if conn has already been removed.
func (t *Transport) removeConnection(conn *Conn) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := conn.info.Peer
	index := slices.Index(t.connections[peer], conn)
	if index < 0 {
		return false
	}
	t.connections[peer] = slices.Delete(t.connections[peer], index, index+1)
	if len(t.connections[peer]) == 0 {
		delete(t.connections, peer)
	}
	t.connectionCount--
	return true
}

func (t *Transport) listConnections() []*Conn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	list := make([]*Conn, 0, t.connectionCount)
	for _, connections := range t.connections {
		list = append(list, connections...)
	}
	return list
}
