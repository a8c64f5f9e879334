//go:build e2e

package process_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
)

func TestBeaconContinuesThroughFailedEpochUntilRetrySucceeds(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 6}, func(d chainDriver) {
		nextMembers, absent := d.Nodes[1:6], d.Nodes[3:5]
		d.activateEpoch(1, d.Nodes[:4])
		d.Kill(absent)
		failed := d.announceEpoch(buildAnnouncement(2, nextMembers, driverLeadTime))
		d.waitForState(d.listRunning(), 2, api.StateFailed)
		d.waitForRound(1, time.Now())

		d.restartNodes(absent)
		d.announceEpoch(failed)
		d.waitForRound(3, d.activateEpoch(3, nextMembers).EpochStart)
		d.waitForStatus(d.Nodes[:1], func(status api.Status) bool { return status.MeshPeerCount == 0 })

		d.restartNodes(nextMembers[:1])
		view, err := d.Connect(nextMembers[0]).GetEpoch(d.ctx, 2)
		require.NoError(t, err)
		for index, member := range view.Members {
			if wasPresent := index < 2 || index == 4; member.Dealt != wasPresent || member.Aborted != wasPresent || member.Confirmed {
				t.Errorf("the failed epoch lists member %d as %+v", index+1, member)
			}
		}
	})
}

func TestChainDecidesByLateCertificateAndCancellation(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 6}, func(d chainDriver) {
		members, latecomers := d.Nodes[:4], d.Nodes[4:]
		d.activateEpoch(1, members)
		d.Kill(latecomers)
		second, retry := buildAnnouncement(2, members, driverLeadTime), buildAnnouncement(3, d.Nodes[2:], driverLeadTime)
		second.EpochStart = retry.EpochStart
		d.announceEpoch(second)
		d.announceEpoch(retry)
		d.waitForRound(2, retry.EpochStart)
		served := d.readRound(members[0], 2, 1)
		certificate := d.readCertificate(members[0], 2)

		// With the members paused, only the chain can supply the certificate.
		d.Pause(members)
		d.restartNodes(latecomers)
		d.callEach(latecomers, func(client *api.Client) error {
			_, err := client.AnnounceEpoch(d.ctx, second)
			return errors.Join(err, client.PutCertificate(d.ctx, certificate))
		})
		d.waitForActiveEpoch(latecomers, 2)
		d.Resume(members)

		d.callEach(d.Nodes, func(client *api.Client) error { return client.CancelEpoch(d.ctx, 2) })
		d.restartNodes(d.Nodes)
		d.announceEpoch(second)
		d.waitForRound(1, time.Now())
		if _, err := d.Connect(members[0]).Sign(d.ctx, 2, nil); !errors.Is(err, api.ErrConflict) || d.readRound(members[0], 2, 1) != served {
			t.Errorf("signing with the cancelled epoch gives error %v; expected a conflict, and its round unchanged", err)
		}
	})
}

func TestStaleAnnouncementErasesNoRound(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 4, ExtraArguments: []string{"--retain-epochs", "1"}}, func(d chainDriver) {
		first := d.activateEpoch(1, d.Nodes)
		d.waitForRound(1, first.EpochStart.Add(3*time.Second))
		served := d.readRound(d.Nodes[0], 1, 4)
		for epoch := range uint64(3) {
			d.announceEpoch(buildAnnouncement(2+epoch, d.Nodes, time.Until(first.CeremonyStart)+time.Second))
		}
		d.waitForRound(1, time.Now().Add(time.Second))
		if again := d.readRound(d.Nodes[0], 1, 4); again != served {
			t.Errorf("round 4 changed from %+v to %+v", served, again)
		}
	})
}

func TestStrayEpochNumberAndRegistryHeightAreHarmless(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 4}, func(d chainDriver) {
		d.announceEpoch(buildAnnouncement(18_000_000, d.Nodes, driverLeadTime))
		d.waitForRound(2, d.announceEpoch(buildAnnouncement(2, d.Nodes, 3*driverLeadTime)).EpochStart)

		client, validators := d.Connect(d.Nodes[0]), buildAnnouncement(0, d.Nodes, 0).Members
		require.NoError(t, client.PutValidators(d.ctx, chain.Registry{Height: 1_700_000_000, Validators: validators}))
		if err := client.PutValidators(d.ctx, chain.Registry{Height: 7, Validators: validators}); !errors.Is(err, api.ErrConflict) {
			t.Errorf("a lower height gives error %v, expected a conflict", err)
		}
		require.NoError(t, client.ForceValidators(d.ctx, chain.Registry{Height: 7, Validators: validators}))
		d.restartNodes(d.Nodes[:1])
		require.NoError(t, client.PutValidators(d.ctx, chain.Registry{Height: 8, Validators: validators}))
		if summaries, err := client.ListEpochs(d.ctx, 1); err != nil || summaries[0].Epoch != 2 {
			t.Errorf("the last epoch is %+v with error %v, expected epoch 2", summaries, err)
		}
	})
}

func TestAnnouncedBeaconPeriodAppliesOnlyToItsEpoch(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 4}, func(d chainDriver) {
		d.waitForRound(1, d.activateEpoch(1, d.Nodes).EpochStart)
		client := d.Connect(d.Nodes[0])
		before, err := client.GetBeaconInfo(d.ctx, 1)
		require.NoError(t, err)

		d.announceEpoch(convertToVersion2(buildAnnouncement(2, d.Nodes, 10*driverLeadTime), chain.BeaconPeriod(4*time.Second)))
		d.restartNodes(d.Nodes)
		d.waitForRound(1, time.Now())
		if round, err := client.GetLatestRound(d.ctx); err != nil || round.Time.Unix() != before.GenesisTime+int64(round.Round)-1 {
			t.Errorf("round %d is due at %s with error %v, expected one round per second", round.Round, round.Time, err)
		}

		d.waitForActiveEpoch(d.Nodes, 2)
		after, afterError := client.GetBeaconInfo(d.ctx, 1)
		next, nextError := client.GetBeaconInfo(d.ctx, 2)
		require.NoError(t, errors.Join(afterError, nextError))
		if after != before || next.Period != 4 {
			t.Errorf("epoch 1 changed from %+v to %+v, and epoch 2 has period %d; expected no change and 4", before, after, next.Period)
		}
	})
}

func TestMemberThatLeftCommitteeAndRegistryObtainsMissedShare(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 5}, func(d chainDriver) {
		returning, others := d.Nodes[:1], d.Nodes[1:]
		d.Kill(returning)
		missed := d.announceEpoch(buildAnnouncement(1, d.Nodes[:4], driverLeadTime))
		current := d.activateEpoch(2, others)
		missedCertificate, currentCertificate := d.readCertificate(others[0], 1), d.readCertificate(others[0], 2)
		d.restartNodes(returning)
		require.NoError(t, d.WaitForNewestRecords(d.ctx, d.Nodes))
		d.callEach(others, func(client *api.Client) error {
			return client.PutValidators(d.ctx, chain.Registry{Height: 1, Validators: current.Members})
		})

		d.Pause(others)
		client := d.Connect(returning[0])
		_, currentError := client.AnnounceEpoch(d.ctx, current)
		_, missedError := client.AnnounceEpoch(d.ctx, missed)
		require.NoError(t, errors.Join(currentError, missedError, client.PutCertificate(d.ctx, missedCertificate), client.PutCertificate(d.ctx, currentCertificate)))
		d.waitForState(returning, 1, api.StateCertified)
		require.NoError(t, client.CheckReady(d.ctx))
		d.Resume(others)
		d.waitForState(returning, 1, api.StateSucceeded)
		d.waitForStatus(returning, func(status api.Status) bool { return status.ExpectedMeshPeerCount == 0 && status.Ready })
	})
}

func TestReadOfRetiredEpochShowsParticipantsAndCausesNoEvent(t *testing.T) {
	runChainDriver(t, localnet.Options{NodeCount: 4}, func(d chainDriver) {
		d.announceEpoch(buildAnnouncement(1, d.Nodes, driverLeadTime))
		second := d.activateEpoch(2, d.Nodes)
		d.Kill(d.Nodes)
		d.restartNodes(d.Nodes[:1])
		client := d.Connect(d.Nodes[0])
		stream, err := client.StreamEvents(d.ctx, api.EventEpoch, api.EventRegistry)
		require.NoError(t, err)
		defer stream.Close()

		before, beforeError := client.GetEpoch(d.ctx, 1)
		_, evidenceError := client.GetEvidence(d.ctx, 1)
		_, transcriptError := client.GetTranscript(d.ctx, 1)
		after, afterError := client.GetEpoch(d.ctx, 1)
		require.NoError(t, errors.Join(beforeError, evidenceError, transcriptError, afterError))
		if counts := before.CountMembers(); counts.Dealt != 4 || counts.Reported != 4 || counts.Confirmed != 4 || !reflect.DeepEqual(before, after) {
			t.Errorf("the view is %+v before the reads and %+v after, expected 4 participants in both", before, after)
		}
		require.NoError(t, client.PutValidators(d.ctx, chain.Registry{Height: 1, Validators: second.Members}))
		if event, err := stream.Next(); err != nil || event.Kind != api.EventRegistry {
			t.Errorf("the first event is %+v with error %v, expected the registry's", event, err)
		}
	})
}
