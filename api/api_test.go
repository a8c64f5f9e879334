package api_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

var kinds = []error{
	api.ErrMalformed, api.ErrUnauthorized, api.ErrForbidden, api.ErrNotFound, api.ErrConflict,
	api.ErrPruned, api.ErrTooLarge, api.ErrInvalid, api.ErrUnavailable,
}

func newClient(t *testing.T, handler http.HandlerFunc) *api.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return api.NewClient(server.URL+"/", "")
}

func TestErrorKindSurvivesHTTP(t *testing.T) {
	for _, kind := range kinds {
		sent := fmt.Errorf("epoch 7: %w", api.Errorf(kind, "detail %d", 1))
		client := newClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(api.StatusCode(sent))
			_ = json.NewEncoder(writer).Encode(api.ErrorReply{Error: sent.Error()})
		})
		_, received := client.GetEpoch(t.Context(), 7)
		if received == nil || received.Error() != "epoch 7: detail 1" {
			t.Fatalf("kind %q: received error %v", kind, received)
		}
		for _, candidate := range kinds {
			if expected := errors.Is(kind, candidate); errors.Is(received, candidate) != expected || errors.Is(sent, candidate) != expected {
				t.Errorf("kind %q: errors.Is(%q) is not %t on both sides", kind, candidate, expected)
			}
		}
	}
}

func TestClientReportsRepliesOfOtherServers(t *testing.T) {
	for statusCode, expected := range map[int]string{http.StatusOK: "read reply", http.StatusBadGateway: "unexpected HTTP status 502"} {
		client := newClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(statusCode)
			fmt.Fprint(writer, "<html>")
		})
		if _, err := client.GetStatus(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("status %d: error %v, expected %q", statusCode, err, expected)
		}
	}
}

func TestAssessProgress(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	for _, test := range []struct {
		state                      api.State
		shareIndex, connectedCount int
		elapsed, finishOffset      time.Duration
		onTime                     bool
		expected                   string
	}{
		{api.StateRunning, 1, 3, -time.Minute, 0, true, "starts in 1m0s"},
		{api.StateRunning, 1, 3, time.Minute, 7 * time.Minute, true, "in phase verifying with 29m0s left (reason)"},
		{api.StateRunning, 1, 3, time.Minute, 32 * time.Minute, false, "miss its deadline by 2m0s"},
		{api.StateRunning, 1, 3, 16 * time.Minute, 0, false, "after half of its timeout"},
		{api.StateRunning, 1, 2, time.Minute, 0, false, "only 2 of a quorum of 3"},
		{api.StateRunning, 1, 2, -2 * time.Hour, 0, false, "only 2 of a quorum of 3"},
		{api.StateRunning, 0, 0, 20 * time.Minute, 0, true, "10m0s left"},
		{api.StateSucceeded, 1, 3, time.Hour, 0, true, "has its share"},
		{api.StateCertified, 0, 3, time.Hour, 0, true, "not a member"},
		{api.StateCertified, 1, 3, time.Minute, 0, true, "no share yet"},
		{api.StateCertified, 1, 3, time.Hour, 0, false, "no share yet"},
		{api.StateFailed, 1, 3, time.Hour, 0, false, "failed"},
		{api.StateTimedOut, 1, 3, time.Hour, 0, false, "failed: it timed out"},
	} {
		epoch := api.Epoch{
			MemberCount: 4, Members: slices.Repeat([]api.MemberProgress{{Connected: true}}, test.connectedCount),
			State: test.state, Phase: api.PhaseVerifying, Reason: "reason", ShareIndex: test.shareIndex, ProjectedFinish: start.Add(test.finishOffset),
			CeremonyStart: start, CeremonyDeadline: start.Add(30 * time.Minute), EpochStart: start.Add(30 * time.Minute),
		}
		if onTime, sentence := epoch.AssessProgress(start.Add(test.elapsed)); onTime != test.onTime || !strings.Contains(sentence, test.expected) {
			t.Errorf("%+v: got %t, %q", test, onTime, sentence)
		}
	}
}

func TestShareOfChainPacedEpochIsLateFromItsFirstRelease(t *testing.T) {
	for releasedRound, now := range []time.Time{time.Unix(2, 0), time.Unix(0, 0)} {
		epoch := api.Epoch{
			State: api.StateCertified, Phase: api.PhaseVerifying, ShareIndex: 1, EpochStart: time.Unix(1, 0), ChainPaced: true, ReleasedRound: uint64(releasedRound),
		}
		if onTime, sentence := epoch.AssessProgress(now); onTime != (releasedRound == 0) {
			t.Errorf("released round %d: got %t, %q", releasedRound, onTime, sentence)
		}
	}
}

func FuzzHexBytes(f *testing.F) {
	for _, seed := range []string{"", "00fF", "0", "zz"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var decoded api.HexBytes
		if decoded.UnmarshalText(text) != nil {
			return
		}
		if encoded, _ := decoded.MarshalText(); !bytes.Equal(encoded, bytes.ToLower(text)) {
			t.Fatalf("%q encodes back as %q", text, encoded)
		}
	})
}

func TestWriteFailsUnlessTheReplyConfirmsIt(t *testing.T) {
	client := newClient(t, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "{}") })
	data, err := os.ReadFile("../chain/testdata/announcement.json")
	require.NoError(t, err)
	announcement, err := chain.ParseAnnouncement(data)
	require.NoError(t, err)
	errorByCall := map[string]error{
		"CancelEpoch":     client.CancelEpoch(t.Context(), 7),
		"PutCertificate":  client.PutCertificate(t.Context(), &chain.Certificate{CeremonyID: chain.Hash{1}}),
		"PutValidators":   client.PutValidators(t.Context(), chain.Registry{}),
		"ForceValidators": client.ForceValidators(t.Context(), chain.Registry{Height: 1}),
	}
	_, errorByCall["AnnounceEpoch"] = client.AnnounceEpoch(t.Context(), announcement)
	_, errorByCall["ReleaseRound"] = client.ReleaseRound(t.Context(), 7, 1)
	_, errorByCall["Sign"] = client.Sign(t.Context(), 7, nil)
	_, errorByCall["PutAddresses"] = client.PutAddresses(t.Context(), []string{"node.invalid:7400"})
	for call, err := range errorByCall {
		if err == nil || !strings.Contains(err.Error(), "does not confirm") {
			t.Errorf("%s: error is %v, expected an unconfirmed request", call, err)
		}
	}
}
