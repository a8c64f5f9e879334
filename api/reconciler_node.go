package api

import (
	"context"
	"errors"

	"github.com/tuvara-chain/tuvara/chain"
)

// epochWriter holds the calls that have the same signature on Client and on tuvara.Node.
type epochWriter interface {
	AnnounceEpoch(ctx context.Context, announcement *chain.Announcement) (chain.Hash, error)
	CancelEpoch(ctx context.Context, epoch uint64) error
	PutCertificate(ctx context.Context, certificate *chain.Certificate) error
	ReleaseCeremonyRound(ctx context.Context, epoch, round uint64, ceremonyID chain.Hash) (uint64, error)
}

// EmbeddedNode is the part of *tuvara.Node that a Reconciler calls. If the node also has that type's PatchValidators, the
// Reconciler calls it in place of PutValidators where it can. Only a chain with messages needs ReleaseMessage.
type EmbeddedNode interface {
	epochWriter
	GetStatus() Status
	ListEpochs(limit int) ([]EpochSummary, error)
	PutValidators(registry chain.Registry) error
}

// reconciledNode is the part of Client that a Reconciler calls.
type reconciledNode interface {
	epochWriter
	GetStatus(ctx context.Context) (Status, error)
	ListEpochs(ctx context.Context, limit int) ([]EpochSummary, error)
	PutValidators(ctx context.Context, registry chain.Registry) error
	PatchValidators(ctx context.Context, change chain.RegistryChange) error
	messageReleaser
}

type messageReleaser interface {
	ReleaseMessage(ctx context.Context, epoch, index uint64, message []byte) error
}

// embeddedAdapter gives an EmbeddedNode the signatures of Client.
type embeddedAdapter struct{ EmbeddedNode }

func (a embeddedAdapter) GetStatus(context.Context) (Status, error) {
	return a.EmbeddedNode.GetStatus(), nil
}

func (a embeddedAdapter) ListEpochs(_ context.Context, limit int) ([]EpochSummary, error) {
	return a.EmbeddedNode.ListEpochs(limit)
}

func (a embeddedAdapter) PutValidators(_ context.Context, registry chain.Registry) error {
	return a.EmbeddedNode.PutValidators(registry)
}

func (a embeddedAdapter) PatchValidators(_ context.Context, change chain.RegistryChange) error {
	if node, canPatch := a.EmbeddedNode.(interface {
		PatchValidators(chain.RegistryChange) error
	}); canPatch {
		return node.PatchValidators(change)
	}
	return errors.ErrUnsupported
}

func (a embeddedAdapter) ReleaseMessage(ctx context.Context, epoch, index uint64, message []byte) error {
	if node, canRelease := a.EmbeddedNode.(messageReleaser); canRelease {
		return node.ReleaseMessage(ctx, epoch, index, message)
	}
	return errors.ErrUnsupported
}
