package gossipservice

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/clock/clocktest"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// waitUntil polls for the 60 s of G7.
var waitUntil = require.Poller{Interval: 100 * time.Millisecond, Timeout: time.Minute}.WaitUntil

func openStore(t *testing.T, directory string, validator int) *store.Store {
	database, err := store.Open(t.Context(), slog.Default(), directory, gossiptest.IDs[validator], gossiptest.Rules.ChainID)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return database
}

// testNode is a Service with a real store, and a real transport on an in-memory network. Validator 0 is the seed.
type testNode struct {
	*Service
	certificates *memoryCertificates
	store        *store.Store
	topic        *topicRecorder
	stop         func()
	runResult    chan error
}

func startNode(t *testing.T, network *transporttest.Network, validator, host int, directory string, options ...func(*Config)) *testNode {
	return startNodeOnTransport(t, network.NewConfig(validator, transporttest.DeriveIP(host)), validator, directory, options...)
}

func startNodeOnTransport(t *testing.T, transportConfig transport.Config, validator int, directory string, options ...func(*Config)) *testNode {
	nodeTransport, err := transport.Listen(transportConfig)
	require.NoError(t, err)
	node := &testNode{certificates: &memoryCertificates{}, topic: &topicRecorder{}, runResult: make(chan error, 1)}
	config := Config{
		Key: transporttest.DeriveKey(validator), ChainID: gossiptest.Rules.ChainID, Validators: gossiptest.IDs,
		Seeds:     []chain.Seed{{ID: gossiptest.IDs[0], Address: transporttest.DeriveAddress(0)}},
		Advertise: gossip.Advertisement{Addresses: []string{transportConfig.ListenAddress}},
		Transport: nodeTransport, Store: openStore(t, directory, validator), Hooks: Hooks{Certificates: node.certificates},
		Clock: clocktest.New(), listInterfaceIPs: func() []addressvote.InterfaceIP { return nil },
	}
	for _, option := range options {
		option(&config)
	}
	node.Service, err = NewService(config)
	require.NoError(t, err)
	node.store, node.certificates.notify = config.Store, node.NotifyEpochChange
	node.RegisterTopic(gossip.TopicHealth, node.topic)
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = nodeTransport.Run(ctx) }) // always returns nil
	tasks.Go(func() { node.runResult <- node.Run(ctx) })
	node.stop = func() {
		cancel()
		tasks.Wait()
		require.NoError(t, config.Store.Close())
	}
	t.Cleanup(node.stop)
	return node
}

func confirmTakeover(config *Config) { config.IsTakeoverConfirmed = true }

func startNetwork(t *testing.T, nodeCount int) (*transporttest.Network, []*testNode) {
	network := &transporttest.Network{Latency: 20 * time.Millisecond}
	nodes := gossiptest.MakeList(nodeCount, func(index uint64) *testNode { return startNode(t, network, int(index), int(index), t.TempDir()) })
	waitForAll(t, nodes, "the table is full", func(node *testNode) bool { return node.RecordCount() == nodeCount })
	return network, nodes
}

func waitForAll(t *testing.T, nodes []*testNode, description string, isDone func(*testNode) bool) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(t, description, func() bool { return isDone(node) })
	}
}

func waitForAddress(t *testing.T, nodes []*testNode, validator int, expected ...string) {
	t.Helper()
	waitForAll(t, nodes, "the record lists "+strings.Join(expected, ", "), func(node *testNode) bool {
		record, _ := node.Record(gossiptest.IDs[validator])
		return slices.Equal(record.Addresses, expected)
	})
}

// memoryCertificates holds the announcement of epoch 1 and accepts any certificate for it.
type memoryCertificates struct {
	held   atomic.Pointer[chain.Certificate]
	notify func()
}

func (c *memoryCertificates) GetOutcomes() map[uint64]chain.Outcome {
	if held := c.held.Load(); held != nil {
		return map[uint64]chain.Outcome{1: held.Outcome}
	}
	return map[uint64]chain.Outcome{1: ""}
}

func (c *memoryCertificates) GetCertificate(uint64) (*chain.Certificate, error) {
	return c.held.Load(), nil
}

func (c *memoryCertificates) AcceptCertificate(certificate *chain.Certificate) error {
	c.held.Store(certificate)
	c.notify()
	return nil
}

func (c *memoryCertificates) LacksSuccessCertificate(epoch uint64) bool { return epoch == 1 }

func (c *memoryCertificates) GetOutcome(epoch uint64) chain.Outcome { return c.GetOutcomes()[epoch] }
