package tuvara

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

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
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/logqueue"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

var errStopped = api.Errorf(api.ErrUnavailable, "the node has stopped")

// Node is one validator's node. Its methods are safe for concurrent use.
type Node struct {
	config        Config
	logQueue      *logqueue.Handler
	key           *keyfile.Key
	clock         clock.Clock
	advertisement gossip.Advertisement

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

	apiEndpoint, metricsEndpoint apiserver.Endpoint
	apiToken                     string

	expectedMeshPeerCount atomic.Int64

	// services run concurrently in Run. closers run in reverse order in Close.
	services []func(context.Context) error
	closers  []func() error

	// lifetime ends with errStopped on request, or with the first error that stops the node.
	lifetime context.Context
	stop     context.CancelCauseFunc
	started  atomic.Bool
	// runMutex is held while services run, so that Close waits for them.
	runMutex sync.Mutex
}

// Run runs the node until ctx ends or Close is called, and then returns nil.
// It returns an error if the node stops itself, as it does when a write fails. A Node runs only once.
func (n *Node) Run(ctx context.Context) error {
	wasStarted := n.started.Swap(true)
	if wasStarted {
		return errors.New("the node has already been run: open a new one")
	}
	n.runMutex.Lock()
	defer n.runMutex.Unlock()
	defer n.logQueue.Flush()
	defer context.AfterFunc(ctx, func() { n.stop(errStopped) })()
	var err error
	if n.lifetime.Err() == nil {
		err = n.runServices()
	}
	if cause := context.Cause(n.lifetime); !errors.Is(cause, errStopped) {
		return cause
	}
	return err
}

// runServices returns the first error of a service, also of one that fails while it stops.
func (n *Node) runServices() error {
	n.config.Logger.Info("node started", "id", n.ID(), "chain_id", n.config.Network.ChainID, "version", Version(),
		"listen", n.ListenAddress(), "api", n.APIAddress(), "metrics_listen", n.MetricsAddress())
	var group errgroup.Group
	for _, runService := range n.services {
		group.Go(func() error {
			err := runService(n.lifetime)
			n.stop(cmp.Or(err, errStopped))
			return err
		})
	}
	err := group.Wait()
	n.events.Close()
	n.config.Logger.Info("node stopped")
	return err
}

// Close stops the node, waits for Run to finish and closes the sockets and the data directory.
// It may be called more than once, and without Run.
func (n *Node) Close() error {
	n.stop(errStopped)
	n.runMutex.Lock()
	defer n.runMutex.Unlock()
	n.events.Close()
	var err error
	for _, closePart := range slices.Backward(n.closers) {
		err = errors.Join(err, closePart())
	}
	n.closers = nil
	n.logQueue.Flush()
	return err
}

// ID returns the validator's identity.
func (n *Node) ID() chain.ValidatorID { return n.key.ID() }

// ListenAddress returns the bound address for peer connections, with the port that the system chose for port 0.
func (n *Node) ListenAddress() string { return n.transport.Address() }

func (n *Node) checkRunning() error {
	switch {
	case n.lifetime.Err() != nil:
		return errStopped
	case !n.started.Load():
		return api.Errorf(api.ErrUnavailable, "the node has not started")
	}
	return nil
}

// callService runs call with a context that also ends when the node stops, so that no caller waits for a stopped service.
func callService[Result any](ctx context.Context, n *Node, call func(context.Context) (Result, error)) (result Result, err error) {
	if n.lifetime.Err() != nil {
		return result, errStopped
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.lifetime, cancel)()
	result, err = call(ctx)
	if n.lifetime.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, gossipservice.ErrStopped) || errors.Is(err, store.ErrClosed)) {
		err = errStopped
	}
	return result, err
}
