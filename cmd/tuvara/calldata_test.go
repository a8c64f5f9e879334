package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/chaintest/proofs"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/lightclient/calldata"
)

func TestCalldataPrintsOnlyVerifiedData(t *testing.T) {
	const home, foreign proofs.Chain = "home", "foreign"
	handovers, round, message := home.SignSuccession(1, 2), home.SignRound(3, 1), home.SignMessage(3, 0, "root")
	replies := map[string]any{"/v1/handovers": map[string]any{"handovers": handovers}, "/v1/epochs/3/beacon/public/1": round, "/v1/epochs/3/messages/0": message}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode(replies[request.URL.Path])
	}))
	defer server.Close()
	checkCall := func(call calldata.Call, err error) calldata.Call {
		require.NoError(t, err)
		return call
	}
	for arguments, expected := range map[string][]byte{
		"handovers --after 2": checkCall(calldata.EncodeHandover(home.GetKey(2).GroupKey, handovers[1])).Data,
		"round 3 1 --proof":   checkCall(calldata.EncodeRound(home.GetKey(3).GroupKey, 3, 1, round.Signature)).Proof,
		"message 3 0":         checkCall(calldata.EncodeMessage(home.GetKey(3).GroupKey, message)).Data,
	} {
		for trusted, expectedOutput := range map[proofs.Chain]string{home: fmt.Sprintf("0x%x\n", expected), foreign: ""} {
			var stdout, stderr strings.Builder
			commandLine := strings.Fields(fmt.Sprintf("calldata --upstream %s --trusted-key %s %s", server.URL, trusted.GetKey(1), arguments))
			if code := runCommandLine(t.Context(), commandLine, &stdout, &stderr); stdout.String() != expectedOutput || (code == 0) != (trusted == home) {
				t.Errorf("%s with the key of %s: exit code %d, output %q and %q, expected %q", arguments, trusted, code, &stdout, &stderr, expectedOutput)
			}
		}
	}
}
