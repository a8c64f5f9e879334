package gossipservice

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

func TestSilentConnectionsOfManyValidatorsExcludeNoProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const validatorCount = maxWaitingConnections/maxWaitingConnectionsPerPeer + gossip.MaxLinkCount
		ids := gossiptest.MakeList(validatorCount, func(index uint64) chain.ValidatorID {
			return chain.ValidatorID(transporttest.DeriveKey(int(index))[32:])
		})
		network := &transporttest.Network{Latency: time.Microsecond}
		startNode(t, network, 0, 0, t.TempDir(), func(config *Config) { config.Validators = ids })
		var peers []*transport.Transport
		dialNode := func(peer *transport.Transport) connection {
			conn, err := peer.Dial(t.Context(), transport.KindGossip, ids[0], []string{transporttest.DeriveAddress(0)})
			require.NoError(t, err)
			return connection{conn}
		}
		for validator := 1; validator < validatorCount; validator++ {
			peer, err := transport.Listen(network.NewConfig(validator, transporttest.DeriveIP(validator)))
			require.NoError(t, err)
			defer peer.Close()
			peers = append(peers, peer)
		}
		honest, silent := peers[0], peers[1:]
		for _, peer := range slices.Repeat(silent, maxWaitingConnectionsPerPeer) {
			dialNode(peer)
		}
		// The honest validator probes more often than it may evict.
		for challenge := range uint64(10) {
			dialNode(silent[challenge])
			conn := dialNode(honest)
			conn.SendMessage(&gossip.Message{Challenge: challenge + 1, IsClosing: true})
			for reply := new(gossip.Message); reply.Proof == nil; {
				var err error
				reply, err = conn.receiveMessage()
				require.NoError(t, err)
			}
		}
	})
}
