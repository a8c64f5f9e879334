package tuvara

import (
	"context"
	"crypto/ed25519"
	"sync/atomic"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/apiserver"
	"github.com/tuvara-chain/tuvara/internal/operator/events"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/operator/monitor"
	"github.com/tuvara-chain/tuvara/internal/operator/views"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/service/attestationservice"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/service/meshservice"
	"github.com/tuvara-chain/tuvara/internal/service/registry"
	"github.com/tuvara-chain/tuvara/internal/service/routing"
	"github.com/tuvara-chain/tuvara/internal/service/supervisor"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/logqueue"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// Node is one validator's node. Its methods are safe for concurrent use.
type Node struct {
	config        Config
	logQueue      *logqueue.Handler
	key           *keyfile.Key
	clock         clock.Clock
	advertisement gossip.Advertisement

	supervisor   *supervisor.Supervisor
	store        *store.Store
	pacer        *pacer.Pacer
	transport    *transport.Transport
	registry     *registry.Registry
	gossip       *gossipservice.Service
	mesh         *meshservice.Service
	epochs       *epochs.Manager
	beacon       *beaconservice.Service
	attestations *attestationservice.Service
	connections  routing.Connections
	events       events.Broker
	members      *health.MemberMonitor
	monitor      *monitor.Monitor
	summaries    views.SummaryCache
	publisher    views.Publisher
	beaconReader views.BeaconReader

	apiEndpoint, metricsEndpoint apiserver.Endpoint
	apiToken                     string

	expectedMeshPeerCount atomic.Int64
}

// Run runs the node until ctx ends or Close is called, and then returns nil.
// It returns an error if the node stops itself, as it does when a write fails. A Node runs only once.
func (n *Node) Run(ctx context.Context) error {
	defer n.logQueue.Flush()
	return n.supervisor.Run(ctx)
}

// Close stops the node, waits for Run to finish and closes the sockets and the data directory.
// It may be called more than once, and without Run.
func (n *Node) Close() error {
	defer n.logQueue.Flush()
	defer n.events.Close()
	return n.supervisor.Close()
}

// ID returns the validator's identity.
func (n *Node) ID() chain.ValidatorID { return n.key.ID() }

// ListenAddress returns the bound address for peer connections, with the port that the system chose for port 0.
func (n *Node) ListenAddress() string { return n.transport.Address() }

// SignStatement signs [chain.StatementSigningBytes] of message with the identity key. A chain node can so act for its
// registered validator without a key of its own.
func (n *Node) SignStatement(message []byte) api.StatementReply {
	signature := ed25519.Sign(n.key.Identity(), chain.StatementSigningBytes(n.config.Network.ChainID, message))
	return api.StatementReply{ID: n.ID(), Signature: chain.Signature(signature)}
}

func (n *Node) logStart() {
	n.config.Logger.Info("node started", "id", n.ID(), "chain_id", n.config.Network.ChainID, "version", Version(),
		"listen", n.ListenAddress(), "api", n.APIAddress(), "metrics_listen", n.MetricsAddress())
}

func (n *Node) handleStop() {
	n.events.Close()
	n.config.Logger.Info("node stopped")
}
