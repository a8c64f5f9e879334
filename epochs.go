package tuvara

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/views"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/service/supervisor"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// AnnounceEpoch stores a finalized announcement durably and returns its ceremony ID. It is idempotent, and does not undo
// a cancellation. Different content for a known epoch is [api.ErrConflict], and so is any call on a network with a schedule.
func (n *Node) AnnounceEpoch(ctx context.Context, announcement *chain.Announcement) (chain.Hash, error) {
	if announcement == nil {
		return chain.Hash{}, api.Errorf(api.ErrInvalid, "announcement is nil")
	}
	return supervisor.Call(ctx, n.supervisor, func(context.Context) (chain.Hash, error) { return n.epochs.Announce(announcement) })
}

// CancelEpoch cancels a stored announcement durably. The epoch signs nothing more, and if it was active, its predecessor
// resumes. It is idempotent. An unknown epoch is [api.ErrNotFound], and any call on a network with a schedule is
// [api.ErrConflict].
func (n *Node) CancelEpoch(ctx context.Context, epoch uint64) error {
	return n.callWrite(func() error { return n.epochs.Cancel(ctx, epoch) })
}

// PutCertificate durably stores a certificate that the chain has included, and so adopts its epoch. It is idempotent. An unknown epoch is
// [api.ErrNotFound], and a certificate that does not verify against the stored announcement is [api.ErrInvalid].
func (n *Node) PutCertificate(ctx context.Context, certificate *chain.Certificate) error {
	if certificate == nil {
		return api.Errorf(api.ErrInvalid, "certificate is nil")
	}
	return n.callWrite(func() error { return n.epochs.PutCertificate(ctx, views.CopyCertificate(certificate)) })
}

// callWrite runs a write that detects the stop itself, and then reports whether it was stored.
func (n *Node) callWrite(write func() error) error {
	return n.supervisor.Execute(context.Background(), func(context.Context) error { return write() })
}

// GetEpoch returns the node's view of an epoch, or [api.ErrNotFound].
func (n *Node) GetEpoch(epoch uint64) (api.Epoch, error) { return n.monitor.GetEpoch(epoch) }

// ListEpochs returns up to limit epochs in descending order of epoch_start, then of number. The limit is from 1 to 1000.
func (n *Node) ListEpochs(limit int) ([]api.EpochSummary, error) {
	if limit < 1 || limit > api.MaxListedEpochs {
		return nil, api.Errorf(api.ErrInvalid, "limit is %d, expected 1 to %d", limit, api.MaxListedEpochs)
	}
	records, err := supervisor.Read(n.supervisor, n.epochs.ListRecords, limit)
	if err != nil {
		return nil, err
	}
	return n.summaries.ListSummaries(records, n.clock.Now().Wall, n.GetEpoch)
}

// GetAnnouncement returns the stored announcement of an epoch, with its defaults filled in.
func (n *Node) GetAnnouncement(epoch uint64) (*chain.Announcement, error) {
	announcement, err := supervisor.Read(n.supervisor, n.epochs.GetAnnouncement, epoch)
	if err != nil {
		return nil, err
	}
	return announcement.Normalize()
}

// GetCertificate returns an epoch's success or failure certificate, or [api.ErrNotFound] while the node has none.
func (n *Node) GetCertificate(epoch uint64) (*chain.Certificate, error) {
	stored, err := supervisor.Read(n.supervisor, n.epochs.GetCertificate, epoch)
	if err != nil {
		return nil, err
	}
	return views.CopyCertificate(stored), nil
}

// GetEvidence returns the proofs of misbehaviour that the node holds for an epoch. It waits like [Node.GetTranscript].
func (n *Node) GetEvidence(epoch uint64) ([]api.Evidence, error) {
	return supervisor.Call(context.Background(), n.supervisor, func(ctx context.Context) ([]api.Evidence, error) {
		return n.epochs.ListEvidence(ctx, epoch)
	})
}

// GetTranscript returns every signed message that the node holds for an epoch, or [api.ErrPruned].
// It waits until the node's own messages are synced.
func (n *Node) GetTranscript(epoch uint64) ([]api.SignedMessage, error) {
	return supervisor.Call(context.Background(), n.supervisor, func(ctx context.Context) ([]api.SignedMessage, error) {
		return n.epochs.ListTranscript(ctx, epoch)
	})
}

// Sign is [Node.SignShares] for the node's first share.
func (n *Node) Sign(epoch uint64, message []byte) (beacon.Partial, error) {
	partials, err := n.SignShares(epoch, message)
	if err != nil {
		return beacon.Partial{}, err
	}
	return partials[0], nil
}

// SignShares returns the partial signature of each of the node's shares on [beacon.UserMessage] of message, in ascending order.
// It is [api.ErrConflict] in standby, for a cancelled epoch, and unless the epoch's state is [api.StateSucceeded]. A call for
// an ended epoch whose share this member lacks makes it obtain that share.
func (n *Node) SignShares(epoch uint64, message []byte) ([]beacon.Partial, error) {
	key, err := supervisor.Read(n.supervisor, n.epochs.RequestSigningKey, epoch)
	// The status shows standby before gossip has reported it to the epochs.
	if err == nil && n.gossip.Standby() {
		err = epochs.ErrStandby
	}
	if err != nil {
		return nil, err
	}
	return beacon.SignShares(key.ShareIndex, key.Shares, beacon.UserMessage(message)).ListPartials(), nil
}

func (n *Node) openEpochs() (err error) {
	n.epochs, err = epochs.Open(epochs.Config{
		Self: n.ID(),
		Ceremonies: ceremonyrunner.Config{
			Network: n.config.Network, Key: n.key, Clock: n.clock, Pacer: n.pacer, Logger: n.config.Logger,
			Send: func(peer chain.ValidatorID, priority transport.Priority, payload []byte, rest ...[]byte) bool {
				return n.mesh.Send(peer, priority, n.gossip.AttachEarliestRecord(peer, payload), rest...)
			},
			GetTenure: func(announcedAt time.Time) standby.Tenure { return n.gossip.GetTenure(announcedAt) },

			Charge: n.transport.Charge, IsBacklogged: n.transport.IsBacklogged, GetClockOffset: n.transport.GetConfirmedClockOffset,
			GetRoundTrip: n.transport.GetRoundTrip,
		},
		Store:              n.store,
		RetainEpochs:       n.config.RetainEpochs,
		ListClockOffsets:   n.transport.ListClockOffsets,
		CountValidators:    func() int { return len(n.registry.Admitted()) },
		RedialPeers:        func(peers []chain.ValidatorID) { n.mesh.RedialPeers(peers) },
		RequestConnections: func(peers []chain.ValidatorID) { n.mesh.RequestConnections(peers) },
		DeleteRounds:       func(epoch uint64) error { return n.beacon.DeleteRounds(epoch) },
		SyncRounds:         func(ctx context.Context) error { return n.beacon.SyncRounds(ctx) },
		HasOverdueRound:    func(epoch uint64) bool { return n.beacon.HasOverdueRound(epoch) },
		OnMembers:          n.handleMemberChange,
		OnPlanChange: func() {
			n.gossip.NotifyEpochChange()
			n.beacon.NotifyEpochChange()
			n.attestations.NotifyEpochChange()
			n.monitor.NotifyEpochChange()
		},
		OnEpochChange: n.publisher.PublishEpoch,
	})
	if err == nil {
		n.epochs.WatchFailure(n.supervisor.Fail)
		n.supervisor.AddServices(n.epochs.Run)
		n.supervisor.AddClosers(func() error {
			n.epochs.Close()
			return nil
		})
	}
	return err
}

// admitMembers lets members connect that have left the registry.
func (n *Node) admitMembers(members epochs.MemberSets) {
	n.registry.SetRetainedMembers(members.Retained, members.ShareSources)
	n.registry.SetMembers(members.Current)
}

func (n *Node) handleMemberChange(members epochs.MemberSets) {
	n.admitMembers(members)
	n.mesh.SetFormerPeers(members.Former)
	n.mesh.SetPeers(members.MeshPeers)
	n.expectedMeshPeerCount.Store(int64(len(members.MeshPeers)))
}
