package epochs

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestWriteThatIsCommittedDuringTheStopSucceeds(t *testing.T) {
	for name, write := range map[string]func(context.Context, *Manager, *chain.Certificate) error{
		"cancellation": func(ctx context.Context, m *Manager, certificate *chain.Certificate) error {
			return m.Cancel(ctx, certificate.Epoch)
		},
		"certificate": func(ctx context.Context, m *Manager, certificate *chain.Certificate) error {
			return m.PutCertificate(ctx, certificate)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *testNetwork) {
				node, peers := network.nodes[0], network.nodes[1:]
				announcement := network.runEpoch(1, peers)
				certificate := requireValue(peers[0].GetCertificate(1))
				for _, peer := range peers {
					peer.stop()
				}
				requireValue(node.Announce(announcement))
				advanceClock(time.Second)

				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				unblock, result := node.blockWrites(), make(chan error)
				go func() { result <- write(ctx, node.Manager, certificate) }()
				advanceClock(time.Millisecond)
				node.Manager.stop(errStopped)
				advanceClock(time.Millisecond)
				unblock()
				require.NoError(t, <-result)

				network.restartNode(node)
				if record := requireValue(node.GetRecord(1)); !record.IsCancelled && !record.HasKey() {
					t.Errorf("the record is %+v after the restart, expected the %s", record, name)
				}
			})
		})
	}
}

func TestWriteWhoseCommitFailsIsUnavailable(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node, peers := network.nodes[0], network.nodes[1:]
		announcement := network.runEpoch(1, peers)
		require.NoError(t, network.openNode(node))
		requireValue(node.Announce(announcement))
		failWrite := func() error { return syscall.EIO }
		node.beforeWrite.Store(&failWrite)
		expectKind(t, node.PutCertificate(t.Context(), requireValue(peers[0].GetCertificate(1))), api.ErrUnavailable)
	})
}
