// Package follower serves a beacon's public read routes without a key, from the HTTP APIs of untrusted upstreams.
//
// Invariants:
//   - Every value in a reply or an event follows from the trusted key, by signatures or hashes, and is on the disk first.
//     No text of an upstream reaches a client.
//   - Each upstream has its own goroutines, connections and byte rate, so none can delay what another one delivers.
//   - Only a failed write stops the follower.
package follower

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/operator/apiserver"
	"github.com/tuvara-chain/tuvara/internal/operator/events"
	"github.com/tuvara-chain/tuvara/internal/operator/metrics"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/lightclient"
)

const (
	maxUpstreams = 16
	// minConnections leaves room for one subscriber and one reader.
	minConnections = 2
)

// Config lists the inputs of Open. Its errors name the flags of `tuvara follow`.
type Config struct {
	Upstreams     []string
	TrustedKey    lightclient.TrustedKey
	DataDirectory string
	// RetainEpochs is the number of epochs whose rounds and messages are kept.
	RetainEpochs   int
	MaxConnections int
	Logger         *slog.Logger
	// Dial replaces the TCP connections to the upstreams, if it is set.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Follower implements [apiserver.Follower].
type Follower struct {
	config    Config
	archive   *archive
	upstreams []*upstream
	fetcher   *fetcher
	events    events.Broker
	openedAt  time.Time
	// lifetime ends when Run returns or a write fails.
	lifetime context.Context
	stop     context.CancelCauseFunc
}

// Open validates config, locks the data directory and verifies its handovers. The caller must call Close.
func Open(config Config) (*Follower, error) {
	switch {
	case len(config.Upstreams) == 0 || len(config.Upstreams) > maxUpstreams:
		return nil, fmt.Errorf("--upstream has %d values, expected 1 to %d", len(config.Upstreams), maxUpstreams)
	case config.RetainEpochs < 1:
		return nil, fmt.Errorf("--retain-epochs is %d, expected at least 1", config.RetainEpochs)
	case config.MaxConnections < minConnections:
		return nil, fmt.Errorf("--max-connections is %d, expected at least %d", config.MaxConnections, minConnections)
	}
	f := &Follower{config: config}
	for index, address := range config.Upstreams {
		added, err := newUpstream(index+1, address, config)
		if err != nil {
			return nil, fmt.Errorf("--upstream: %w", err)
		}
		f.upstreams = append(f.upstreams, added)
	}
	if err := f.limitConnections(); err != nil {
		return nil, err
	}
	f.lifetime, f.stop = context.WithCancelCause(context.Background())
	var err error
	f.archive, err = openArchive(config, f.events.Publish, f.stop)
	if err != nil {
		f.stop(nil)
		return nil, fmt.Errorf("--data %q: %w", config.DataDirectory, err)
	}
	f.fetcher = newFetcher(f.lifetime, f.upstreams)
	f.openedAt = time.Now()
	return f, nil
}

// limitConnections keeps clients from using the descriptors that the disk and the upstreams need, and subscribers from
// using all connections.
func (f *Follower) limitConnections() error {
	descriptorLimit, err := apiserver.GetDescriptorLimit()
	if err != nil {
		return err
	}
	reservedCount := min(descriptorLimit/2, (len(f.upstreams)+2)*maxUpstreamConnections)
	if available := descriptorLimit - reservedCount; available < f.config.MaxConnections {
		f.config.Logger.Warn("RLIMIT_NOFILE lowers --max-connections", "rlimit_nofile", descriptorLimit, "max_connections", available)
		f.config.MaxConnections = available
	}
	f.events.SubscriberLimit = f.config.MaxConnections * 3 / 4
	return nil
}

// Run follows the upstreams and serves on listener, until ctx ends or a write fails. It closes listener.
func (f *Follower) Run(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { f.stop(nil) })()
	var workers sync.WaitGroup
	for _, source := range f.upstreams {
		synchronizer := newSynchronizer(f.archive, source)
		workers.Go(func() { synchronizer.run(f.lifetime) })
	}
	workers.Go(func() { newBackfiller(f.archive, f.fetcher).run(f.lifetime) })
	f.config.Logger.Info("follower started", "api", listener.Addr().String(), "trusted_epoch", f.config.TrustedKey.Epoch,
		"active_epoch", f.archive.getActiveEpoch().number)
	f.stop(apiserver.ServeConnections(f.lifetime, listener, f.newHandler(), f.config.MaxConnections, f.config.Logger))
	workers.Wait()
	f.fetcher.waitForFlights()
	for _, source := range f.upstreams {
		source.transport.CloseIdleConnections()
	}
	if err := context.Cause(f.lifetime); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (f *Follower) newHandler() http.Handler {
	return apiserver.NewFollowerHandler(apiserver.FollowerConfig{
		Follower: f, Events: &f.events, Clock: clock.NewSystem(), Metrics: metrics.NewFollowerHandler(f.collectMetrics),
	})
}

// Close unlocks the data directory. Run must have returned.
func (f *Follower) Close() error {
	f.stop(nil)
	return f.archive.directory.close()
}

// sleep returns after delay or a signal of wake, which may be nil. It reports whether ctx is still active.
func sleep(ctx context.Context, delay time.Duration, wake <-chan struct{}) bool {
	select {
	case <-ctx.Done():
	case <-wake:
	case <-time.After(delay):
	}
	return ctx.Err() == nil
}
