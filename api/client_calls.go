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
	reply, err := sendJSON[AnnounceReply](ctx, c, http.MethodPut, formatEpochPath(announcement.Epoch, ""), announcement)
	return reply.CeremonyID, err
}

// CancelEpoch cancels a stored announcement durably. It is idempotent.
// An unknown epoch is ErrNotFound, and any call on a network with a schedule is ErrConflict.
func (c *Client) CancelEpoch(ctx context.Context, epoch uint64) error {
	_, err := fetchReply[CancelReply](ctx, c, http.MethodDelete, formatEpochPath(epoch, ""), nil)
	return err
}

// PutCertificate stores a certificate that the chain has included. It is idempotent.
// A certificate that does not verify against the stored announcement is ErrInvalid.
func (c *Client) PutCertificate(ctx context.Context, certificate *chain.Certificate) error {
	if certificate == nil {
		return Errorf(ErrInvalid, "certificate is nil")
	}
	_, err := sendJSON[AnnounceReply](ctx, c, http.MethodPut, formatEpochPath(certificate.Epoch, "/certificate"), certificate)
	return err
}

// ReleaseRound lets the node sign the rounds of a chain-paced epoch up to round, and returns its release mark. A lower
// round changes nothing. The node keeps a release in memory only, so the caller repeats it after a restart of the node.
// Round 0 is ErrInvalid, an unknown epoch is ErrNotFound, and a cancelled or clock-paced one is ErrConflict.
func (c *Client) ReleaseRound(ctx context.Context, epoch, round uint64) (uint64, error) {
	reply, err := sendJSON[ReleaseReply](ctx, c, http.MethodPut, formatEpochPath(epoch, "/release"), ReleaseRequest{Round: round})
	return reply.Round, err
}

// GetEpoch returns the node's view of an epoch, or ErrNotFound.
func (c *Client) GetEpoch(ctx context.Context, epoch uint64) (Epoch, error) {
	return getJSON[Epoch](ctx, c, formatEpochPath(epoch, ""))
}

// ListEpochs returns up to limit epochs, latest epoch_start first.
func (c *Client) ListEpochs(ctx context.Context, limit int) ([]EpochSummary, error) {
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

// Sign returns the node's partial signature on beacon.UserMessage(message).
// It is ErrConflict unless the epoch's state is StateSucceeded.
func (c *Client) Sign(ctx context.Context, epoch uint64, message []byte) (beacon.Partial, error) {
	reply, err := sendJSON[SignReply](ctx, c, http.MethodPost, formatEpochPath(epoch, "/sign"), SignRequest{Message: message})
	return beacon.Partial(reply), err
}

// PutValidators replaces the registry durably. A lower height, or other content at the same height, is ErrConflict.
func (c *Client) PutValidators(ctx context.Context, registry chain.Registry) error {
	_, err := sendJSON[ValidatorsReply](ctx, c, http.MethodPut, "/v1/validators", registry)
	return err
}

// ForceValidators is PutValidators for any height. It repairs a registry that was stored with a mistaken one.
func (c *Client) ForceValidators(ctx context.Context, registry chain.Registry) error {
	_, err := sendJSON[ValidatorsReply](ctx, c, http.MethodPut, "/v1/validators?force=true", registry)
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
	return sendJSON[AddressRecord](ctx, c, http.MethodPut, "/v1/node/addresses", AddressesRequest{Addresses: addresses})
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
