package epochs

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/clock/clocktest"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	testMemberCount  = 4
	testRetainEpochs = 2
)

type testFrame struct {
	sender  chain.ValidatorID
	payload []byte
}

// steppedClock adds an offset, in nanoseconds, to the wall clock.
type steppedClock struct {
	clock.Clock
	offset *atomic.Int64
}

func (c steppedClock) Now() timing.Instant {
	reading := c.Clock.Now()
	reading.Wall = reading.Wall.Add(time.Duration(c.offset.Load()))
	return reading
}

// hookedStore counts the records that are read by key or page, and lets a test block or fail writes.
type hookedStore struct {
	*store.Store
	node *testNode
}

func (s hookedStore) callWriteHook() error {
	if hook := s.node.beforeWrite.Load(); hook != nil {
		return (*hook)()
	}
	return nil
}

func (s hookedStore) Write(records ...store.Record) error {
	if err := s.callWriteHook(); err != nil {
		return err
	}
	return s.Store.Write(records...)
}

func (s hookedStore) DeleteTranscript(epoch uint64, records ...store.Record) error {
	if err := s.callWriteHook(); err != nil {
		return err
	}
	return s.Store.DeleteTranscript(epoch, records...)
}

func (s hookedStore) Get(bucket store.Bucket, key []byte) ([]byte, error) {
	s.node.readCount.Add(1)
	return s.Store.Get(bucket, key)
}

func (s hookedStore) ReadPage(bucket store.Bucket, after []byte, limit int, order store.Order) ([]store.Record, error) {
	page, err := s.Store.ReadPage(bucket, after, limit, order)
	s.node.readCount.Add(int64(len(page)))
	return page, err
}

type testNode struct {
	*Manager
	key       *keyfile.Key
	directory string
	stop      func()

	clockOffset, readCount, eventCount, sentCount, requestCount atomic.Int64
	beforeWrite                                                 atomic.Pointer[func() error]
	onEvent                                                     atomic.Pointer[func(View)]
	members                                                     atomic.Pointer[MemberSets]
	deletedRounds                                               sync.Map
	scanStall                                                   atomic.Pointer[chan struct{}]
	syncCount, addedValidatorCount                              atomic.Int64
	peerOffsets                                                 atomic.Pointer[[]time.Duration]
	overdueEpoch                                                atomic.Uint64
	bodyReadCount                                               atomic.Int64
	losesBodies                                                 atomic.Bool
	isIsolated                                                  atomic.Bool
}

// testNetwork connects managers with real stores through channels, inside a synctest bubble, which also fails the
// test on a leaked goroutine. All nodes are connected, and only the first testMemberCount are members by default.
type testNetwork struct {
	t       *testing.T
	file    chain.Network
	nodes   []*testNode
	mutex   sync.Mutex
	inboxes map[chain.ValidatorID]chan testFrame
	// connectsOnRequest leaves restarted nodes disconnected until they request connections.
	connectsOnRequest atomic.Bool
	requestedPairs    sync.Map
	retainEpochs      int
}

func runWithNetwork(t *testing.T, test func(*testing.T, *testNetwork)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := &testNetwork{
			t: t, retainEpochs: testRetainEpochs, inboxes: map[chain.ValidatorID]chan testFrame{},
			file: chain.Network{ChainID: "test", DealingWindow: time.Second, ComplaintWindow: time.Second, BeaconPeriod: time.Second},
		}
		for index := range testMemberCount + 1 {
			node := &testNode{key: keyfile.FromSeed([32]byte{byte(index)}), directory: t.TempDir(), stop: func() {}}
			network.nodes, network.file.Validators = append(network.nodes, node), append(network.file.Validators, node.key.Validator())
			network.restartNode(node)
			t.Cleanup(func() { node.stop() })
		}
		test(t, network)
	})
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// openNode stops node, and opens its manager again without running it.
func (n *testNetwork) openNode(node *testNode) error {
	node.stop()
	id, logger, file := node.key.ID(), slog.New(slog.DiscardHandler), n.file
	database := requireValue(store.Open(n.t.Context(), slog.Default(), node.directory, id, file.ChainID))
	workers := requireValue(pacer.New(pacer.Config{Workers: 1, CPULimit: 1, Logger: logger}))
	getOffset := func() time.Duration { return -time.Duration(node.clockOffset.Load()) }
	var isOpened atomic.Bool
	defer isOpened.Store(true)
	manager, err := Open(Config{
		Self: id, Store: hookedStore{database, node}, RetainEpochs: n.retainEpochs,
		Ceremonies: ceremonyrunner.Config{
			Key: node.key, Pacer: workers, Logger: logger, Network: &file, Clock: steppedClock{clocktest.New(), &node.clockOffset},
			Charge:         func(chain.ValidatorID, time.Duration) {},
			IsBacklogged:   func(chain.ValidatorID) bool { return false },
			GetRoundTrip:   func(chain.ValidatorID) time.Duration { return 0 },
			GetClockOffset: func(chain.ValidatorID) (time.Duration, bool) { return getOffset(), true },
			GetTenure: func(time.Time) standby.Tenure {
				if !isOpened.Load() {
					n.t.Error("Open asks for the tenure, which the node does not know yet")
				}
				return standby.TenureActive
			},
			Send: func(peer chain.ValidatorID, _ transport.Priority, payload []byte, rest ...[]byte) bool {
				node.sentCount.Add(1)
				return n.sendFrame(peer, testFrame{id, slices.Concat(payload, slices.Concat(rest...))})
			},
		},
		ListClockOffsets: func(int) []time.Duration {
			if offsets := node.peerOffsets.Load(); offsets != nil {
				return *offsets
			}
			if node.isIsolated.Load() {
				return nil
			}
			return []time.Duration{getOffset(), getOffset()}
		},
		CountValidators:    func() int { return 4 + int(node.addedValidatorCount.Load()) },
		RequestConnections: func(peers []chain.ValidatorID) { n.handleConnectionRequest(node, peers) },
		RedialPeers:        func([]chain.ValidatorID) {},
		DeleteRounds: func(epoch uint64) error {
			node.deletedRounds.Store(epoch, true)
			return nil
		},
		SyncRounds: func(context.Context) error {
			node.syncCount.Add(1)
			return nil
		},
		HasOverdueRound: func(epoch uint64) bool { return node.overdueEpoch.Load() == epoch },
		OnMembers:       func(members MemberSets) { node.members.Store(&members) },
		OnPlanChange:    func() {},
		OnEpochChange: func(view View) {
			node.eventCount.Add(1)
			if hook := node.onEvent.Load(); hook != nil {
				(*hook)(view)
			}
		},
	})
	node.Manager, node.stop = manager, sync.OnceFunc(func() {
		if manager != nil {
			manager.Close()
		}
		workers.Close()
		database.Close()
	})
	return err
}

func (n *testNetwork) restartNode(node *testNode) {
	require.NoError(n.t, n.openNode(node))
	manager, closeNode, inbox := node.Manager, node.stop, make(chan testFrame, 1024)
	n.mutex.Lock()
	n.inboxes[node.key.ID()] = inbox
	n.mutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := manager.Run(ctx); err != nil {
			n.t.Error(err)
		}
	})
	group.Go(func() { n.deliverFrames(ctx, manager, inbox) })
	node.stop = func() {
		cancel()
		group.Wait()
		closeNode()
	}
	for _, peer := range n.nodes {
		if !n.connectsOnRequest.Load() {
			connectNodes(node, peer)
		}
	}
	synctest.Wait()
}

func connectNodes(first, second *testNode) {
	first.PeerConnected(second.key.ID())
	second.PeerConnected(first.key.ID())
}

func (n *testNetwork) handleConnectionRequest(node *testNode, peers []chain.ValidatorID) {
	if node.requestCount.Add(1); !n.connectsOnRequest.Load() {
		return
	}
	for _, peer := range n.nodes {
		if _, isConnected := n.requestedPairs.Swap([2]*testNode{node, peer}, true); !isConnected && slices.Contains(peers, peer.key.ID()) {
			connectNodes(peer, node)
		}
	}
}

func (n *testNetwork) sendFrame(peer chain.ValidatorID, frame testFrame) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	select {
	case n.inboxes[peer] <- frame:
		return true
	default:
		return false
	}
}

func (n *testNetwork) deliverFrames(ctx context.Context, manager *Manager, inbox <-chan testFrame) {
	for {
		select {
		case <-ctx.Done():
			return
		case received := <-inbox:
			var frame wire.MeshFrame
			err := proto.Unmarshal(received.payload, &frame)
			if err == nil {
				err = manager.HandleFrame(ctx, received.sender, frame.GetCeremony())
			}
			if err != nil && ctx.Err() == nil {
				n.t.Error(err)
			}
		}
	}
}

// newAnnouncement returns a ceremony that starts in a second, of an epoch that starts in a minute.
func (n *testNetwork) newAnnouncement(epoch uint64) *chain.Announcement {
	now := time.Now()
	return &chain.Announcement{
		Epoch: epoch, Members: n.file.Validators[:testMemberCount],
		CeremonyStart: now.Add(time.Second), CeremonyDeadline: now.Add(time.Minute), EpochStart: now.Add(time.Minute),
	}
}

func (n *testNetwork) newVersion2Announcement(epoch uint64, period chain.BeaconPeriod) *chain.Announcement {
	announcement := n.newAnnouncement(epoch)
	announcement.ProtocolVersion = chain.ProtocolVersion2
	announcement.BeaconPeriod = period
	return announcement
}

func announceTo(recipients []*testNode, announcement *chain.Announcement) *chain.Announcement {
	for _, node := range recipients {
		requireValue(node.Announce(announcement))
	}
	return announcement
}

// runEpoch announces an epoch, and advances the clock until it has started and the previous one is unloaded.
func (n *testNetwork) runEpoch(epoch uint64, recipients []*testNode) *chain.Announcement {
	defer advanceClock(2 * time.Minute)
	return announceTo(recipients, n.newAnnouncement(epoch))
}

func advanceClock(duration time.Duration) {
	<-time.After(duration)
	synctest.Wait()
}

// blockWrites stalls the node's disk until the returned function is called.
func (node *testNode) blockWrites() (unblock func()) {
	allowed := make(chan struct{})
	hook := func() error {
		<-allowed
		return nil
	}
	node.beforeWrite.Store(&hook)
	return func() { close(allowed) }
}

func (node *testNode) countRunners() int {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return len(node.slots)
}

func expectState(t *testing.T, node *testNode, epoch uint64, expected api.State) View {
	t.Helper()
	view, err := node.GetView(epoch)
	if err != nil || view.Status.State != expected {
		t.Fatalf("epoch %d is %s (%s) with error %v, expected %s", epoch, view.Status.State, view.Status.Reason, err, expected)
	}
	return view
}

func expectActive(t *testing.T, node *testNode, expected uint64) {
	t.Helper()
	if active, _ := node.GetSnapshot().ComputePlan(time.Now()).FindActive(); active.Number != expected {
		t.Fatalf("the active epoch is %d, expected %d", active.Number, expected)
	}
}

func expectKind(t *testing.T, err error, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("error is %v, expected kind %q", err, expected)
	}
}

// announceToMajority adds the last node to the committee, and announces it to three of those five: a majority, but no quorum.
func (n *testNetwork) announceToMajority(announcement *chain.Announcement) {
	announcement.Members = append(announcement.Members, n.nodes[testMemberCount].key.Validator())
	announceTo(n.nodes[:3], announcement)
}
