package tuvara

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

// Subscribe returns a channel of the later state changes of the given kinds, by default all except [api.EventAddress]
// and [api.EventRound].
// The channel closes when ctx ends, when the node stops, or when 4096 events are undelivered: the caller then
// subscribes again and reads the current state. A node has at most 128 subscribers, which must not modify the events.
func (n *Node) Subscribe(ctx context.Context, kinds ...api.EventKind) (<-chan api.Event, error) {
	return n.events.Subscribe(ctx, kinds)
}

// CheckReady returns nil if the node can take part in a ceremony, and [api.ErrUnavailable] with the reason if not.
// A failed epoch or an unreachable peer does not make a node unready.
func (n *Node) CheckReady() error {
	switch {
	case n.lifetime.Err() != nil:
		return errStopped
	case !n.started.Load():
		return api.Errorf(api.ErrUnavailable, "the node has not started")
	case n.gossip.Standby():
		return api.Errorf(api.ErrUnavailable, "this node is in standby, because another process runs with the same identity")
	case !n.registry.IsAdmitted(n.ID()):
		return api.Errorf(api.ErrUnavailable, "validator %s is not in the registry, so peers refuse its connections", n.ID())
	case n.epochs.CatchingUp():
		return api.Errorf(api.ErrUnavailable, "this node is catching up with the other members of a ceremony")
	}
	return nil
}

// GetStatus returns the node's status.
func (n *Node) GetStatus() api.Status {
	registry, traffic := n.registry.Current(), n.transport.Stats()
	ownRecord, _ := n.gossip.Record(n.ID())
	status := api.Status{
		ID:                    n.ID(),
		ChainID:               n.config.Network.ChainID,
		Version:               Version(),
		Time:                  time.Now().UTC(),
		Ready:                 true,
		Addresses:             append([]string{}, ownRecord.Addresses...),
		RecordCount:           n.gossip.RecordCount(),
		ValidatorCount:        len(registry.Validators),
		RegistryHeight:        registry.Height,
		GossipPeerCount:       len(n.gossip.Peers()),
		MeshPeerCount:         len(n.mesh.Peers()),
		ExpectedMeshPeerCount: int(n.expectedMeshPeerCount.Load()),
		DialCount:             n.mesh.DialCount(),
		BytesSent:             traffic.BytesSent,
		BytesReceived:         traffic.BytesReceived,
		Standby:               n.gossip.Standby(),
		CatchingUp:            n.epochs.CatchingUp(),
		ClockSkewSeconds:      n.transport.ClockSkew().Seconds(),
	}
	if err := n.CheckReady(); err != nil {
		status.Ready, status.Reason = false, err.Error()
	}
	n.setEpochNumbers(&status)
	status.OnTime, status.Summary = n.summarizeStatus(status)
	return status
}

func (n *Node) setEpochNumbers(status *api.Status) {
	active, announced := n.epochs.Current()
	if active != nil {
		status.ActiveEpoch = new(active.Epoch)
	}
	status.AnnouncedEpochs = make([]uint64, len(announced))
	for index, announcement := range announced {
		status.AnnouncedEpochs[index] = announcement.Epoch
		if index == 0 || !status.Time.Before(announcement.CeremonyStart) {
			status.NextEpoch = new(announcement.Epoch)
		}
	}
}

// summarizeStatus lists the node's problems, and then the progress of its active and next epochs.
func (n *Node) summarizeStatus(status api.Status) (onTime bool, summary string) {
	var problems, progress []string
	if !status.Ready {
		problems = append(problems, status.Reason)
	} else if status.GossipPeerCount == 0 && status.ValidatorCount > 1 {
		problems = append(problems, "this node has no gossip peer: check its seeds and its firewall")
	}
	for _, number := range []*uint64{status.NextEpoch, status.ActiveEpoch} {
		if epoch := n.findEpoch(number); epoch == nil {
			continue
		} else if onTime, sentence := epoch.AssessProgress(status.Time); onTime {
			progress = append(progress, sentence)
		} else {
			problems = append(problems, sentence)
		}
	}
	return len(problems) == 0, cmp.Or(strings.Join(append(problems, progress...), "; "), "no epoch is announced")
}

// findEpoch returns nil if number is nil or unknown.
func (n *Node) findEpoch(number *uint64) *api.Epoch {
	if number != nil {
		if epoch, err := n.GetEpoch(*number); err == nil {
			return &epoch
		}
	}
	return nil
}
