package app

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// mockNode serves the Sidecar's requests without a socket, so that they follow the clock of testing/synctest.
// A route without a handler is 404.
type mockNode struct{ *http.ServeMux }

func (n mockNode) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	n.ServeHTTP(recorder, request)
	return recorder.Result(), request.Context().Err()
}

func serveJSON[Reply any](node mockNode, pattern string, getReply func(*http.Request) Reply) {
	node.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(getReply(request))
	})
}

// startMockNode gives the Sidecar no token file, so its reconciler sends nothing.
func (c *testChain) startMockNode() mockNode {
	node := mockNode{http.NewServeMux()}
	c.sidecar.client = api.NewClient("mock", "")
	c.sidecar.client.HTTPClient = &http.Client{Transport: node}
	go c.sidecar.Run(c.t.Context(), func([]byte) error { return nil })
	return node
}

// expectProposal lets the Sidecar retry once, and then requires a proposal in no time.
func (c *testChain) expectProposal(expected ...[]byte) {
	c.t.Helper()
	<-time.After(fetchRetryInterval)
	synctest.Wait()
	start := time.Now()
	response, err := c.PrepareProposal(c.t.Context(), &abci.RequestPrepareProposal{MaxTxBytes: 1 << 20})
	require.NoError(c.t, err)
	if elapsed := time.Since(start); elapsed != 0 || !slices.EqualFunc(response.Txs, expected, bytes.Equal) {
		c.t.Fatalf("the proposal takes %s and has %x, expected no time and %x", elapsed, response.Txs, expected)
	}
}

func TestProposerNeverWaitsForRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestChain(t)
		node := c.startMockNode()
		secondRoundSigned := make(chan struct{})
		serveJSON(node, "/v1/epochs/1/beacon/public/{round}", func(request *http.Request) api.BeaconRound {
			round, _ := strconv.ParseUint(request.PathValue("round"), 10, 64)
			if round == 2 {
				<-secondRoundSigned
			}
			return api.BeaconRound{Signature: computeRoundSignature(RoundID{1, round})}
		})
		c.adoptEpoch()
		c.expectProposal(signRound(RoundID{1, 1}))
		c.commitBlock(signRound(RoundID{1, 1}))
		for range 2 * maxRoundsPerProposal {
			c.expectProposal()
			c.commitBlock()
		}
		close(secondRoundSigned)
		c.expectProposal(c.signMissingRounds(maxRoundsPerProposal)...)
	})
}

func TestProposerVotesForTimeoutOnlyIfItsSidecarHasTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestChain(t)
		node := c.startMockNode()
		c.advanceToDeadline()
		c.expectProposal() // The sidecar lacks the announcement.
		serveJSON(node, "/v1/epochs/{epoch}", func(*http.Request) api.Epoch { return api.Epoch{State: api.StateTimedOut} })
		c.expectProposal(c.signTimeoutVote(0))
		certificate := c.buildCertificate(chain.OutcomeFailure)
		serveJSON(node, "/v1/epochs/1/certificate", func(*http.Request) *chain.Certificate { return certificate })
		c.expectProposal(c.signCertificate(chain.OutcomeFailure))
		c.commitBlock(c.signCertificate(chain.OutcomeFailure))
		c.expectProposal() // Epoch 2 has timed out only by the sidecar's clock.
	})
}
