//go:build e2e

package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

var tableSize = flag.Int("discovery.records", 2000, "number of validators in TestJoinerFetchesFullTable")

// registerStoppedValidators adds count validators to the network file, and stores their records on the disks of holders.
func (n *localNetwork) registerStoppedValidators(t *testing.T, count int, holders []manifest.Node) {
	network, err := chain.LoadNetwork(n.Manifest.NetworkPath())
	require.NoError(t, err)
	var commit gossip.Commit
	for index := range count {
		key := keyfile.FromSeed(sha256.Sum256(fmt.Append(nil, index)))
		network.Validators = append(network.Validators, key.Validator())
		record := addresstable.Rules{ChainID: network.ChainID}.Sign(key.Identity(), uint64(time.Now().UnixMilli()), []string{"127.100.100.100:7400"})
		commit.Entries = append(commit.Entries, record)
	}
	require.NoError(t, manifest.WriteJSON(n.Manifest.NetworkPath(), network))
	for _, node := range holders {
		database, err := store.Open(t.Context(), slog.Default(), n.Launcher.DataPath(node), node.ID(), network.ChainID)
		require.NoError(t, err)
		err = database.Write(new(gossipservice.RecordLog).EncodeCommit(&commit, addresstable.NewTable(nil, nil))...)
		require.NoError(t, errors.Join(err, database.Close()))
	}
}

// TestJoinerFetchesFullTable logs what one process needs for a full table, and sets no limit on that.
func TestJoinerFetchesFullTable(t *testing.T) {
	t.Parallel()
	localnet.RunInNamespaces(t, func() {
		options := localnet.Options{NodeCount: manifest.SeedCount + 1, StartsStopped: true}
		runLocalNetwork(t, options, func(ctx context.Context, n *localNetwork) error {
			seeds, joiner := n.Manifest.SelectSeeds(), n.listNonSeeds()
			n.registerStoppedValidators(t, *tableSize-len(n.Nodes), seeds)
			_, err := n.StartNodes(ctx, seeds)
			require.NoError(t, err)
			host := localHost{hostFlags: n.describeHost(joiner[0]), network: n.Manifest, nodes: joiner}
			for _, disk := range []string{"empty", "full"} {
				n.Launcher.Kill(joiner...)
				startedAt := time.Now()
				require.NoError(t, n.Launcher.Start(joiner...))
				fullAt, err := host.waitForFullTables(ctx, *tableSize)
				require.NoError(t, err)
				t.Logf("%s disk: full table after %.2f s; %s", disk, fullAt[0].Sub(startedAt).Seconds(), n.describeUsage(t, joiner[0]))
			}
			tables := tablesCommand{hostFlags: host.hostFlags, Since: float64(time.Now().Unix()), Follow: 10 * time.Second}
			return tables.Run(ctx, t.Output())
		})
	})
}

func (n *localNetwork) describeHost(node manifest.Node) hostFlags {
	return hostFlags{Dir: n.Directory, Host: node.Host, PollInterval: n.PollInterval, Timeout: localnet.Timeout}
}

func (n *localNetwork) describeUsage(t *testing.T, node manifest.Node) string {
	processes, err := n.findProcesses([]manifest.Node{node})
	require.NoError(t, err)
	times, timesErr := processes[0].Stat()
	memory, memoryErr := processes[0].NewStatus()
	require.NoError(t, errors.Join(timesErr, memoryErr))
	status := n.readFirstStatus(t, node)
	return fmt.Sprintf("%.2f CPU-seconds, %.2f MB received, %.2f MB sent, %d MiB of anonymous memory, peak RSS %d MiB",
		times.CPUTime(), float64(status.BytesReceived)/1e6, float64(status.BytesSent)/1e6, memory.RssAnon/mebibyte, memory.VmHWM/mebibyte)
}
