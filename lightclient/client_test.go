package lightclient_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/lightclient"
)

// server lists handovers in pages of pageSize, and replies to other paths from replies.
type server struct {
	mutex     sync.Mutex
	handovers []handover
	pageSize  int
	replies   map[string]any
	listCount int
}

func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reply, exists := s.replies[request.URL.Path]
	if request.URL.Path == "/v1/handovers" {
		s.listCount++
		if !exists {
			afterEpoch, _ := strconv.ParseUint(request.FormValue("after"), 10, 64)
			page := slices.DeleteFunc(slices.Clone(s.handovers), func(h handover) bool { return h.Epoch <= afterEpoch })
			reply = map[string]any{"handovers": page[:min(s.pageSize, len(page))]}
		}
	} else if !exists {
		writer.WriteHeader(http.StatusNotFound)
	}
	_ = json.NewEncoder(writer).Encode(reply)
}

func startClient(t testing.TB, firstEpoch uint64, handler http.Handler) *lightclient.Client {
	listener := httptest.NewServer(handler)
	t.Cleanup(listener.Close)
	return lightclient.NewClient(listener.URL+"/", lightclient.TrustedKey{Epoch: firstEpoch, GroupKey: home.GetKey(firstEpoch).GroupKey})
}

func TestClientFollowsPagesAndTakesTimeFromHandover(t *testing.T) {
	latest := home.SignRound(7, 3)
	upstream := &server{handovers: home.SignSuccession(1, 6), pageSize: 2, replies: map[string]any{
		"/v1/beacon/latest":       map[string]any{"epoch": 7, "round": 3, "signature": latest.Signature, "randomness": "00", "time": time.Now()},
		"/v1/epochs/1/messages/5": home.SignMessage(1, 5, "root"),
	}}
	client := startClient(t, 1, upstream)
	expected := lightclient.Round{Epoch: 7, Round: 3, Time: upstream.handovers[5].EpochStart.Add(3 * time.Minute), Randomness: latest.Randomness, Signature: latest.Signature}
	for range 2 {
		if round, err := client.FetchLatestRound(t.Context()); err != nil || round != expected {
			t.Errorf("round is %+v (error %v), expected %+v", round, err, expected)
		}
	}
	if signed, err := client.FetchMessage(t.Context(), 1, 5); err != nil || signed != home.SignMessage(1, 5, "root") {
		t.Errorf("message is %+v (error %v)", signed, err)
	}
	if key := client.GetLatestEpoch().TrustedKey; key != home.GetKey(7) || upstream.listCount != 3 {
		t.Errorf("latest key is %s after %d list requests, expected epoch 7 after 3", key, upstream.listCount)
	}
}

func TestClientFindsLateHandoverAndSkipsOtherBranch(t *testing.T) {
	upstream := &server{handovers: []handover{home.SignHandover(0, 4), home.SignHandover(1, 4)}, pageSize: 10}
	client := startClient(t, 1, upstream)
	if applied, err := client.FollowHandovers(t.Context()); err != nil || !slices.Equal(applied, upstream.handovers[1:]) {
		t.Fatalf("applied %+v (error %v), expected the handover from 1 to 4", applied, err)
	}
	upstream.handovers = slices.Concat([]handover{home.SignHandover(1, 2)}, upstream.handovers, []handover{home.SignHandover(2, 5)})
	_, err := client.FetchEpoch(t.Context(), 5)
	require.NoError(t, err)
	if _, err := client.FetchEpoch(t.Context(), 3); !errors.Is(err, lightclient.ErrUntrustedEpoch) {
		t.Errorf("error for a failed epoch is %v, expected ErrUntrustedEpoch", err)
	}
}

func TestClientKeepsHandoversBeforeForgedOne(t *testing.T) {
	for forgedIndex := range 4 {
		handovers := home.SignSuccession(1, 4)
		handovers[forgedIndex].CeremonyID[0]++
		client := startClient(t, 1, &server{handovers: handovers, pageSize: 10})
		applied, err := client.FollowHandovers(t.Context())
		if latest := client.GetLatestEpoch().Epoch; err == nil || len(applied) != forgedIndex || latest != uint64(1+forgedIndex) {
			t.Errorf("forged index %d: applied %d handovers up to epoch %d, error %v", forgedIndex, len(applied), latest, err)
		}
	}
}

func TestClientRefusesValidRepliesToOtherRequests(t *testing.T) {
	client := startClient(t, 1, &server{handovers: home.SignSuccession(1, 1), pageSize: 1, replies: map[string]any{
		"/v1/epochs/1/beacon/public/1": home.SignRound(1, 2),
		"/v1/epochs/2/beacon/public/1": home.SignRound(1, 1),
		"/v1/epochs/1/messages/1":      home.SignMessage(1, 2, "root"),
		"/v1/epochs/2/messages/1":      home.SignMessage(1, 1, "root"),
	}})
	for _, epoch := range []uint64{1, 2} {
		_, roundErr := client.FetchRound(t.Context(), epoch, 1)
		_, messageErr := client.FetchMessage(t.Context(), epoch, 1)
		if roundErr == nil || messageErr == nil {
			t.Errorf("epoch %d: errors are %v and %v, expected two", epoch, roundErr, messageErr)
		}
	}
}

func TestClientEndsOnRepeatedPageLargeReplyAndStatus(t *testing.T) {
	upstream := &server{replies: map[string]any{
		"/v1/handovers":     map[string]any{"handovers": []handover{home.SignHandover(1, 2), home.SignHandover(8, 9)}},
		"/v1/beacon/latest": strings.Repeat("0", 1<<20),
	}}
	client := startClient(t, 1, upstream)
	if applied, err := client.FollowHandovers(t.Context()); err != nil || len(applied) != 1 || upstream.listCount != 2 {
		t.Errorf("applied %d handovers in %d requests (error %v), expected 1 in 2", len(applied), upstream.listCount, err)
	}
	if _, err := client.FetchLatestRound(t.Context()); err == nil || !strings.Contains(err.Error(), "exceeds") {
		t.Errorf("error for a large reply is %v", err)
	}
	var statusErr *lightclient.StatusError
	if _, err := client.FetchRound(t.Context(), 1, 1); !errors.As(err, &statusErr) || statusErr.StatusCode != http.StatusNotFound {
		t.Errorf("error for a missing round is %v, expected status 404", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := client.FetchRound(ctx, 1, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
}

func TestConcurrentCallsAddEachEpochOnce(t *testing.T) {
	client := startClient(t, 1, &server{handovers: home.SignSuccession(1, 20), pageSize: 3})
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			if epoch, err := client.FetchEpoch(t.Context(), 21); err != nil || epoch.TrustedKey != home.GetKey(21) {
				t.Errorf("epoch is %+v (error %v)", epoch, err)
			}
		})
	}
	group.Wait()
}

func TestParseTrustedKeyRefusesMalformedText(t *testing.T) {
	key := home.GetKey(1).GroupKey.String()
	for _, text := range []string{"", key, "-1:" + key, "18446744073709551616:" + key, "1:" + key[2:], "1:" + key + ":", "1:" + key + ":00",
		home.GetKey(1).String() + ":", "1:c0" + strings.Repeat("0", 94), "1:80" + strings.Repeat("0", 94)} {
		if _, err := lightclient.ParseTrustedKey(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestPackageImportsOnlyCurveLibrary(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "-f", "{{with .Module}}{{.Path}}{{end}}", ".").Output()
	require.NoError(t, err)
	// gnark-crypto imports the first and the last.
	expected := []string{"github.com/bits-and-blooms/bitset", "github.com/consensys/gnark-crypto", "github.com/tuvara-chain/tuvara", "golang.org/x/sys"}
	if modules := slices.Compact(slices.Sorted(strings.FieldsSeq(string(output)))); !slices.Equal(modules, expected) {
		t.Errorf("modules are %v, expected %v", modules, expected)
	}
}

func BenchmarkVerifyRound(b *testing.B) {
	epochs, round := lightclient.NewVerifier(home.GetKey(1)), home.SignRound(1, 1)
	for b.Loop() {
		_, err := epochs.VerifyRound(1, 1, round.Signature)
		require.NoError(b, err)
	}
}

func BenchmarkApplyHandover(b *testing.B) {
	first, next := home.GetKey(1), home.SignHandover(1, 2)
	for b.Loop() {
		require.NoError(b, lightclient.NewVerifier(first).ApplyHandover(next))
	}
}

func BenchmarkFollowThousandHandovers(b *testing.B) {
	upstream := &server{handovers: home.SignSuccession(1, 1000), pageSize: 256}
	for b.Loop() {
		_, err := startClient(b, 1, upstream).FetchEpoch(b.Context(), 1001)
		require.NoError(b, err)
	}
}
