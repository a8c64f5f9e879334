//go:build e2e

package apiserver

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/events"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const largeValidatorCount = 20_000

// largeNode has the replies of 20,000 validators and 1,000 members, and a beacon round that never arrives.
type largeNode struct {
	Node
	broker events.Broker
}

func (*largeNode) CancelEpoch(context.Context, uint64) error { return nil }

func (*largeNode) GetValidators() chain.Registry {
	registry := chain.Registry{Validators: make([]chain.Validator, largeValidatorCount)}
	for index := range registry.Validators {
		registry.Validators[index].ID = chain.ValidatorID{1, byte(index), byte(index >> 8), 1}
	}
	return registry
}

func (*largeNode) GetAddresses() []api.AddressRecord {
	return slices.Repeat([]api.AddressRecord{{Addresses: []string{"validator.example.org:7400"}}}, largeValidatorCount)
}

func (*largeNode) GetEpoch(uint64) (api.Epoch, error) {
	return api.Epoch{Members: make([]api.MemberProgress, 1000), Qualified: make([]chain.ValidatorID, 1000), Commitments: make([]chain.Point, 667)}, nil
}

func (*largeNode) GetBeaconRound(ctx context.Context, _, _ uint64) (api.BeaconRound, error) {
	<-ctx.Done()
	return api.BeaconRound{}, ctx.Err()
}

func startServer(t *testing.T, node *largeNode) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan error)
	go func() {
		served <- Serve(t.Context(), listener, NewHandler(Config{Node: node, Events: &node.broker, Token: "secret"}), slog.New(slog.DiscardHandler))
	}()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return listener.Addr().String()
}

// newSingleUseClient returns a client that opens one connection per call.
func newSingleUseClient(address, token string) *api.Client {
	client := api.NewClient(address, token)
	client.HTTPClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	return client
}

func openIdleReaders(t *testing.T, address, request string) {
	for range 2 * maxConnections {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		_, _ = io.WriteString(socket, request) // The server may have evicted the connection.
	}
}

func TestReadersWithoutTheTokenLeaveRoomAndUseBoundedMemory(t *testing.T) {
	const memoryLimit = 64 << 20
	formatRequest := func(path string) string { return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path) }
	for name, request := range map[string]string{
		"no request": "", "incomplete header": "GET /livez HTTP/1.1\r\n", "keep-alive": formatRequest("/livez"),
		"pending round": formatRequest("/v1/epochs/1/beacon/public/1"), "events": formatRequest("/v1/events"),
		"registry": formatRequest("/v1/validators"), "addresses": formatRequest("/v1/addresses"), "epoch": formatRequest("/v1/epochs/1"),
	} {
		t.Run(name, func(t *testing.T) {
			node := &largeNode{}
			address := startServer(t, node)
			chainNode := newSingleUseClient(address, "secret")
			earlierStream, err := chainNode.StreamEvents(t.Context())
			require.NoError(t, err)
			defer earlierStream.Close()
			openIdleReaders(t, address, request)

			// The calls must end before any timeout of the server frees a connection.
			ctx, cancel := context.WithTimeout(t.Context(), readHeaderTimeout-2*time.Second)
			defer cancel()
			require.NoError(t, newSingleUseClient(address, "").CheckLive(ctx))
			require.NoError(t, chainNode.CancelEpoch(ctx, 1))
			laterStream, err := chainNode.StreamEvents(ctx)
			require.NoError(t, err)
			defer laterStream.Close()
			_, err = chainNode.GetValidators(ctx)
			require.NoError(t, err)
			node.broker.Publish(api.Event{Kind: api.EventEpoch})
			_, err = earlierStream.Next()
			require.NoError(t, err)

			runtime.GC()
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			usedBytes := memory.HeapAlloc + memory.StackInuse
			t.Logf("live heap and stacks: %d MiB", usedBytes>>20)
			if usedBytes > memoryLimit {
				t.Errorf("%d bytes are in use, expected at most %d", usedBytes, memoryLimit)
			}
		})
	}
}

func TestIdleConnectionsFitTheDescriptorLimit(t *testing.T) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 1024, Max: limit.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
	address := startServer(t, &largeNode{})
	// The test's own ends use 700 of the process's descriptors.
	for range 700 {
		client := api.NewClient(address, "")
		client.HTTPClient = &http.Client{Transport: &http.Transport{}, Timeout: 10 * time.Second}
		defer client.HTTPClient.CloseIdleConnections()
		require.NoError(t, client.CheckLive(t.Context()))
	}
}
