package transport_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

func TestDialReportsRefusal(t *testing.T) {
	for name, modifyServer := range map[string]func(*transport.Config){
		"unregistered": func(config *transport.Config) { config.Admit = func(chain.ValidatorID) bool { return false } },
		"unregistered on another chain": func(config *transport.Config) {
			config.ChainID, config.Admit = "other", func(chain.ValidatorID) bool { return false }
		},
		"other chain": func(config *transport.Config) { config.ChainID = "other" },
	} {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			config := network.NewConfig(1, transporttest.DeriveIP(1))
			modifyServer(&config)
			client, server := startNode(t, network, 0), startConfiguredNode(t, config)
			_, err := client.Dial(t.Context(), transport.KindGossip, server.id, []string{server.Address()})
			if err == nil || !strings.Contains(err.Error(), "handshake refused") {
				t.Errorf("%s: error is %v, expected a refusal", name, err)
			}
			if count := client.CountForeignChainPeers(); (count == 1) != (config.ChainID != "test") {
				t.Errorf("%s: CountForeignChainPeers returned %d", name, count)
			}
			expectAcceptedCount(t, server, 0)
			advanceTime(2 * time.Minute)
			if count := client.CountForeignChainPeers(); count != 0 {
				t.Errorf("%s: CountForeignChainPeers returned %d after two minutes, expected 0", name, count)
			}
		})
	}
}

// invalidTLSConfigs turn a valid configuration into one that neither end may accept. other is valid for another key.
var invalidTLSConfigs = map[string]func(config, other *tls.Config){
	"certificate without its key": func(config, other *tls.Config) {
		config.Certificates[0].PrivateKey = other.Certificates[0].PrivateKey
	},
	"certificate of another validator": func(config, other *tls.Config) { config.Certificates = other.Certificates },
	"two certificates": func(config, other *tls.Config) {
		config.Certificates[0].Certificate = [][]byte{config.Certificates[0].Certificate[0], other.Certificates[0].Certificate[0]}
	},
	"no certificate": func(config, _ *tls.Config) { config.Certificates = nil },
	"no ALPN":        func(config, _ *tls.Config) { config.NextProtos = nil },
	"wire version 3": func(config, _ *tls.Config) {
		config.NextProtos = []string{strings.Replace(config.NextProtos[0], "/4/", "/3/", 1)}
	},
	"TLS 1.2": func(config, _ *tls.Config) { config.MaxVersion = tls.VersionTLS12 },
}

func TestInvalidClientIsRefused(t *testing.T) {
	for name, invalidate := range invalidTLSConfigs {
		t.Run(name, func(t *testing.T) {
			runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
				config, server := startNode(t, network, 0).NewRawTLSConfig(), startNode(t, network, 1)
				invalidate(config, startNode(t, network, 2).NewRawTLSConfig())
				stream := tls.Client(dialRawTCP(t, network, transporttest.DeriveIP(0), server), config)
				if _, err := io.ReadAll(stream); err == nil {
					t.Error("the server sent no TLS alert")
				}
				expectAcceptedCount(t, server, 0)
			})
		})
	}
}

func TestInvalidServerIsRefused(t *testing.T) {
	for name, invalidate := range invalidTLSConfigs {
		t.Run(name, func(t *testing.T) {
			runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
				client, genuine := startNode(t, network, 0), startNode(t, network, 1)
				config := genuine.NewRawTLSConfig()
				invalidate(config, startNode(t, network, 2).NewRawTLSConfig())
				address := transporttest.DeriveAddress(spareHostIndex)
				listener, err := network.NewHost(transporttest.DeriveIP(spareHostIndex)).Listen(address)
				require.NoError(t, err)
				defer listener.Close()
				go func() {
					if raw, err := listener.Accept(); err == nil {
						_ = tls.Server(raw, config).HandshakeContext(t.Context())
					}
				}()
				if _, err := client.Dial(t.Context(), transport.KindMesh, genuine.id, []string{address}); err == nil {
					t.Error("Dial succeeded")
				}
			})
		})
	}
}

func TestOpenHandshakesAreBoundedAndDoNotBlockValidators(t *testing.T) {
	const strangerCount = transport.AcceptsPerSecond // more would wait in the backlog
	for name, scenario := range map[string]struct {
		getSource func(index int) netip.Addr
		dialDelay time.Duration
	}{
		"one IP":             {func(int) netip.Addr { return transporttest.DeriveIP(spareHostIndex) }, 0},
		"one /64":            {func(i int) netip.Addr { return netip.AddrFrom16([16]byte{0xfd, 14: byte(i >> 8), byte(i)}) }, 0},
		"many networks":      {func(i int) netip.Addr { return netip.AddrFrom16([16]byte{0xfd, byte(i >> 8), byte(i)}) }, time.Second},
		"the validator's IP": {func(int) netip.Addr { return transporttest.DeriveIP(0) }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
				network.Latency = time.Microsecond
				client, server := startNode(t, network, 0), startNode(t, network, 1)
				for index := range strangerCount {
					dialRawTCP(t, network, scenario.getSource(index), server)
				}
				expectOpenCount := func(expected uint64) {
					t.Helper()
					if count := strangerCount - server.Stats().RefusedHandshakeCount; count != expected {
						t.Errorf("%d handshakes are open, expected %d", count, expected)
					}
				}
				advanceTime(scenario.dialDelay)
				expectOpenCount(transport.MaxInboundHandshakes)
				connectNodes(t, client, server, server.Address())
				advanceTime(transport.HandshakeTimeout)
				expectOpenCount(0)
			})
		})
	}
}

func TestValidatorsConnectFasterThanFailedHandshakesMay(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		network.Latency = time.Microsecond
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		for range transport.MaxInboundHandshakes + 1 {
			connectNodes(t, client, server, server.Address())
		}
	})
}

func TestConnectionsAboveAcceptRateWaitInBacklog(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		network.Latency = time.Microsecond
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		for range 2 * transport.AcceptsPerSecond {
			dialRawTCP(t, network, transporttest.DeriveIP(spareHostIndex), server).Close()
		}
		if count := server.Stats().RefusedHandshakeCount; count != transport.AcceptsPerSecond {
			t.Errorf("server handled %d connections, expected %d", count, transport.AcceptsPerSecond)
		}
		connectNodes(t, client, server, server.Address())
	})
}

func TestReconnectLoopSpendsOnlyItsOwnBudget(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		const affordableCount = 10
		network.Latency = time.Microsecond
		flooder, server, other := startNode(t, network, 0), startNode(t, network, 1), startNode(t, network, 2)
		server.Charge(other.id, budget.PeerBurst+budget.SharedBurst-budget.ConnectionCost/2)
		server.Charge(flooder.id, budget.PeerBurst-affordableCount*budget.ConnectionCost)
		claimsOther := flooder.NewRawTLSConfig()
		claimsOther.ServerName = other.id.String()
		for range 2 * affordableCount {
			// Waiting for a refusal would let the budget refill.
			go func() { _, _ = flooder.Dial(t.Context(), transport.KindGossip, server.id, []string{server.Address()}) }()
			_ = tls.Client(dialRawTCP(t, network, transporttest.DeriveIP(0), server), claimsOther).Handshake()
		}
		_, err := other.Probe(t.Context(), server.id, []string{server.Address()})
		require.NoError(t, err)
		expectAcceptedCount(t, server, affordableCount+1) // the last one causes the deficit
		advanceTime(time.Second)
		_, err = flooder.Probe(t.Context(), server.id, []string{server.Address()})
		require.NoError(t, err)
	})
}

func TestRefusalOfThrottledPeerIsDelayed(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		network.Latency = time.Microsecond
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		server.Charge(client.id, 2*budget.SharedBurst)
		startedAt := time.Now()
		_, err := client.Dial(t.Context(), transport.KindMesh, server.id, []string{server.Address()})
		if elapsed := time.Since(startedAt); err == nil || elapsed < transport.RateRefusalDelay {
			t.Errorf("Dial returned %v after %s, expected an error after %s", err, elapsed, transport.RateRefusalDelay)
		}
	})
}

func TestOversizedHandshakeIsRefusedEarly(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		config, server := startNode(t, network, 0).NewRawTLSConfig(), startNode(t, network, 1)
		for range 200 {
			config.NextProtos = append(config.NextProtos, strings.Repeat("x", 255))
		}
		if tls.Client(dialRawTCP(t, network, transporttest.DeriveIP(0), server), config).Handshake() == nil {
			t.Error("handshake succeeded")
		}
		if count := server.Stats().BytesReceived; count != transport.MaxHandshakeBytes {
			t.Errorf("server read %d bytes, expected %d", count, transport.MaxHandshakeBytes)
		}
	})
}

func FuzzInboundHandshake(f *testing.F) {
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Add(recordClientHello(f))
	f.Fuzz(func(t *testing.T, input []byte) {
		runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
			server := startNode(t, network, 1)
			_, err := dialRawTCP(t, network, transporttest.DeriveIP(0), server).Write(input)
			require.NoError(t, err)
			expectAcceptedCount(t, server, 0)
			if count := server.Stats().RefusedHandshakeCount; count != 1 {
				t.Errorf("%d handshakes were refused, expected 1", count)
			}
		})
	})
}

func recordClientHello(f *testing.F) []byte {
	client, err := transport.Listen(new(transporttest.Network).NewConfig(0, transporttest.DeriveIP(0)))
	if err != nil {
		f.Fatal(err)
	}
	defer client.Close()
	clientEnd, serverEnd := net.Pipe()
	defer serverEnd.Close()
	go func() { _ = tls.Client(clientEnd, client.NewRawTLSConfig()).Handshake() }()
	hello := make([]byte, transport.MaxHandshakeBytes)
	size, err := serverEnd.Read(hello)
	if err != nil {
		f.Fatal(err)
	}
	return hello[:size]
}

func TestSimultaneousDialsOfAllMembersSucceed(t *testing.T) {
	runOnVirtualNetwork(t, func(t *testing.T, network *transporttest.Network) {
		const memberCount = transport.MaxInboundHandshakes + 10
		network.Latency = time.Millisecond
		client, server := startNode(t, network, 0), startNode(t, network, 1)
		if server.LimitPoolSize(memberCount) < memberCount {
			t.Skip("RLIMIT_NOFILE is too low")
		}
		server.SetMemberCount(memberCount)
		results := make(chan error, memberCount)
		for range memberCount {
			go func() {
				_, err := client.Probe(t.Context(), server.id, []string{server.Address()})
				results <- err
			}()
		}
		for range memberCount {
			require.NoError(t, <-results)
		}
	})
}
