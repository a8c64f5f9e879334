package tuvara

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/tuvara-chain/tuvara/internal/operator/monitor"
	"github.com/tuvara-chain/tuvara/internal/operator/views"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/service/supervisor"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/logqueue"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/startup"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// Open validates config, binds the node's sockets, locks its data directory and loads its state.
// The node sends and accepts nothing before [Node.Run]. The caller must call [Node.Close].
func Open(config Config) (*Node, error) { return OpenContext(context.Background(), config) }

// OpenContext is [Open], but returns an error within about a second after ctx ends. ctx does not affect the opened node.
func OpenContext(ctx context.Context, config Config) (*Node, error) {
	logQueue := logqueue.New(cmp.Or(config.Logger, slog.New(slog.DiscardHandler)).Handler())
	defer logQueue.Flush()
	config.Logger = slog.New(logQueue)
	config, err := config.normalize()
	if err != nil {
		return nil, err
	}
	systemClock := clock.NewSystem()
	if err := systemClock.Validate(); err != nil {
		return nil, err
	}
	n := &Node{config: config, logQueue: logQueue, clock: systemClock, monitor: monitor.New()}
	if config.WallClock != nil {
		n.clock = clock.ReplaceWall(n.clock, config.WallClock)
	}
	n.supervisor = supervisor.New(supervisor.Config{
		OnStart: n.logStart, OnStop: n.handleStop, StopErrors: []error{gossipservice.ErrStopped, store.ErrClosed},
	})
	n.publisher = views.Publisher{Events: &n.events, Summaries: &n.summaries, Logger: config.Logger}
	for _, step := range n.listStartSteps() {
		if err := step.Run(ctx, config.Logger, func() { _ = n.Close() }); err != nil {
			return nil, err
		}
	}
	n.admitMembers(n.epochs.GetMembers())
	return n, nil
}

func (n *Node) listStartSteps() []startup.Step {
	return []startup.Step{
		// These steps can reject the configuration, and write nothing.
		{Activity: "reading the key file", Timeout: startup.ShortTimeout, Action: startup.JoinActions(n.loadKey)},
		{Activity: "reading the CPU limits", Timeout: startup.ShortTimeout, Action: startup.JoinActions(n.openPacer)},
		{Activity: "binding the listen address", Timeout: startup.ShortTimeout, Action: startup.JoinActions(n.openTransport, n.selectAdvertiseAddresses)},
		{Activity: "reading the token file and binding the HTTP addresses", Timeout: startup.ShortTimeout, Action: startup.JoinActions(n.bindHTTP)},
		// These steps use the data directory.
		{Activity: "checking the database", Timeout: startup.LongTimeout, Action: n.openStore},
		{Activity: "loading the stored state", Timeout: startup.LongTimeout, Action: startup.JoinActions(
			n.openRegistry, n.openEpochs, n.openBeacon, n.openAttestations, n.openGossip, n.openMesh, n.openMonitor, n.addHTTPServices)},
	}
}

func (n *Node) loadKey() (err error) {
	n.key, err = keyfile.Load(n.config.KeyFile)
	if err != nil {
		return err
	}
	// RunChecks examines the file, perhaps after the program has changed its working directory.
	// The path stays relative if a parent of that directory is not searchable.
	if resolved, err := store.ResolvePath(n.config.KeyFile); err == nil {
		n.config.KeyFile = resolved
	}
	return nil
}

func (n *Node) openPacer() (err error) {
	n.pacer, err = pacer.New(pacer.Config{Burn: n.config.Burn, Workers: n.config.Workers, CPULimit: n.config.CPULimit, Logger: n.config.Logger})
	if err == nil {
		n.supervisor.AddClosers(n.pacer.Close)
	}
	return err
}

func (n *Node) openStore(ctx context.Context) (err error) {
	n.store, err = store.Open(ctx, n.config.Logger, n.config.DataDirectory, n.ID(), n.config.Network.ChainID)
	if err == nil {
		n.supervisor.AddClosers(n.store.Close)
		n.config.DataDirectory = n.store.GetDirectory()
	}
	return err
}
