package sidecar

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const mockToken = "token"

// testNode is a chain node with its driver and a mock Tuvara node. The mock has no socket, so it follows the clock of
// testing/synctest. A route without a handler is 404. Like a node under a host name that it does not allow, it needs the
// token for reads too.
type testNode struct {
	*chaintest.Chain
	*http.ServeMux
	driver *Driver
	proofs chan chainstate.ShareProof
	// paths has those of all requests.
	paths sync.Map
}

func (n *testNode) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if request.Header.Get("Authorization") == "Bearer "+mockToken {
		n.paths.Store(request.URL.Path, true)
		n.ServeHTTP(recorder, request)
	} else {
		recorder.WriteHeader(http.StatusForbidden)
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

func serveJSON[Reply any](node *testNode, pattern string, getReply func(*http.Request) Reply) {
	node.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(getReply(request))
	})
}

// startNode returns the second member of epoch 1, whose driver has no state yet.
func startNode(t *testing.T) *testNode {
	parameters := chaintest.Parameters
	parameters.ProofBlockCount = 3
	node := &testNode{Chain: chaintest.NewChain(t, 7, parameters), ServeMux: http.NewServeMux(), proofs: make(chan chainstate.ShareProof, 100)}
	status := api.Status{ChainID: chaintest.ChainID, ID: node.ReadCommittee().Announcement.Members[1].ID}
	serveJSON(node, "/v1/status", func(*http.Request) api.Status { return status })
	tokenFile := filepath.Join(t.TempDir(), "api-token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(mockToken), 0o600))
	node.driver = New(Config{Address: "mock", TokenFile: tokenFile, HTTPClient: &http.Client{Transport: node}, Logger: slog.New(slog.DiscardHandler)})
	go node.driver.Run(t.Context(), func(proof chainstate.ShareProof) error {
		node.proofs <- proof
		return nil
	})
	return node
}

// updateDriver also lets the driver retry once.
func (n *testNode) updateDriver() {
	require.NoError(n.T, n.driver.Update(n.Machine))
	<-time.After(fetchRetryInterval)
	synctest.Wait()
}

func (n *testNode) expectProposal(expected Proposal) {
	n.T.Helper()
	n.updateDriver()
	start := time.Now()
	if actual := n.driver.GetProposal(); time.Since(start) != 0 || !reflect.DeepEqual(actual, expected) {
		n.T.Fatalf("the proposal takes %s and is %+v, expected no time and %+v", time.Since(start), actual, expected)
	}
}

func (n *testNode) hasRequest(path string) bool {
	_, isPresent := n.paths.Load(path)
	return isPresent
}

func (n *testNode) signMissingRounds(limit int) (signatures []beacon.Signature) {
	for _, id := range n.ReadStatus().ListMissingRounds(limit) {
		signatures = append(signatures, chaintest.SignRound(id))
	}
	return signatures
}

func TestProposerNeverWaitsForRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNode(t)
		secondRoundSigned := make(chan struct{})
		serveJSON(node, "/v1/epochs/1/beacon/public/{round}", func(request *http.Request) api.BeaconRound {
			round, _ := strconv.ParseUint(request.PathValue("round"), 10, 64)
			if round == 2 {
				<-secondRoundSigned
			}
			return api.BeaconRound{Signature: chaintest.SignRound(chainstate.RoundID{Epoch: 1, Round: round})}
		})
		node.CommitBlock(node.IncludeSuccess)
		node.expectProposal(Proposal{Rounds: node.signMissingRounds(1)})
		node.CommitBlock(node.IncludeOldestRound)
		for range 2 * MaxProposalRoundCount {
			node.expectProposal(Proposal{})
			node.CommitBlock()
		}
		close(secondRoundSigned)
		node.expectProposal(Proposal{Rounds: node.signMissingRounds(MaxProposalRoundCount)})
	})
}

func TestProposerVotesForTimeoutOnlyIfItsSidecarHasTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNode(t)
		node.AdvanceToTimeout(chainstate.CeremonyTimeout)
		node.expectProposal(Proposal{}) // The sidecar lacks the announcement.
		var view atomic.Pointer[api.Epoch]
		view.Store(&api.Epoch{State: api.StateTimedOut})
		serveJSON(node, "/v1/epochs/{epoch}", func(*http.Request) *api.Epoch { return view.Load() })
		node.expectProposal(Proposal{}) // The sidecar has another announcement for this number.
		setState := func(state api.State) {
			view.Store(&api.Epoch{State: state, CeremonyID: node.ReadCommittee().Announcement.CeremonyID(chaintest.ChainID)})
		}
		setState(api.StateTimedOut)
		node.expectProposal(Proposal{Timeouts: []chainstate.Timeout{{Kind: chainstate.CeremonyTimeout, Subject: 1}}})
		setState(api.StateRunning)
		node.expectProposal(Proposal{}) // The sidecar's clock was corrected.
		setState(api.StateTimedOut)
		announcement := &node.ReadCommittee().Announcement
		certificate := chaintest.BuildCertificate(announcement, chain.OutcomeFailure)
		serveJSON(node, "/v1/epochs/1/certificate", func(*http.Request) *chain.Certificate { return certificate })
		node.expectProposal(Proposal{Certificate: chaintest.EncodeCertificate(t, announcement, chain.OutcomeFailure)})
		node.CommitBlock(node.IncludeFailure)
		setState(api.StateTimedOut)
		node.expectProposal(Proposal{}) // Epoch 2 has timed out only by the sidecar's clock.
	})
}

func TestProposerVotesForLossOnlyIfTheOldestRoundIsDueButMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNode(t)
		var statusCode atomic.Int64
		node.HandleFunc("/v1/epochs/1/beacon/public/1", func(writer http.ResponseWriter, request *http.Request) {
			select {
			case <-time.After(10 * time.Second): // A node waits as long for a released round.
			case <-request.Context().Done():
			}
			writer.WriteHeader(int(statusCode.Load()))
			_ = json.NewEncoder(writer).Encode(api.BeaconRound{Signature: chaintest.SignRound(chainstate.RoundID{Epoch: 1, Round: 1})})
		})
		expectProposalAfter := func(code int, expected Proposal) {
			t.Helper()
			statusCode.Store(int64(code))
			node.updateDriver()
			<-time.After(overdueRequestTimeout)
			node.expectProposal(expected)
		}
		node.CommitBlock(node.IncludeSuccess)
		expectProposalAfter(http.StatusServiceUnavailable, Proposal{})
		node.AdvanceToTimeout(chainstate.ValueTimeout)
		vote := Proposal{Timeouts: []chainstate.Timeout{{Kind: chainstate.ValueTimeout, Subject: 3}}}
		for _, code := range []int{http.StatusNotFound, http.StatusForbidden, http.StatusGone} {
			expectProposalAfter(http.StatusServiceUnavailable, vote)
			expectProposalAfter(code, Proposal{})
		}
		expectProposalAfter(http.StatusServiceUnavailable, vote)
		expectProposalAfter(http.StatusOK, Proposal{Rounds: node.signMissingRounds(1)})
	})
}

func TestSignedVoteLeavesTheDriverOnlyIfItsSidecarHasTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNode(t)
		timeout := chainstate.Timeout{Kind: chainstate.CeremonyTimeout, Subject: 1}
		vote := chaintest.SignVote(1, timeout)
		serveJSON(node, "POST /v1/node/sign", func(request *http.Request) api.StatementReply {
			var body api.SignRequest
			if _ = json.NewDecoder(request.Body).Decode(&body); string(body.Message) != string(timeout.EncodeMessage()) {
				t.Errorf("the message is %q, expected that of %+v", body.Message, timeout)
			}
			return api.StatementReply{ID: vote.Voter, Signature: vote.Signature}
		})
		node.AdvanceToTimeout(chainstate.CeremonyTimeout)
		node.expectProposal(Proposal{})
		view := api.Epoch{State: api.StateTimedOut, CeremonyID: node.ReadCommittee().Announcement.CeremonyID(chaintest.ChainID)}
		serveJSON(node, "/v1/epochs/{epoch}", func(*http.Request) api.Epoch { return view })
		node.expectProposal(Proposal{Timeouts: []chainstate.Timeout{timeout}, Votes: []chainstate.SignedVote{vote}})
	})
}

func TestMemberAnswersEachChallenge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNode(t)
		serveJSON(node, "/v1/epochs/1/sign", func(request *http.Request) api.SignReply {
			var body api.SignRequest
			_ = json.NewDecoder(request.Body).Decode(&body)
			return api.SignReply{ShareIndex: 2, Signature: beacon.Sign(chaintest.DeriveShare(1, 2), beacon.UserMessage(body.Message))}
		})
		operator := node.ReadCommittee().Members[1].Operator
		node.CommitBlock(node.IncludeSuccess)
		for range 9 {
			node.CommitBlock(func() error {
				if len(node.proofs) == 0 {
					return nil
				}
				return node.ProveShares(operator, <-node.proofs)
			}, node.IncludeRounds)
			node.updateDriver()
		}
		if account, _ := node.GetAccount(operator); account.Credits.ShareCount != 3 {
			t.Errorf("the member has %+v after 3 challenges, expected 3 shares", account.Credits)
		}
	})
}

// Each case gives the driver 8 blocks over 16 s.
func TestReplayingChainNodeSendsNoEpochAndRequestsNoShare(t *testing.T) {
	for name, testCase := range map[string]struct {
		lag, chainInterval time.Duration
		expectRequests     bool
	}{
		"current":      {0, 2 * time.Second, true},
		"fast replay":  {time.Hour, time.Minute, false},
		"slow replay":  {time.Hour, 3 * time.Second, false},
		"a fast clock": {time.Hour, 2 * time.Second, true},
		"a slow clock": {-time.Hour, 2 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				<-time.After(max(0, testCase.lag))
				node := startNode(t)
				node.CommitBlockAfter(max(time.Second, -testCase.lag), node.IncludeSuccess)
				for range 8 {
					node.CommitBlockAfter(testCase.chainInterval, node.IncludeRounds)
					node.updateDriver()
					<-time.After(2 * time.Second)
				}
				expectRequests := func(expected bool) {
					t.Helper()
					if hasSigned, hasReleased := node.hasRequest("/v1/epochs/1/sign"), node.hasRequest("/v1/epochs/1/release"); hasSigned != expected || hasReleased != expected {
						t.Errorf("sign was called: %t, release: %t, expected %t", hasSigned, hasReleased, expected)
					}
				}
				expectRequests(testCase.expectRequests)
				// Without further blocks, the chain has halted, and the node's state is the newest.
				<-time.After(steadyLagDuration)
				expectRequests(true)
			})
		})
	}
}

// recordReleases returns the last round of epoch 1 that the driver has released.
func (n *testNode) recordReleases() *atomic.Int64 {
	var releasedRound atomic.Int64
	n.HandleFunc("/v1/epochs/1/release", func(_ http.ResponseWriter, request *http.Request) {
		var release struct{ Round int64 }
		_ = json.NewDecoder(request.Body).Decode(&release)
		releasedRound.Store(release.Round)
	})
	n.HandleFunc("GET /v1/epochs", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte(`{"epochs": []}`)) })
	return &releasedRound
}

func TestOnlyTheNextBlockIsReleasedBeforeItsExecution(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNode(t)
		releasedRound := node.recordReleases()
		node.driver.ReleaseBlock(1)
		node.CommitBlock(node.IncludeSuccess)
		node.updateDriver()
		height := node.ReadStatus().Height
		for _, step := range [][2]int64{{height, height}, {height + 2, height}, {height + 1, height + 1}, {height + 1, height + 1}} {
			node.driver.ReleaseBlock(step[0])
			synctest.Wait()
			if releasedRound.Load() != step[1] {
				t.Fatalf("round %d is released after ReleaseBlock(%d) at height %d, expected %d", releasedRound.Load(), step[0], height, step[1])
			}
		}
	})
}

func TestCatchUpWithholdsOnlyNewEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startNode(t)
		releasedRound := node.recordReleases()
		node.CommitBlock(node.IncludeSuccess)
		node.updateDriver()
		<-time.After(2 * chaintest.Parameters.LeadTime)
		for node.ReadStatus().FindUndecidedEpoch() == nil {
			node.CommitBlock(node.IncludeRounds)
		}
		node.updateDriver()
		if height := node.ReadStatus().Height; releasedRound.Load() != height || node.hasRequest("/v1/epochs/2") {
			t.Fatalf("round %d is released, expected round %d, and no announcement of epoch 2", releasedRound.Load(), height)
		}
		node.CommitBlockAfter(time.Since(node.ReadStatus().Time))
		if node.updateDriver(); !node.hasRequest("/v1/epochs/2") {
			t.Error("epoch 2 is not announced after a recent block")
		}
	})
}

func TestUpdateReadsEveryChangeOfTheRegistryAndTheCommittees(t *testing.T) {
	c, driver := chaintest.NewChain(t, 7, chaintest.Parameters), New(Config{})
	for _, transaction := range []func() error{
		c.IncludeRounds, c.IncludeSuccess, func() error { return c.Join(7, 1) }, func() error { return c.Leave("operator-7") },
		func() error { return c.ReplaceKey("operator-0", chaintest.SignRegistration(t, 50, "operator-0")) }, c.IncludeRounds, c.IncludeSuccess,
	} {
		c.CommitBlock(transaction)
		require.NoError(t, driver.Update(c.Machine))
		expected, err := ReadChainState(c.Machine)
		require.NoError(t, err)
		if actual := driver.state.buildChainState(); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the driver has %+v, expected %+v", actual, expected)
		}
	}
}
