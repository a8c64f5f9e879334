// Package monitor collects the facts of package health from a node's services, and answers the requests for its status,
// health, readiness, checks and metrics. No reply waits for a commit.
package monitor

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/operator/views"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/service/attestationservice"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/service/meshservice"
	"github.com/tuvara-chain/tuvara/internal/service/registry"
	"github.com/tuvara-chain/tuvara/internal/service/supervisor"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
)

// secondProcessRetention exceeds the time between two probes of a process in standby.
const secondProcessRetention = 30 * time.Second

// Config holds a node's settings and services.
type Config struct {
	Self                            chain.Validator
	Network                         *chain.Network
	Version, KeyFile, DataDirectory string
	// ConfiguredAddresses is empty with --advertise auto.
	ConfiguredAddresses []string
	NoInbound           bool
	Clock               clock.Clock
	Logger              *slog.Logger

	Supervisor   *supervisor.Supervisor
	Store        *store.Store
	Pacer        *pacer.Pacer
	Transport    *transport.Transport
	Registry     *registry.Registry
	Gossip       *gossipservice.Service
	Mesh         *meshservice.Service
	Epochs       *epochs.Manager
	Beacon       *beaconservice.Service
	Attestations *attestationservice.Service
	Members      *health.MemberMonitor

	CountExpectedPeers func() int
}

// Monitor is safe for concurrent use after Open. Before, services may call only NotifyEpochChange and HasLostDatabase.
type Monitor struct {
	Config
	exchange      *health.Exchange
	prober        *health.Prober
	recentViews   views.RecentViews
	epochChanges  wakeup.Signal
	secondProcess atomic.Pointer[secondProcess]
	// disk is refreshed in the background, because a hung file system must not block a reader.
	disk      atomic.Pointer[health.Disk]
	host      atomic.Pointer[health.Host]
	hostMeter *health.HostMeter

	// mutex is held from the collection of facts to their evaluation, so that tracker gets them in order.
	mutex   sync.Mutex
	tracker *health.Tracker
}

// secondProcess is another process with this node's key.
type secondProcess struct {
	ip string
	// expiresAt is a monotonic time.
	expiresAt time.Duration
}

// New must precede the services, whose callbacks can run as soon as they exist.
func New() *Monitor { return &Monitor{epochChanges: wakeup.NewSignal()} }

// Open registers the gossip topic of the health reports, and examines the host. The services must not run yet.
func (m *Monitor) Open(config Config) error {
	m.Config = config
	m.tracker = health.NewTracker(m.Logger)
	m.prober = health.NewProber(m.Clock, m.Gossip.CheckReachability)
	m.exchange = health.NewExchange(func(link gossip.LinkID, payload []byte) { m.Gossip.SendTopic(link, gossip.TopicHealth, payload) })
	m.Gossip.RegisterTopic(gossip.TopicHealth, m.exchange)
	m.hostMeter = health.NewHostMeter()
	return m.examineHost()
}

// GetHealth returns the conditions that hold now. A healthy node has none.
func (m *Monitor) GetHealth() api.Health {
	return api.Health{Conditions: m.evaluateHealth().conditions}
}

// checksProbeTimeout is below the default timeout of tuvara doctor. After it, as with a slow name lookup, RunChecks grades
// the previous probe.
const checksProbeTimeout = 25 * time.Second

// RunChecks has peers probe the advertised addresses, and then diagnoses the node.
func (m *Monitor) RunChecks(ctx context.Context) ([]api.Check, error) {
	current := m.evaluateHealth()
	if !current.facts.IsStandby && !m.NoInbound {
		probeContext, cancel := clock.WithTimeout(ctx, m.Clock, checksProbeTimeout)
		defer cancel()
		err := m.prober.ProbeAddresses(probeContext)
		if err != nil && (probeContext.Err() == nil || ctx.Err() != nil) {
			return nil, err
		}
		current = m.evaluateHealth()
	}
	return health.Diagnose(*current.facts, current.conditions, m.KeyFile), nil
}

// HasLostDatabase reports whether the last examination missed the database or its directory.
func (m *Monitor) HasLostDatabase() bool {
	disk := m.disk.Load()
	return disk != nil && disk.Err != nil
}

// examineHost always returns nil: a failure becomes a health condition.
func (m *Monitor) examineHost() error {
	host := m.hostMeter.MeasureHost(m.Pacer.Stats().BurnCPU)
	m.host.Store(&host)
	m.disk.Store(health.ExamineDisk(m.DataDirectory, m.Store.CheckFile))
	return nil
}

// NotifyEpochChange makes the node update its reports. It does not block.
func (m *Monitor) NotifyEpochChange() {
	m.epochChanges.Send()
}

// Run evaluates the health at each tick and change of the epochs, and probes the addresses, until ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	ticks := make(chan struct{}, 1)
	timer := m.Clock.AfterFunc(health.TickInterval, func() { ticks <- struct{}{} })
	defer timer.Stop()
	var probes sync.WaitGroup
	defer probes.Wait()
	// On a stalled disk an examination blocks, and this loop must still raise disk_stalled.
	var examinations errgroup.Group
	examinations.SetLimit(1)
	for isTick := false; ; {
		facts := m.evaluateHealth().facts
		if isTick {
			m.Members.HandleTick(facts.NeedsMemberChecks(), facts.FindCeremonyWait())
		}
		// A new directory stays undecided while no peer answers, so it must report links that carry no answer.
		if (!facts.IsStandby || facts.IsUndecided) && facts.GossipPeerCount > 0 && !m.NoInbound && m.prober.IsProbeDue() {
			probes.Go(func() { _ = m.prober.RunDueProbe(ctx) }) // Fails only when the node stops.
		}
		select {
		case <-ctx.Done():
			return examinations.Wait()
		case <-m.epochChanges:
			isTick = false
		case <-ticks:
			isTick = true
			examinations.TryGo(m.examineHost)
			timer.Reset(health.TickInterval)
		}
	}
}

// RecordSecondProcess takes the connection of another process with this node's key.
func (m *Monitor) RecordSecondProcess(probe transport.ConnInfo) {
	ip, _, _ := net.SplitHostPort(probe.Address) // A socket's address always has a port.
	m.secondProcess.Store(&secondProcess{ip: ip, expiresAt: m.Clock.Now().Monotonic + secondProcessRetention})
}
