package epochs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestMemberObtainsSharesOfRetiredEpochs(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		absent, peer := network.nodes[0], network.nodes[1]
		absent.stop()
		missed := []*chain.Announcement{network.runEpoch(1, network.nodes[1:]), network.runEpoch(2, network.nodes[1:])}
		eventCount := peer.eventCount.Load()
		network.restartNode(absent)
		for _, announcement := range missed {
			requireValue(absent.Announce(announcement))
		}
		advanceClock(2 * time.Minute)
		for _, announcement := range missed {
			key, expected := requireValue(absent.GetSigningKey(announcement.Epoch)), requireValue(peer.GetCertificate(announcement.Epoch))
			if key.Certificate.GroupKey != expected.GroupKey {
				t.Errorf("key of epoch %d is %s, expected %s", announcement.Epoch, key.Certificate.GroupKey, expected.GroupKey)
			}
		}
		if peer.eventCount.Load() != eventCount || peer.countRunners() != 1 {
			t.Errorf("serving a retired epoch caused %d events and left %d runners, expected 0 and 1", peer.eventCount.Load()-eventCount, peer.countRunners())
		}
	})
}

// The member repeats an unanswered request after 2, 6, 14 and 30 s.
func TestMemberObtainsSharesOfMoreEpochsThanAreServedAtOnce(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		const missedCount = 4*lifecycle.MaxServedEpochs + 1
		absent, present := network.nodes[0], network.nodes[1:]
		network.retainEpochs = missedCount
		for _, node := range network.nodes {
			network.restartNode(node)
		}
		absent.stop()
		var missed []*chain.Announcement
		for index := range uint64(missedCount) {
			missed = append(missed, network.runEpoch(index+1, present))
		}
		network.restartNode(absent)
		for _, announcement := range missed {
			requireValue(absent.Announce(announcement))
			require.NoError(t, absent.PutCertificate(t.Context(), requireValue(present[0].GetCertificate(announcement.Epoch))))
		}
		for range 20 {
			if advanceClock(time.Second); present[0].countRunners() > lifecycle.MaxServedEpochs+1 {
				t.Fatalf("the peer has %d runners, expected at most %d", present[0].countRunners(), lifecycle.MaxServedEpochs+1)
			}
		}
		for _, announcement := range missed {
			expectState(t, absent, announcement.Epoch, api.StateSucceeded)
		}
	})
}

// The other members have restarted, so each must catch up with the departed committee before it reveals.
func TestCheatedMemberRecoversShareOverRequestedConnections(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		victim, dealer, present := network.nodes[0], network.nodes[3], network.nodes[1:]
		announcement := requireValue(network.newAnnouncement(1).Normalize())
		dealer.clockOffset.Store(int64(time.Second))
		requireValue(dealer.Announce(announcement))
		synctest.Wait()
		honestDealing := requireValue(dealer.ListTranscript(t.Context(), 1))[0].Body
		dealer.stop()
		dealer.clockOffset.Store(0)
		dealer.directory = t.TempDir()
		network.restartNode(dealer)

		var encryptionKeys [][48]byte
		for _, member := range announcement.Members {
			encryptionKeys = append(encryptionKeys, member.EncryptionKey)
		}
		ceremonyID := announcement.CeremonyID(network.file.ChainID)
		session := requireValue(dkg.NewSession(ceremonyID, announcement.Threshold, encryptionKeys))
		forged := &ceremony.Message{Kind: ceremony.KindDealing, Author: 4, Body: dkgtest.CorruptShares(session, honestDealing, 1)}
		forged.Sign(ceremonyID, dealer.key)
		frame := &wire.CeremonyFrame{CeremonyId: ceremonyID[:], Payload: &wire.CeremonyFrame_Batch{Batch: ceremony.EncodeBatch([]*ceremony.Message{forged})}}
		announceTo(present, announcement)
		for _, node := range present {
			require.NoError(t, node.HandleFrame(t.Context(), victim.key.ID(), frame))
		}
		advanceClock(time.Minute)
		successor := network.runEpoch(2, present)

		network.connectsOnRequest.Store(true)
		for _, node := range network.nodes {
			network.restartNode(node)
		}
		for _, missed := range []*chain.Announcement{successor, announcement} {
			requireValue(victim.Announce(missed))
			require.NoError(t, victim.PutCertificate(t.Context(), requireValue(dealer.GetCertificate(missed.Epoch))))
		}
		advanceClock(2 * time.Minute)
		if status := expectState(t, victim, 1, api.StateSucceeded).Status; status.EvidenceCount != 1 || present[0].countRunners() != 1 {
			t.Errorf("the member has %d items of evidence, and its peer %d runners; expected 1 and 1", status.EvidenceCount, present[0].countRunners())
		}
	})
}

func TestUnreachableLateShareIsRequestedWithoutCatchingUp(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		absent := network.nodes[0]
		missed := []*chain.Announcement{network.runEpoch(1, network.nodes[1:]), network.runEpoch(2, network.nodes[1:])}
		for _, peer := range network.nodes[1:] {
			peer.stop()
		}
		for _, announcement := range missed {
			requireValue(absent.Announce(announcement))
			require.NoError(t, absent.PutCertificate(t.Context(), requireValue(network.nodes[1].GetCertificate(announcement.Epoch))))
		}
		advanceClock(3*lifecycle.ConnectionRequestInterval - lifecycle.PollInterval)
		if absent.CatchingUp() || absent.requestCount.Load() != 3 {
			t.Errorf("catching up %t after %d connection requests, expected false and 3", absent.CatchingUp(), absent.requestCount.Load())
		}
	})
}

func TestMembersOfRetiredEpochConnectUntilItHasACertificate(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		members, announcement := network.nodes[:3], network.newVersion2Announcement(1, chain.ChainPaced)
		announcement.CeremonyDeadline = announcement.CeremonyStart.Add(time.Hour)
		announcement.EpochStart = announcement.CeremonyDeadline
		network.announceToMajority(announcement)
		advanceClock(20 * time.Second)
		network.runChainPacedEpoch(2, network.nodes[:testMemberCount])
		network.connectsOnRequest.Store(true)
		for _, other := range members[1:] {
			members[0].PeerDisconnected(other.key.ID())
			other.PeerDisconnected(members[0].key.ID())
		}
		advanceClock(time.Hour + lifecycle.MaxOutcomeRequestInterval)
		expectState(t, members[0], 1, api.StateFailed)
		requestCount := members[0].requestCount.Load()
		advanceClock(2 * lifecycle.MaxOutcomeRequestInterval)
		if total := members[0].requestCount.Load(); requestCount > 12 || total != requestCount {
			t.Errorf("%d connection requests until the certificate and %d in all, expected at most 12 and no further one", requestCount, total)
		}
	})
}
