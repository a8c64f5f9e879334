package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	// sampleInterval is the period of mesh samples and of reconnection attempts.
	sampleInterval = 500 * time.Millisecond
	connectTimeout = 3 * time.Second
	// keepAliveInterval detects an event stream whose node lost power.
	keepAliveInterval = 3 * time.Second
	statusTimeout     = 5 * time.Second
	tableTimeout      = 2 * time.Minute
)

// follower records the changes of address tables and of the mesh as samples in the history.
type follower struct {
	manifest   *manifest.Manifest
	httpClient *http.Client
	ownerByID  map[chain.ValidatorID]int
	tasks      *observer.Background
	recorder   *history.Recorder
}

// startFollower follows the tables of tableNodes and the mesh of members. It returns when it holds every
// table. The caller must call stop.
func startFollower(ctx context.Context, o *observer.Observer, tableNodes, members []manifest.Node) *follower {
	dialer := &net.Dialer{
		Timeout: connectTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: keepAliveInterval, Interval: keepAliveInterval},
	}
	f := &follower{
		manifest: o.Manifest, recorder: o.Recorder, ownerByID: map[chain.ValidatorID]int{}, tasks: observer.NewBackground(ctx),
		httpClient: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}},
	}
	for owner, node := range o.Manifest.Nodes {
		f.ownerByID[node.ID()] = owner
	}
	var initialTables sync.WaitGroup
	initialTables.Add(len(tableNodes))
	for _, node := range tableNodes {
		f.tasks.Go(func(ctx context.Context) { f.followTable(ctx, node, sync.OnceFunc(initialTables.Done)) })
	}
	initialTables.Wait()
	for _, member := range members {
		f.tasks.Go(func(ctx context.Context) { f.followMesh(ctx, member) })
	}
	return f
}

// stop may be called repeatedly.
func (f *follower) stop() {
	f.tasks.Stop()
	f.httpClient.CloseIdleConnections()
}

func (f *follower) newClient(node manifest.Node) *api.Client {
	client := api.NewClient(node.APIAddress, f.manifest.Token)
	client.HTTPClient = f.httpClient
	return client
}

// readVersions returns the versions in node's table by owner, and the time of the reply's first byte.
func (f *follower) readVersions(ctx context.Context, node manifest.Node) (versions []uint64, repliedAt time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	var firstByteAt atomic.Int64
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { firstByteAt.Store(time.Now().UnixMilli()) }}
	records, err := f.newClient(node).GetAddresses(httptrace.WithClientTrace(ctx, trace))
	versions = make([]uint64, len(f.ownerByID))
	for _, record := range records {
		versions[f.ownerByID[record.ID]] = record.Version
	}
	return versions, time.UnixMilli(firstByteAt.Load()), err
}

// followTable calls onAttempt whenever it has read the whole table or has failed to.
func (f *follower) followTable(ctx context.Context, node manifest.Node, onAttempt func()) {
	table := &followedTable{follower: f, node: node}
	for {
		_ = table.streamChanges(ctx, onAttempt) // Faults break streams; the next one starts from a whole table.
		onAttempt()
		if observer.Sleep(ctx, sampleInterval) != nil {
			return
		}
	}
}

// followedTable is the address table of one node.
type followedTable struct {
	*follower
	node manifest.Node
	// versions holds the last version of each owner. It is nil until the first read, which is the baseline.
	versions []uint64
}

// streamChanges subscribes to the address events before it reads the table, so that it misses no change.
func (t *followedTable) streamChanges(ctx context.Context, onTable func()) error {
	stream, err := t.newClient(t.node).StreamEvents(ctx, api.EventAddress)
	if err != nil {
		return err
	}
	defer stream.Close()
	versions, repliedAt, err := t.readVersions(ctx, t.node)
	if err != nil {
		return err
	}
	if t.versions == nil {
		t.versions = versions
		t.recorder.RecordSample(history.Sample{At: repliedAt, Instance: t.node.Name, Owner: t.node.ID()}) // marks the table as followed
	}
	for owner, version := range versions {
		t.recordVersion(owner, version, repliedAt)
	}
	onTable()
	streamed := make([]uint64, len(versions))
	for {
		event, err := stream.Next()
		if err != nil {
			return err
		}
		// An event may be older than the table, but not older than the previous event.
		owner, version := t.ownerByID[event.Record.ID], event.Record.Version
		if version > t.versions[owner] || version < streamed[owner] {
			t.recordVersion(owner, version, time.Now())
		}
		streamed[owner] = version
	}
}

func (t *followedTable) recordVersion(owner int, version uint64, at time.Time) {
	sample := history.Sample{At: at, Instance: t.node.Name, Owner: t.manifest.Nodes[owner].ID(), Version: t.versions[owner]}
	if version < sample.Version {
		t.recorder.RecordSample(sample) // the replaced version may be of the baseline, which has no samples
	}
	if version != sample.Version {
		sample.Version, t.versions[owner] = version, version
		t.recorder.RecordSample(sample)
	}
}

// checkMeshComplete returns an error unless member is connected to all members that it expects.
func (f *follower) checkMeshComplete(ctx context.Context, member manifest.Node) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := f.newClient(member).GetStatus(ctx)
	if err == nil && (status.MeshPeerCount == 0 || status.MeshPeerCount != status.ExpectedMeshPeerCount) {
		return fmt.Errorf("mesh_peer_count is %d and expected_mesh_peer_count is %d", status.MeshPeerCount, status.ExpectedMeshPeerCount)
	}
	return err
}

func (f *follower) followMesh(ctx context.Context, member manifest.Node) {
	var last history.Sample
	for {
		isComplete := f.checkMeshComplete(ctx, member) == nil
		if ctx.Err() == nil && (last.At.IsZero() || last.IsMeshComplete != isComplete) {
			last = history.Sample{At: time.Now(), Instance: member.Name, IsMeshComplete: isComplete}
			f.recorder.RecordSample(last)
		}
		if observer.Sleep(ctx, sampleInterval) != nil {
			return
		}
	}
}
