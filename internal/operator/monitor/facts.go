package monitor

import (
	"fmt"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
)

// evaluation is the node's health at one time.
type evaluation struct {
	facts               *health.Facts
	conditions, pending []api.Condition
}

func (m *Monitor) evaluateHealth() evaluation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	facts := &health.Facts{ReadinessFacts: m.collectReadinessFacts(), Now: m.Clock.Now(), Network: m.Network, NoInbound: m.NoInbound}
	facts.Host, facts.MeshPeerCount = *m.host.Load(), m.CountExpectedPeers()
	collector := factCollector{Monitor: m, facts: facts}
	collector.addEpochs()
	collector.addRegistration()
	collector.addSigners()
	collector.addLoad()
	collector.addConnectivity()
	collector.addDisagreements()
	facts.Beacons = m.Beacon.ListStatuses()
	facts.MissingHandovers = m.Attestations.ListMissingHandovers()
	m.Members.PublishReport(collector.views, facts.Plan)
	conditions, pending := m.tracker.EvaluateFacts(facts)
	return evaluation{facts, conditions, pending}
}

func (m *Monitor) collectReadinessFacts() health.ReadinessFacts {
	// The epochs learn of a change after gossip, and sign nothing until then.
	isStandby := m.Gossip.Standby() || m.Epochs.GetSnapshot().IsStandby
	return health.ReadinessFacts{
		ID: m.Self.ID, IsStandby: isStandby, IsUndecided: m.Gossip.IsUndecided(), IsAdmitted: m.Registry.IsAdmitted(m.Self.ID),
		RunningCommitTime: m.Store.Stats().RunningCommitTime, Disk: *m.disk.Load(),
	}
}

// factCollector fills facts from the node's services. No step waits for a commit.
type factCollector struct {
	*Monitor
	facts *health.Facts
	// views are the active epoch and the announced ones that start first, in ascending order.
	views []api.Epoch
}

func (c *factCollector) addEpochs() {
	c.facts.IsCatchingUp = c.Epochs.CatchingUp()
	c.facts.Plan = c.Epochs.GetSnapshot().ComputePlan(c.facts.Now.Wall)
	for _, planned := range c.facts.Plan.Epochs {
		if !planned.HasMesh || len(c.views) == health.MaxReportedEpochs {
			continue
		}
		view := c.findEpoch(&planned.Number)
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
	own, registry := c.Self, c.Registry.GetSnapshot()
	c.facts.ValidatorCount = registry.CountValidators()
	if registered, found := registry.FindValidator(own.ID); found && registered.EncryptionKey != own.EncryptionKey {
		c.facts.WrongKeySource = "the registry"
		return
	}
	for _, view := range c.views {
		if view.ShareIndex == 0 {
			continue
		}
		announcement, err := c.Epochs.GetAnnouncement(view.Epoch)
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
	announcement, err := c.Epochs.GetAnnouncement(view.Epoch)
	if err != nil {
		return
	}
	c.facts.ActiveCommittee = committee.FromAnnouncement(announcement)
	c.facts.Signers = c.facts.ActiveCommittee.SelectMembers(func(member int) bool {
		if view.Members[member-1].ID == c.Self.ID {
			return view.State == api.StateSucceeded
		}
		return c.Members.CanSign(view, view.Members[member-1])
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
	load.Duration = c.Pacer.ProjectMinimumDuration(load.DealingCount, c.facts.Host.Cores)
	for _, view := range c.views {
		if !load.IsPending {
			load = c.projectLoad(&view)
		}
	}
	c.facts.Load = load
}

func (c *factCollector) addConnectivity() {
	triggers, peers := health.ProbeTriggers{TimeoutCount: c.Transport.Stats().TimeoutCount}, map[chain.ValidatorID]bool{}
	for _, link := range c.Gossip.Peers() {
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
	ownRecord, _ := c.Gossip.Record(c.Self.ID)
	c.facts.Reachability = c.prober.UpdateInputs(ownRecord.Addresses, triggers)
	c.facts.AutoAddress, _ = c.Gossip.GetAutoStatus()
	c.facts.GossipPeerCount = len(peers)
	c.facts.ForeignChainPeerCount = c.Transport.CountForeignChainPeers()
	c.facts.ClockSkew = c.Transport.ClockSkew()
}

func (c *factCollector) addDisagreements() {
	c.exchange.PublishReport(c.facts.Network.BeaconPeriod, c.views, c.facts.Plan)
	active, _ := c.facts.Plan.FindActive()
	c.facts.Disagreements = c.exchange.CompareReports(active.Start, func(number uint64) bool {
		_, isPlanned := c.facts.Plan.FindEpoch(number)
		return isPlanned
	})
}
