package meshservice

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/mesh"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

const (
	spareHostIndex = 100
	// maxFallbackTime is the longest time until the end that is not preferred has connected.
	maxFallbackTime = 3 * time.Second
)

func TestColdStartAndRotationUseMinimumDials(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		for index := range 12 {
			cluster.startNode(index)
		}
		first, second := cluster.nodes[:9], cluster.nodes[3:]
		announceCommittee(first...)
		cluster.waitForMesh(5*testLatency, first...)
		advanceTime(time.Hour)
		if count := cluster.countDials(); count != 36 {
			t.Fatalf("cold start took %d dials, expected 36", count)
		}

		announceCommittee(second...)
		for _, departed := range cluster.nodes[:3] {
			departed.SetPeers(nil)
		}
		cluster.waitForMesh(5*testLatency, second...)
		advanceTime(time.Hour)
		if count := cluster.countDials() - 36; count != 21 {
			t.Errorf("rotation took %d dials, expected 21", count)
		}
		if count := cluster.nodes[0].transport.Stats().ConnectionCount; count != 0 {
			t.Errorf("departed member has %d connections, expected 0", count)
		}
	})
}

func TestCrossedDialsLeaveOneConnection(t *testing.T) {
	for offset := -5 * testLatency; offset <= 5*testLatency; offset += testLatency / 2 {
		runCluster(t, func(t *testing.T, cluster *testCluster) {
			preferred, fallback := cluster.startPair()
			fallback.SetPeers([]chain.ValidatorID{preferred.id})
			advanceTime(testLatency)
			fallback.mutex.Lock()
			fallbackDialAt := fallback.machine.HandleTimer(fallback.config.Clock.Now().Monotonic).WakeAt
			fallback.mutex.Unlock()
			advanceTime(fallbackDialAt.GetTime() - fallback.config.Clock.Now().Monotonic + offset)
			preferred.SetPeers([]chain.ValidatorID{fallback.id})

			advanceTime(2 * time.Second)
			cluster.waitForMesh(0, preferred, fallback)
			advanceTime(time.Hour)
			if count := cluster.countDials(); count > 2 || offset.Abs() < 5*testLatency && count != 2 {
				t.Errorf("offset %s: %d dials, expected 2", offset, count)
			}
		})
	}
}

func TestRestartedPeerReplacesHalfOpenConnection(t *testing.T) {
	for restartedIndex := range 2 {
		runCluster(t, func(t *testing.T, cluster *testCluster) {
			crashed, survivor := cluster.startNode(restartedIndex), cluster.startNode(1-restartedIndex)
			announceCommittee(crashed, survivor)
			cluster.waitForMesh(time.Second, crashed, survivor)
			crashed.sendPayloads(t, survivor, blockingPayload)
			cluster.network.IsolateHost(transporttest.DeriveIP(restartedIndex))
			crashed.stop()

			restarted := cluster.startUnpublishedNode(restartedIndex, spareHostIndex)
			announceCommittee(restarted, survivor)
			cluster.waitForMesh(maxFallbackTime, restarted, survivor)
			restarted.sendPayloads(t, survivor, "new")
			survivor.expectEvents(t, "connected", blockingPayload, "connected", "new")
		})
	}
}

func TestRefusedDialRevealsHalfOpenConnectionOfSameProcess(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		preferred, fallback := cluster.startConnectedPair()
		// The next regular heartbeat is then too late to explain the recovery.
		advanceTime(transport.HeartbeatInterval)
		cluster.network.IsolateHost(transporttest.DeriveIP(0))
		fallback.sendPayloads(t, preferred, "lost")
		advanceTime(transport.AcknowledgementTimeout + time.Second)
		fallback.expectEvents(t, "connected", "disconnected")
		preferred.expectEvents(t, "connected")

		cluster.network.SetFilter(nil)
		cluster.waitForMesh(maxFallbackTime+mesh.MinBackoff+time.Second, preferred, fallback)
	})
}

func TestDialOutOnlyMemberJoinsMesh(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		for index := range 8 {
			cluster.startNode(index)
		}
		member := cluster.nodes[0]
		cluster.network.IsolateHost(transporttest.DeriveIP(spareHostIndex))
		cluster.publishAddresses(member.id, transporttest.DeriveAddress(spareHostIndex))
		announceCommittee(cluster.nodes...)
		cluster.waitForMesh(maxFallbackTime, cluster.nodes...)

		dialCount := cluster.countDials()
		advanceTime(time.Hour)
		if member.DialCount() != 7 || cluster.countDials() != dialCount {
			t.Errorf("member dialed %d times, expected 7; total dials went from %d to %d, expected no change",
				member.DialCount(), dialCount, cluster.countDials())
		}
	})
}

func TestNewRecordReplacesUnusableAddressAtOnce(t *testing.T) {
	preferredIndex, fallbackIndex := getPairIndexes()
	for name, staleAddresses := range map[string][]string{
		"no record":         nil,
		"another validator": {transporttest.DeriveAddress(2)},
		"the dialer itself": {transporttest.DeriveAddress(preferredIndex)},
		"drops packets":     {transporttest.DeriveAddress(spareHostIndex)},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, cluster *testCluster) {
				preferred, fallback := cluster.startPair()
				other := cluster.startNode(2)
				cluster.network.IsolateHost(transporttest.DeriveIP(spareHostIndex))
				cluster.publishAddresses(preferred.id)
				cluster.publishAddresses(fallback.id, staleAddresses...)
				other.SetPeers([]chain.ValidatorID{preferred.id})
				announceCommittee(preferred, fallback)
				advanceTime(10 * time.Minute)
				preferred.expectEvents(t)
				other.expectEvents(t)

				cluster.publishAddresses(fallback.id, transporttest.DeriveAddress(fallbackIndex))
				cluster.waitForMesh(mesh.MinRedialInterval+5*testLatency, preferred, fallback)
			})
		})
	}
}

func TestMeshFollowsDNSNameToNewIP(t *testing.T) {
	runCluster(t, func(_ *testing.T, cluster *testCluster) {
		_, fallbackIndex := getPairIndexes()
		preferred, fallback := cluster.startPair()
		cluster.network.SetName("validator.test", transporttest.DeriveIP(fallbackIndex))
		cluster.publishAddresses(preferred.id)
		cluster.publishAddresses(fallback.id, "validator.test:7400")
		announceCommittee(preferred, fallback)
		cluster.waitForMesh(time.Second, preferred, fallback)

		fallback.stop()
		moved := cluster.startUnpublishedNode(fallbackIndex, spareHostIndex)
		announceCommittee(preferred, moved)
		advanceTime(5 * time.Minute)
		cluster.network.SetName("validator.test", transporttest.DeriveIP(spareHostIndex))
		cluster.waitForMesh(mesh.BackoffPerLostPeer+time.Second, preferred, moved)
	})
}

func TestHeldConnectionKeepsItsFrames(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		early, late := cluster.startPair()
		early.SetPeers([]chain.ValidatorID{late.id})
		advanceTime(time.Second)
		early.sendPayloads(t, late, "first", "second")
		advanceTime(mesh.HoldTimeout - 2*time.Second)
		late.expectEvents(t)
		if len(late.Peers()) != 0 || late.Send(early.id, transport.PriorityControl, nil) {
			t.Error("a held connection is visible to Peers or Send")
		}

		late.SetPeers([]chain.ValidatorID{early.id})
		advanceTime(time.Hour)
		late.expectEvents(t, "connected", "first", "second")
		if count := cluster.countDials(); count != 1 {
			t.Errorf("%d dials, expected 1", count)
		}
	})
}

func TestHeldConnectionClosesAfterHoldTimeout(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		dialer, nonMember := cluster.startPair()
		dialer.SetPeers([]chain.ValidatorID{nonMember.id})
		advanceTime(mesh.HoldTimeout + 6*testLatency)
		dialer.expectEvents(t, "connected", "disconnected")
		nonMember.expectEvents(t)
	})
}

func TestHandlerErrorClosesConnection(t *testing.T) {
	for name, isSenderRedialing := range map[string]bool{"sender redials": true, "receiver redials": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, cluster *testCluster) {
				sender, receiver := cluster.startConnectedPair()
				// The redialing end has no address, because crossed redials may call PeerConnected a second time.
				if isSenderRedialing {
					cluster.publishAddresses(sender.id)
				} else {
					cluster.publishAddresses(receiver.id)
				}
				sender.sendPayloads(t, receiver, rejectedPayload, "discarded")
				receiver.expectEvents(t, "connected", rejectedPayload, "disconnected")
				advanceTime(time.Minute)
				receiver.expectEvents(t, "connected", rejectedPayload, "disconnected", "connected")
				cluster.waitForMesh(0, sender, receiver)
			})
		})
	}
}

// Both ends redial. Crossed dials may replace the new connection, which Handler reports as a second PeerConnected.
func TestBothEndsRedialAfterHandlerError(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		sender, receiver := cluster.startConnectedPair()
		sender.sendPayloads(t, receiver, rejectedPayload, "discarded")
		advanceTime(time.Minute)
		receiver.eventMutex.Lock()
		receiver.events = slices.CompactFunc(receiver.events, func(first, second string) bool { return first == "connected" && second == first })
		receiver.eventMutex.Unlock()
		receiver.expectEvents(t, "connected", rejectedPayload, "disconnected", "connected")
		cluster.waitForMesh(0, sender, receiver)
	})
}

func TestTwoInstancesCauseNoDialStorm(t *testing.T) {
	require.E2E(t)
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		const duration = time.Hour
		preferredIndex, _ := getPairIndexes()
		first, peer := cluster.startConnectedPair()
		second := cluster.startUnpublishedNode(preferredIndex, spareHostIndex)
		announceCommittee(second, peer)
		advanceTime(duration)
		// Each dial displaces the other instance, which retries after at least mesh.BackoffPerLostPeer/2.
		if count, limit := cluster.countDials(), int(duration/(mesh.BackoffPerLostPeer/3)); count > limit {
			t.Errorf("%d dials in %s, expected at most %d", count, duration, limit)
		}

		first.SetPeers(nil) // standby
		cluster.waitForMesh(mesh.BackoffPerLostPeer+time.Second, second, peer)
	})
}

func TestStoppedServiceDisconnectsAndIgnoresCalls(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		stopped, peer := cluster.startConnectedPair()
		stopped.stop()
		stopped.expectEvents(t, "connected", "disconnected")
		stopped.SetPeers([]chain.ValidatorID{peer.id, cluster.startNode(2).id})
		advanceTime(time.Minute)
		if stopped.DialCount() != 1 || stopped.Send(peer.id, transport.PriorityBulk, nil) {
			t.Errorf("stopped Service still dials (%d dials, expected 1) or sends", stopped.DialCount())
		}
	})
}

func TestRequestedConnectionLastsWhileItsLeaseIsRenewed(t *testing.T) {
	for requesterIndex := range 2 {
		runCluster(t, func(t *testing.T, cluster *testCluster) {
			requester, peer := cluster.startNode(requesterIndex), cluster.startNode(1-requesterIndex)
			for range 4 {
				requester.RequestConnections([]chain.ValidatorID{requester.id, peer.id})
				advanceTime(mesh.LeaseDuration / 2)
			}
			requester.sendPayloads(t, peer, "request")
			peer.sendPayloads(t, requester, "reply")
			if len(requester.Peers())+len(peer.Peers()) != 0 {
				t.Error("Peers lists the connection")
			}
			advanceTime(mesh.LeaseDuration / 2)
			requester.expectEvents(t, "connected", "reply", "disconnected")
			peer.expectEvents(t, "connected", "request", "disconnected")
			if advanceTime(time.Hour); cluster.countDials() != 1 {
				t.Errorf("%d dials, expected 1", cluster.countDials())
			}
		})
	}
}

func TestMeshConnectionReplacesRequestedOneUntilDeparture(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		requester, peer := cluster.startPair()
		requester.RequestConnections([]chain.ValidatorID{peer.id})
		advanceTime(time.Second)
		announceCommittee(requester, peer)
		advanceTime(time.Hour)
		cluster.waitForMesh(0, requester, peer)
		peer.expectEvents(t, "connected", "disconnected", "connected")

		requester.RequestConnections([]chain.ValidatorID{peer.id})
		requester.SetPeers(nil)
		peer.SetPeers(nil)
		advanceTime(mesh.MinBackoff + time.Second)
		requester.sendPayloads(t, peer, "request")
		peer.expectEvents(t, "connected", "disconnected", "connected", "disconnected", "connected", "request")
	})
}

func TestRedialPeersIgnoresBackoff(t *testing.T) {
	runCluster(t, func(_ *testing.T, cluster *testCluster) {
		preferredIndex, fallbackIndex := getPairIndexes()
		preferred, fallback := cluster.startUnpublishedNode(preferredIndex, 0), cluster.startUnpublishedNode(fallbackIndex, 1)
		cluster.publishAddresses(fallback.id, "validator.test:7400")
		announceCommittee(preferred, fallback)
		advanceTime(time.Hour)
		for count := preferred.DialCount(); preferred.DialCount() == count; {
			advanceTime(testLatency)
		}
		cluster.network.SetName("validator.test", transporttest.DeriveIP(1))
		preferred.RedialPeers([]chain.ValidatorID{fallback.id})
		cluster.waitForMesh(5*testLatency, preferred, fallback)
	})
}

func TestAddressChangeRevealsBrokenConnection(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		moved, peer := cluster.startConnectedPair()
		advanceTime(time.Second)
		cluster.network.IsolateHost(transporttest.DeriveIP(0))
		cluster.publishAddresses(moved.id, transporttest.DeriveAddress(spareHostIndex))
		advanceTime(transport.AcknowledgementTimeout + time.Second)
		moved.expectEvents(t, "connected", "disconnected")
		peer.expectEvents(t, "connected", "disconnected")
	})
}

func TestCrossedRedialsAfterHandlerErrorLeaveOneConnection(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *testCluster) {
		sender, receiver := cluster.startConnectedPair()
		sender.sendPayloads(t, receiver, rejectedPayload, "discarded")
		advanceTime(time.Minute)
		cluster.waitForMesh(0, sender, receiver)
		expected := []string{"connected", rejectedPayload, "disconnected", "connected"}
		receiver.eventMutex.Lock()
		if len(receiver.events) > len(expected) {
			expected = append(expected, "connected") // The preferred dialer's connection replaced the other.
		}
		receiver.eventMutex.Unlock()
		sender.sendPayloads(t, receiver, "delivered")
		receiver.expectEvents(t, append(expected, "delivered")...)
	})
}
