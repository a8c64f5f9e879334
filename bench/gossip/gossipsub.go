package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p"
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"
)

const (
	topicName = "addr"
	// outboundConnectionCount gives a mean degree of 12, the upper bound of the
	// default mesh, so that each node also has peers for IHAVE gossip.
	outboundConnectionCount = 6
	discoveryInterval       = time.Second
)

// gossipsubNode publishes records on one topic with default parameters. The
// default StrictSign policy authenticates them, so the payload has no second
// signature. Gossipsub leaves peer discovery to the application: here it is
// free of traffic, because every node knows the first address of all others.
type gossipsubNode struct {
	nodeConfig
	host       host.Host
	topic      *pubsub.Topic
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func formatMultiaddr(r record) multiaddr.Multiaddr {
	return multiaddr.StringCast(fmt.Sprintf("/ip4/%s/tcp/%d", r.getListenAddress().Addr(), listenPort))
}

func startGossipsubNode(config nodeConfig) (node, error) {
	key, err := crypto.UnmarshalEd25519PrivateKey(config.registry.keys[config.record.Owner])
	if err != nil {
		return nil, err
	}
	getDialer := func(multiaddr.Multiaddr) (tcp.ContextDialer, error) { return config.record.newDialer(), nil }
	n := &gossipsubNode{nodeConfig: config}
	n.host, err = libp2p.New(libp2p.Identity(key), libp2p.ListenAddrs(formatMultiaddr(config.record)),
		libp2p.Transport(tcp.NewTCPTransport, tcp.WithDialerForAddr(getDialer)),
		libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.DisableRelay(), libp2p.DisableMetrics())
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.cancel = cancel
	subscription, err := n.subscribeToTopic(ctx)
	if err != nil {
		return nil, errors.Join(err, n.stop(false))
	}
	n.goroutines.Go(func() { n.receiveRecords(ctx, subscription) })
	n.goroutines.Go(func() { n.maintainConnections(ctx) })
	return n, nil
}

func (n *gossipsubNode) subscribeToTopic(ctx context.Context) (*pubsub.Subscription, error) {
	// The queues hold one record of every node; their defaults of 32 drop messages in a burst.
	queueSize := len(n.registry.keys)
	router, err := pubsub.NewGossipSub(ctx, n.host, pubsub.WithFloodPublish(true),
		pubsub.WithValidateQueueSize(queueSize), pubsub.WithPeerOutboundQueueSize(queueSize))
	if err != nil {
		return nil, err
	}
	if n.topic, err = router.Join(topicName); err != nil {
		return nil, err
	}
	return n.topic.Subscribe(pubsub.WithBufferSize(queueSize))
}

func (n *gossipsubNode) receiveRecords(ctx context.Context, subscription *pubsub.Subscription) {
	for {
		message, err := subscription.Next(ctx)
		if err != nil {
			return
		}
		// An Ed25519 peer ID ends with the public key.
		author := string(message.GetFrom())
		if owner, registered := n.registry.ownerByKey[author[max(0, len(author)-ed25519.PublicKeySize):]]; registered {
			n.received.observeRecord(decodePayload(owner, message.Data), time.Now())
		}
	}
}

// maintainConnections keeps outboundConnectionCount connections to random
// nodes, and publishes a new start record once the topic has peers.
func (n *gossipsubNode) maintainConnections(ctx context.Context) {
	ticker := time.NewTicker(discoveryInterval)
	defer ticker.Stop()
	for {
		missingCount := outboundConnectionCount
		for _, connection := range n.host.Network().Conns() {
			if connection.Stat().Direction == network.DirOutbound {
				missingCount--
			}
		}
		var dials sync.WaitGroup
		for range missingCount {
			// The next iteration replaces a failed dial.
			dials.Go(func() { _ = n.dialRandomNode(ctx) })
		}
		dials.Wait()
		if n.received.getRecord(n.record.Owner).Sequence < n.record.Sequence {
			publishCtx, cancel := context.WithTimeout(ctx, discoveryInterval)
			// The next iteration repeats a publication that timed out.
			_ = n.topic.Publish(publishCtx, n.record.encodePayload(), pubsub.WithReadiness(pubsub.MinTopicSize(pubsub.GossipSubDlo)))
			cancel()
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (n *gossipsubNode) dialRandomNode(ctx context.Context) error {
	owner := rand.IntN(len(n.registry.keys))
	target := n.received.getRecord(int32(owner))
	if target.Sequence == 0 {
		target = getInitialRecord(owner)
	}
	key, err := crypto.UnmarshalEd25519PublicKey(n.registry.getPublicKey(target.Owner))
	if err != nil {
		return err
	}
	id, err := peer.IDFromPublicKey(key)
	if err != nil {
		return err
	}
	return n.host.Connect(ctx, peer.AddrInfo{ID: id, Addrs: []multiaddr.Multiaddr{formatMultiaddr(target)}})
}

func (n *gossipsubNode) publishRecord(r record) error {
	return n.topic.Publish(context.Background(), r.encodePayload())
}

func (n *gossipsubNode) readTable() []record { return n.received.readTable() }

func (n *gossipsubNode) stop(bool) error {
	n.cancel()
	n.goroutines.Wait()
	return n.host.Close()
}
