package reconciler_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestRedirectedWriteIsStoredOrFails(t *testing.T) {
	network, reconciler, state := startNode(t)
	require.NoError(t, reconciler.Reconcile(t.Context(), state))
	newRedirectedClient := func(statusCode int) *api.Client {
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			http.Redirect(writer, request, "http://"+network.Configs[0].APIAddress+request.RequestURI, statusCode)
		}))
		t.Cleanup(proxy.Close)
		return api.NewClient(proxy.URL, network.Nodes[0].Token)
	}
	for _, statusCode := range []int{http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther} {
		client := newRedirectedClient(statusCode)
		_, announceErr := client.AnnounceEpoch(t.Context(), network.NewAnnouncement(7, 4, time.Hour))
		registryErr := client.PutValidators(t.Context(), chain.Registry{Height: 10, Validators: network.File.Validators[:1]})
		for index, err := range []error{announceErr, registryErr, client.CancelEpoch(t.Context(), 7)} {
			if err == nil || !strings.Contains(err.Error(), "redirect") {
				t.Errorf("status %d, write %d: error is %v, expected one that names the redirect", statusCode, index, err)
			}
		}
		require.NoError(t, client.CheckLive(t.Context()))
	}
}

func TestClientAndNodeGiveEqualErrorKinds(t *testing.T) {
	network, _, state := startNode(t)
	node := network.Nodes[0]
	expectKind := func(name string, expected, nodeErr, clientErr error) {
		if !errors.Is(nodeErr, expected) || !errors.Is(clientErr, expected) {
			t.Errorf("%s: the node gives %v and the client %v, expected %v", name, nodeErr, clientErr, expected)
		}
	}
	expectAnnounceKind := func(name string, expected error, announcement *chain.Announcement) {
		_, nodeErr := node.AnnounceEpoch(t.Context(), announcement)
		_, clientErr := node.Client.AnnounceEpoch(t.Context(), announcement)
		expectKind(name, expected, nodeErr, clientErr)
	}
	zoned, distant := state.Epochs[0].Announcement, state.Epochs[0].Announcement
	zoned.CeremonyStart = zoned.CeremonyStart.In(time.FixedZone("", 3608))
	expectAnnounceKind("zone offset with seconds", nil, &zoned)
	distant.EpochStart = time.Unix(distant.EpochStart.UnixMilli(), 0)
	expectAnnounceKind("year above 9999", api.ErrInvalid, &distant)

	_, nodeErr := node.ListEpochs(-1)
	_, clientErr := node.Client.ListEpochs(t.Context(), -1)
	expectKind("negative limit", api.ErrInvalid, nodeErr, clientErr)

	certificate := parseSample(t, "success", chain.ParseCertificate)
	slices.Reverse(certificate.Signatures)
	expectKind("descending signatures", nil, node.PutCertificate(t.Context(), certificate), node.Client.PutCertificate(t.Context(), certificate))
	expectAnnounceKind("nil", api.ErrInvalid, nil)
}
