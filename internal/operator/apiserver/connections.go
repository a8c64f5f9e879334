package apiserver

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxConnections keeps HTTP clients from using the file descriptors that peer connections need.
	// A listener also gets at most one of descriptorShareDivisor descriptors of the process.
	maxConnections         = 512
	descriptorShareDivisor = 8
	// minConnectionLifetime is the time that a client has to present the token, or to complete a health check, while the
	// table is full. It also limits evictions to maxConnections per minConnectionLifetime.
	minConnectionLifetime = 250 * time.Millisecond
	// sendBufferSize bounds the kernel memory of a client that does not read.
	sendBufferSize = 128 << 10
)

// evictionRank orders connections for eviction, lowest first.
type evictionRank int

const (
	rankIdle evictionRank = iota
	rankBusy
	rankAuthorized
)

type connectionKey struct{}

// connection is one entry of a connectionTable.
type connection struct {
	socket         net.Conn
	acceptedAt     time.Time
	cancelRequests context.CancelFunc
	isIdle         bool
	isAuthorized   atomic.Bool
}

func (c *connection) getRank() evictionRank {
	switch {
	case c.isAuthorized.Load():
		return rankAuthorized
	case c.isIdle:
		return rankIdle
	}
	return rankBusy
}

// disableLinger makes Close reset the connection. Otherwise the kernel would keep the unsent part of the reply.
func (c *connection) disableLinger() {
	if tcpSocket, isTCP := c.socket.(*net.TCPConn); isTCP {
		_ = tcpSocket.SetLinger(0)
	}
}

// connectionTable bounds a server's connections without refusing any: only its request shows whether a new connection
// belongs to the chain node, so it replaces the oldest connection of the lowest rank.
type connectionTable struct {
	capacity int
	mutex    sync.Mutex
	// connections is in accept order.
	connections []*connection
	// bySocket keeps the cost of a request independent of the number of connections.
	bySocket map[net.Conn]*connection
}

// addConnection implements [http.Server.ConnContext]. It blocks the accept loop until there is room.
func (t *connectionTable) addConnection(ctx context.Context, socket net.Conn) context.Context {
	for delay := t.evictConnection(); delay > 0; delay = t.evictConnection() {
		time.Sleep(delay)
	}
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		_ = tcpSocket.SetWriteBuffer(sendBufferSize) // Fails only on a closed socket.
	}
	ctx, cancel := context.WithCancel(ctx)
	added := &connection{socket: socket, acceptedAt: time.Now(), cancelRequests: cancel}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.connections = append(t.connections, added)
	t.bySocket[socket] = added
	return context.WithValue(ctx, connectionKey{}, added)
}

// evictConnection returns 0 once there is room for one connection, or else the time after which to call it again.
func (t *connectionTable) evictConnection() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.connections) < t.capacity {
		return 0
	}
	evicted := slices.MinFunc(t.connections, func(a, b *connection) int { return cmp.Compare(a.getRank(), b.getRank()) })
	if !evicted.isIdle {
		if delay := minConnectionLifetime - time.Since(evicted.acceptedAt); delay > 0 {
			return delay
		}
		evicted.disableLinger()
	}
	_ = evicted.socket.Close()
	t.removeConnection(evicted)
	return 0
}

func (t *connectionTable) removeConnection(removed *connection) {
	removed.cancelRequests()
	delete(t.bySocket, removed.socket)
	index := slices.Index(t.connections, removed)
	t.connections = slices.Delete(t.connections, index, index+1)
}

// recordState implements [http.Server.ConnState].
func (t *connectionTable) recordState(socket net.Conn, state http.ConnState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch changed := t.bySocket[socket]; {
	case changed == nil:
	case state == http.StateClosed:
		t.removeConnection(changed)
	default:
		changed.isIdle = state == http.StateIdle
	}
}

// resetConnection makes all writes to the connection of request fail.
func resetConnection(request *http.Request) {
	if served, found := request.Context().Value(connectionKey{}).(*connection); found {
		served.disableLinger()
		_ = served.socket.Close()
	}
}

// protectConnection makes the connection of request the last to be evicted.
func protectConnection(request *http.Request) {
	if served, found := request.Context().Value(connectionKey{}).(*connection); found {
		served.isAuthorized.Store(true)
	}
}
