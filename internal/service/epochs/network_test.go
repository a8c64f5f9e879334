package epochs

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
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

type testNode struct {
	*Manager
	key       *keyfile.Key
	directory string
	stop      func()
}

// testNetwork connects managers with real stores through channels, inside a synctest bubble, which also fails the
// test on a leaked goroutine. The last node is never a member.
type testNetwork struct {
	t       *testing.T
	nodes   []*testNode
	mutex   sync.Mutex
	inboxes map[chain.ValidatorID]chan testFrame
}

func runWithNetwork(t *testing.T, test func(*testing.T, *testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		network := &testNetwork{t: t, inboxes: map[chain.ValidatorID]chan testFrame{}}
		for index := range testMemberCount + 1 {
			node := &testNode{key: keyfile.FromSeed([32]byte{byte(index)}), directory: t.TempDir()}
			network.nodes = append(network.nodes, node)
			network.startNode(node)
			t.Cleanup(func() { node.stop() })
		}
		test(t, network)
	})
}

func requireValue[Value comparable](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func (n *testNetwork) startNode(node *testNode) {
	id, logger := node.key.ID(), slog.New(slog.DiscardHandler)
	database := requireValue(store.Open(node.directory, id, "test"))
	workers := requireValue(pacer.New(pacer.Config{Workers: 1, CPULimit: 1, Logger: logger}))
	manager := requireValue(Open(Config{
		Key: node.key, Store: database, Pacer: workers, RetainEpochs: testRetainEpochs, Logger: logger,
		Network:   &chain.Network{ChainID: "test", DealingWindow: time.Second, ComplaintWindow: time.Second},
		OnMembers: func(_, _ []chain.ValidatorID) {},
		OnChange:  func(api.Epoch) {},
		Send: func(peer chain.ValidatorID, _ transport.Priority, payload []byte) bool {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			select {
			case n.inboxes[peer] <- testFrame{id, payload}:
				return true
			default:
				return false
			}
		},
	}))
	inbox := make(chan testFrame, 1024)
	n.mutex.Lock()
	n.inboxes[id] = inbox
	n.mutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := manager.Run(ctx); err != nil {
			n.t.Error(err)
		}
	})
	group.Go(func() { n.deliverFrames(ctx, manager, inbox) })
	node.Manager, node.stop = manager, sync.OnceFunc(func() {
		cancel()
		group.Wait()
		workers.Close()
		database.Close()
	})
	for _, peer := range n.nodes {
		manager.PeerConnected(peer.key.ID())
		peer.PeerConnected(id)
	}
}

func (n *testNetwork) deliverFrames(ctx context.Context, manager *Manager, inbox <-chan testFrame) {
	for {
		select {
		case <-ctx.Done():
			return
		case received := <-inbox:
			var frame wire.MeshFrame
			err := errors.Join(manager.AdmitFrame(ctx, received.sender, len(received.payload)), proto.Unmarshal(received.payload, &frame))
			if err == nil {
				err = manager.HandleFrame(ctx, received.sender, frame.GetCeremony())
			}
			if err != nil && ctx.Err() == nil {
				n.t.Error(err)
			}
		}
	}
}

// announceEpoch announces a ceremony that starts in a second, and an epoch that starts in a minute.
func (n *testNetwork) announceEpoch(epoch uint64, recipients []*testNode) *chain.Announcement {
	now := time.Now()
	announcement := &chain.Announcement{
		Epoch: epoch, CeremonyStart: now.Add(time.Second), CeremonyDeadline: now.Add(time.Minute), EpochStart: now.Add(time.Minute),
	}
	for _, node := range n.nodes[:testMemberCount] {
		announcement.Members = append(announcement.Members, node.key.Validator())
	}
	for _, node := range recipients {
		requireValue(node.Announce(n.t.Context(), announcement))
	}
	return announcement
}

// advancePastEpochStart moves the fake clock until the last announced epoch is active and the previous one unloaded.
func advancePastEpochStart() {
	<-time.After(2 * time.Minute)
	synctest.Wait()
}

func expectState(t *testing.T, node *testNode, epoch uint64, expected api.State) api.Epoch {
	t.Helper()
	status, err := node.Epoch(epoch)
	if err != nil || status.State != expected {
		t.Fatalf("epoch %d is %s (%s) with error %v, expected %s", epoch, status.State, status.Reason, err, expected)
	}
	return status
}
