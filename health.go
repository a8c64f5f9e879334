package tuvara

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// secondProcessRetention exceeds the time between two probes of a process in standby.
const secondProcessRetention = 30 * time.Second

// healthMonitor holds the state behind the health conditions.
type healthMonitor struct {
	exchange      *health.Exchange
	prober        *health.Prober
	members       *health.MemberMonitor
	epochChanges  chan struct{}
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

// evaluation is the node's health at one time.
type evaluation struct {
	facts               *health.Facts
	conditions, pending []api.Condition
}

// GetHealth returns the conditions that hold now. A healthy node has none.
func (n *Node) GetHealth() api.Health {
	return api.Health{Conditions: n.evaluateHealth().conditions}
}

// checksProbeTimeout is below the default timeout of tuvara doctor. After it, as with a slow name lookup, RunChecks grades
// the previous probe.
const checksProbeTimeout = 25 * time.Second

// RunChecks diagnoses the node's readiness, key file, disk space, clock, reachability and CPU capacity, and adds one
// check per other health condition. It asks a few peers to probe the advertised addresses, which can take several seconds.
func (n *Node) RunChecks(ctx context.Context) ([]api.Check, error) {
	return callService(ctx, n, func(ctx context.Context) ([]api.Check, error) {
		current := n.evaluateHealth()
		if !current.facts.IsStandby && !n.config.NoInbound {
			probeContext, cancel := clock.WithTimeout(ctx, n.clock, checksProbeTimeout)
			defer cancel()
			err := n.health.prober.ProbeAddresses(probeContext)
			if err != nil && (probeContext.Err() == nil || ctx.Err() != nil) {
				return nil, err
			}
			current = n.evaluateHealth()
		}
		return health.Diagnose(*current.facts, current.conditions, n.config.KeyFile), nil
	})
}

func (n *Node) openHealth() error {
	n.health.tracker = health.NewTracker(n.config.Logger)
	n.health.prober = health.NewProber(n.clock, n.gossip.CheckReachability)
	n.health.exchange = health.NewExchange(func(link gossip.LinkID, payload []byte) { n.gossip.SendTopic(link, gossip.TopicHealth, payload) })
	n.gossip.RegisterTopic(gossip.TopicHealth, n.health.exchange)
	n.health.members = health.NewMemberMonitor(func(peer chain.ValidatorID, payload []byte) {
		n.mesh.Send(peer, transport.PriorityDeferrable, payload)
	})
	n.health.epochChanges = make(chan struct{}, 1)
	n.services = append(n.services, n.monitorHealth)
	n.health.hostMeter = health.NewHostMeter()
	return n.examineHost()
}

// examineHost always returns nil: a failure becomes a health condition.
func (n *Node) examineHost() error {
	host := n.health.hostMeter.MeasureHost(n.pacer.Stats().BurnCPU)
	n.health.host.Store(&host)
	n.health.disk.Store(health.ExamineDisk(n.config.DataDirectory, n.store.CheckFile))
	return nil
}

// notifyEpochChange makes the node update its reports. It does not block.
func (m *healthMonitor) notifyEpochChange() {
	select {
	case m.epochChanges <- struct{}{}:
	default:
	}
}

func (n *Node) monitorHealth(ctx context.Context) error {
	ticks := make(chan struct{}, 1)
	timer := n.clock.AfterFunc(health.TickInterval, func() { ticks <- struct{}{} })
	defer timer.Stop()
	var probes sync.WaitGroup
	defer probes.Wait()
	// On a stalled disk an examination blocks, and this loop must still raise disk_stalled.
	var examinations errgroup.Group
	examinations.SetLimit(1)
	for isTick := false; ; {
		facts := n.evaluateHealth().facts
		if isTick {
			n.health.members.HandleTick(facts.NeedsMemberChecks(), facts.FindCeremonyWait())
		}
		// A new directory stays undecided while no peer answers, so it must report links that carry no answer.
		if (!facts.IsStandby || facts.IsUndecided) && facts.GossipPeerCount > 0 && !n.config.NoInbound && n.health.prober.IsProbeDue() {
			probes.Go(func() { _ = n.health.prober.RunDueProbe(ctx) }) // Fails only when the node stops.
		}
		select {
		case <-ctx.Done():
			return examinations.Wait()
		case <-n.health.epochChanges:
			isTick = false
		case <-ticks:
			isTick = true
			examinations.TryGo(n.examineHost)
			timer.Reset(health.TickInterval)
		}
	}
}

func (n *Node) recordSecondProcess(probe transport.ConnInfo) {
	ip, _, _ := net.SplitHostPort(probe.Address) // A socket's address always has a port.
	n.health.secondProcess.Store(&secondProcess{ip: ip, expiresAt: n.clock.Now().Monotonic + secondProcessRetention})
}

// addMemberProblems corrects which members of view are connected, and sets their problems until the ceremony's result.
func (n *Node) addMemberProblems(view *api.Epoch, announcement *chain.Announcement) {
	if view.ShareIndex == 0 {
		return
	}
	isResponsive := make(map[chain.ValidatorID]bool, len(view.Members))
	for _, connection := range n.mesh.Peers() {
		isResponsive[connection.Peer] = !connection.IsSilent
	}
	// A pruned ceremony follows no connection, but a cancellation can make its epoch active again.
	hasPrunedSuccess := view.Pruned && (view.State == api.StateSucceeded || view.State == api.StateCertified)
	for index := range view.Members {
		member := &view.Members[index]
		var problem api.MemberProblem
		switch {
		case member.ID != n.ID():
			member.Connected = (member.Connected || hasPrunedSuccess) && isResponsive[member.ID]
			problem = n.health.members.FindProblem(view, *member)
		case announcement.Members[index] != n.key.Validator():
			problem = api.ProblemEncryptionKeyMismatch
		case member.Problem == api.ProblemNotVoting:
			problem = member.Problem
		case n.projectLoad(view).IsExcessive():
			problem = api.ProblemCPUInsufficient
		}
		member.Connected = problem != api.ProblemUnreachable
		if !view.IsTakingPart() {
			problem = ""
		}
		member.Problem = problem
	}
}

func (n *Node) projectLoad(view *api.Epoch) health.Load {
	dealingCount := view.CountDealers()
	return health.Load{
		DealingCount: dealingCount, Duration: n.pacer.ProjectMinimumDuration(dealingCount, n.health.host.Load().Cores),
		Timeout: view.CeremonyDeadline.Sub(view.CeremonyStart), IsPending: view.ShareIndex > 0 && view.State == api.StateRunning,
	}
}

func (n *Node) evaluateHealth() evaluation {
	n.health.mutex.Lock()
	defer n.health.mutex.Unlock()
	facts := &health.Facts{ReadinessFacts: collectReadinessFacts(n), Now: n.clock.Now(), Network: n.config.Network, NoInbound: n.config.NoInbound}
	facts.Host, facts.MeshPeerCount = *n.health.host.Load(), int(n.expectedMeshPeerCount.Load())
	collector := factCollector{node: n, facts: facts}
	collector.addEpochs()
	collector.addRegistration()
	collector.addSigners()
	collector.addLoad()
	collector.addConnectivity()
	collector.addDisagreements()
	facts.Beacons = n.beacon.ListStatuses()
	facts.MissingHandovers = n.attestations.ListMissingHandovers()
	n.health.members.PublishReport(collector.views, facts.Plan)
	conditions, pending := n.health.tracker.EvaluateFacts(facts)
	return evaluation{facts, conditions, pending}
}

func collectReadinessFacts(n *Node) health.ReadinessFacts {
	// The epochs learn of a change after gossip, and sign nothing until then.
	isStandby := n.gossip.Standby() || n.epochs.GetSnapshot().IsStandby
	return health.ReadinessFacts{
		ID: n.ID(), IsStandby: isStandby, IsUndecided: n.gossip.IsUndecided(), IsAdmitted: n.registry.IsAdmitted(n.ID()),
		RunningCommitTime: n.store.Stats().RunningCommitTime, Disk: *n.health.disk.Load(),
	}
}

// factCollector fills facts from the node's services. No step waits for a commit.
type factCollector struct {
	node  *Node
	facts *health.Facts
	// views are the active epoch and the announced ones that start first, in ascending order.
	views []api.Epoch
}

func (c *factCollector) addEpochs() {
	c.facts.IsCatchingUp = c.node.epochs.CatchingUp()
	c.facts.Plan = c.node.epochs.GetSnapshot().ComputePlan(c.facts.Now.Wall)
	for _, planned := range c.facts.Plan.Epochs {
		if !planned.HasMesh || len(c.views) == health.MaxReportedEpochs {
			continue
		}
		view := c.node.findEpoch(&planned.Number)
		if view == nil {
			continue
		}
		c.views = append(c.views, *view)
		if planned.IsActive {
			c.facts.Active = view
		} else {
			c.facts.Announced = append(c.facts.Announced, *view)
		}
	}
}

func (c *factCollector) addRegistration() {
	own, registry := c.node.key.Validator(), c.node.registry.GetSnapshot()
	c.facts.ValidatorCount = registry.CountValidators()
	if registered, found := registry.FindValidator(own.ID); found && registered.EncryptionKey != own.EncryptionKey {
		c.facts.WrongKeySource = "the registry"
		return
	}
	for _, view := range c.views {
		if view.ShareIndex == 0 {
			continue
		}
		announcement, err := c.node.epochs.GetAnnouncement(view.Epoch)
		if err == nil && announcement.Members[view.FindPosition()-1].EncryptionKey != own.EncryptionKey {
			c.facts.WrongKeySource = fmt.Sprintf("the announcement of epoch %d", view.Epoch)
		}
	}
}

func (c *factCollector) addSigners() {
	view := c.facts.Active
	if view == nil || view.ShareIndex == 0 {
		return
	}
	announcement, err := c.node.epochs.GetAnnouncement(view.Epoch)
	if err != nil {
		return
	}
	c.facts.ActiveCommittee = committee.FromAnnouncement(announcement)
	c.facts.Signers = c.facts.ActiveCommittee.SelectMembers(func(member int) bool {
		if view.Members[member-1].ID == c.node.ID() {
			return view.State == api.StateSucceeded
		}
		return c.node.health.members.CanSign(view, view.Members[member-1])
	})
}

// addLoad takes this member's next ceremony, else the last announced one, else the network's defaults.
func (c *factCollector) addLoad() {
	load := health.Load{DealingCount: min(c.facts.ValidatorCount, chain.DefaultCommitteeSize), Timeout: chain.DefaultCeremonyTimeout}
	if schedule := c.facts.Network.Schedule; schedule != nil {
		load = health.Load{DealingCount: schedule.CommitteeSize, Timeout: schedule.CeremonyTimeout}
		if schedule.Dealers == chain.DealersThreshold {
			load.DealingCount -= 2 * ((schedule.CommitteeSize - 1) / 3)
		}
	}
	load.Duration = c.node.pacer.ProjectMinimumDuration(load.DealingCount, c.facts.Host.Cores)
	for _, view := range c.views {
		if !load.IsPending {
			load = c.node.projectLoad(&view)
		}
	}
	c.facts.Load = load
}

func (c *factCollector) addConnectivity() {
	triggers, peers := health.ProbeTriggers{TimeoutCount: c.node.transport.Stats().TimeoutCount}, map[chain.ValidatorID]bool{}
	for _, link := range c.node.gossip.Peers() {
		if !peers[link.Peer] && c.facts.Now.Wall.Sub(link.ConnectedAt).Abs() < health.NewLinkAge {
			triggers.NewPeerCount++
		}
		peers[link.Peer] = true
		triggers.HasInboundLink = triggers.HasInboundLink || !link.Outbound
	}
	for _, view := range c.facts.Announced {
		if view.ShareIndex > 0 {
			triggers.NextCeremonyStart = view.CeremonyStart
		}
	}
	ownRecord, _ := c.node.gossip.Record(c.node.ID())
	c.facts.Reachability = c.node.health.prober.UpdateInputs(ownRecord.Addresses, triggers)
	c.facts.AutoAddress, _ = c.node.gossip.GetAutoStatus()
	c.facts.GossipPeerCount = len(peers)
	c.facts.ForeignChainPeerCount = c.node.transport.CountForeignChainPeers()
	c.facts.ClockSkew = c.node.transport.ClockSkew()
}

func (c *factCollector) addDisagreements() {
	c.node.health.exchange.PublishReport(c.facts.Network.BeaconPeriod, c.views, c.facts.Plan)
	active, _ := c.facts.Plan.FindActive()
	c.facts.Disagreements = c.node.health.exchange.CompareReports(active.Start, func(number uint64) bool {
		_, isPlanned := c.facts.Plan.FindEpoch(number)
		return isPlanned
	})
}
