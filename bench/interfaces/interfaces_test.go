package interfaces

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// feature is one operation through each interface. arguments is nil if no command offers it.
type feature struct {
	name             string
	callGo, callHTTP func() error
	arguments        []string
	// prepareCall, if not nil, runs untimed before each call.
	prepareCall func() error
}

func dropResult[Result any](_ Result, err error) error { return err }

func newNodeFeature[Result any](name string, local func() Result, remote func(context.Context) (Result, error), arguments ...string) feature {
	return feature{name, func() error { local(); return nil }, func() error { return dropResult(remote(context.Background())) }, arguments, nil}
}

// newFeature calls createInput once for each call, so that a write is never an idempotent repeat.
func newFeature[Input, Result any](name string, createInput func() Input, local, remote func(context.Context, Input) (Result, error), arguments ...string) feature {
	return feature{
		name, func() error { return dropResult(local(context.Background(), createInput())) },
		func() error { return dropResult(remote(context.Background(), createInput())) }, arguments, nil,
	}
}

func addContext[Input, Result any](call func(Input) (Result, error)) func(context.Context, Input) (Result, error) {
	return func(_ context.Context, input Input) (Result, error) { return call(input) }
}

func (f fixture) listReads(b *testing.B) []feature {
	ctx, node, client, message := b.Context(), f.node, f.node.Client, make([]byte, 32)
	getEpoch, keyFile := func() uint64 { return measuredEpoch }, f.network.Configs[0].KeyFile
	announcement, err := node.GetAnnouncement(measuredEpoch)
	require.NoError(b, err)
	certificate, err := node.GetCertificate(measuredEpoch)
	require.NoError(b, err)
	return []feature{
		{name: "version", arguments: []string{"--version"}},
		newNodeFeature("status", node.GetStatus, client.GetStatus, "status"),
		newNodeFeature("health", node.GetHealth, client.GetHealth),
		{name: "ready", callGo: node.CheckReady, callHTTP: func() error { return client.CheckReady(ctx) }},
		{
			name:     "latest-round",
			callGo:   func() error { return dropResult(node.GetLatestRound(ctx)) },
			callHTTP: func() error { return dropResult(client.GetLatestRound(ctx)) },
		},
		newFeature("beacon-health", getEpoch, addContext(node.GetBeaconHealth), client.GetBeaconHealth),
		{name: "identity", callGo: func() error { return dropResult(tuvara.ReadIdentity(keyFile)) }, arguments: []string{"identity", "--key", keyFile}},
		{
			name:     "repeat-certificate",
			callGo:   func() error { return node.PutCertificate(ctx, certificate) },
			callHTTP: func() error { return client.PutCertificate(ctx, certificate) },
		},
		newNodeFeature("peers", node.GetPeers, client.GetPeers, "peers"),
		newNodeFeature("addresses", node.GetAddresses, client.GetAddresses),
		newNodeFeature("validators", node.GetValidators, client.GetValidators),
		newFeature("epoch", getEpoch, addContext(node.GetEpoch), client.GetEpoch, "ceremony"),
		newFeature("list-epochs", func() int { return 32 }, addContext(node.ListEpochs), client.ListEpochs),
		newFeature("certificate", getEpoch, addContext(node.GetCertificate), client.GetCertificate),
		newFeature("evidence", getEpoch, addContext(node.GetEvidence), client.GetEvidence),
		newFeature("transcript", getEpoch, addContext(node.GetTranscript), client.GetTranscript),
		newFeature("beacon", getEpoch, node.GetLatestBeaconRound, client.GetLatestBeaconRound),
		{"doctor", func() error { return dropResult(node.RunChecks(ctx)) }, func() error { return dropResult(client.RunChecks(ctx)) }, []string{"doctor"}, nil},
		{
			name:     "sign",
			callGo:   func() error { return dropResult(node.Sign(measuredEpoch, message)) },
			callHTTP: func() error { return dropResult(client.Sign(ctx, measuredEpoch, message)) },
		},
		{
			name: "verify",
			callGo: func() error {
				return dropResult(chain.VerifyCertificate(f.network.File.ChainID, announcement, certificate))
			},
			arguments: []string{
				"verify", "--network", createJSONFile(b, f.network.File), "--announcement", createJSONFile(b, announcement), createJSONFile(b, certificate),
			},
		},
	}
}

func (f fixture) listWrites(b *testing.B) []feature {
	node, client, sequence := f.node, f.node.Client, uint64(measuredEpoch)
	createRegistry := func() chain.Registry {
		sequence++
		return chain.Registry{Height: sequence, Validators: f.network.File.Validators}
	}
	createAddresses := func() []string {
		sequence++
		return []string{node.ListenAddress(), f.network.Nodes[1+sequence%2].ListenAddress()}
	}
	createAnnouncement := func() *chain.Announcement {
		sequence++
		announcement := f.network.NewAnnouncement(sequence, f.size.memberCount, 2*time.Hour)
		announcement.CeremonyStart = announcement.CeremonyStart.Add(time.Hour)
		return announcement
	}
	// Each release makes the member sign one further round.
	const chainPacedEpoch = 1 << 32
	var round uint64
	certifyChainPacedEpoch := sync.OnceFunc(func() {
		announcement := f.network.NewVersion2Announcement(chainPacedEpoch, f.size.memberCount, 3*time.Hour, chain.ChainPaced)
		nodetest.AnnounceEpoch(b, announcement, f.network.Nodes[:announcement.Quorum()]...)
		for _, member := range f.network.Nodes[:announcement.Quorum()] {
			member.WaitForState(b, chainPacedEpoch, api.StateSucceeded)
		}
	})
	return []feature{
		{
			name:     "release",
			callGo:   func() error { return dropResult(node.ReleaseRound(b.Context(), chainPacedEpoch, round)) },
			callHTTP: func() error { return dropResult(client.ReleaseRound(b.Context(), chainPacedEpoch, round)) },
			prepareCall: func() error {
				certifyChainPacedEpoch()
				round++
				return nil
			},
		},
		{
			name:     "put-validators",
			callGo:   func() error { return node.PutValidators(createRegistry()) },
			callHTTP: func() error { return client.PutValidators(b.Context(), createRegistry()) },
		},
		{
			name:     "force-validators",
			callGo:   func() error { return node.ForceValidators(createRegistry()) },
			callHTTP: func() error { return client.ForceValidators(b.Context(), createRegistry()) },
		},
		newFeature("put-addresses", createAddresses, node.PutAddresses, client.PutAddresses),
		newFeature("announce", createAnnouncement, node.AnnounceEpoch, client.AnnounceEpoch),
		{
			name:        "cancel",
			callGo:      func() error { return node.CancelEpoch(b.Context(), sequence) },
			callHTTP:    func() error { return client.CancelEpoch(b.Context(), sequence) },
			prepareCall: func() error { return dropResult(node.AnnounceEpoch(b.Context(), createAnnouncement())) },
		},
	}
}

// measureCall reports the median, which other load on the machine distorts less than the mean.
func measureCall(b *testing.B, name string, prepareCall, call func() error) {
	if call == nil {
		return
	}
	b.Run(name, func(b *testing.B) {
		var durations []time.Duration
		for b.Loop() {
			if prepareCall != nil {
				require.NoError(b, prepareCall())
			}
			start := time.Now()
			err := call()
			durations = append(durations, time.Since(start))
			require.NoError(b, err)
		}
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
	})
}

func BenchmarkInterfaces(b *testing.B) {
	binary := filepath.Join(b.TempDir(), "tuvara")
	require.NoError(b, runCommand(exec.Command("go", "build", "-C", "../..", "-o", binary, "./cmd/tuvara"), "CGO_ENABLED=0"))
	for _, size := range []networkSize{{"small", 4, 4, 0, 5 * time.Second}, {"large", 2000, 150, 100, time.Minute}} {
		b.Run(size.name, func(b *testing.B) {
			f := startFixture(b, size)
			for _, feature := range append(f.listReads(b), f.listWrites(b)...) {
				measureCall(b, feature.name+"/go", feature.prepareCall, feature.callGo)
				measureCall(b, feature.name+"/http", feature.prepareCall, feature.callHTTP)
				if feature.arguments != nil {
					measureCall(b, feature.name+"/cli", nil, func() error {
						return runCommand(exec.Command(binary, feature.arguments...), "TUVARA_API="+f.node.APIAddress())
					})
				}
			}
		})
	}
}

func runCommand(command *exec.Cmd, variable string) error {
	command.Env = append(command.Environ(), variable)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

// BenchmarkListEpochs repeats the status page's poll on a node that has a history and no peers.
func BenchmarkListEpochs(b *testing.B) {
	size := networkSize{memberCount: 150, pastEpochCount: 40}
	network := nodetest.NewNetwork(b, size.memberCount)
	fixture{size: size, network: network, node: network.StartNode(b, 0)}.announcePastEpochs(b)
	require.NoError(b, network.Nodes[0].Stop())
	client := network.StartNode(b, 0).Client
	measureCall(b, "http", nil, func() error { return dropResult(client.ListEpochs(b.Context(), 12)) })
}
