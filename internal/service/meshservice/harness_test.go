package meshservice

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/mesh"
	"github.com/tuvara-chain/tuvara/internal/system/clock/clocktest"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

const (
	testLatency = 100 * time.Millisecond
	// rejectedPayload and blockingPayload make testNode.HandleFrame fail, and block until its context ends.
	rejectedPayload = "reject"
	blockingPayload = "block"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testCluster runs Services on real transports, with an in-memory network and virtual time.
type testCluster struct {
	t       *testing.T
	network *transporttest.Network
	nodes   []*testNode

	mutex     sync.Mutex
	addresses map[chain.ValidatorID][]string
}

type testNode struct {
	*Service
	id        chain.ValidatorID
	transport *transport.Transport
	stop      func()

	eventMutex sync.Mutex
	events     []string
}

func runCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		network := &transporttest.Network{Latency: testLatency}
		test(t, &testCluster{t: t, network: network, addresses: map[chain.ValidatorID][]string{}})
	})
}

// getPairIndexes returns two test validators, the preferred dialer first.
func getPairIndexes() (preferred, fallback int) {
	if mesh.IsPreferredDialer(transporttest.DeriveID(0), transporttest.DeriveID(1)) {
		return 0, 1
	}
	return 1, 0
}

// startUnpublishedNode starts validator index on host hostIndex.
func (c *testCluster) startUnpublishedNode(index, hostIndex int) *testNode {
	nodeTransport, err := transport.Listen(c.network.NewConfig(index, transporttest.DeriveIP(hostIndex)))
	if err != nil {
		c.t.Fatal(err)
	}
	node := &testNode{id: transporttest.DeriveID(index), transport: nodeTransport}
	node.Service = NewService(Config{Self: node.id, Transport: nodeTransport, Addresses: c.getAddresses, Handler: node, Clock: clocktest.New()})
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	for _, run := range []func(context.Context) error{nodeTransport.Run, node.Run} {
		tasks.Go(func() {
			if err := run(ctx); err != nil {
				c.t.Error(err)
			}
		})
	}
	node.stop = func() {
		cancel()
		tasks.Wait()
	}
	c.t.Cleanup(node.stop)
	c.nodes = append(c.nodes, node)
	return node
}

func (c *testCluster) startNode(index int) *testNode {
	node := c.startUnpublishedNode(index, index)
	c.publishAddresses(node.id, transporttest.DeriveAddress(index))
	return node
}

func (c *testCluster) startPair() (preferred, fallback *testNode) {
	preferredIndex, fallbackIndex := getPairIndexes()
	return c.startNode(preferredIndex), c.startNode(fallbackIndex)
}

func (c *testCluster) startConnectedPair() (preferred, fallback *testNode) {
	preferred, fallback = c.startPair()
	announceCommittee(preferred, fallback)
	c.waitForMesh(time.Second, preferred, fallback)
	return preferred, fallback
}

func (c *testCluster) publishAddresses(id chain.ValidatorID, addresses ...string) {
	c.mutex.Lock()
	c.addresses[id] = addresses
	c.mutex.Unlock()
	for _, node := range c.nodes {
		node.NotifyAddressChange(id)
	}
}

func (c *testCluster) getAddresses(id chain.ValidatorID) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.addresses[id]
}

func (c *testCluster) countDials() (count int) {
	for _, node := range c.nodes {
		count += int(node.DialCount())
	}
	return count
}

// waitForMesh waits until each member has exactly one open connection, to the process of each other member.
func (c *testCluster) waitForMesh(timeout time.Duration, members ...*testNode) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !isMeshComplete(members); advanceTime(testLatency) {
		if time.Now().After(deadline) {
			c.t.Fatalf("mesh of %d members is incomplete after %s", len(members), timeout)
		}
	}
}

func isMeshComplete(members []*testNode) bool {
	for _, member := range members {
		peers := member.Peers()
		for _, other := range members {
			isOther := func(info transport.ConnInfo) bool { return info.Nonce == other.transport.Nonce() }
			if other != member && !slices.ContainsFunc(peers, isOther) {
				return false
			}
		}
		if member.transport.Stats().ConnectionCount != len(members)-1 {
			return false
		}
	}
	return true
}

func announceCommittee(members ...*testNode) {
	var ids []chain.ValidatorID
	for _, member := range members {
		ids = append(ids, member.id)
	}
	for _, member := range members {
		member.SetPeers(ids)
	}
}

// advanceTime advances the virtual clock of the synctest bubble.
func advanceTime(duration time.Duration) {
	<-time.After(duration)
	synctest.Wait()
}

func (n *testNode) PeerConnected(chain.ValidatorID)    { n.recordEvent("connected") }
func (n *testNode) PeerDisconnected(chain.ValidatorID) { n.recordEvent("disconnected") }

func (n *testNode) HandleFrame(ctx context.Context, _ chain.ValidatorID, payload []byte) error {
	defer n.recordEvent(string(payload))
	switch string(payload) {
	case rejectedPayload:
		return errors.New("payload is rejected")
	case blockingPayload:
		<-ctx.Done()
	}
	return nil
}

func (n *testNode) recordEvent(event string) {
	n.eventMutex.Lock()
	defer n.eventMutex.Unlock()
	n.events = append(n.events, event)
}

func (n *testNode) sendPayloads(t *testing.T, receiver *testNode, payloads ...string) {
	t.Helper()
	for _, payload := range payloads {
		if !n.Send(receiver.id, transport.PriorityControl, []byte(payload)) {
			t.Fatalf("Send(%q) returned false", payload)
		}
	}
	advanceTime(testLatency)
}

func (n *testNode) expectEvents(t *testing.T, expected ...string) {
	t.Helper()
	synctest.Wait()
	n.eventMutex.Lock()
	defer n.eventMutex.Unlock()
	if !slices.Equal(n.events, expected) {
		t.Fatalf("Handler events are %q, expected %q", n.events, expected)
	}
}
