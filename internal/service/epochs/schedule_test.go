package epochs

import (
	"math"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func (n *testNetwork) startSchedule() {
	n.file.Schedule = &chain.Schedule{GenesisTime: time.Now().Add(time.Second), CommitteeSize: len(n.nodes), EpochLength: time.Minute, CeremonyTimeout: 30 * time.Second}
	for _, node := range n.nodes {
		n.restartNode(node)
	}
}

func TestScheduleIsFollowedAfterClockSteps(t *testing.T) {
	require.E2E(t)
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
			expectState(t, node, last, api.StateSucceeded)
			if announced := node.GetSnapshot().ComputePlan(time.Now()).ListAnnounced(); len(announced) != 1 || announced[0].Number != last+1 || node.CatchingUp() {
				t.Fatalf("after offset %s the announced epochs are %+v and catching up is %t, expected only %d", offset, announced, node.CatchingUp(), last+1)
			}
		}
	})
}

func TestScheduleDerivesEpochOfOfferedCertificate(t *testing.T) {
	require.E2E(t)
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		network.startSchedule()
		node.stop()
		advanceClock(80 * time.Second)
		network.nodes[1].stop()
		network.nodes[2].stop()
		advanceClock(5 * time.Minute)
		network.restartNode(node)
		expectKind(t, node.Cancel(t.Context(), 1), api.ErrConflict)
		certificate := requireValue(network.nodes[3].GetCertificate(2))
		for _, epoch := range []uint64{0, 3, math.MaxUint64} {
			forged := *certificate
			forged.Epoch = epoch
			expectKind(t, node.AcceptCertificate(&forged), api.ErrInvalid)
			_, err := node.GetRecord(epoch)
			expectKind(t, err, api.ErrNotFound)
		}
		if !node.LacksSuccessCertificate(2) {
			t.Error("the node does not ask for the certificate of an epoch that it missed")
		}
		require.NoError(t, node.AcceptCertificate(certificate))
		advanceClock(20 * time.Second)
		expectActive(t, node, 2)
		expectState(t, node, 2, api.StateSucceeded)
	})
}

func TestClockFarAheadLeavesNoEpochBehind(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		const century = 100 * 365 * 24 * time.Hour
		node := network.nodes[0]
		network.startSchedule()
		for _, offset := range []time.Duration{century, century / 2 * 5, 0} {
			node.clockOffset.Store(int64(offset))
			advanceClock(2 * lifecycle.PollInterval)
		}
		// An older release stores such an announcement.
		invalid, _ := network.file.ScheduledAnnouncements(time.Now().Add(century / 10 * 22))
		require.NoError(t, node.catalog.writeAnnouncement(invalid[0]))
		network.restartNode(node)
		if records := requireValue(node.ListRecords(10)); len(records) != 1 {
			t.Errorf("the listed epochs are %+v, expected only the first", records)
		}
	})
}

func TestMemberWhoseClockIsEpochsAheadTakesPart(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		network.startSchedule()
		advanceClock(10 * time.Second)
		network.nodes[4].stop()
		network.nodes[0].clockOffset.Store(int64(time.Hour))
		advanceClock(80 * time.Second)
		expectState(t, network.nodes[0], 2, api.StateSucceeded)
	})
}
