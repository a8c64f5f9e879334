package epochs

import (
	"errors"
	"math"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/errorkind"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestAnnouncementAndPeriodAreImmutable(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		announcement := announceTo(network.nodes, network.newAnnouncement(1))
		network.restartNode(node)
		requireValue(node.Announce(announcement))
		announcement.Threshold = 3
		_, err := node.Announce(announcement)
		expectKind(t, err, errorkind.Conflict)
		announcement.Epoch, announcement.Threshold = 2, 4
		_, err = node.Announce(announcement)
		expectKind(t, err, errorkind.Invalid)
		requireValue(node.Announce(network.newVersion2Announcement(3, chain.BeaconPeriod(time.Hour))))
		if records := requireValue(node.ListRecords(9)); len(records) != 2 || records[0].BeaconPeriod != time.Hour || records[1].BeaconPeriod != time.Second {
			t.Errorf("records are %+v, expected epoch 3 with period 1h and epoch 1 with period 1s", records)
		}
	})
}

func TestOnlyOneOfConcurrentAnnouncementsIsStored(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		unblock, accepted := node.blockWrites(), make(chan chain.Hash, 2)
		for threshold := 2; threshold <= 3; threshold++ {
			announcement := network.newAnnouncement(1)
			announcement.Threshold = threshold
			go func() {
				if ceremonyID, err := node.Announce(announcement); err == nil {
					accepted <- ceremonyID
				}
			}()
		}
		synctest.Wait()
		_, err := node.GetView(1)
		expectKind(t, err, errorkind.NotFound)
		unblock()
		synctest.Wait()
		network.restartNode(node)
		if stored := requireValue(node.GetAnnouncement(1)).CeremonyID("test"); len(accepted) != 1 || <-accepted != stored {
			t.Errorf("expected exactly one accepted announcement, with the stored ceremony ID %s", stored)
		}
	})
}

func TestFailedEpochsKeepActiveEpochAndItsMesh(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		departing := network.nodes[0]
		network.runEpoch(900_000, network.nodes)
		for epoch := range uint64(2 * handover.GossipWindowSize) {
			announcement := network.newAnnouncement(epoch)
			announcement.Members = network.file.Validators[1:]
			announceTo(network.nodes[:1], announcement)
		}
		advanceClock(2 * time.Minute)
		network.restartNode(departing)
		expectActive(t, departing, 900_000)
		requireValue(departing.ListTranscript(t.Context(), 900_000))
		if peers, outcomes := departing.members.Load().MeshPeers, departing.GetOutcomes(); len(peers) != 3 || outcomes[900_000] != chain.OutcomeSuccess {
			t.Errorf("%d mesh peers and outcomes %v, expected 3 and the active epoch's success", len(peers), outcomes)
		}

		retry := network.newAnnouncement(100)
		retry.Members = network.file.Validators[1:]
		announceTo(network.nodes, retry)
		advanceClock(10 * time.Second)
		require.NoError(t, departing.PutCertificate(t.Context(), requireValue(network.nodes[1].GetCertificate(100))))
		unblock := departing.blockWrites()
		defer unblock()
		go func() { _, _ = departing.Announce(network.newAnnouncement(101)) }()
		advanceClock(time.Until(retry.EpochStart))
		if members := departing.members.Load(); len(members.MeshPeers) != 0 || len(members.Former) != 3 {
			t.Errorf("member sets at the handover, with a stalled disk, are %+v, expected only 3 former members", members)
		}
	})
}

func TestCancellationIsDurableAndResumesPredecessor(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		var last *chain.Announcement
		for epoch := range uint64(4) {
			last = network.runEpoch(1+epoch, network.nodes)
		}
		expectKind(t, node.Cancel(t.Context(), 9), errorkind.NotFound)
		eventCount := node.eventCount.Load()
		require.NoError(t, errors.Join(node.Cancel(t.Context(), 4), node.Cancel(t.Context(), 4)))
		if added := node.eventCount.Load() - eventCount; added != 1 {
			t.Errorf("two cancellations caused %d events, expected 1", added)
		}
		for range 2 {
			expectActive(t, node, 3)
			expectState(t, node, 4, ceremony.StateSucceeded)
			_, err := node.GetSigningKey(4)
			expectKind(t, err, errorkind.Conflict)
			network.restartNode(node)
			requireValue(node.Announce(last))
		}
		wasPruned := requireValue(node.GetRecord(1)).AreRoundsPruned
		require.NoError(t, errors.Join(node.Cancel(t.Context(), 3), node.Cancel(t.Context(), 2)))
		synctest.Wait()
		expectActive(t, node, 1)
		requireValue(node.GetSigningKey(1))
		if isPruned := requireValue(node.GetRecord(1)).AreRoundsPruned; !wasPruned || isPruned {
			t.Errorf("AreRoundsPruned is %t before epoch 1 resumes and %t after, expected true and false", wasPruned, isPruned)
		}
	})
}

func TestCancelledCeremonySendsNothingButAdoptsCertificate(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		announceTo(network.nodes, network.newAnnouncement(1))
		synctest.Wait()
		require.NoError(t, node.Cancel(t.Context(), 1))
		node.sentCount.Store(0)
		advanceClock(2 * time.Second)
		network.restartNode(node)
		advanceClock(2 * time.Minute)
		require.NoError(t, node.PutCertificate(t.Context(), requireValue(network.nodes[1].GetCertificate(1))))
		view := expectState(t, node, 1, ceremony.StateCertified)
		advanceClock(time.Minute)
		if node.sentCount.Load() != 0 || view.Status.VerifiedCount != 0 || len(node.members.Load().MeshPeers) != 0 || node.requestCount.Load() != 0 {
			t.Errorf("the cancelled epoch sent %d frames, verified %d dealings and has members %+v", node.sentCount.Load(), view.Status.VerifiedCount, node.members.Load())
		}
	})
}

func TestPruningKeepsShareCertificateAndParticipants(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		first := network.runEpoch(1, network.nodes[:3])
		before, keyBefore := expectState(t, node, 1, ceremony.StateSucceeded), requireValue(node.GetSigningKey(1))
		network.runEpoch(2, network.nodes[:2])
		for epoch := range uint64(testRetainEpochs) {
			network.runEpoch(3+epoch, network.nodes)
		}
		if count := node.countRunners(); count != 1 {
			t.Errorf("%d transcripts are in memory, expected only the active one", count)
		}
		network.restartNode(node)
		requireValue(node.Announce(first))
		after, keyAfter := expectState(t, node, 1, ceremony.StateSucceeded), requireValue(node.GetSigningKey(1))
		if !after.IsTranscriptPruned || after.AreRoundsPruned || after.Status.DealingHash != before.Status.DealingHash || !reflect.DeepEqual(keyAfter, keyBefore) {
			t.Errorf("view after pruning is %+v, expected the result of %+v", after, before)
		}
		failed := expectState(t, node, 2, ceremony.StateFailed)
		for index, member := range first.Members {
			expected := ceremony.MemberProgress{ID: member.ID, Connected: index == 0, Dealt: index < 3, Reported: index < 3, Confirmed: index < 3}
			expectedInFailed := ceremony.MemberProgress{ID: member.ID, Connected: index == 0, Dealt: index < 2, Aborted: index < 2}
			if after.Status.Members[index] != expected || failed.Status.Members[index] != expectedInFailed {
				t.Errorf("member %d is %+v in epoch 1 and %+v in epoch 2", index+1, after.Status.Members[index], failed.Status.Members[index])
			}
		}
		for epoch := range uint64(2) {
			_, err := node.ListTranscript(t.Context(), 1+epoch)
			expectKind(t, err, errorkind.Pruned)
		}
		if len(requireValue(node.ListTranscript(t.Context(), 3))) == 0 {
			t.Error("the transcript of epoch 3 is empty, expected it to be retained")
		}
		network.runEpoch(5, network.nodes)
		if _, isDeleted := node.deletedRounds.Load(uint64(1)); !isDeleted || !requireValue(node.GetRecord(1)).AreRoundsPruned {
			t.Error("the rounds of epoch 1 are kept after three later epochs")
		}
	})
}

func TestWrongClockPrunesNothing(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.runEpoch(1, network.nodes)
		for epoch := range uint64(handover.GossipWindowSize + 1) {
			announcement := network.newAnnouncement(2 + epoch)
			announcement.EpochStart = announcement.EpochStart.Add(time.Hour)
			announceTo(network.nodes, announcement)
			advanceClock(3 * time.Second)
		}
		for _, isIsolated := range []bool{false, true} {
			node.isIsolated.Store(isIsolated)
			node.clockOffset.Store(int64(2 * time.Hour))
			advanceClock(time.Minute)
			node.clockOffset.Store(0)
			advanceClock(2 * planInterval)
			expectActive(t, node, 1)
			if record := requireValue(node.GetRecord(1)); record.IsTranscriptPruned || record.AreRoundsPruned {
				t.Fatalf("isolated %t: the active epoch is %+v after the clock was ahead", isIsolated, record)
			}
		}
		node.isIsolated.Store(false)
		node.clockOffset.Store(int64(2 * time.Hour))
		for _, other := range network.nodes[1:] {
			other.stop()
		}
		advanceClock(time.Hour)
		if record := requireValue(node.GetRecord(1)); !record.IsTranscriptPruned || !record.AreRoundsPruned {
			t.Errorf("epoch 1 is %+v after the peers' clocks agree, expected it to be pruned", record)
		}
	})
}

func TestFirstPeerCannotConfirmWrongClockForPruning(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.runEpoch(1, network.nodes)
		for epoch := range uint64(testRetainEpochs + 1) {
			announcement := network.newAnnouncement(2 + epoch)
			announcement.EpochStart = announcement.EpochStart.Add(time.Hour)
			announceTo(network.nodes, announcement)
			advanceClock(10 * time.Second)
		}
		node.stop()
		node.clockOffset.Store(int64(2 * time.Hour))
		node.peerOffsets.Store(&[]time.Duration{0})
		network.restartNode(node)
		advanceClock(timing.RedialTime / 2)
		node.peerOffsets.Store(nil)
		advanceClock(time.Minute)
		if record := requireValue(node.GetRecord(1)); record.IsTranscriptPruned || record.AreRoundsPruned {
			t.Errorf("the active epoch is %+v, expected nothing to be pruned", record)
		}
	})
}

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
		if status := expectState(t, victim, 1, ceremony.StateSucceeded).Status; status.EvidenceCount != 1 || present[0].countRunners() != 1 {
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
		advanceClock(3*connectionRequestInterval - planInterval)
		if absent.CatchingUp() || absent.requestCount.Load() != 3 {
			t.Errorf("catching up %t after %d connection requests, expected false and 3", absent.CatchingUp(), absent.requestCount.Load())
		}
	})
}

func TestEmptyDiskKeepsActiveEpochUntilItsCertificateArrives(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		active := network.runEpoch(1, network.nodes[1:])
		for epoch := range uint64(2 * handover.GossipWindowSize) {
			announceTo(network.nodes[:1], network.newAnnouncement(2+epoch))
		}
		advanceClock(2 * time.Minute)
		requireValue(node.Announce(active))
		advanceClock(time.Minute)
		if !node.LacksSuccessCertificate(1) || node.LacksSuccessCertificate(999) || node.window.findEntry(1) != nil {
			t.Fatal("expected epoch 1 to lack its certificate outside the window, and the unknown epoch not to")
		}
		require.NoError(t, node.AcceptCertificate(requireValue(network.nodes[1].GetCertificate(1))))
		advanceClock(time.Minute)
		expectActive(t, node, 1)
		expectState(t, node, 1, ceremony.StateSucceeded)
	})
}

func TestRequestedEpochsAreServedInRotation(t *testing.T) {
	epochs, servedEpochs := newWindow(1), map[*entry]bool{}
	for number := range uint64(3*maxServedEpochs - 1) {
		epochs.entries[number] = &entry{announcement: &chain.Announcement{Epoch: number}, requestedUntil: time.Hour}
	}
	for interval := range 3 {
		served := epochs.assignServingPositions(epochs.listEntries(), timing.Instant{Monotonic: time.Duration(interval) * servingInterval})
		for _, requested := range epochs.entries {
			if epochs.reserveServingPosition(requested) {
				servedEpochs[requested] = true
			}
		}
		if len(served) != maxServedEpochs || len(servedEpochs) != min(len(epochs.entries), (interval+1)*maxServedEpochs) {
			t.Fatalf("interval %d serves %d epochs, and %d so far", interval, len(served), len(servedEpochs))
		}
	}
}

func TestReadOfRetiredEpochChangesNothing(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.runEpoch(1, network.nodes)
		network.runEpoch(2, network.nodes)
		before, eventCount := expectState(t, node, 1, ceremony.StateSucceeded), node.eventCount.Load()
		defer node.blockWrites()()
		requireValue(node.ListEvidence(t.Context(), 1))
		requireValue(node.ListTranscript(t.Context(), 1))
		synctest.Wait()
		if after := requireValue(node.GetView(1)); !reflect.DeepEqual(before, after) || node.eventCount.Load() != eventCount || node.countRunners() != 1 {
			t.Errorf("reads changed the view from %+v to %+v, with %d events and %d runners", before, after, node.eventCount.Load()-eventCount, node.countRunners())
		}
	})
}

// An API client can relay a signed message, so an export is a send.
func TestTranscriptWaitsUntilSignedMessagesAreSynced(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		announcement := announceTo(network.nodes[:1], network.newAnnouncement(1))
		unblock := node.blockWrites()
		advanceClock(time.Until(announcement.CeremonyStart))
		var exportedCount atomic.Int64
		go func() { exportedCount.Store(int64(len(requireValue(node.ListTranscript(t.Context(), 1))))) }()
		synctest.Wait()
		if count := exportedCount.Load(); count != 0 {
			t.Errorf("%d signed messages were exported before their commit, expected 0", count)
		}
		unblock()
		synctest.Wait()
		if count := exportedCount.Load(); count != 1 {
			t.Errorf("%d signed messages were exported after the commit, expected the dealing", count)
		}
	})
}

func TestOnlyValidCertificateIsStoredAlsoBeforeRun(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		observer := network.nodes[testMemberCount]
		network.runEpoch(1, network.nodes)
		require.NoError(t, network.openNode(observer))
		certificate := requireValue(network.nodes[0].GetCertificate(1))
		forged := *certificate
		forged.TranscriptHash[0]++
		expectKind(t, observer.PutCertificate(t.Context(), &forged), errorkind.Invalid)
		forged.Epoch++
		expectKind(t, observer.PutCertificate(t.Context(), &forged), errorkind.NotFound)
		expectState(t, observer, 1, ceremony.StateTimedOut)

		unblock, stored := observer.blockWrites(), make(chan error, 1)
		go func() { stored <- observer.PutCertificate(t.Context(), certificate) }()
		synctest.Wait()
		if expectState(t, observer, 1, ceremony.StateTimedOut); len(stored) > 0 {
			t.Error("PutCertificate returned before the commit")
		}
		unblock()
		require.NoError(t, <-stored)
		expectActive(t, observer, 1)
		network.restartNode(observer)
		expectState(t, observer, 1, ceremony.StateCertified)
		_, err := observer.GetSigningKey(1)
		expectKind(t, err, errorkind.Conflict)
	})
}

func TestNoCeremonyRunsBeforeRun(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		require.NoError(t, network.openNode(node))
		network.runEpoch(1, network.nodes)
		require.NoError(t, node.PutCertificate(t.Context(), requireValue(network.nodes[1].GetCertificate(1))))
		advanceClock(time.Minute)
		if status := expectState(t, node, 1, ceremony.StateCertified).Status; status.DealingHash != (chain.Hash{}) || node.sentCount.Load() != 0 {
			t.Errorf("the manager has dealing %s and sent %d frames before Run", status.DealingHash, node.sentCount.Load())
		}
	})
}

func (n *testNetwork) startSchedule() {
	n.file.Schedule = &chain.Schedule{GenesisTime: time.Now().Add(time.Second), CommitteeSize: len(n.nodes), EpochLength: time.Minute, CeremonyTimeout: 30 * time.Second}
	for _, node := range n.nodes {
		n.restartNode(node)
	}
}

func TestScheduleIsFollowedAfterClockSteps(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.startSchedule()
		for index, offset := range []time.Duration{time.Hour, -time.Hour, 3 * time.Minute, 0} {
			advanceClock(40 * time.Second)
			node.clockOffset.Store(int64(offset))
			advanceClock(12 * time.Second)
			node.clockOffset.Store(0)
			advanceClock(68 * time.Second)
			last := uint64(2*index + 2)
			expectActive(t, node, last)
			expectState(t, node, last, ceremony.StateSucceeded)
			if announced := node.GetSnapshot().ComputePlan(time.Now()).ListAnnounced(); len(announced) != 1 || announced[0].Number != last+1 || node.CatchingUp() {
				t.Fatalf("after offset %s the announced epochs are %+v and catching up is %t, expected only %d", offset, announced, node.CatchingUp(), last+1)
			}
		}
	})
}

func TestScheduleDerivesEpochOfOfferedCertificate(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.startSchedule()
		node.stop()
		advanceClock(80 * time.Second)
		network.nodes[1].stop()
		network.nodes[2].stop()
		advanceClock(5 * time.Minute)
		network.restartNode(node)
		expectKind(t, node.Cancel(t.Context(), 1), errorkind.Conflict)
		certificate := requireValue(network.nodes[3].GetCertificate(2))
		for _, epoch := range []uint64{0, 3, math.MaxUint64} {
			forged := *certificate
			forged.Epoch = epoch
			expectKind(t, node.AcceptCertificate(&forged), errorkind.Invalid)
			_, err := node.GetRecord(epoch)
			expectKind(t, err, errorkind.NotFound)
		}
		if !node.LacksSuccessCertificate(2) {
			t.Error("the node does not ask for the certificate of an epoch that it missed")
		}
		require.NoError(t, node.AcceptCertificate(certificate))
		advanceClock(20 * time.Second)
		expectActive(t, node, 2)
		expectState(t, node, 2, ceremony.StateSucceeded)
	})
}
