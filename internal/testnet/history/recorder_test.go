//go:build e2e

package history

import (
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const testToken = "secret-token"

func startEchoServer(t *testing.T) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _, _ = io.Copy(writer, request.Body) }))
	t.Cleanup(server.Close)
	return server
}

// recordReplies has server return each of replies, and returns the path of the history.
func recordReplies(t *testing.T, server *httptest.Server, chainID string, replies []string) string {
	path := filepath.Join(t.TempDir(), "history.jsonl.gz")
	recorder, err := NewRecorder(path, Header{ChainID: chainID})
	require.NoError(t, err)
	client := http.Client{Transport: recorder.WrapTransport(server.Client().Transport, chain.ValidatorID{1}, "node")}
	for _, reply := range replies {
		request, err := http.NewRequest(http.MethodPost, server.URL+"/transcript", strings.NewReader(reply))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+testToken)
		response, err := client.Do(request)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	require.NoError(t, recorder.Close())
	return path
}

// reconstructReplies reverses the deduplication, as the comments of Call specify it.
func reconstructReplies(t *testing.T, content string) (replies []string) {
	var messages []json.RawMessage
	var previous string
	for line := range strings.Lines(content) {
		var entry Entry
		require.NoError(t, json.Unmarshal([]byte(line), &entry))
		switch call := entry.Call; {
		case call == nil:
		case call.MessageIndexes != nil:
			var added, whole rawTranscript
			require.NoError(t, json.Unmarshal(call.Reply, &added))
			messages = append(messages, added.Messages...)
			for _, index := range call.MessageIndexes {
				whole.Messages = append(whole.Messages, messages[index])
			}
			replies = append(replies, string(encodeJSON(t, whole)))
		default:
			if !call.Repeated && json.Unmarshal(call.Reply, &previous) != nil {
				previous = string(call.Reply)
			}
			replies = append(replies, previous)
		}
	}
	return replies
}

func TestRecorderLosesNoReplyAndStoresNoToken(t *testing.T) {
	server := startEchoServer(t)
	bodies := []string{`{"a":1}`, `{"a":2}`, "plain\ntext", `{"messages":[1,2]}`, `{"messages":[3,2,3]}`, `{"messages":[]}`}
	rapid.Check(t, func(property *rapid.T) {
		replies := rapid.SliceOf(rapid.SampledFrom(bodies)).Draw(property, "replies")
		file, err := os.Open(recordReplies(t, server, testChainID, replies))
		require.NoError(t, err)
		defer file.Close()
		decompressor, err := gzip.NewReader(file)
		require.NoError(t, err)
		content, err := io.ReadAll(decompressor)
		require.NoError(t, err)
		if recorded := reconstructReplies(t, string(content)); !slices.Equal(recorded, replies) {
			property.Errorf("recorded %q, expected %q", recorded, replies)
		}
		if strings.Contains(string(content), testToken) {
			property.Error("the history contains the API token")
		}
	})
}

func TestCheckFilesRejectsForeignFiles(t *testing.T) {
	server := startEchoServer(t)
	path := recordReplies(t, server, testChainID, []string{"1", "2"})
	if result, err := CheckFiles(path, path); err != nil || result.CallCount != 4 {
		t.Fatalf("result is %v with error %v, expected 4 calls", result, err)
	}
	if _, err := NewRecorder(path, Header{}); err == nil {
		t.Error("NewRecorder overwrote a history")
	}
	if _, err := CheckFiles(path, recordReplies(t, server, "other", nil)); err == nil || !strings.Contains(err.Error(), `chain_id is "other"`) {
		t.Errorf("error for two chains is %v", err)
	}
}

func TestCheckFilesReportsTruncationAndChecksTheCompleteEntries(t *testing.T) {
	path := recordReplies(t, startEchoServer(t), testChainID, []string{"1", "2"})
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	callCounts := map[int]bool{}
	for size := range content {
		require.NoError(t, os.WriteFile(path, content[:size], 0o600))
		result, err := CheckFiles(path)
		if err != nil && len(callCounts) == 0 {
			continue // The header is incomplete.
		}
		if err != nil || len(result.TruncatedFiles) != 1 || !strings.Contains(result.String(), "truncated") {
			t.Fatalf("%d of %d bytes give %v with error %v, expected a result that names the truncation", size, len(content), result, err)
		}
		callCounts[result.CallCount] = true
	}
	if len(callCounts) != 3 {
		t.Errorf("call counts are %v, expected 0, 1 and 2", callCounts)
	}
	content[len(content)-8] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	if _, err := CheckFiles(path); err == nil {
		t.Error("a history with a wrong checksum was accepted")
	}
}
