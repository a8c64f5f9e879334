// Package observer drives a running test network through its HTTP API, as the validators' chain nodes
// would: it announces epochs, releases rounds, follows the ceremonies and verifies their results.
//
// It forwards nothing between nodes and decides nothing for them. Every call is recorded in the history and
// has a timeout, and a node that does not reply never delays the calls to another.
package observer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

const (
	requestTimeout = 20 * time.Second
	connectTimeout = 5 * time.Second
	// maxConcurrentTranscripts limits the transcripts that are in memory at once.
	maxConcurrentTranscripts = 8
	// maxListedErrors limits the number of nodes named in one error.
	maxListedErrors = 5
)

// Config holds the dependencies of an Observer.
type Config struct {
	Manifest *manifest.Manifest
	Recorder *history.Recorder
	Progress *Progress
	// PollInterval is the time between two equal requests to one node. Reported times come from the nodes'
	// own timestamps, so it does not affect their precision.
	PollInterval time.Duration
}

// Observer is a client of every node of one network. It is safe for concurrent use.
type Observer struct {
	Config
	transport *http.Transport
	addresses map[chain.ValidatorID]*addressState
}

// New returns an observer. The caller must call Close.
func New(config Config) *Observer {
	dialer := &net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	addresses := map[chain.ValidatorID]*addressState{}
	for _, node := range config.Manifest.Nodes {
		addresses[node.ID()] = &addressState{node: node}
	}
	return &Observer{Config: config, addresses: addresses, transport: &http.Transport{
		DialContext: dialer.DialContext, MaxIdleConnsPerHost: 2, IdleConnTimeout: requestTimeout, DisableCompression: true,
	}}
}

// Close closes the idle connections.
func (o *Observer) Close() { o.transport.CloseIdleConnections() }

// Connect returns a client for node whose calls are recorded.
func (o *Observer) Connect(node manifest.Node) *api.Client {
	client := api.NewClient(node.APIAddress, o.Manifest.Token)
	client.HTTPClient = &http.Client{Transport: o.Recorder.WrapTransport(o.transport, node.ID(), node.Name), Timeout: requestTimeout}
	return client
}

// Sleep waits for duration. It returns the cause of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// ForEach calls visit for all nodes concurrently, and returns an error that names the first few failures.
func ForEach(nodes []manifest.Node, visit func(index int, node manifest.Node) error) error {
	results := make([]error, len(nodes))
	var visits sync.WaitGroup
	for index, node := range nodes {
		visits.Go(func() { results[index] = visit(index, node) })
	}
	visits.Wait()
	var failures []error
	for index, err := range results {
		if err != nil {
			failures = append(failures, fmt.Errorf("  %s: %w", nodes[index].Name, err))
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d nodes:\n%w", len(failures), len(nodes), errors.Join(failures[:min(len(failures), maxListedErrors)]...))
}

// WaitUntil polls check until it returns nil. The last attempt starts after deadline, so that the history
// shows an exceeded time limit; its error is returned.
func (o *Observer) WaitUntil(ctx context.Context, deadline time.Time, check func() error) error {
	for {
		isLastAttempt := time.Now().After(deadline)
		err := check()
		if err == nil || isLastAttempt {
			return err
		}
		if err := Sleep(ctx, o.PollInterval); err != nil {
			return err
		}
	}
}

// WaitForEach runs WaitUntil for all nodes concurrently.
func (o *Observer) WaitForEach(ctx context.Context, nodes []manifest.Node, deadline time.Time, check func(manifest.Node) error) error {
	return ForEach(nodes, func(_ int, node manifest.Node) error {
		return o.WaitUntil(ctx, deadline, func() error { return check(node) })
	})
}

// isUnreachable reports whether err means that no HTTP reply arrived.
func isUnreachable(err error) bool {
	var networkError net.Error
	return errors.As(err, &networkError)
}

// Background runs tasks until Stop.
type Background struct {
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// NewBackground returns an empty set of tasks that also ends with ctx.
func NewBackground(ctx context.Context) *Background {
	ctx, cancel := context.WithCancel(ctx)
	return &Background{ctx: ctx, cancel: cancel}
}

// Go starts task.
func (b *Background) Go(task func(context.Context)) { b.tasks.Go(func() { task(b.ctx) }) }

// Stop cancels the tasks and waits for them. It may be called repeatedly.
func (b *Background) Stop() {
	b.cancel()
	b.tasks.Wait()
}
