package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// lossyConn discards its writes while isDead is set, as a firewall does that has lost the connection's state.
type lossyConn struct {
	net.Conn
	isDead atomic.Bool
}

func (c *lossyConn) Write(data []byte) (int, error) {
	if c.isDead.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestDeadHTTP2ConnectionIsReplaced(t *testing.T) {
	require.E2E(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 2 {
			_, _ = writer.Write([]byte(`{"ok":true}`))
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()

	transport, isTransport := NewReconciler(server.URL, "").HTTPClient.Transport.(*http.Transport)
	if !isTransport {
		transport = http.DefaultTransport.(*http.Transport)
	}
	transport = transport.Clone()
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	var newestConn atomic.Pointer[lossyConn]
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		wrapped := &lossyConn{Conn: conn}
		newestConn.Store(wrapped)
		return wrapped, err
	}
	client := NewClient(server.URL, "")
	client.HTTPClient = &http.Client{Transport: transport}
	require.NoError(t, client.CheckLive(t.Context()))

	newestConn.Load().isDead.Store(true)
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); {
		ctx, cancel := context.WithTimeout(t.Context(), releaseTimeout)
		err := client.CheckLive(ctx)
		cancel()
		if err == nil {
			return
		}
	}
	t.Fatal("no call succeeded within 20 s of the connection's loss")
}

// A firewall that loses its state kills every connection of the pool at once.
func TestTimeoutDiscardsTheOtherIdleConnections(t *testing.T) {
	const connectionCount = 2
	var arrivals sync.WaitGroup
	arrivals.Add(connectionCount)
	var requestCount atomic.Int32
	var deadAddresses sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, isDead := deadAddresses.Load(request.RemoteAddr); isDead {
			<-request.Context().Done()
		} else if requestCount.Add(1) <= connectionCount {
			deadAddresses.Store(request.RemoteAddr, true)
			arrivals.Done()
			arrivals.Wait()
		}
		_, _ = writer.Write([]byte(`{"epochs":[]}`))
	}))
	defer server.Close()
	client := NewClient(server.URL, "")
	client.HTTPClient = server.Client()
	listEpochs := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := client.ListEpochs(ctx, 1)
		return err
	}
	var callers sync.WaitGroup
	for range connectionCount {
		callers.Go(func() { _ = listEpochs(time.Minute) })
	}
	callers.Wait()
	if err := listEpochs(200 * time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the error on a dead connection is %v, expected a timeout", err)
	}
	if err := listEpochs(10 * time.Second); err != nil {
		t.Fatalf("the next call fails: %v", err)
	}
}
