package tuvara_test

import (
	"errors"
	"io"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func expectKind(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("error %v, expected kind %v", err, expected)
	}
}

func TestCeremonyGivesEveryNodeTheSameUsableKey(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 5)
	announcement, message := network.NewAnnouncement(1, 4, time.Hour), []byte("block 7")
	nodetest.AnnounceEpoch(t, announcement, network.Nodes...)

	observer := network.Nodes[4]
	observer.WaitForState(t, 1, api.StateCertified)
	certificate, err := observer.Client.GetCertificate(t.Context(), 1)
	require.NoError(t, err)
	groupKey, err := chain.VerifyCertificate(network.File.ChainID, announcement, certificate)
	require.NoError(t, err)
	_, err = observer.Client.Sign(t.Context(), 1, message)
	expectKind(t, err, api.ErrConflict)

	var partials []beacon.Partial
	for _, member := range network.Nodes[:4] {
		if view := member.WaitForState(t, 1, api.StateSucceeded); view.GroupKey != groupKey || len(view.Qualified) != 4 {
			t.Errorf("member %d has key %s and %d qualified dealers, expected %s and 4", view.ShareIndex, view.GroupKey, len(view.Qualified), groupKey)
		}
		partial, err := member.Client.Sign(t.Context(), 1, message)
		require.NoError(t, err)
		partials = append(partials, partial)
	}
	for _, subset := range [][]beacon.Partial{partials[:2], partials[2:]} {
		signature, err := beacon.Aggregate(subset)
		require.NoError(t, err)
		require.NoError(t, beacon.Verify(groupKey, beacon.UserMessage(message), signature))
	}
}

func TestRestartAloneKeepsKeyRegistryAndToken(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 4)
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), network.Nodes...)
	before, token := network.Nodes[0].WaitForState(t, 1, api.StateSucceeded), network.Nodes[0].Token
	require.NoError(t, network.Nodes[0].Client.PutValidators(t.Context(), chain.Registry{Height: 9, Validators: network.File.Validators[1:]}))
	for _, node := range network.Nodes {
		require.NoError(t, node.Stop())
	}

	node := network.StartNode(t, 0)
	partial, err := node.Client.Sign(t.Context(), 1, nil)
	require.NoError(t, err)
	require.NoError(t, beacon.Verify(before.PublicShare, beacon.UserMessage(nil), partial.Signature))
	// The node has left the registry, and is ready because it is still a member.
	if status := node.GetStatus(); status.RegistryHeight != 9 || status.ValidatorCount != 3 || !status.Ready || node.Token != token {
		t.Errorf("status after the restart: %+v; same token: %t", status, node.Token == token)
	}
}

func TestValidatorIsAdmittedOnceRegistered(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 2)
	registry := chain.Registry{Height: 1, Validators: network.File.Validators}
	network.File.Validators = network.File.Validators[:1]
	seed, joiner := network.StartNode(t, 0), network.StartNode(t, 1)
	expectKind(t, joiner.Client.CheckReady(t.Context()), api.ErrUnavailable)
	nodetest.WaitUntil(t, "the seed has refused a handshake", func() bool {
		return scrapeMetrics(t, seed)["tuvara_transport_refused_handshakes_total"] > 0
	})
	_, err := seed.Client.GetAddress(t.Context(), joiner.ID())
	expectKind(t, err, api.ErrNotFound)

	require.NoError(t, errors.Join(seed.PutValidators(registry), joiner.PutValidators(registry), joiner.CheckReady()))
	nodetest.WaitUntil(t, "the seed has the joiner's record", func() bool { return len(seed.GetAddresses()) == 2 })
}

func TestScheduleRefusesChainCalls(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	network.File.Schedule = &chain.Schedule{GenesisTime: time.Now().Add(time.Hour), Seed: "01", CommitteeSize: 4}
	client := network.StartNode(t, 0).Client
	_, err := client.AnnounceEpoch(t.Context(), network.NewAnnouncement(9, 4, time.Hour))
	expectKind(t, err, api.ErrConflict)
	expectKind(t, client.PutValidators(t.Context(), chain.Registry{Height: 1, Validators: network.File.Validators}), api.ErrConflict)
}

func TestEventStreamFollowsChangesAndEndsWithTheNode(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 4)
	node := network.Nodes[0]
	stream, err := node.Client.StreamEvents(t.Context(), api.EventEpoch, api.EventRegistry, api.EventAddress)
	require.NoError(t, err)
	defer stream.Close()
	readUntil := func(matches func(api.Event) bool) {
		t.Helper()
		for event := (api.Event{}); !matches(event); {
			event, err = stream.Next()
			require.NoError(t, err)
		}
	}

	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), network.Nodes...)
	readUntil(func(event api.Event) bool {
		return event.Kind == api.EventEpoch && event.Epoch.State == api.StateSucceeded
	})
	record, err := network.Nodes[1].PutAddresses(t.Context(), []string{network.Nodes[1].ListenAddress(), network.Nodes[2].ListenAddress()})
	require.NoError(t, err)
	readUntil(func(event api.Event) bool { return reflect.DeepEqual(event.Record, &record) })
	require.NoError(t, node.PutValidators(chain.Registry{Height: 3, Validators: network.File.Validators}))
	readUntil(func(event api.Event) bool { return event.Kind == api.EventRegistry && *event.RegistryHeight == 3 })

	require.NoError(t, node.Stop())
	for err == nil {
		_, err = stream.Next()
	}
	expectKind(t, err, io.EOF)
}

func TestResultsShareNoMemoryWithTheNode(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 4)
	node := network.Nodes[0]
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), network.Nodes...)
	readBytes := func() []*byte {
		view := node.WaitForState(t, 1, api.StateSucceeded)
		announcement, announcementError := node.GetAnnouncement(1)
		certificate, certificateError := node.GetCertificate(1)
		transcript, transcriptError := node.GetTranscript(1)
		require.NoError(t, errors.Join(announcementError, certificateError, transcriptError))
		return []*byte{
			&view.Commitments[0][0], &view.Members[0].ID[0], &view.Qualified[0][0], &announcement.Members[0].ID[0], &certificate.Commitments[0][0],
			&certificate.Signatures[0].Signature[0], &transcript[0].Body[0], &node.GetValidators().Validators[0].ID[0],
		}
	}
	first, second := readBytes(), readBytes()
	for index := range first {
		if first[index] == second[index] {
			t.Errorf("result %d is the same memory in two calls", index)
		}
	}
}

func TestOmittedBurnIsRefused(t *testing.T) {
	t.Parallel()
	complete := nodetest.NewNetwork(t, 1).Configs[0]
	literal := tuvara.Config{
		KeyFile: complete.KeyFile, Network: complete.Network, DataDirectory: complete.DataDirectory,
		ListenAddress: complete.ListenAddress, CPULimit: 1, RetainEpochs: 1,
	}
	if _, err := tuvara.Open(literal); err == nil || !strings.Contains(err.Error(), "Config.Burn is not set") {
		t.Fatalf("error is %v, expected one that names Config.Burn", err)
	}
	literal.Burn = time.Millisecond
	node, err := tuvara.Open(literal)
	require.NoError(t, err)
	require.NoError(t, node.Close())
}

func TestCloseWithoutRunFreesEverything(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	node, err := tuvara.Open(network.Configs[0])
	require.NoError(t, err)
	expectKind(t, node.CheckReady(), api.ErrUnavailable)
	require.NoError(t, errors.Join(node.Close(), node.Close(), node.Run(t.Context())))
	if node.Run(t.Context()) == nil {
		t.Error("a second Run returned nil")
	}
	_, err = node.AnnounceEpoch(t.Context(), network.NewAnnouncement(1, 4, time.Hour))
	expectKind(t, err, api.ErrUnavailable)
	expectKind(t, node.PutValidators(node.GetValidators()), api.ErrUnavailable)
	require.NoError(t, network.StartNode(t, 0).CheckReady())
}

func TestNodeClosedWithoutRunIsCollected(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	node, err := tuvara.Open(network.Configs[0])
	require.NoError(t, err)
	_, err = node.AnnounceEpoch(t.Context(), network.NewAnnouncement(1, 4, time.Hour))
	require.NoError(t, errors.Join(err, node.Close()))
	reference := weak.Make(node)
	nodetest.WaitUntil(t, "no timer or goroutine refers to the node", func() bool {
		runtime.GC()
		return reference.Value() == nil
	})
}

func TestClosedNodeSignsAndStoresNothing(t *testing.T) {
	t.Parallel()
	network := nodetest.StartNetwork(t, 4)
	node := network.Nodes[0]
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), network.Nodes...)
	node.WaitForState(t, 1, api.StateSucceeded)
	certificate, err := node.GetCertificate(1)
	require.NoError(t, errors.Join(err, node.Stop()))
	_, err = node.GetBeaconInfo(2)
	expectKind(t, err, api.ErrUnavailable)
	_, err = node.Sign(1, nil)
	for _, err := range []error{err, node.CancelEpoch(t.Context(), 1), node.PutCertificate(t.Context(), certificate), node.ForceValidators(node.GetValidators())} {
		expectKind(t, err, api.ErrUnavailable)
	}
}
