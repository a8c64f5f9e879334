package gossipservice

import (
	"testing"
	"testing/synctest"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

// A forwarder on the hidden node's own host connects from that host's IP, which the greeting would pass on to the peer.
func TestHiddenNodeObservesNoIP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network transporttest.Network
		config := network.NewConfig(0, transporttest.DeriveIP(0))
		config.Proxy, _ = transport.ParseProxy("socks5://proxy.test")
		hidden, err := transport.Listen(config)
		require.NoError(t, err)
		defer hidden.Close()
		peer, err := transport.Listen(network.NewConfig(1, transporttest.DeriveIP(1)))
		require.NoError(t, err)
		defer peer.Close()
		accepted := make(chan *transport.Conn, 1)
		hidden.Handle(transport.KindGossip, func(conn *transport.Conn) { accepted <- conn })
		go func() { _ = hidden.Run(t.Context()) }()

		dialed, err := peer.Dial(t.Context(), transport.KindGossip, chain.ValidatorID(config.Key[32:]), []string{hidden.Address()})
		require.NoError(t, err)
		if observed, other := (connection{<-accepted}).describeLink().RemoteIP, (connection{dialed}).describeLink().RemoteIP; observed.IsValid() || !other.IsValid() {
			t.Errorf("the hidden node observes %s and its peer %s, expected only the second", observed, other)
		}
	})
}
