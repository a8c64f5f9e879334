package api

import (
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
)

// AnnounceReply is the reply to PUT /v1/epochs/{epoch} and PUT /v1/epochs/{epoch}/certificate.
type AnnounceReply struct {
	CeremonyID chain.Hash `json:"ceremony_id"`
}

// CancelReply is the reply to DELETE /v1/epochs/{epoch}.
type CancelReply struct {
	Cancelled bool `json:"cancelled"`
}

// ReleaseRequest is the body of PUT /v1/epochs/{epoch}/release.
type ReleaseRequest struct {
	Round uint64 `json:"round"`
}

// ReleaseReply is the reply to PUT /v1/epochs/{epoch}/release.
type ReleaseReply struct {
	// Round is the node's release mark: see Epoch.ReleasedRound.
	Round uint64 `json:"round"`
}

// EpochsReply is the reply to GET /v1/epochs.
type EpochsReply struct {
	Epochs []EpochSummary `json:"epochs"`
}

// EvidenceReply is the reply to GET /v1/epochs/{epoch}/evidence.
type EvidenceReply struct {
	Evidence []Evidence `json:"evidence"`
}

// TranscriptReply is the reply to GET /v1/epochs/{epoch}/transcript.
type TranscriptReply struct {
	Messages []SignedMessage `json:"messages"`
}

// SignRequest is the body of POST /v1/epochs/{epoch}/sign, POST /v1/node/sign and PUT /v1/epochs/{epoch}/messages/{index}.
type SignRequest struct {
	Message HexBytes `json:"message"`
}

// StatementReply is the reply to POST /v1/node/sign.
type StatementReply struct {
	ID        chain.ValidatorID `json:"id"`
	Signature chain.Signature   `json:"signature"`
}

// SignReply is the reply to POST /v1/epochs/{epoch}/sign.
type SignReply struct {
	// ShareIndex and Signature are those of the member's first share.
	ShareIndex int              `json:"share_index"`
	Signature  beacon.Signature `json:"signature"`
	// Partials has one entry for each of the member's shares, in ascending order.
	Partials []Partial `json:"partials,omitempty"`
}

// ListPartials returns at least one partial signature, also for the reply of a release that has no "partials".
func (r SignReply) ListPartials() []beacon.Partial {
	if len(r.Partials) == 0 {
		return []beacon.Partial{{ShareIndex: r.ShareIndex, Signature: r.Signature}}
	}
	partials := make([]beacon.Partial, len(r.Partials))
	for index, partial := range r.Partials {
		partials[index] = beacon.Partial(partial)
	}
	return partials
}

// Partial is the signature of one share. It converts to [beacon.Partial].
type Partial struct {
	ShareIndex int              `json:"share_index"`
	Signature  beacon.Signature `json:"signature"`
}

// ValidatorsReply is the reply to PUT and PATCH /v1/validators.
type ValidatorsReply struct {
	Height uint64 `json:"height"`
}

// AddressesRequest is the body of PUT /v1/node/addresses.
type AddressesRequest struct {
	Addresses []string `json:"addresses"`
}

// AddressesReply is the reply to GET /v1/addresses.
type AddressesReply struct {
	Records []AddressRecord `json:"records"`
}

// PeersReply is the reply to GET /v1/peers.
type PeersReply struct {
	Peers []Peer `json:"peers"`
}

// ChecksReply is the reply to GET /v1/node/checks.
type ChecksReply struct {
	Checks []Check `json:"checks"`
}

// HealthReply is the reply to GET /livez and GET /readyz with status 200.
type HealthReply struct {
	OK bool `json:"ok"`
}
