package apiserver

import (
	"cmp"
	"crypto/sha256"
	"math"
	"net/http"
	"strconv"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

const (
	maxSignBodySize      = 2 << 20
	maxAddressesBodySize = 16 << 10
	maxReleaseBodySize   = 4 << 10

	defaultEpochLimit = "32"
)

// handlers translates requests to calls of node.
type handlers struct {
	node Node
}

func (h handlers) listEpochs(request *http.Request) (api.EpochsReply, error) {
	limit, err := parseNumber("limit", cmp.Or(request.URL.Query().Get("limit"), defaultEpochLimit))
	if err != nil {
		return api.EpochsReply{}, err
	}
	summaries, err := h.node.ListEpochs(int(min(limit, math.MaxInt)))
	return api.EpochsReply{Epochs: summaries}, err
}

func (h handlers) announceEpoch(request *http.Request, epoch uint64) (api.AnnounceReply, error) {
	announcement, err := parseBody(request, chain.MaxEpochBytes, func(body []byte) (*chain.Announcement, error) {
		return chain.ParseAnnouncementBody(epoch, body)
	})
	if err != nil {
		return api.AnnounceReply{}, err
	}
	ceremonyID, err := h.node.AnnounceEpoch(request.Context(), announcement)
	return api.AnnounceReply{CeremonyID: ceremonyID}, err
}

func (h handlers) cancelEpoch(request *http.Request, epoch uint64) (api.CancelReply, error) {
	return api.CancelReply{Cancelled: true}, h.node.CancelEpoch(request.Context(), epoch)
}

func (h handlers) putCertificate(request *http.Request, epoch uint64) (api.AnnounceReply, error) {
	certificate, err := parseBody(request, chain.MaxEpochBytes, chain.ParseCertificate)
	if err != nil {
		return api.AnnounceReply{}, err
	}
	if certificate.Epoch != epoch {
		return api.AnnounceReply{}, api.Errorf(api.ErrInvalid, "epoch is %d in the certificate, expected %d as in the path", certificate.Epoch, epoch)
	}
	return api.AnnounceReply{CeremonyID: certificate.CeremonyID}, h.node.PutCertificate(request.Context(), certificate)
}

func (h handlers) releaseRound(request *http.Request, epoch uint64) (api.ReleaseReply, error) {
	body, err := decodeBody[releaseBody](request, maxReleaseBodySize)
	if err != nil {
		return api.ReleaseReply{}, err
	}
	if body.Round == nil {
		return api.ReleaseReply{}, api.Errorf(api.ErrInvalid, "round: missing")
	}
	query := request.URL.Query()
	if !query.Has("ceremony_id") {
		mark, err := h.node.ReleaseRound(request.Context(), epoch, *body.Round)
		return api.ReleaseReply{Round: mark}, err
	}
	var ceremonyID chain.Hash
	if err := ceremonyID.UnmarshalText([]byte(query.Get("ceremony_id"))); err != nil {
		return api.ReleaseReply{}, api.Errorf(api.ErrMalformed, "ceremony_id: %w", err)
	}
	mark, err := h.node.ReleaseCeremonyRound(request.Context(), epoch, *body.Round, ceremonyID)
	return api.ReleaseReply{Round: mark}, err
}

func (h handlers) releaseMessage(request *http.Request, epoch uint64) (api.MessageReply, error) {
	index, err := parseNumber("index", request.PathValue("index"))
	if err != nil {
		return api.MessageReply{}, err
	}
	message, err := parseSignMessage(request, maxSignBodySize)
	if err != nil {
		return api.MessageReply{}, err
	}
	return api.MessageReply{MessageHash: sha256.Sum256(message)}, h.node.ReleaseMessage(request.Context(), epoch, index, message)
}

func (h handlers) getEvidence(_ *http.Request, epoch uint64) (api.EvidenceReply, error) {
	evidence, err := h.node.GetEvidence(epoch)
	return api.EvidenceReply{Evidence: evidence}, err
}

func (h handlers) getTranscript(_ *http.Request, epoch uint64) (api.TranscriptReply, error) {
	messages, err := h.node.GetTranscript(epoch)
	return api.TranscriptReply{Messages: messages}, err
}

func (h handlers) signMessage(request *http.Request, epoch uint64) (api.SignReply, error) {
	message, err := parseSignMessage(request, maxSignBodySize)
	if err != nil {
		return api.SignReply{}, err
	}
	partials, err := h.node.SignShares(epoch, message)
	if err != nil {
		return api.SignReply{}, err
	}
	reply := api.SignReply{ShareIndex: partials[0].ShareIndex, Signature: partials[0].Signature}
	for _, partial := range partials {
		reply.Partials = append(reply.Partials, api.Partial(partial))
	}
	return reply, nil
}

func (h handlers) signStatement(request *http.Request) (api.StatementReply, error) {
	message, err := parseSignMessage(request, maxSignBodySize)
	if err != nil {
		return api.StatementReply{}, err
	}
	return h.node.SignStatement(message), nil
}

func (h handlers) putValidators(request *http.Request) (api.ValidatorsReply, error) {
	replaceRegistry := h.node.PutValidators
	if query := request.URL.Query(); query.Has("force") {
		isForced, err := strconv.ParseBool(query.Get("force"))
		if err != nil {
			return api.ValidatorsReply{}, api.Errorf(api.ErrMalformed, "force %.80q: expected true or false", query.Get("force"))
		}
		if isForced {
			replaceRegistry = h.node.ForceValidators
		}
	}
	registry, err := parseBody(request, chain.MaxRegistryBytes, chain.ParseRegistry)
	if err != nil {
		return api.ValidatorsReply{}, err
	}
	return api.ValidatorsReply{Height: registry.Height}, replaceRegistry(*registry)
}

func (h handlers) patchValidators(request *http.Request) (api.ValidatorsReply, error) {
	change, err := parseBody(request, chain.MaxRegistryBytes, chain.ParseRegistryChange)
	if err != nil {
		return api.ValidatorsReply{}, err
	}
	return api.ValidatorsReply{Height: change.Height}, h.node.PatchValidators(*change)
}

func (h handlers) getAddresses(*http.Request) (api.AddressesReply, error) {
	return api.AddressesReply{Records: h.node.GetAddresses()}, nil
}

func (h handlers) getAddress(request *http.Request) (api.AddressRecord, error) {
	id, err := chain.ParseValidatorID(request.PathValue("id"))
	if err != nil {
		return api.AddressRecord{}, api.Errorf(api.ErrMalformed, "%w", err)
	}
	return h.node.GetAddress(id)
}

func (h handlers) putAddresses(request *http.Request) (api.AddressRecord, error) {
	body, err := decodeBody[api.AddressesRequest](request, maxAddressesBodySize)
	if err != nil {
		return api.AddressRecord{}, err
	}
	return h.node.PutAddresses(request.Context(), body.Addresses)
}

func (h handlers) runChecks(request *http.Request) (api.ChecksReply, error) {
	checks, err := h.node.RunChecks(request.Context())
	return api.ChecksReply{Checks: checks}, err
}

func (h handlers) getPeers(*http.Request) (api.PeersReply, error) {
	return api.PeersReply{Peers: h.node.GetPeers()}, nil
}
