package gossipservice

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

const flooderIndex = 9

// newFlooder returns a function that connects to validator 0, sends messages, and reads until the connection closes
// or a second has passed. That function reports whether validator 0 closed the connection.
func newFlooder(t *testing.T, network *transporttest.Network) func(messages ...*gossip.Message) bool {
	flooder, err := transport.Listen(network.NewConfig(flooderIndex, transporttest.DeriveIP(flooderIndex)))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, flooder.Close()) })
	return func(messages ...*gossip.Message) bool {
		conn, err := flooder.Dial(t.Context(), transport.KindGossip, gossiptest.IDs[0], []string{transporttest.DeriveAddress(0)})
		require.NoError(t, err)
		for _, message := range messages {
			connection{conn}.SendMessage(message)
		}
		timeout := time.AfterFunc(time.Second, conn.Close)
		for err == nil {
			_, err = conn.Receive()
		}
		return timeout.Stop()
	}
}

func TestFloodStaysWithinPeerBudgetAcrossConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &transporttest.Network{Latency: 20 * time.Millisecond}
		const floodLength, signatureCost = 20_000, 60 * time.Microsecond
		var verifiedCount atomic.Int64
		startNode(t, network, 0, 0, t.TempDir(), func(config *Config) {
			config.verify = func(*addresstable.Entry) error { verifiedCount.Add(1); return nil } // saves signing the flood
		})
		sendFlood, record, start := newFlooder(t, network), gossiptest.SignRecord(flooderIndex, 1).Record, time.Now()
		for range 6 {
			sendFlood(&gossip.Message{Pushed: gossiptest.MakeList(floodLength, func(uint64) *addresstable.Entry {
				record.Version++
				return addresstable.NewEntry(record)
			})})
		}
		count, limit := verifiedCount.Load(), int64(computeBudget(time.Since(start))/signatureCost)
		if count < floodLength || count > limit {
			t.Errorf("%d of %d records were verified, expected %d to %d", count, record.Version-1, floodLength, limit)
		}
	})
}

func TestForgedRecordClosesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startNetwork(t, 1)
		send, valid := newFlooder(t, network), gossiptest.SignRecord(1, 1)
		forged := valid.Record
		forged.Version++
		if send(&gossip.Message{Pushed: []*addresstable.Entry{valid}}) || !send(&gossip.Message{Pushed: []*addresstable.Entry{addresstable.NewEntry(forged)}}) {
			t.Error("expected that only the forged record closes the connection")
		}
		if record, _ := nodes[0].Record(valid.Validator); record.Version != valid.Version {
			t.Errorf("version is %d, expected %d", record.Version, valid.Version)
		}
	})
}

// computeBudget returns the most that one validator can spend within duration.
func computeBudget(duration time.Duration) time.Duration {
	return budget.PeerBurst + budget.SharedBurst + time.Duration(duration.Seconds()*float64(budget.PeerRate+budget.SharedRate))
}

// startRepeatingPeer connects the flooder to the first nodeCount validators, pushes record, and then sends messages
// once per interval.
func startRepeatingPeer(
	t *testing.T, network *transporttest.Network, nodeCount int, record *addresstable.Entry, interval time.Duration, messages ...*gossip.Message,
) *transport.Transport {
	peer, err := transport.Listen(network.NewConfig(flooderIndex, transporttest.DeriveIP(flooderIndex)))
	require.NoError(t, err)
	var tasks sync.WaitGroup
	t.Cleanup(func() { _ = peer.Close(); tasks.Wait() })
	for index := range nodeCount {
		conn, err := peer.Dial(t.Context(), transport.KindGossip, gossiptest.IDs[index], []string{transporttest.DeriveAddress(index)})
		require.NoError(t, err)
		connection{conn}.SendMessage(&gossip.Message{Pushed: []*addresstable.Entry{record}})
		tasks.Go(func() {
			for err := error(nil); err == nil; {
				_, err = conn.Receive()
			}
		})
		tasks.Go(func() {
			for ticks := time.Tick(interval); conn.Context().Err() == nil; <-ticks {
				for _, message := range messages {
					connection{conn}.SendMessage(message)
				}
			}
		})
	}
	return peer
}

func TestStandbyEndsWhileOneValidatorRequestsProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startNetwork(t, 8)
		network.SetFilter(func(_, target netip.Addr) bool { return target == transporttest.DeriveIP(200) })
		replacement := startNode(t, network, 7, 100, t.TempDir(), confirmTakeover)
		waitUntil(t, "the old instance is in standby", nodes[7].Standby)
		record := gossiptest.Rules.Sign(transporttest.DeriveKey(flooderIndex), 1, []string{transporttest.DeriveAddress(200)})
		requests := slices.Repeat([]*gossip.Message{{ProbeRequest: standby.Request{Challenge: 1}}}, 8)
		startRepeatingPeer(t, network, 7, record, ProbeTimeout+10*time.Millisecond, requests...)
		<-time.After(30 * time.Second)
		replacement.stop()
		waitUntil(t, "the old instance has left standby", func() bool { return !nodes[7].Standby() })
	})
}

func TestDuplicateRequestsAreNotAmplified(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startNetwork(t, 1)
		name := strings.Repeat(strings.Repeat("a", 60)+".", 4)
		addresses := gossiptest.MakeList(addresstable.MaxAddressCount, func(index uint64) string { return fmt.Sprintf("%sexample:%d", name, 7400+index) })
		record := gossiptest.Rules.Sign(transporttest.DeriveKey(flooderIndex), 1, addresses)
		peer := startRepeatingPeer(t, network, 1, record, 25*time.Millisecond, &gossip.Message{Requests: slices.Repeat([]uint64{record.Stamp().Key}, 512)})
		<-time.After(5 * time.Second)
		if stats := peer.Stats(); stats.FramesReceived < 10 || stats.BytesReceived > stats.BytesSent {
			t.Errorf("the node sent %d bytes in %d frames for %d bytes of requests", stats.BytesReceived, stats.FramesReceived, stats.BytesSent)
		}
	})
}

func TestSilentConnectionsHaveAQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startNetwork(t, 1)
		openSilentConnections := func(validator, count int) {
			peer, err := transport.Listen(network.NewConfig(validator, transporttest.DeriveIP(validator)))
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, peer.Close()) })
			for range count {
				_, err := peer.Dial(t.Context(), transport.KindGossip, gossiptest.IDs[0], []string{transporttest.DeriveAddress(0)})
				require.NoError(t, err)
			}
		}
		expectCounts := func(expectedLinkCount, expectedWaitingCount int) {
			t.Helper()
			linkCount := len(nodes[0].Peers())
			if waitingCount := nodes[0].connections.Stats().ConnectionCount - linkCount; linkCount != expectedLinkCount || waitingCount != expectedWaitingCount {
				t.Errorf("the node has %d links and %d waiting connections, expected %d and %d", linkCount, waitingCount, expectedLinkCount, expectedWaitingCount)
			}
		}
		const linksPerPeer, closeDuration = 2, 6 * time.Second
		openSilentConnections(flooderIndex, 20)
		openSilentConnections(1, 1)
		<-time.After(closeDuration)
		expectCounts(linksPerPeer, maxWaitingConnectionsPerPeer+1)
		<-time.After(firstFrameTimeout)
		expectCounts(linksPerPeer, 0)
		if !nodes[0].connections.waitingSlots.TryAcquire(gossiptest.IDs[flooderIndex]) {
			t.Error("the closed connections still hold their slots")
		}
	})
}

// backlogNetwork reports the same backlog for every peer, and answers a probe request without a dial.
type backlogNetwork struct {
	Network
	isBacklogged bool
}

func (n backlogNetwork) IsBacklogged(chain.ValidatorID) bool { return n.isBacklogged }

func (backlogNetwork) StartProbe(_ gossip.Probe, requester Connection) {
	requester.SendMessage(&gossip.Message{})
}

type recordingConnection struct{ messages []*gossip.Message }

func (c *recordingConnection) SendMessage(message *gossip.Message) {
	c.messages = append(c.messages, message)
}
func (*recordingConnection) CloseAfterFlush() {}

func TestBackloggedPeerGetsNoReplyButTheProofOfItsProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, nodes := startNetwork(t, 1)
		node, peer, sent := nodes[0], gossip.LinkInfo{Peer: gossiptest.IDs[1], RemoteIP: transporttest.DeriveIP(1)}, &recordingConnection{}
		require.NoError(t, node.certificates.AcceptCertificate(gossiptest.MakeCertificate(1)))
		link, err := node.OpenLink(sent, peer, nil)
		require.NoError(t, err)
		node.ConfirmTakeover()        // ends the lookup of the own record
		<-time.After(3 * time.Second) // the node spreads that record
		requests := []*gossip.Message{
			{Ping: true}, {Challenge: 1}, {CertificateRequests: []uint64{1}}, {Digests: []addresstable.Digest{{}}},
			{Requests: []uint64{addresstable.Key(gossiptest.IDs[0])}}, {ProbeRequest: standby.Request{Challenge: 1, Port: 1}},
		}
		expectReplies := func(isExpected bool) {
			node.Apply(func(*gossip.Machine) { node.network = backlogNetwork{node.connections, !isExpected} })
			for _, request := range requests {
				synctest.Wait()
				sent.messages = nil
				require.NoError(t, node.HandleMessage(link, request))
				<-time.After(100 * time.Millisecond)
				if synctest.Wait(); (len(sent.messages) > 0) != isExpected {
					t.Errorf("request %+v got %d replies; a reply is expected: %t", request, len(sent.messages), isExpected)
				}
			}
		}
		expectReplies(true)
		expectReplies(false)

		require.NoError(t, node.HandleMessage(link, &gossip.Message{Pushed: []*addresstable.Entry{gossiptest.SignRecord(1, 1)}}))
		waitForAddress(t, nodes, 1, transporttest.DeriveAddress(1))

		// Without the proof, the peer would report this node as unreachable.
		probed := &recordingConnection{}
		_, err = node.OpenLink(probed, peer, gossip.Probe{Request: standby.Request{Challenge: 1}}.BuildMessage())
		if err != nil || !slices.ContainsFunc(probed.messages, func(message *gossip.Message) bool { return message.Proof != nil }) {
			t.Errorf("the probe got no proof; error: %v", err)
		}
	})
}
