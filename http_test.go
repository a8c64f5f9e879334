package tuvara_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// exchange is one HTTP request and its reply.
type exchange struct {
	request    *http.Request
	statusCode int
	header     http.Header
	body       string
}

// sendRequest sends call, which is a method and a path, to address with the node's token.
func sendRequest(t *testing.T, node *nodetest.Node, address, call, body string) exchange {
	t.Helper()
	method, path, _ := strings.Cut(call, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+address+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+node.Token)
	request.Header.Set("Content-Type", "application/json")
	response, err := node.Client.HTTPClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var reply []byte
	if response.Header.Get("Content-Type") != "text/event-stream" {
		reply, err = io.ReadAll(response.Body)
		require.NoError(t, err)
	}
	return exchange{request: request, statusCode: response.StatusCode, header: response.Header, body: string(reply)}
}

func encodeJSON[Body *chain.Announcement | chain.Registry](t *testing.T, body Body) string {
	t.Helper()
	data, err := json.Marshal(body)
	require.NoError(t, err)
	return string(data)
}

// scrapeMetrics returns the samples by name and labels.
func scrapeMetrics(t *testing.T, node *nodetest.Node) map[string]float64 {
	t.Helper()
	samples := map[string]float64{}
	for line := range strings.Lines(sendRequest(t, node, node.APIAddress(), "GET /metrics", "").body) {
		if separator := strings.LastIndex(line, " "); !strings.HasPrefix(line, "#") {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[separator:]), 64)
			require.NoError(t, err)
			samples[line[:separator]] = value
		}
	}
	return samples
}

// startEpoch runs the ceremony of announcement, and steps all clocks to its epoch_start.
func startEpoch(t *testing.T, network *nodetest.Network, announcement *chain.Announcement) {
	t.Helper()
	nodetest.AnnounceEpoch(t, announcement, network.Nodes...)
	for _, member := range network.Nodes[:len(announcement.Members)] {
		member.WaitForState(t, announcement.Epoch, api.StateSucceeded)
	}
	network.SetWallClock(announcement.EpochStart)
}

func TestBadRequestNamesTheValueAndStoresNothing(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	node, validators := network.StartNode(t, 0), network.File.Validators
	announcement := encodeJSON(t, network.NewAnnouncement(1, 4, time.Hour))
	registry := encodeJSON(t, chain.Registry{Height: 1, Validators: validators})
	commitCount := scrapeMetrics(t, node)["tuvara_store_commits_total"]
	for _, test := range []struct {
		call, body string
		statusCode int
		expected   string
	}{
		{"GET /v2/status", "", 404, `"/v2/status"`},
		{"POST /v1/epochs/1", "", 405, "expected DELETE, GET, PUT"},
		{"DELETE /v1/epochs/1", "", 404, "epoch 1"},
		{"PUT /v1/epochs/1/certificate", "{", 400, "not JSON"},
		{"PUT /v1/validators?force=yes", registry, 400, `force "yes"`},
		{"GET /v1/epochs/-1", "", 400, `epoch "-1"`},
		{"GET /v1/epochs/18446744073709551616", "", 400, `epoch "18446744073709551616"`},
		{"GET /v1/epochs/7/certificate", "", 404, "epoch 7"},
		{"GET /v1/epochs?limit=1001", "", 422, "limit is 1001"},
		{"GET /v1/addresses/%3Cb%3E", "", 400, `id "<b>"`},
		{"GET /v1/addresses/" + validators[1].ID.String(), "", 404, validators[1].ID.String()},
		{"GET /v1/events?kind=all", "", 422, `kind "all"`},
		{"PUT /v1/epochs/1", announcement[:50], 400, "not JSON"},
		{"PUT /v1/epochs/1", announcement + "{}", 400, "not JSON"},
		{"PUT /v1/epochs/2", announcement, 422, "epoch is 1"},
		{"PUT /v1/epochs/1", strings.Replace(announcement, "{", `{"threshold":4,`, 1), 422, "threshold is 4"},
		{"PUT /v1/epochs/1", strings.Replace(announcement, "{", `{"quorum":3,`, 1), 422, `"quorum"`},
		{"PUT /v1/epochs/1", strings.Replace(announcement, validators[2].EncryptionKey.String(), "zz", 1), 422, `members[2].encryption_key "zz"`},
		{"PUT /v1/epochs/1", strings.Replace(announcement, validators[2].ID.String(), validators[0].ID.String(), 1), 422, validators[0].ID.String()},
		{"PUT /v1/epochs/1", encodeJSON(t, network.NewAnnouncement(1, 3, time.Hour)), 422, "members has 3"},
		{"PUT /v1/epochs/1", encodeJSON(t, network.NewAnnouncement(1, 4, 0)), 422, "ceremony_deadline"},
		{"POST /v1/epochs/1/sign", `{"message":"xy"}`, 422, `message: "xy"`},
		{"POST /v1/epochs/1/sign", `{}`, 422, "message"},
		{"PUT /v1/validators", strings.Replace(registry, validators[3].ID.String(), "00", 1), 422, `validators[3].id "00"`},
		{"PUT /v1/validators", encodeJSON(t, chain.Registry{Validators: validators[:3]}), 409, "height 0"},
		{"PUT /v1/node/addresses", `{"addresses":["no-port"]}`, 422, `"no-port"`},
		{"PUT /v1/node/addresses", `{"addresses":[]}`, 422, "addresses"},
		{"PUT /v1/node/addresses", `{"address":[]}`, 422, `unknown field "address"`},
		{"PUT /v1/node/addresses", strings.Repeat(" ", 20_000), 413, "16384 bytes"},
	} {
		reply := sendRequest(t, node, node.APIAddress(), test.call, test.body)
		var decoded api.ErrorReply
		if err := json.Unmarshal([]byte(reply.body), &decoded); err != nil || reply.statusCode != test.statusCode || !strings.Contains(decoded.Error, test.expected) {
			t.Errorf("%s: status %d, body %s; expected %d and %q", test.call, reply.statusCode, reply.body, test.statusCode, test.expected)
		}
	}
	if after := scrapeMetrics(t, node)["tuvara_store_commits_total"]; after != commitCount {
		t.Errorf("the commit count rose from %v to %v", commitCount, after)
	}
}

func TestAnnouncementSpellingDoesNotChangeTheCeremonyID(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	node, announcement := network.StartNode(t, 0), network.NewAnnouncement(1, 4, time.Hour)
	ceremonyID, err := node.AnnounceEpoch(t.Context(), announcement)
	require.NoError(t, err)
	id, start := node.ID().String(), announcement.CeremonyStart
	variant := strings.NewReplacer(`"epoch":1,`, "", ",", " ,\r\n", id, strings.ToUpper(id),
		start.UTC().Format(time.RFC3339Nano), start.In(time.FixedZone("", 5*3600)).Format(time.RFC3339Nano)).Replace(encodeJSON(t, announcement))
	if reply := sendRequest(t, node, node.APIAddress(), "PUT /v1/epochs/1", variant); !strings.Contains(reply.body, `{"ceremony_id":"`+ceremonyID.String()) {
		t.Errorf("reply %s, expected ceremony ID %s", reply.body, ceremonyID)
	}
	announcement.Threshold = 3
	_, err = node.Client.AnnounceEpoch(t.Context(), announcement)
	expectKind(t, err, api.ErrConflict)
}

func TestMetricsListenerServesNothingElse(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 1)
	network.Configs[0].MetricsAddress = "127.0.0.1:0"
	node := network.StartNode(t, 0)
	for call, expected := range map[string]int{
		"GET /metrics": 200, "GET /livez": 200, "GET /readyz": 200, "GET /": 404, "GET /v1/status": 404, "PUT /v1/validators": 404,
	} {
		if reply := sendRequest(t, node, node.MetricsAddress(), call, ""); reply.statusCode != expected {
			t.Errorf("%s: status %d, expected %d", call, reply.statusCode, expected)
		}
	}
}

func TestMetricsAreDocumentedAndDoNotGrowWithEpochs(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 4)
	node := network.Nodes[0]
	runEpoch := func(epoch uint64) map[string]float64 {
		nodetest.AnnounceEpoch(t, network.NewAnnouncement(epoch, 4, time.Hour), network.Nodes...)
		node.WaitForState(t, epoch, api.StateSucceeded)
		nodetest.WaitUntil(t, "the mesh is complete", func() bool { return node.GetStatus().MeshPeerCount == 3 })
		return scrapeMetrics(t, node)
	}
	first, second := runEpoch(1), runEpoch(2)
	for series, expected := range map[string]float64{
		"tuvara_ready": 1, `tuvara_peers{kind="mesh"}`: 3, "tuvara_pacer_jobs_total": 8, `tuvara_epoch_number{slot="next"}`: 2,
		`tuvara_epoch_state{slot="next",state="succeeded"}`: 1, `tuvara_epoch_connected_members{slot="next"}`: 4,
	} {
		if second[series] != expected {
			t.Errorf("%s is %v, expected %v", series, second[series], expected)
		}
	}
	for _, series := range []string{
		`tuvara_frames_total{direction="sent",kind="ceremony_dealing"}`, `tuvara_frame_bytes_total{direction="received",kind="ceremony_batch"}`,
		`tuvara_budget_charged_seconds_total{kind="link"}`,
	} {
		if second[series] <= first[series] {
			t.Errorf("%s went from %v to %v in a ceremony, expected an increase", series, first[series], second[series])
		}
	}
	manual, err := os.ReadFile("docs/operate/monitoring.md")
	require.NoError(t, err)
	for series := range second {
		if _, existed := first[series]; !existed {
			t.Errorf("the second epoch added the series %s", series)
		}
		if name, _, _ := strings.Cut(series, "{"); strings.HasPrefix(name, "tuvara_") && !strings.Contains(string(manual), "`"+name+"`") {
			t.Errorf("docs/operate/monitoring.md does not list %s", name)
		}
	}
}

func TestPrunedTranscriptIsGone(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	network.Configs[0].RetainEpochs = 1
	for index := range network.Nodes {
		network.StartNode(t, index)
	}
	node := network.Nodes[0]
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(0, 4, time.Millisecond), node)
	startEpoch(t, network, network.NewAnnouncement(1, 4, time.Hour))
	nodetest.WaitUntil(t, "the transcript of epoch 0 is pruned", func() bool {
		_, err := node.Client.GetTranscript(t.Context(), 0)
		return api.StatusCode(err) == http.StatusGone
	})
	if view, err := node.Client.GetEpoch(t.Context(), 0); err != nil || !view.Pruned {
		t.Errorf("pruned is %t, error %v", view.Pruned, err)
	}
}

// threshold_at_risk counts the connected members of the active epoch.
func TestResumedEpochWithPrunedTranscriptShowsConnectedMembers(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	network.Configs[0].RetainEpochs = 1
	for index := range network.Nodes {
		network.StartNode(t, index)
	}
	node := network.Nodes[0]
	readResumedEpoch := func() api.Epoch {
		view, err := node.GetEpoch(1)
		require.NoError(t, err)
		return view
	}
	for _, epoch := range []uint64{1, 2} {
		nodetest.AnnounceEpoch(t, network.NewVersion2Announcement(epoch, 4, time.Hour, chain.ChainPaced), network.Nodes...)
		for _, member := range network.Nodes {
			member.WaitForState(t, epoch, api.StateSucceeded)
			_, err := member.ReleaseRound(t.Context(), epoch, 1)
			require.NoError(t, err)
		}
	}
	nodetest.WaitUntil(t, "the transcript of epoch 1 is pruned", func() bool { return readResumedEpoch().Pruned })
	// A member whose report lacks the epoch counts as connected, so all restart with a report that has it.
	for index, member := range network.Nodes {
		require.NoError(t, member.CancelEpoch(t.Context(), 2))
		require.NoError(t, member.Stop())
		network.Nodes[index] = nil
	}
	for index := range network.Nodes {
		network.StartNode(t, index)
	}
	node = network.Nodes[0]
	waitForConnectedCount := func(expected int) {
		nodetest.WaitUntil(t, fmt.Sprintf("the pruned epoch has %d connected members", expected), func() bool {
			view := readResumedEpoch()
			return view.Pruned && view.CountMembers().Connected == expected
		})
	}
	waitForConnectedCount(4)
	require.NoError(t, network.Nodes[3].Stop())
	waitForConnectedCount(3)
}

func TestDrandRoutesHaveCacheAndCORSHeaders(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 5)
	network.File.BeaconPeriod = time.Hour
	for index := range network.Nodes {
		network.StartNode(t, index)
	}
	startEpoch(t, network, network.NewAnnouncement(1, 4, time.Hour))
	node := network.Nodes[4]
	nodetest.WaitUntil(t, "the non-member has a round", func() bool { return node.GetStatus().LatestRound != nil })
	hashes, err := node.Client.ListBeaconChains(t.Context(), 1)
	require.NoError(t, err)
	base := "/v1/epochs/1/beacon/" + hashes[0].String()
	for _, test := range []struct{ path, expectedBody, expectedCaching, expectedOrigin string }{
		{base + "/info", hashes[0].String(), "immutable", "*"},
		{base + "/public/1", `"round":1,`, "immutable", "*"},
		{base + "/public/0", `"round":1,`, "public, max-age=35", "*"},
		{base + "/public/latest", `"round":1,`, "public, max-age=35", "*"},
		{base + "/public/2", `"error"`, "no-store", "*"},
		{base + "/health", `{"current":1,"expected":1}`, "no-store", "*"},
		{"/v1/epochs/1/beacon/00/public/1", `chain hash is \"00\"`, "no-store", "*"},
		{"/v1/beacon/latest", `{"epoch":1,"round":1,`, "no-store", "*"},
		{"/v1/status", `"latest_round"`, "no-store", ""},
	} {
		reply := sendRequest(t, node, node.APIAddress(), "GET "+test.path, "")
		if !strings.Contains(reply.body, test.expectedBody) || !strings.Contains(reply.header.Get("Cache-Control"), test.expectedCaching) ||
			reply.header.Get("Access-Control-Allow-Origin") != test.expectedOrigin {
			t.Errorf("%+v: body %s, header %v", test, reply.body, reply.header)
		}
	}
}
