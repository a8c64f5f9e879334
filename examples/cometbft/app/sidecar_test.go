package app

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const mockToken = "token"

// mockNode serves the Sidecar's requests without a socket, so that they follow the clock of testing/synctest.
// A route without a handler is 404. Like a node under a host name that it does not allow, it needs the token for reads too.
type mockNode struct {
	*http.ServeMux
	isChainBehind *atomic.Bool
	// hasPeerAtOwnHeight applies while the chain node is behind.
	hasPeerAtOwnHeight *atomic.Bool
}

func (n mockNode) countPeers() PeerCounts {
	switch {
	case !n.isChainBehind.Load():
		return PeerCounts{Reached: 5, Ahead: 1}
	case n.hasPeerAtOwnHeight.Load():
		return PeerCounts{Reached: 1, Ahead: 5}
	}
	return PeerCounts{Ahead: 6}
}

func (n mockNode) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if request.Header.Get("Authorization") == "Bearer "+mockToken {
		n.ServeHTTP(recorder, request)
	} else {
		recorder.WriteHeader(http.StatusForbidden)
	}
	return recorder.Result(), request.Context().Err()
}

func serveJSON[Reply any](node mockNode, pattern string, getReply func(*http.Request) Reply) {
	node.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(getReply(request))
	})
}

func (c *testChain) startMockNode() mockNode {
	node := mockNode{http.NewServeMux(), new(atomic.Bool), new(atomic.Bool)}
	c.sidecar.config.Address, c.sidecar.config.TokenFile = "mock", filepath.Join(c.t.TempDir(), "api-token")
	require.NoError(c.t, os.WriteFile(c.sidecar.config.TokenFile, []byte(mockToken), 0o600))
	c.sidecar.reconciler = api.NewReconciler(c.sidecar.config.Address, c.sidecar.config.TokenFile)
	c.sidecar.reconciler.HTTPClient = &http.Client{Transport: node}
	go c.sidecar.Run(c.t.Context(), node.countPeers, func([]byte) error { return nil })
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
		var view atomic.Pointer[api.Epoch]
		view.Store(&api.Epoch{State: api.StateTimedOut})
		serveJSON(node, "/v1/epochs/{epoch}", func(*http.Request) *api.Epoch { return view.Load() })
		c.expectProposal() // The sidecar has another announcement for this number.
		setState := func(state api.State) {
			view.Store(&api.Epoch{State: state, CeremonyID: c.getAnnouncement().CeremonyID(c.current.ChainID)})
		}
		setState(api.StateTimedOut)
		c.expectProposal(c.signTimeoutVote(0))
		setState(api.StateRunning)
		c.expectProposal() // The sidecar's clock was corrected.
		setState(api.StateTimedOut)
		certificate := c.buildCertificate(chain.OutcomeFailure)
		serveJSON(node, "/v1/epochs/1/certificate", func(*http.Request) *chain.Certificate { return certificate })
		c.expectProposal(c.signCertificate(chain.OutcomeFailure))
		c.commitBlock(c.signCertificate(chain.OutcomeFailure))
		setState(api.StateTimedOut)
		c.expectProposal() // Epoch 2 has timed out only by the sidecar's clock.
	})
}

func TestChainNodeThatIsBehindSendsNoState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestChain(t)
		node := c.startMockNode()
		c.adoptEpoch()
		var releasedRound atomic.Value
		serveJSON(node, "/v1/status", func(*http.Request) api.Status { return api.Status{ChainID: testChainID} })
		node.HandleFunc("/v1/epochs/1/release", func(_ http.ResponseWriter, request *http.Request) {
			var release struct{ Round int }
			_ = json.NewDecoder(request.Body).Decode(&release)
			releasedRound.Store(release.Round)
		})
		getReleasedRound := func() any {
			<-time.After(3 * time.Second)
			return releasedRound.Load()
		}
		before := getReleasedRound()
		node.isChainBehind.Store(true)
		c.commitBlock()
		during := getReleasedRound()
		node.isChainBehind.Store(false)
		if after := getReleasedRound(); during != before || after == before {
			t.Fatalf("the releases before, during and after a catch-up are %v, %v and %v, expected a new one only after it", before, during, after)
		}
		// A block whose proposal the node has seen is current, whatever its peers claim.
		before = getReleasedRound()
		node.isChainBehind.Store(true)
		_, err := c.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: c.current.Height + 1})
		require.NoError(t, err)
		c.commitBlock()
		if getReleasedRound() == before {
			t.Fatal("the round of a block with a proposal is not released")
		}
	})
}

func TestChainNodeThatIsBehindRequestsNoShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestChain(t)
		c.sidecar.config.OperatorKey = deriveOperatorKey(c.getAccountIndex(c.getAnnouncement().Members[0].ID))
		node := c.startMockNode()
		var hasSigned atomic.Bool
		node.HandleFunc("/v1/epochs/1/sign", func(http.ResponseWriter, *http.Request) { hasSigned.Store(true) })
		synctest.Wait()
		node.isChainBehind.Store(true)
		c.adoptEpoch()
		c.commitBlock(c.signMissingRounds(1)...)
		for _, isBehind := range []bool{true, false} {
			node.isChainBehind.Store(isBehind)
			<-time.After(2 * proofRetryInterval)
			if hasSigned.Load() == isBehind {
				t.Fatalf("behind is %t and the node was asked to sign is %t, expected a request only after the catch-up", isBehind, hasSigned.Load())
			}
		}
	})
}

func TestPeerAtTheOwnHeightDoesNotEndACatchUp(t *testing.T) {
	for name, testCase := range map[string]struct {
		blockAge, blockInterval           time.Duration
		areMostPeersAhead, expectRequests bool
	}{
		"catch-up":                       {time.Hour, 2 * time.Second, true, false},
		"false heights":                  {0, 2 * time.Second, true, true},
		"false heights during a halt":    {time.Hour, 2 * maxCatchUpInterval, true, true},
		"one false height, a fast clock": {time.Hour, 2 * time.Second, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				<-time.After(time.Until(genesisTime) + testCase.blockAge)
				c := newTestChain(t)
				c.sidecar.config.OperatorKey = deriveOperatorKey(c.getAccountIndex(c.getAnnouncement().Members[0].ID))
				node := c.startMockNode()
				var hasSigned, hasReleased atomic.Bool
				serveJSON(node, "/v1/status", func(*http.Request) api.Status { return api.Status{ChainID: testChainID} })
				node.HandleFunc("/v1/epochs/1/sign", func(http.ResponseWriter, *http.Request) { hasSigned.Store(true) })
				node.HandleFunc("/v1/epochs/1/release", func(http.ResponseWriter, *http.Request) { hasReleased.Store(true) })
				synctest.Wait()
				node.hasPeerAtOwnHeight.Store(true)
				node.isChainBehind.Store(testCase.areMostPeersAhead)
				c.adoptEpoch()
				_, err := c.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: c.current.Height + 1})
				require.NoError(t, err)
				c.commitBlock(c.signMissingRounds(1)...)
				<-time.After(testCase.blockInterval)
				if hasSigned.Load() != testCase.expectRequests || hasReleased.Load() != testCase.expectRequests {
					t.Errorf("sign was called: %t, release: %t, expected %t", hasSigned.Load(), hasReleased.Load(), testCase.expectRequests)
				}
			})
		})
	}
}
