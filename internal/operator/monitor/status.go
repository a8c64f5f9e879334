package monitor

import (
	"cmp"
	"strings"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/operator/metrics"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
)

// CheckReady returns nil if peers' connections should reach this process, and [api.ErrUnavailable] with the reason if not.
func (m *Monitor) CheckReady() error {
	if err := m.Supervisor.CheckRunning(); err != nil {
		return err
	}
	if reason := health.FindUnreadyReason(m.collectReadinessFacts()); reason != "" {
		return api.Errorf(api.ErrUnavailable, "%s", reason)
	}
	return nil
}

// GetStatus returns the node's status.
func (m *Monitor) GetStatus() api.Status {
	registry := m.Registry.GetSnapshot()
	traffic := m.Transport.Stats()
	current := m.evaluateHealth()
	facts := current.facts
	status := api.Status{
		ID:                    m.Self.ID,
		ChainID:               m.Network.ChainID,
		Version:               m.Version,
		Time:                  facts.Now.Wall.UTC(),
		Conditions:            current.conditions,
		PendingConditions:     current.pending,
		Ready:                 true,
		Addresses:             append([]string{}, facts.Reachability.Addresses...),
		RecordCount:           m.Gossip.RecordCount(),
		ValidatorCount:        registry.CountValidators(),
		RegistryHeight:        registry.GetHeight(),
		RegistryHash:          registry.GetHash(),
		GossipPeerCount:       len(m.Gossip.Peers()),
		MeshPeerCount:         len(m.Mesh.Peers()),
		ExpectedMeshPeerCount: m.CountExpectedPeers(),
		DialCount:             m.Mesh.DialCount(),
		BytesSent:             traffic.BytesSent,
		BytesReceived:         traffic.BytesReceived,
		Standby:               facts.IsStandby,
		CatchingUp:            facts.IsCatchingUp,
		ClockSkewSeconds:      facts.ClockSkew.Seconds(),
	}
	if err := m.CheckReady(); err != nil {
		status.Ready = false
		status.Reason = err.Error()
	}
	if status.Standby {
		// The validator's record is the other process's.
		status.Addresses = append([]string{}, m.ConfiguredAddresses...)
	} else if second := m.secondProcess.Load(); second != nil && facts.Now.Monotonic < second.expiresAt {
		status.SecondProcessIP = second.ip
	}
	if beacon, found := m.Beacon.GetStatus(); found && beacon.NewestRound > 0 {
		status.LatestRound = &api.RoundSummary{Round: beacon.NewestRound, Time: beacon.NewestDueAt.UTC()}
	}
	setEpochNumbers(&status, facts.Plan)
	status.OnTime = status.Ready && len(status.Conditions) == 0
	status.Summary = summarizeStatus(status, facts)
	if status.SecondProcessIP != "" {
		status.Summary += "; this process is active, and a second one with the same identity runs at " + status.SecondProcessIP
	}
	return status
}

func setEpochNumbers(status *api.Status, plan handover.Plan) {
	if active, found := plan.FindActive(); found {
		status.ActiveEpoch = &active.Number
	}
	status.AnnouncedEpochs = []uint64{}
	for index, announced := range plan.ListAnnounced() {
		status.AnnouncedEpochs = append(status.AnnouncedEpochs, announced.Number)
		if index == 0 || !status.Time.Before(announced.CeremonyStart) {
			status.NextEpoch = &announced.Number
		}
	}
}

// summarizeStatus lists the node's problems or, if it has none, the progress of its next and active epochs.
func summarizeStatus(status api.Status, facts *health.Facts) string {
	if problems := cmp.Or(joinMessages(status.Conditions), status.Reason, joinMessages(status.PendingConditions)); problems != "" {
		return problems
	}
	var sentences []string
	addProgress := func(epoch api.Epoch) {
		_, sentence := epoch.AssessProgress(status.Time)
		sentences = append(sentences, sentence)
	}
	for _, epoch := range facts.Announced {
		if epoch.Epoch == *status.NextEpoch {
			addProgress(epoch)
		}
	}
	if facts.Active != nil {
		addProgress(*facts.Active)
	}
	return cmp.Or(strings.Join(sentences, "; "), "no epoch is announced")
}

func joinMessages(conditions []api.Condition) string {
	messages := make([]string, len(conditions))
	for index, condition := range conditions {
		messages[index] = condition.Message
	}
	return strings.Join(messages, "; ")
}

// findEpoch returns nil if number is nil or unknown.
func (m *Monitor) findEpoch(number *uint64) *api.Epoch {
	if number == nil {
		return nil
	}
	return m.recentViews.FindView(*number, m.GetEpoch)
}

// CollectMetrics returns the values of one scrape.
func (m *Monitor) CollectMetrics() metrics.Snapshot {
	status := m.GetStatus()
	snapshot := metrics.Snapshot{
		Status:         status,
		ActiveEpoch:    m.findEpoch(status.ActiveEpoch),
		NextEpoch:      m.findEpoch(status.NextEpoch),
		Store:          m.Store.Stats(),
		Pacer:          m.Pacer.Stats(),
		Transport:      m.Transport.Stats(),
		Traffic:        m.Transport.GetTraffic(),
		WorkerCount:    m.Pacer.Workers(),
		DiskFreeBytes:  m.disk.Load().FreeBytes,
		BeaconCounters: m.Beacon.GetCounters(),
	}
	if beacon, found := m.Beacon.GetStatus(); found {
		snapshot.Beacon = &beacon
	}
	return snapshot
}
