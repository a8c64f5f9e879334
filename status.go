package tuvara

import (
	"cmp"
	"context"
	"strings"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/operator/profiles"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
)

// Subscribe returns a channel of the later state changes of the given kinds, by default all except [api.EventAddress]
// and [api.EventRound].
// The channel closes when ctx ends, when the node stops, or when 4096 events are undelivered: the caller then
// subscribes again and reads the current state. A node has at most 128 subscribers, which must not modify the events.
func (n *Node) Subscribe(ctx context.Context, kinds ...api.EventKind) (<-chan api.Event, error) {
	return n.events.Subscribe(ctx, kinds)
}

// CheckReady returns nil if peers' connections should reach this process, and [api.ErrUnavailable] with the reason if
// not. A failed epoch, an unreachable peer or catching up does not make a node unready.
func (n *Node) CheckReady() error {
	switch {
	case n.lifetime.Err() != nil:
		return errStopped
	case !n.started.Load():
		return api.Errorf(api.ErrUnavailable, "the node has not started")
	}
	if reason := health.FindUnreadyReason(collectReadinessFacts(n)); reason != "" {
		return api.Errorf(api.ErrUnavailable, "%s", reason)
	}
	return nil
}

// GetBeaconHealth returns an epoch's newest and due rounds, and also [api.ErrUnavailable] if they differ by more than one.
func (n *Node) GetBeaconHealth(epoch uint64) (api.BeaconHealth, error) {
	beacon, err := readEpoch(n, epoch, n.beacon.GetEpochStatus)
	if err == nil && beacon.NewestRound < max(beacon.DueRound, 1)-1 {
		err = api.Errorf(api.ErrUnavailable, "the newest round of epoch %d is %d, expected %d", epoch, beacon.NewestRound, beacon.DueRound)
	}
	return api.BeaconHealth{Current: beacon.NewestRound, Expected: beacon.DueRound}, err
}

// GetStatus returns the node's status.
func (n *Node) GetStatus() api.Status {
	registry := n.registry.GetSnapshot()
	traffic := n.transport.Stats()
	current := n.evaluateHealth()
	facts := current.facts
	status := api.Status{
		ID:                    n.ID(),
		ChainID:               n.config.Network.ChainID,
		Version:               Version(),
		Time:                  facts.Now.Wall.UTC(),
		Conditions:            current.conditions,
		PendingConditions:     current.pending,
		Ready:                 true,
		Addresses:             append([]string{}, facts.Reachability.Addresses...),
		RecordCount:           n.gossip.RecordCount(),
		ValidatorCount:        registry.CountValidators(),
		RegistryHeight:        registry.GetHeight(),
		RegistryHash:          registry.GetHash(),
		GossipPeerCount:       len(n.gossip.Peers()),
		MeshPeerCount:         len(n.mesh.Peers()),
		ExpectedMeshPeerCount: int(n.expectedMeshPeerCount.Load()),
		DialCount:             n.mesh.DialCount(),
		BytesSent:             traffic.BytesSent,
		BytesReceived:         traffic.BytesReceived,
		Standby:               facts.IsStandby,
		CatchingUp:            facts.IsCatchingUp,
		ClockSkewSeconds:      facts.ClockSkew.Seconds(),
	}
	if err := n.CheckReady(); err != nil {
		status.Ready = false
		status.Reason = err.Error()
	}
	if status.Standby {
		// The validator's record is the other process's.
		status.Addresses = append([]string{}, n.advertisement.Addresses...)
	} else if second := n.health.secondProcess.Load(); second != nil && facts.Now.Monotonic < second.expiresAt {
		status.SecondProcessIP = second.ip
	}
	if beacon, found := n.beacon.GetStatus(); found && beacon.NewestRound > 0 {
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
func (n *Node) findEpoch(number *uint64) *api.Epoch {
	if number == nil {
		return nil
	}
	return n.monitored.FindView(*number, n.GetEpoch)
}

// ListProfiles returns the names that [Node.GetProfile] accepts.
func (n *Node) ListProfiles() []string { return profiles.ListNames() }

// GetProfile returns one of Go's profiles of the whole process. It does not cover the burn's child processes.
// An unknown name is [api.ErrNotFound], and a recording during another one of its kind is [api.ErrConflict].
func (n *Node) GetProfile(ctx context.Context, request api.ProfileRequest) ([]byte, error) {
	return profiles.GetProfile(ctx, request)
}
