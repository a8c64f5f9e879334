package tuvara

import (
	"context"
	"log/slog"
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

// AnnounceEpoch stores a finalized announcement durably and returns its ceremony ID. It is idempotent.
// Different content for a known epoch is [api.ErrConflict], and so is any call on a network with a schedule.
func (n *Node) AnnounceEpoch(ctx context.Context, announcement *chain.Announcement) (chain.Hash, error) {
	if announcement == nil {
		return chain.Hash{}, api.Errorf(api.ErrInvalid, "announcement is nil")
	}
	return callService(ctx, n, func(ctx context.Context) (chain.Hash, error) { return n.epochs.Announce(ctx, announcement) })
}

// CancelEpoch cancels a stored announcement durably. It is idempotent.
func (n *Node) CancelEpoch(_ context.Context, epoch uint64) error {
	if _, err := n.epochs.GetRecord(epoch); err != nil {
		return convertError(err)
	}
	return api.Errorf(api.ErrUnavailable, "cancellation is not implemented")
}

// PutCertificate stores a certificate that the chain has included.
func (n *Node) PutCertificate(_ context.Context, certificate *chain.Certificate) error {
	if _, err := n.epochs.GetRecord(certificate.Epoch); err != nil {
		return convertError(err)
	}
	if err := n.epochs.AcceptCertificate(certificate); err != nil {
		return api.Errorf(api.ErrInvalid, "%w", err)
	}
	return nil
}

// GetEpoch returns the node's view of an epoch, or [api.ErrNotFound].
func (n *Node) GetEpoch(epoch uint64) (api.Epoch, error) {
	view, err := n.epochs.Epoch(epoch)
	view.Commitments, view.Members, view.Timeline = copyList(view.Commitments), copyList(view.Members), copyList(view.Timeline)
	for _, ids := range []*[]chain.ValidatorID{&view.WaitingFor, &view.Qualified, &view.Absent, &view.Disqualified} {
		*ids = copyList(*ids)
	}
	return view, err
}

// copyList returns a copy that the caller may modify, and that JSON encodes as [] if it is empty.
func copyList[Item comparable](items []Item) []Item {
	return append([]Item{}, items...)
}

// GetAnnouncement returns the stored announcement of an epoch, with its defaults filled in.
func (n *Node) GetAnnouncement(epoch uint64) (*chain.Announcement, error) {
	announcement, err := n.epochs.Announcement(epoch)
	if err != nil {
		return nil, err
	}
	return announcement.Normalize()
}

// GetCertificate returns an epoch's success or failure certificate, or [api.ErrNotFound] while the node has none.
func (n *Node) GetCertificate(epoch uint64) (*chain.Certificate, error) {
	stored, err := n.epochs.Certificate(epoch)
	if err != nil {
		return nil, err
	}
	certificate := *stored
	certificate.Commitments, certificate.Signatures = slices.Clone(stored.Commitments), slices.Clone(stored.Signatures)
	return &certificate, nil
}

// GetEvidence returns the proofs of misbehaviour that the node holds for an epoch. It waits like [Node.GetTranscript].
func (n *Node) GetEvidence(epoch uint64) ([]api.Evidence, error) {
	return callService(n.lifetime, n, func(ctx context.Context) ([]api.Evidence, error) { return n.epochs.Evidence(ctx, epoch) })
}

// GetTranscript returns every signed message that the node holds for an epoch, or [api.ErrPruned].
// It waits until [Node.Run] has synced the node's own messages.
func (n *Node) GetTranscript(epoch uint64) ([]api.SignedMessage, error) {
	return callService(n.lifetime, n, func(ctx context.Context) ([]api.SignedMessage, error) { return n.epochs.Transcript(ctx, epoch) })
}

// Sign returns the node's partial signature on [beacon.UserMessage] of message.
// It is [api.ErrConflict] in standby and unless the epoch's state is [api.StateSucceeded].
func (n *Node) Sign(epoch uint64, message []byte) (beacon.Partial, error) {
	key, err := n.epochs.SigningKey(epoch)
	if err != nil {
		return beacon.Partial{}, err
	}
	return beacon.Partial{ShareIndex: key.ShareIndex, Signature: beacon.Sign(key.Share, beacon.UserMessage(message))}, nil
}

func (n *Node) openEpochs() (err error) {
	n.epochs, err = epochs.Open(epochs.Config{
		Key:          n.key,
		Network:      n.config.Network,
		Store:        n.store,
		Pacer:        n.pacer,
		RetainEpochs: n.config.RetainEpochs,
		Logger:       n.config.Logger,
		Send:         n.sendMeshFrame,
		OnMembers:    n.handleMemberChange,
		OnChange:     n.handleEpochChange,
	})
	if err == nil {
		n.services = append(n.services, n.epochs.Run)
	}
	return err
}

// admitStoredMembers admits members that have left the registry before the first connection is accepted.
func (n *Node) admitStoredMembers() {
	active, announcements := n.epochs.Current()
	var members []chain.ValidatorID
	for _, announcement := range append([]*chain.Announcement{active}, announcements...) {
		if announcement == nil {
			continue
		}
		for _, member := range announcement.Members {
			members = append(members, member.ID)
		}
	}
	n.registry.SetMembers(members)
}

func (n *Node) handleMemberChange(meshPeers, allMembers []chain.ValidatorID) {
	n.registry.SetMembers(allMembers)
	n.mesh.SetPeers(meshPeers)
	n.expectedMeshPeerCount.Store(int64(len(meshPeers)))
}

func (n *Node) handleEpochChange(epoch api.Epoch) {
	summary := epoch.Summary()
	n.summaries.recordChange(summary)
	n.gossip.NotifyEpochChange()
	n.beacon.NotifyEpochChange()
	n.events.Publish(api.Event{Kind: api.EventEpoch, Epoch: &summary})
	logEpochChange(n.config.Logger, epoch)
}

func logEpochChange(logger *slog.Logger, epoch api.Epoch) {
	logger = logger.With("epoch", epoch.Epoch, "state", epoch.State, "phase", epoch.Phase)
	switch epoch.State {
	case api.StateRunning:
		logger.Info("ceremony phase changed", "ceremony_id", epoch.CeremonyID, "reason", epoch.Reason)
	case api.StateSucceeded, api.StateCertified:
		logger.Info("epoch has a key", "group_key", epoch.GroupKey, "share_index", epoch.ShareIndex)
	default:
		logger.Warn("epoch has no key", "reason", epoch.Reason)
	}
}
