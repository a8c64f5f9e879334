package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
)

func formatEpochPath(epoch uint64, suffix string) string {
	return fmt.Sprintf("/v1/epochs/%d%s", epoch, suffix)
}

// AnnounceEpoch stores a finalized announcement and returns its ceremony ID.
// It is idempotent; different content for a known epoch is ErrConflict.
func (c *Client) AnnounceEpoch(ctx context.Context, announcement *chain.Announcement) (chain.Hash, error) {
	if announcement == nil {
		return chain.Hash{}, Errorf(ErrInvalid, "announcement is nil")
	}
	// Normalize also converts the times to UTC. RFC 3339 would drop the seconds of a zone's offset.
	normalized, err := announcement.Normalize()
	if err != nil {
		return chain.Hash{}, Errorf(ErrInvalid, "%w", err)
	}
	reply, err := sendJSON(ctx, c, http.MethodPut, formatEpochPath(normalized.Epoch, ""), normalized,
		func(reply AnnounceReply) bool { return reply.CeremonyID != chain.Hash{} })
	return reply.CeremonyID, err
}

// CancelEpoch cancels a stored announcement durably. It is idempotent.
// An unknown epoch is ErrNotFound, and any call on a network with a schedule is ErrConflict.
func (c *Client) CancelEpoch(ctx context.Context, epoch uint64) error {
	_, err := sendWrite(ctx, c, http.MethodDelete, formatEpochPath(epoch, ""), nil, func(reply CancelReply) bool { return reply.Cancelled })
	return err
}

// PutCertificate stores a certificate that the chain has included. It is idempotent.
// A certificate that does not verify against the stored announcement is ErrInvalid.
func (c *Client) PutCertificate(ctx context.Context, certificate *chain.Certificate) error {
	if certificate == nil {
		return Errorf(ErrInvalid, "certificate is nil")
	}
	_, err := sendJSON(ctx, c, http.MethodPut, formatEpochPath(certificate.Epoch, "/certificate"), certificate,
		func(reply AnnounceReply) bool { return reply.CeremonyID == certificate.CeremonyID })
	return err
}

// ReleaseRound lets the node sign the rounds of a chain-paced epoch up to round, and returns its release mark. A lower
// round changes nothing. The node keeps a release in memory only, so the caller repeats it after a restart of the node.
// Round 0 is ErrInvalid, an unknown epoch is ErrNotFound, and a cancelled or clock-paced one is ErrConflict.
func (c *Client) ReleaseRound(ctx context.Context, epoch, round uint64) (uint64, error) {
	return c.sendRelease(ctx, formatEpochPath(epoch, "/release"), round)
}

// ReleaseCeremonyRound is ReleaseRound, but ErrConflict unless the node's announcement of the epoch has ceremonyID.
func (c *Client) ReleaseCeremonyRound(ctx context.Context, epoch, round uint64, ceremonyID chain.Hash) (uint64, error) {
	return c.sendRelease(ctx, formatEpochPath(epoch, "/release?ceremony_id="+ceremonyID.String()), round)
}

func (c *Client) sendRelease(ctx context.Context, path string, round uint64) (uint64, error) {
	reply, err := sendJSON(ctx, c, http.MethodPut, path, ReleaseRequest{Round: round},
		func(reply ReleaseReply) bool { return reply.Round >= round })
	return reply.Round, err
}

// GetEpoch returns the node's view of an epoch, or ErrNotFound.
func (c *Client) GetEpoch(ctx context.Context, epoch uint64) (Epoch, error) {
	return getJSON[Epoch](ctx, c, formatEpochPath(epoch, ""))
}

// ListEpochs returns up to limit epochs, latest epoch_start first.
func (c *Client) ListEpochs(ctx context.Context, limit int) ([]EpochSummary, error) {
	if limit < 0 {
		return nil, Errorf(ErrInvalid, "limit is %d, expected 1 to %d", limit, MaxListedEpochs)
	}
	reply, err := getJSON[EpochsReply](ctx, c, fmt.Sprintf("/v1/epochs?limit=%d", limit))
	return reply.Epochs, err
}

// GetAnnouncement returns the announcement that the node stored for an epoch.
func (c *Client) GetAnnouncement(ctx context.Context, epoch uint64) (*chain.Announcement, error) {
	data, err := getJSON[json.RawMessage](ctx, c, formatEpochPath(epoch, "/announcement"))
	if err != nil {
		return nil, err
	}
	return chain.ParseAnnouncement(data)
}

// GetCertificate returns an epoch's certificate, or ErrNotFound while the node has none.
// It does not verify the certificate: see chain.VerifyCertificate.
func (c *Client) GetCertificate(ctx context.Context, epoch uint64) (*chain.Certificate, error) {
	return getJSON[*chain.Certificate](ctx, c, formatEpochPath(epoch, "/certificate"))
}

// GetEvidence returns the proofs of misbehaviour that the node holds for an epoch.
func (c *Client) GetEvidence(ctx context.Context, epoch uint64) ([]Evidence, error) {
	reply, err := getJSON[EvidenceReply](ctx, c, formatEpochPath(epoch, "/evidence"))
	return reply.Evidence, err
}

// GetTranscript returns every signed message that the node holds for an epoch, or ErrPruned.
func (c *Client) GetTranscript(ctx context.Context, epoch uint64) ([]SignedMessage, error) {
	reply, err := getJSON[TranscriptReply](ctx, c, formatEpochPath(epoch, "/transcript"))
	return reply.Messages, err
}

// Sign returns the partial signature of the node's first share on beacon.UserMessage(message).
// It is ErrConflict unless the epoch's state is StateSucceeded.
func (c *Client) Sign(ctx context.Context, epoch uint64, message []byte) (beacon.Partial, error) {
	partials, err := c.SignShares(ctx, epoch, message)
	if err != nil {
		return beacon.Partial{}, err
	}
	return partials[0], nil
}

// SignShares is [Client.Sign] for each of the node's shares, in ascending order.
func (c *Client) SignShares(ctx context.Context, epoch uint64, message []byte) ([]beacon.Partial, error) {
	reply, err := sendJSON(ctx, c, http.MethodPost, formatEpochPath(epoch, "/sign"), SignRequest{Message: message},
		func(reply SignReply) bool { return reply.Signature != beacon.Signature{} })
	if err != nil {
		return nil, err
	}
	return reply.ListPartials(), nil
}

// PutValidators replaces the registry durably. A lower height, or other content at the same height, is ErrConflict.
func (c *Client) PutValidators(ctx context.Context, registry chain.Registry) error {
	return c.sendRegistry(ctx, http.MethodPut, "/v1/validators", registry, registry.Height)
}

// ForceValidators is PutValidators for any height. It repairs a registry that was stored with a mistaken one.
func (c *Client) ForceValidators(ctx context.Context, registry chain.Registry) error {
	return c.sendRegistry(ctx, http.MethodPut, "/v1/validators?force=true", registry, registry.Height)
}

// PatchValidators changes the registry durably. It is ErrConflict unless the node has the previous height, also for a
// repeated call; PutValidators then brings the node up to date.
func (c *Client) PatchValidators(ctx context.Context, change chain.RegistryChange) error {
	return c.sendRegistry(ctx, http.MethodPatch, "/v1/validators", change, change.Height)
}

func (c *Client) sendRegistry(ctx context.Context, method, path string, body any, height uint64) error {
	// Unlike ValidatorsReply, this type tells a missing height from height 0.
	type heightReply struct{ Height *uint64 }
	_, err := sendJSON(ctx, c, method, path, body,
		func(reply heightReply) bool { return reply.Height != nil && *reply.Height == height })
	return err
}

// GetValidators returns the node's registry.
func (c *Client) GetValidators(ctx context.Context) (chain.Registry, error) {
	// The strict decoder of chain.Registry is for input: it takes twice as long, and would refuse a field that a reply gains.
	type registryReply chain.Registry
	reply, err := getJSON[registryReply](ctx, c, "/v1/validators")
	return chain.Registry(reply), err
}

// GetAddresses returns the address table, the node's own record included.
func (c *Client) GetAddresses(ctx context.Context) ([]AddressRecord, error) {
	reply, err := getJSON[AddressesReply](ctx, c, "/v1/addresses")
	return reply.Records, err
}

// GetAddress returns one validator's address record, or ErrNotFound.
func (c *Client) GetAddress(ctx context.Context, id chain.ValidatorID) (AddressRecord, error) {
	return getJSON[AddressRecord](ctx, c, "/v1/addresses/"+id.String())
}

// PutAddresses publishes the node's addresses until its next start, and returns the durable record.
func (c *Client) PutAddresses(ctx context.Context, addresses []string) (AddressRecord, error) {
	return sendJSON(ctx, c, http.MethodPut, "/v1/node/addresses", AddressesRequest{Addresses: addresses},
		func(reply AddressRecord) bool { return len(reply.Addresses) > 0 })
}

// SignStatement returns the signature of the node's identity key on chain.StatementSigningBytes of message.
func (c *Client) SignStatement(ctx context.Context, message []byte) (StatementReply, error) {
	return sendJSON(ctx, c, http.MethodPost, "/v1/node/sign", SignRequest{Message: message},
		func(reply StatementReply) bool { return reply.Signature != chain.Signature{} })
}

// GetPeers returns the node's open mesh and gossip connections.
func (c *Client) GetPeers(ctx context.Context) ([]Peer, error) {
	reply, err := getJSON[PeersReply](ctx, c, "/v1/peers")
	return reply.Peers, err
}

// GetStatus returns the node's status.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return getJSON[Status](ctx, c, "/v1/status")
}

// RunChecks makes the node diagnose its environment. It can take several seconds.
func (c *Client) RunChecks(ctx context.Context) ([]Check, error) {
	reply, err := getJSON[ChecksReply](ctx, c, "/v1/node/checks")
	return reply.Checks, err
}

// CheckLive returns nil if the node serves requests.
func (c *Client) CheckLive(ctx context.Context) error {
	_, err := getJSON[HealthReply](ctx, c, "/livez")
	return err
}

// CheckReady returns nil if the node is ready, and ErrUnavailable with the reason if it is not.
func (c *Client) CheckReady(ctx context.Context) error {
	_, err := getJSON[HealthReply](ctx, c, "/readyz")
	return err
}
