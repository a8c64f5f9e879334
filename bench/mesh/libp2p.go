package main

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tuvara-chain/tuvara/internal/protocol/mesh"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

// go-libp2p leaves redialing to the application. These give it a full-jitter backoff.
const (
	libp2pMinBackoff = time.Second
	libp2pMaxBackoff = 15 * time.Second
)

type libp2pMember struct {
	config memberConfig
	// dialsAll selects the usual usage, in which every node dials every peer. Otherwise one end of each pair dials.
	dialsAll    bool
	host        host.Host
	peerIDs     []peer.ID // by validator number
	peers       committee
	cancelDials map[int]context.CancelFunc
	dialCount   atomic.Uint64
}

// startLibp2pMember uses TCP with the default security protocol and multiplexer. The connection and resource limits are
// off, because their defaults trim or refuse the connections of a large full mesh. Port reuse is off, because crossed
// dials then become a simultaneous open, whose handshake fails.
func startLibp2pMember(config memberConfig, dialsAll bool) (member, error) {
	m := &libp2pMember{config: config, dialsAll: dialsAll, cancelDials: map[int]context.CancelFunc{}}
	for _, id := range config.registry {
		key, err := crypto.UnmarshalEd25519PublicKey(id[:])
		if err != nil {
			return nil, err
		}
		peerID, err := peer.IDFromPublicKey(key)
		if err != nil {
			return nil, err
		}
		m.peerIDs = append(m.peerIDs, peerID)
	}
	key, err := crypto.UnmarshalEd25519PrivateKey(transporttest.DeriveKey(config.index))
	if err != nil {
		return nil, err
	}
	address, err := manet.FromNetAddr(net.TCPAddrFromAddrPort(config.address))
	if err != nil {
		return nil, err
	}
	m.host, err = libp2p.New(libp2p.Identity(key), libp2p.ListenAddrs(address),
		libp2p.Transport(tcp.NewTCPTransport, tcp.DisableReuseport()), libp2p.DisableRelay(), libp2p.DisableMetrics(),
		libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.ConnectionManager(connmgr.NullConnMgr{}))
	if err != nil {
		return nil, err
	}
	notify := func(network.Network, network.Conn) { config.notifyChange() }
	m.host.Network().Notify(&network.NotifyBundle{ConnectedF: notify, DisconnectedF: notify})
	return m, nil
}

func (m *libp2pMember) setPeers(peers committee) error {
	for index, old := range m.peers {
		if cancel := m.cancelDials[index]; cancel != nil && peers[index] != old {
			cancel()
		}
		if !peers[index].IsValid() {
			_ = m.host.Network().ClosePeer(m.peerIDs[index]) // fails if the peer closed first; isComplete checks the result
		}
	}
	for index, target := range peers {
		isDialer := m.dialsAll || mesh.IsPreferredDialer(m.config.registry[m.config.index], m.config.registry[index])
		if !isDialer || m.peers[index] == target {
			continue
		}
		address, err := manet.FromNetAddr(net.TCPAddrFromAddrPort(target))
		if err != nil {
			return err
		}
		m.host.Peerstore().AddAddr(m.peerIDs[index], address, time.Hour)
		ctx, cancel := context.WithCancel(context.Background())
		m.cancelDials[index] = cancel
		go m.dialUntilConnected(ctx, m.peerIDs[index])
	}
	m.peers = peers
	return nil
}

func (m *libp2pMember) dialUntilConnected(ctx context.Context, id peer.ID) {
	ctx = network.WithForceDirectDial(ctx, "bypass the swarm's own backoff of 5 s or more")
	for backoff := libp2pMinBackoff; ctx.Err() == nil; backoff = min(2*backoff, libp2pMaxBackoff) {
		if m.host.Network().Connectedness(id) == network.Connected {
			return
		}
		m.dialCount.Add(1)
		if m.host.Connect(ctx, peer.AddrInfo{ID: id}) == nil {
			return
		}
		time.Sleep(rand.N(backoff))
	}
}

func (m *libp2pMember) isComplete() bool {
	connected := m.host.Network().Peers()
	isUnexpected := func(id peer.ID) bool { return !m.peers[slices.Index(m.peerIDs, id)].IsValid() }
	return len(connected) == len(m.peers) && !slices.ContainsFunc(connected, isUnexpected)
}

func (m *libp2pMember) getCounts() (dialCount uint64, connectionCount int) {
	return m.dialCount.Load(), len(m.host.Network().Conns())
}
