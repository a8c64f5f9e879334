//go:build e2e

package connectivity

import (
	"bytes"
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	floodingPeerCount = 49
	floodMemoryLimit  = 200 << 20
	// floodCPULimit is the share of a core in the second half of a flood, when the budgets' bursts are spent.
	floodCPULimit = 0.4
)

type floodPattern struct {
	name string
	kind transport.Kind
	// buildPayload returns the payload that is sent repeatedly. Without it the peer sends heartbeats.
	buildPayload func(api.Epoch) []byte
	// readDelay precedes each read.
	readDelay time.Duration
	// connectionLifetime, if positive, ends each connection.
	connectionLifetime time.Duration
}

var floodPatterns = []floodPattern{
	{name: "heartbeats", kind: transport.KindMesh},
	{name: "reconnects", kind: transport.KindMesh, buildPayload: buildInventoryRequest, connectionLifetime: time.Millisecond},
	{name: "gossip_reconnects", kind: transport.KindGossip, buildPayload: buildUnknownField(0), connectionLifetime: time.Millisecond},
	{name: "inventory_requests", kind: transport.KindMesh, buildPayload: buildInventoryRequest},
	{name: "fetch_requests", kind: transport.KindMesh, buildPayload: buildFetchRequest},
	{name: "slow_readers", kind: transport.KindMesh, buildPayload: buildFetchRequest, readDelay: 2 * time.Second},
	{name: "medium_frames", kind: transport.KindMesh, buildPayload: buildUnknownField(transport.LargeFrameSize - 8)},
	{name: "large_frames", kind: transport.KindMesh, buildPayload: buildUnknownField(transport.MaxMeshFrameSize - 8)},
	{name: "tiny_fields", kind: transport.KindMesh, buildPayload: buildTinyFields},
	{name: "gossip_tiny_fields", kind: transport.KindGossip, buildPayload: buildTinyFields},
	{name: "gossip_empty_frames", kind: transport.KindGossip, buildPayload: buildUnknownField(0)},
}

func buildUnknownField(size int) func(api.Epoch) []byte {
	return func(api.Epoch) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, size))
	}
}

func buildTinyFields(epoch api.Epoch) []byte {
	field := buildUnknownField(0)(epoch)
	return bytes.Repeat(field, transport.MaxGossipFrameSize/len(field))
}

func buildInventoryRequest(epoch api.Epoch) []byte {
	request := &wire.InventoryRequest{GroupDigests: make([]byte, len(chain.Hash{}))}
	return encodeFrame(epoch, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_InventoryRequest{InventoryRequest: request}})
}

func buildFetchRequest(epoch api.Epoch) []byte {
	request := &wire.FetchRequest{Id: 1, Hashes: bytes.Repeat(epoch.DealingHash[:], 32)}
	return encodeFrame(epoch, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_FetchRequest{FetchRequest: request}})
}

func encodeFrame(epoch api.Epoch, frame *wire.CeremonyFrame) []byte {
	frame.CeremonyId = epoch.CeremonyID[:]
	encoded, _ := proto.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: frame}}) // it has no string field
	return encoded
}

// The other 100 members are down, so all CPU time of the one running member is due to the flood.
func TestFloodedMemberKeepsItsMemoryAndCore(t *testing.T) {
	for _, pattern := range floodPatterns {
		t.Run(pattern.name, func(t *testing.T) {
			t.Parallel()
			options := localnet.Options{NodeCount: chain.DefaultCommitteeSize, Binary: *binaryPath, StartsStopped: true}
			localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error { return runFlood(ctx, t, network, pattern) })
		})
	}
}

func runFlood(ctx context.Context, t *testing.T, network *localnet.Network, pattern floodPattern) error {
	target := network.Nodes[0]
	_, err := network.StartNodes(ctx, network.Nodes[:1])
	require.NoError(t, err)
	require.NoError(t, announceEpoch(ctx, network, network.Nodes[:1], time.Second))
	epoch, err := network.WaitForEpoch(ctx, target, 1, func(epoch api.Epoch) bool { return epoch.DealingHash != chain.Hash{} })
	require.NoError(t, err)

	flood := &flood{floodPattern: pattern, target: target}
	if pattern.buildPayload != nil {
		flood.payload = pattern.buildPayload(epoch)
	}
	tasks := observer.NewBackground(ctx)
	defer tasks.Stop()
	for _, source := range network.Nodes[1:][:floodingPeerCount] {
		key, err := keyfile.Load(network.Manifest.KeyPath(source))
		require.NoError(t, err)
		peer, err := transport.Listen(transport.Config{
			Key: key.Identity(), ChainID: network.Manifest.ChainID, ListenAddress: source.SpareAddress,
			AllowPrivateAddresses: true, Admit: func(chain.ValidatorID) bool { return false }, Clock: fastClock{clock.NewSystem()},
		})
		require.NoError(t, err)
		tasks.Go(func(ctx context.Context) { flood.runPeer(ctx, peer) })
	}
	require.NoError(t, observer.Sleep(ctx, *faultDuration/2))
	burstTime := readCPUTime(t, network, target)
	require.NoError(t, observer.Sleep(ctx, *faultDuration/2))
	share := float64(readCPUTime(t, network, target)-burstTime) / float64(*faultDuration/2)

	process, err := procfs.NewProc(network.Launcher.GetProcessID(target))
	require.NoError(t, err)
	memory, err := process.NewStatus()
	t.Logf("result: %d connections and %d frames; %.1f CPU-seconds in the first half, then %.0f%% of a core; peak RSS %d MiB",
		flood.connectionCount.Load(), flood.frameCount.Load(), burstTime.Seconds(), 100*share, memory.VmHWM>>20)
	if share > floodCPULimit || memory.VmHWM > floodMemoryLimit || flood.frameCount.Load() < floodingPeerCount {
		t.Errorf("expected frames from all peers, at most %.0f%% of a core and at most %d MiB", 100*floodCPULimit, floodMemoryLimit>>20)
	}
	return err
}

// fastClock refills a flooding peer's own budgets, which would otherwise slow its reading.
type fastClock struct{ clock.System }

func (c fastClock) Now() timing.Instant {
	now := c.System.Now()
	now.Monotonic *= 1000
	return now
}

type flood struct {
	floodPattern
	target                      manifest.Node
	payload                     []byte
	connectionCount, frameCount atomic.Int64
}

func (f *flood) runPeer(ctx context.Context, peer *transport.Transport) {
	defer peer.Close()
	for ctx.Err() == nil {
		conn, err := peer.Dial(ctx, f.kind, f.target.ID(), []string{f.target.PeerAddress})
		if err != nil {
			continue
		}
		f.connectionCount.Add(1)
		if f.connectionLifetime > 0 {
			time.AfterFunc(f.connectionLifetime, conn.Close)
		}
		go func() {
			for err := error(nil); err == nil && observer.Sleep(ctx, f.readDelay) == nil; {
				_, err = conn.Receive()
			}
		}()
		for ctx.Err() == nil && conn.Context().Err() == nil {
			f.sendFrames(peer, conn)
			_ = observer.Sleep(conn.Context(), 20*time.Millisecond) // the loop's condition sees its error
		}
	}
}

func (f *flood) sendFrames(peer *transport.Transport, conn *transport.Conn) {
	for count := 0; count < 20 && !peer.IsBacklogged(f.target.ID()); count++ {
		f.frameCount.Add(1)
		if f.payload == nil {
			conn.SendHeartbeat()
		} else {
			conn.Send(transport.PriorityBulk, f.payload)
		}
		runtime.Gosched() // so that each frame gets its own TLS record
	}
}
