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

// recording holds what the nodes showed over time. All times are Unix milliseconds.
type recording struct {
	// Records published from Start to End are measured.
	Start  int64       `json:"start"`
	End    int64       `json:"end"`
	Tables []*tableLog `json:"tables"`
	Meshes []*meshLog  `json:"meshes"`
}

// tableLog lists the changes of one node's address table.
type tableLog struct {
	Node    string        `json:"node"`
	Updates []tableUpdate `json:"updates"`
	// Regressions describes each reply in which a version was lower than before.
	Regressions []string `json:"regressions"`
}

// tableUpdate is the first reply that showed a version. Owner is an index into the manifest's nodes.
type tableUpdate struct {
	Owner   int   `json:"o"`
	Version int64 `json:"v"`
	At      int64 `json:"t"`
}

// meshLog lists the changes of one member's mesh state.
type meshLog struct {
	Node    string       `json:"node"`
	Samples []meshSample `json:"samples"`
}

// meshSample is complete if the member replied, and was connected to all members that it expects.
type meshSample struct {
	At         int64 `json:"t"`
	IsComplete bool  `json:"complete"`
}

// follower fills a recording from the nodes' APIs. Its calls are too many for the history file.
type follower struct {
	manifest   *manifest.Manifest
	httpClient *http.Client
	ownerByID  map[chain.ValidatorID]int
	tasks      *observer.Background
	recording  recording
}

// startFollower follows the tables of tableNodes and the mesh of members. It returns when it holds every
// table. The caller must call stop.
func startFollower(ctx context.Context, network *manifest.Manifest, tableNodes, members []manifest.Node) *follower {
	dialer := &net.Dialer{
		Timeout: connectTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: keepAliveInterval, Interval: keepAliveInterval},
	}
	f := &follower{
		manifest: network, ownerByID: map[chain.ValidatorID]int{}, tasks: observer.NewBackground(ctx),
		httpClient: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}},
	}
	for owner, node := range network.Nodes {
		f.ownerByID[node.ID()] = owner
	}
	var initialTables sync.WaitGroup
	initialTables.Add(len(tableNodes))
	for _, node := range tableNodes {
		log := &tableLog{Node: node.Name}
		f.recording.Tables = append(f.recording.Tables, log)
		f.tasks.Go(func(ctx context.Context) { f.followTable(ctx, node, log, sync.OnceFunc(initialTables.Done)) })
	}
	initialTables.Wait()
	for _, member := range members {
		log := &meshLog{Node: member.Name}
		f.recording.Meshes = append(f.recording.Meshes, log)
		f.tasks.Go(func(ctx context.Context) { f.followMesh(ctx, member, log) })
	}
	f.recording.Start = time.Now().UnixMilli()
	return f
}

// endMeasurement excludes later records from the measurement. Deliveries are recorded until stop.
func (f *follower) endMeasurement() { f.recording.End = time.Now().UnixMilli() }

// stop returns the recording. It may be called repeatedly.
func (f *follower) stop() *recording {
	f.tasks.Stop()
	f.httpClient.CloseIdleConnections()
	return &f.recording
}

func (f *follower) newClient(node manifest.Node) *api.Client {
	client := api.NewClient(node.APIAddress, f.manifest.Token)
	client.HTTPClient = f.httpClient
	return client
}

// readVersions returns the versions in node's table by owner, and the time of the reply's first byte.
func (f *follower) readVersions(ctx context.Context, node manifest.Node) (versions []int64, repliedAt int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	var firstByteAt atomic.Int64
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { firstByteAt.Store(time.Now().UnixMilli()) }}
	records, err := f.newClient(node).GetAddresses(httptrace.WithClientTrace(ctx, trace))
	versions = make([]int64, len(f.ownerByID))
	for _, record := range records {
		versions[f.ownerByID[record.ID]] = int64(record.Version)
	}
	return versions, firstByteAt.Load(), err
}

// followTable calls onAttempt whenever it has read the whole table or has failed to.
func (f *follower) followTable(ctx context.Context, node manifest.Node, log *tableLog, onAttempt func()) {
	highest := make([]int64, len(f.ownerByID))
	for {
		_ = f.streamTable(ctx, node, log, highest, onAttempt) // Faults break streams; the next one starts from a whole table.
		onAttempt()
		if observer.Sleep(ctx, sampleInterval) != nil {
			return
		}
	}
}

// streamTable subscribes to node's address events before it reads the table, so that it misses no change.
func (f *follower) streamTable(ctx context.Context, node manifest.Node, log *tableLog, highest []int64, onTable func()) error {
	stream, err := f.newClient(node).StreamEvents(ctx, api.EventAddress)
	if err != nil {
		return err
	}
	defer stream.Close()
	versions, repliedAt, err := f.readVersions(ctx, node)
	if err != nil {
		return err
	}
	for owner, version := range versions {
		log.addUpdate(tableUpdate{owner, version, repliedAt}, highest[owner], highest)
	}
	onTable()
	// An event may be older than the table, so its lower bound is the previous event.
	streamed := make([]int64, len(highest))
	for {
		event, err := stream.Next()
		if err != nil {
			return err
		}
		update := tableUpdate{f.ownerByID[event.Record.ID], int64(event.Record.Version), time.Now().UnixMilli()}
		log.addUpdate(update, streamed[update.Owner], highest)
		streamed[update.Owner] = update.Version
	}
}

func (l *tableLog) addUpdate(update tableUpdate, minVersion int64, highest []int64) {
	if update.Version < minVersion {
		l.Regressions = append(l.Regressions, fmt.Sprintf("%s replaced version %d of the record of node index %d with version %d",
			l.Node, minVersion, update.Owner, update.Version))
	}
	if update.Version > highest[update.Owner] {
		highest[update.Owner] = update.Version
		l.Updates = append(l.Updates, update)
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

func (f *follower) followMesh(ctx context.Context, member manifest.Node, log *meshLog) {
	for {
		isComplete := f.checkMeshComplete(ctx, member) == nil
		if ctx.Err() == nil && (len(log.Samples) == 0 || log.Samples[len(log.Samples)-1].IsComplete != isComplete) {
			log.Samples = append(log.Samples, meshSample{time.Now().UnixMilli(), isComplete})
		}
		if observer.Sleep(ctx, sampleInterval) != nil {
			return
		}
	}
}
