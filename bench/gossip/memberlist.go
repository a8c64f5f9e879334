package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"
)

const (
	joinRetryInterval = time.Second
	leaveTimeout      = 2 * time.Second
	// pushPullScaleThreshold is the cluster size above which memberlist lengthens PushPullInterval.
	pushPullScaleThreshold = 32
)

// memberlistNode carries the signed record as node metadata. It uses
// DefaultLANConfig with encryption, and lets a dead node return on a new
// address at once, which the default configuration never allows.
type memberlistNode struct {
	nodeConfig
	list     *memberlist.Memberlist
	metadata atomic.Pointer[[]byte]
	cancel   context.CancelFunc
	joining  sync.WaitGroup
}

// boundTransport is memberlist's transport with the listen IP as the source of TCP connections.
type boundTransport struct {
	*memberlist.NetTransport
	dialer net.Dialer
}

func (t boundTransport) DialAddressTimeout(address memberlist.Address, timeout time.Duration) (net.Conn, error) {
	t.dialer.Timeout = timeout
	return t.dialer.Dial("tcp", address.Addr)
}

// getPushPullPeriod returns the interval between memberlist's full state exchanges.
func getPushPullPeriod(nodeCount int) time.Duration {
	multiplier := 1 + max(0, math.Ceil(math.Log2(float64(nodeCount)/pushPullScaleThreshold)))
	return time.Duration(multiplier) * memberlist.DefaultLANConfig().PushPullInterval
}

func startMemberlistNode(config nodeConfig) (node, error) {
	n := &memberlistNode{nodeConfig: config}
	n.signMetadata(config.record)
	ip := config.record.getListenAddress().Addr().String()
	logger := log.New(io.Discard, "", 0)
	transport, err := memberlist.NewNetTransport(&memberlist.NetTransportConfig{BindAddrs: []string{ip}, BindPort: listenPort, Logger: logger})
	if err != nil {
		return nil, err
	}
	settings := memberlist.DefaultLANConfig()
	settings.Name = string(config.registry.getPublicKey(config.record.Owner))
	settings.AdvertiseAddr, settings.AdvertisePort = ip, listenPort
	settings.Transport = boundTransport{transport, *config.record.newDialer()}
	settings.SecretKey = config.registry.keys[0].Seed()
	settings.DeadNodeReclaimTime = time.Nanosecond
	settings.Delegate, settings.Events, settings.Logger = n, n, logger
	if n.list, err = memberlist.Create(settings); err != nil {
		return nil, errors.Join(err, transport.Shutdown())
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.cancel = cancel
	n.joining.Go(func() { n.joinCluster(ctx) })
	return n, nil
}

// joinCluster joins through a random known node, as Serf does from its snapshot, or else through a seed.
func (n *memberlistNode) joinCluster(ctx context.Context) {
	for {
		target := n.received.getRecord(rand.Int32N(int32(len(n.registry.keys))))
		if target.Sequence == 0 || target.Owner == n.record.Owner {
			// A seed joins a seed with a lower index, so that the seeds form one cluster.
			target = getInitialRecord(rand.IntN(max(1, min(seedCount, int(n.record.Owner)))))
		}
		if _, err := n.list.Join([]string{target.getListenAddress().String()}); err == nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(joinRetryInterval):
		}
	}
}

func (n *memberlistNode) signMetadata(r record) {
	payload := r.encodePayload()
	metadata := append(ed25519.Sign(n.registry.keys[r.Owner], payload), payload...)
	n.metadata.Store(&metadata)
}

func (n *memberlistNode) publishRecord(r record) error {
	n.signMetadata(r)
	// The only error is the timeout of the wait for the last retransmission. The broadcast continues.
	_ = n.list.UpdateNode(time.Nanosecond)
	return nil
}

func (n *memberlistNode) readTable() []record { return n.received.readTable() }

func (n *memberlistNode) stop(graceful bool) error {
	n.cancel()
	n.joining.Wait()
	if graceful {
		// After leaveTimeout the node stops without the remaining retransmissions.
		_ = n.list.Leave(leaveTimeout)
	}
	return n.list.Shutdown()
}

// NotifyUpdate verifies the metadata of member if it holds a newer record.
func (n *memberlistNode) NotifyUpdate(member *memberlist.Node) {
	owner, registered := n.registry.ownerByKey[member.Name]
	if !registered || len(member.Meta) < ed25519.SignatureSize {
		return
	}
	signature, payload := member.Meta[:ed25519.SignatureSize], member.Meta[ed25519.SignatureSize:]
	r := decodePayload(owner, payload)
	if r.Sequence > n.received.getRecord(owner).Sequence && ed25519.Verify(n.registry.getPublicKey(owner), payload, signature) {
		n.received.observeRecord(r, time.Now())
	}
}

func (n *memberlistNode) NotifyJoin(member *memberlist.Node) { n.NotifyUpdate(member) }
func (n *memberlistNode) NodeMeta(int) []byte                { return *n.metadata.Load() }

// The remaining delegate methods concern events and user data that the benchmark does not use.

func (*memberlistNode) NotifyLeave(*memberlist.Node)    {}
func (*memberlistNode) NotifyMsg([]byte)                {}
func (*memberlistNode) GetBroadcasts(_, _ int) [][]byte { return nil }
func (*memberlistNode) LocalState(bool) []byte          { return nil }
func (*memberlistNode) MergeRemoteState([]byte, bool)   {}
