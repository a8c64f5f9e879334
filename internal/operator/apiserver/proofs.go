package apiserver

import (
	"cmp"
	"context"
	"net/http"

	"github.com/tuvara-chain/tuvara/api"
)

// Proofs is the source of handovers and messages: a validator or a follower.
type Proofs interface {
	GetHandover(ctx context.Context, epoch uint64) (api.Handover, error)
	ListHandovers(afterEpoch uint64) ([]api.Handover, error)
	GetMessage(ctx context.Context, epoch, index uint64) (api.MessageSignature, error)
}

type proofHandlers struct{ proofs Proofs }

func listProofRoutes(proofs Proofs) []Route {
	h := proofHandlers{proofs}
	return allowAnyOrigin([]Route{
		{http.MethodGet, "/v1/epochs/{epoch}/handover", serveEpochJSON(h.getHandover)},
		{http.MethodGet, "/v1/handovers", limitMemory(serveJSON(h.listHandovers), "after")},
		{http.MethodGet, "/v1/epochs/{epoch}/messages/{index}", serveEpochJSON(h.getMessage)},
	})
}

func (h proofHandlers) getHandover(request *http.Request, epoch uint64) (api.Handover, error) {
	return h.proofs.GetHandover(request.Context(), epoch)
}

func (h proofHandlers) listHandovers(request *http.Request) (api.HandoversReply, error) {
	afterEpoch, err := parseNumber("after", cmp.Or(request.URL.Query().Get("after"), "0"))
	if err != nil {
		return api.HandoversReply{}, err
	}
	handovers, err := h.proofs.ListHandovers(afterEpoch)
	return api.HandoversReply{Handovers: append([]api.Handover{}, handovers...)}, err
}

func (h proofHandlers) getMessage(request *http.Request, epoch uint64) (api.MessageSignature, error) {
	index, err := parseNumber("index", request.PathValue("index"))
	if err != nil {
		return api.MessageSignature{}, err
	}
	return h.proofs.GetMessage(request.Context(), epoch, index)
}
