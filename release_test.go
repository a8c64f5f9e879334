package tuvara_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func releaseRound(t *testing.T, epoch, round uint64, nodes ...*nodetest.Node) {
	t.Helper()
	for _, node := range nodes {
		if mark, err := node.Client.ReleaseRound(t.Context(), epoch, round); err != nil || mark != round {
			t.Fatalf("the release of round %d gives mark %d and error %v", round, mark, err)
		}
	}
}

func waitForRound(t *testing.T, epoch, round uint64, nodes ...*nodetest.Node) {
	t.Helper()
	for _, node := range nodes {
		nodetest.WaitUntil(t, "the node serves the round", func() bool {
			_, err := node.Client.GetBeaconRound(t.Context(), epoch, round)
			return err == nil
		})
	}
}

func TestBadReleaseNamesTheCauseAndChangesNothing(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	node := network.StartNode(t, 0)
	for index, period := range []chain.BeaconPeriod{chain.ChainPaced, chain.ChainPaced, chain.BeaconPeriod(time.Second)} {
		nodetest.AnnounceEpoch(t, network.NewVersion2Announcement(uint64(1+index), 4, time.Hour, period), node)
	}
	version1 := network.NewAnnouncement(4, 4, time.Hour)
	nodetest.AnnounceEpoch(t, version1, node)
	require.NoError(t, node.CancelEpoch(t.Context(), 2))
	addFields := func(fields string) string { return strings.Replace(encodeJSON(t, version1), `"epoch":4`, fields, 1) }
	for _, test := range []struct {
		path, body string
		statusCode int
		expected   string
	}{
		{"1/release", `{"round":0}`, 422, "round is 0"},
		{"1/release", `{}`, 422, "round: missing"},
		{"1/release", `{"round":-1}`, 422, "round"},
		{"1/release", `{"round":1.5}`, 422, "round"},
		{"1/release", `{"round":"7"}`, 422, "round"},
		{"1/release", `{"round":18446744073709551616}`, 422, "round"},
		{"1/release", `{"round":1,"round":2}`, 422, "round"},
		{"1/release", `{"round":1,"height":2}`, 422, "height"},
		{"1/release", `{"round":1`, 400, "not JSON"},
		{"1/release", `{"round":1}` + strings.Repeat(" ", 5000), 413, "4096 bytes"},
		{"x/release", `{"round":1}`, 400, "epoch"},
		{"2/release", `{"round":1}`, 409, "cancelled"},
		{"3/release", `{"round":1}`, 409, "clock-paced"},
		{"4/release", `{"round":1}`, 409, "clock-paced"},
		{"5", addFields(`"beacon_period":"chain"`), 422, "beacon_period"},
		{"5", addFields(`"protocol_version":2`), 422, "beacon_period"},
		{"5/release", `{"round":1}`, 404, "epoch 5"},
	} {
		reply := sendRequest(t, node, node.APIAddress(), "PUT /v1/epochs/"+test.path, test.body)
		if reply.statusCode != test.statusCode || !strings.Contains(reply.body, test.expected) {
			t.Errorf("%s with %.40s: status %d, body %s; expected %d and %q", test.path, test.body, reply.statusCode, reply.body, test.statusCode, test.expected)
		}
	}
	nodetest.AnnounceEpoch(t, network.NewVersion2Announcement(5, 4, time.Hour, chain.ChainPaced), node)
	for _, epoch := range []string{"1", "2", "3", "4", "5"} {
		if reply := sendRequest(t, node, node.APIAddress(), "GET /v1/epochs/"+epoch, ""); strings.Contains(reply.body, "released_round") {
			t.Errorf("epoch %s has a release mark: %s", epoch, reply.body)
		}
	}

	releaseRound(t, 1, 7, node)
	mark, err := node.ReleaseRound(t.Context(), 1, 3)
	require.NoError(t, err)
	if view, _ := node.Client.GetEpoch(t.Context(), 1); mark != 7 || view.ReleasedRound != 7 {
		t.Errorf("a lower release gives mark %d and released_round %d, expected 7", mark, view.ReleasedRound)
	}
}

func TestReleaseBeforeTheKeyStartsTheEpochOnEveryNode(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 5)
	nonMember := network.Nodes[4]
	announcement := network.NewVersion2Announcement(1, 4, time.Hour, chain.ChainPaced)
	nodetest.AnnounceEpoch(t, announcement, network.Nodes[:2]...)
	releaseRound(t, 1, 2, network.Nodes[:2]...)
	nodetest.AnnounceEpoch(t, announcement, network.Nodes[2:]...)
	waitForRound(t, 1, 2, network.Nodes...)

	latest := sendRequest(t, nonMember, nonMember.APIAddress(), "GET /v1/beacon/latest", "").body
	if !strings.HasPrefix(latest, `{"epoch":1,"round":2,"randomness"`) {
		t.Errorf("the latest round is %s, expected round 2 without a time", latest)
	}
	_, err := nonMember.Client.GetBeaconRound(t.Context(), 1, 3)
	expectKind(t, err, api.ErrNotFound)
	view, expected := nonMember.WaitForState(t, 1, api.StateCertified), network.Nodes[0].WaitForState(t, 1, api.StateSucceeded)
	if view.ReleasedRound != 2 || len(view.Qualified) < 3 || !slices.Equal(view.Qualified, expected.Qualified) {
		t.Errorf("the non-member has mark %d and dealers %v, expected 2 and %v", view.ReleasedRound, view.Qualified, expected.Qualified)
	}
}

func TestReplacedKeySignsUntilItsSuccessorDoes(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 5)
	first := network.NewVersion2Announcement(1, 4, time.Hour, chain.ChainPaced)
	registry := chain.Registry{Height: 1, Validators: slices.Delete(slices.Clone(network.File.Validators), 3, 4)}
	network.File.Validators = network.File.Validators[:4]
	for index := range 5 {
		nodetest.AnnounceEpoch(t, first, network.StartNode(t, index))
	}
	network.Nodes[3].WaitForState(t, 1, api.StateSucceeded)
	for _, node := range network.Nodes {
		require.NoError(t, node.PutValidators(registry))
	}
	require.NoError(t, network.Nodes[3].Stop())
	oldNode, newNode := network.StartNode(t, 3), network.Nodes[4]
	second := network.NewVersion2Announcement(2, 4, 2*time.Hour, chain.ChainPaced)
	second.Members = registry.Validators
	nodetest.AnnounceEpoch(t, second, network.Nodes...)
	newNode.WaitForState(t, 2, api.StateSucceeded)
	// Only two members get each release, so each round needs both.
	for index, signer := range []*nodetest.Node{oldNode, newNode} {
		releaseRound(t, uint64(index+1), 1, network.Nodes[0], signer)
		waitForRound(t, uint64(index+1), 1, network.Nodes[1], newNode)
	}
}

func TestInfoHasNoLastModifiedInTheFuture(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 4)
	node := network.Nodes[0]
	nodetest.AnnounceEpoch(t, network.NewVersion2Announcement(1, 4, time.Hour, chain.BeaconPeriod(time.Second)), network.Nodes...)
	node.WaitForState(t, 1, api.StateSucceeded)
	reply := sendRequest(t, node, node.APIAddress(), "GET /v1/epochs/1/beacon/info", "")
	if lastModified := reply.header.Get("Last-Modified"); !strings.Contains(reply.body, "genesis_time") || lastModified != "" {
		t.Errorf("the reply is %s with Last-Modified %q, expected the info without that header", reply.body, lastModified)
	}
}

func TestBeaconIsHealthyAtTheHighestPossibleRound(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 4)
	nodetest.AnnounceEpoch(t, network.NewVersion2Announcement(1, 4, time.Hour, chain.ChainPaced), network.Nodes...)
	releaseRound(t, 1, math.MaxUint64, network.Nodes...)
	waitForRound(t, 1, math.MaxUint64, network.Nodes[0])
	_, err := network.Nodes[0].GetBeaconHealth(1)
	require.NoError(t, err)
}

func TestReplayingNodeServesTheLatestRoundOfItsOwnActiveEpoch(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 5)
	members, replaying := network.Nodes[:4], network.Nodes[4]
	var announcements []*chain.Announcement
	for index, timeout := range []time.Duration{time.Hour, 2 * time.Hour} {
		announcement := network.NewVersion2Announcement(uint64(1+index), 4, timeout, chain.ChainPaced)
		announcements = append(announcements, announcement)
		nodetest.AnnounceEpoch(t, announcement, members...)
		releaseRound(t, announcement.Epoch, 1, members...)
		waitForRound(t, announcement.Epoch, 1, members...)
	}
	nodetest.AnnounceEpoch(t, announcements[0], replaying)
	waitForRound(t, 1, 1, replaying)
	nodetest.WaitUntil(t, "the latest round is of epoch 1", func() bool {
		latest, err := replaying.GetLatestRound(t.Context())
		return err == nil && latest.Epoch == 1
	})
	nodetest.AnnounceEpoch(t, announcements[1], replaying)
	nodetest.WaitUntil(t, "the latest round is of epoch 2", func() bool {
		latest, err := replaying.GetLatestRound(t.Context())
		return err == nil && latest.Epoch == 2
	})
}
