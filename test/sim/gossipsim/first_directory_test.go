package gossipsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// startIsolatedSpares replaces the first count validators, and so a seed, by spares that reach only each other.
func startIsolatedSpares(w *World, count int, origin standby.Origin) (spares []*Host) {
	for _, old := range w.Hosts[:count] {
		old.Stop(false)
		spare := w.AddHost(old.Validator)
		spare.Origin = origin
		w.hostsByIP[old.ip] = spare // a seed's address leads to its spare
		spares = append(spares, spare)
	}
	isolateHosts(w, spares...)
	for _, spare := range spares {
		spare.Start()
	}
	return spares
}

func TestSparesThatMeetFirstObtainNoVotingRight(t *testing.T) {
	for _, c := range []struct {
		spareCount int
		origin     standby.Origin
	}{{2, standby.OriginUnknown}, {3, standby.OriginUnknown}, {8, standby.OriginUnknown}, {12, standby.OriginSpare}} {
		for _, duration := range []time.Duration{10 * time.Second, 10 * time.Minute} {
			t.Run(fmt.Sprintf("%+v for %v", c, duration), func(t *testing.T) {
				w := newCheckedWorld(t, 16)
				w.seeds = w.seeds[:2]
				w.StartHosts(time.Second)
				w.RunFor(time.Minute)
				spares := startIsolatedSpares(w, c.spareCount, c.origin)
				w.RunFor(duration)
				w.Network.Heal()
				w.RunFor(2 * G7Timeout)
				requireRightState(t, standby.RightMissing, spares...)
			})
		}
	}
}

func TestConfirmedSeedWithEmptyTableGivesNoVotingRight(t *testing.T) {
	w, _ := startColdNetwork(t)
	spares := startIsolatedSpares(w, 2, standby.OriginUnknown)
	spares[0].callProcess((*process).ConfirmTakeover)
	w.RunFor(G7Timeout)
	requireRightState(t, standby.RightMissing, spares[1])
}

func TestLaterFailoversGiveNoVotingRightToEarlierSpares(t *testing.T) {
	w, _ := startColdNetwork(t)
	spares := startIsolatedSpares(w, 3, standby.OriginUnknown)
	w.RunFor(time.Minute)
	spares[0].callProcess((*process).ConfirmTakeover)
	w.RunFor(time.Minute)
	w.Network.Heal()
	w.RunFor(2 * G7Timeout)
	for _, old := range w.Hosts[8:16] {
		w.AddHost(old.Validator).Start()
	}
	w.RunFor(G7Timeout)
	requireRightState(t, standby.RightMissing, spares[1:]...)
}

func TestUnusedKeysVoteInMinorityOfNewNetwork(t *testing.T) {
	w := newCheckedWorld(t, 16)
	for _, host := range w.Hosts[:2] {
		host.Origin = standby.OriginFirst
		host.Start()
	}
	w.RunFor(5 * time.Second)
	requireRightState(t, standby.RightHeld, w.Hosts[:2]...)
}

func TestCopiedKeysVoteOnceMostOfNewNetworkHasStarted(t *testing.T) {
	for _, interval := range []time.Duration{0, 10 * time.Second, 5 * time.Minute} {
		t.Run(interval.String(), func(t *testing.T) {
			w := newCheckedWorld(t, 16)
			startHostsAtInterval(w, interval, w.Hosts[:8])
			w.RunFor(G7Timeout)
			requireRightState(t, standby.RightMissing, w.Hosts[:8]...)
			if count := w.Hosts[7].process.RecordCount(); count != 8 {
				t.Errorf("the table has %d records, expected 8", count)
			}
			w.Hosts[6].Stop(false)
			w.Hosts[8].Start()
			w.RunFor(5 * time.Second)
			w.Hosts[6].Start()
			w.RunFor(15 * time.Second)
			requireFirstRight(t, w.Hosts[:9]...)
		})
	}
}

func requireFirstRight(t *testing.T, hosts ...*Host) {
	t.Helper()
	for _, host := range hosts {
		if right := host.process.GetVotingRight(); right.State != standby.RightHeld || !right.Since.IsZero() {
			t.Errorf("host %d has the right %+v, expected that of a first directory", host.Index, right)
		}
	}
}

func TestEarlyConfirmationsCostNewNetworkNoVote(t *testing.T) {
	for _, c := range []struct{ validatorCount, earlyCount int }{{4, 2}, {7, 2}, {7, 3}, {10, 4}, {36, 16}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newCheckedWorld(t, c.validatorCount)
			w.seeds = w.seeds[:2]
			startHostsAtInterval(w, time.Second, w.Hosts[:c.earlyCount])
			w.RunFor(time.Minute)
			for _, host := range w.Hosts[:c.earlyCount] {
				host.callProcess((*process).ConfirmTakeover)
			}
			w.RunFor(10 * time.Second)
			startHostsAtInterval(w, 0, w.Hosts[c.earlyCount:])
			w.RunFor(20 * time.Second)
			requireFirstRight(t, w.Hosts...)
		})
	}
}

func TestRestoredBackupOfCandidateIsNotFirst(t *testing.T) {
	for name, isConfirmed := range map[string]bool{"unconfirmed": false, "confirmed": true} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t, 10)
			host := w.Hosts[1]
			startHostsAtInterval(w, time.Minute, w.Hosts[:2])
			if isConfirmed {
				host.callProcess((*process).ConfirmTakeover)
				w.RunFor(time.Second)
			}
			backup := slices.Clone(host.Disk.Snapshot())
			startHostsAtInterval(w, 5*time.Second, w.Hosts[2:])
			requireFirstRight(t, host)
			host.Stop(false)
			host.RestoreDisk(backup)
			host.Start()
			host.callProcess((*process).ConfirmTakeover)
			requireRenewedRight(t, host)
		})
	}
}

func TestSpareOnRunningMachinesIPLacksVotingRight(t *testing.T) {
	w, old := startColdNetwork(t)
	spare := w.AddHost(old.Validator)
	spare.SetIP(old.ip)
	spare.Advertise = old.Advertise
	isolateHosts(w, old)
	spare.Start()
	w.RunFor(time.Minute)
	requireRightState(t, standby.RightMissing, spare)
}

func TestSpareOfValidatorWithoutRecordLacksVotingRight(t *testing.T) {
	require.NoError(t, checkSpareWithoutRecord(t, standby.OriginSpare))
}

func TestUndeclaredSpareOfValidatorWithoutRecordLacksVotingRight(t *testing.T) {
	require.KnownBug(t, "K3", checkSpareWithoutRecord(t, standby.OriginUnknown))
}

func checkSpareWithoutRecord(t *testing.T, origin standby.Origin) error {
	w := newCheckedWorld(t, 6)
	old := w.Hosts[5]
	old.IsFirewalled = true
	advertiseAutomatically(old)
	w.StartHosts(time.Second)
	w.RunFor(time.Minute)
	requireRightState(t, standby.RightHeld, old)
	spare := w.AddHost(old.Validator)
	spare.Origin = origin
	isolateHosts(w, old)
	spare.Start()
	w.RunFor(time.Minute)
	if spare.mayVote() {
		return errors.New("both directories have the voting right")
	}
	w.Network.Heal()
	w.RunFor(3 * G7Timeout)
	requireRightState(t, standby.RightHeld, spare)
	return nil
}

func TestCandidatesCountLaterValidatorsWithoutRecords(t *testing.T) {
	for _, c := range []struct{ validatorCount, candidateCount int }{{10, 5}, {34, 16}, {24, 10}, {20, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newCheckedWorld(t, c.validatorCount)
			w.seeds = w.seeds[:1]
			startHostsAtInterval(w, 0, w.Hosts[:c.candidateCount])
			w.RunFor(40 * time.Second)
			for _, host := range w.Hosts[c.candidateCount:] {
				host.IsFirewalled = true
				advertiseAutomatically(host)
			}
			startHostsAtInterval(w, 3*time.Second, w.Hosts[c.candidateCount:])
			w.RunFor(G7Timeout)
			requireRightState(t, standby.RightHeld, w.Hosts...)
		})
	}
}

func TestCandidatesCountValidatorsThatStartedEarlierInPartition(t *testing.T) {
	w := newCheckedWorld(t, 10)
	w.seeds = w.seeds[:1]
	isolateHosts(w, w.Hosts[5:]...)
	startHostsAtInterval(w, 2*time.Second, w.Hosts[5:])
	startHostsAtInterval(w, 0, w.Hosts[:5])
	w.RunFor(40 * time.Second)
	w.Network.Heal()
	w.RunFor(2 * G7Timeout)
	requireRightState(t, standby.RightHeld, w.Hosts...)
}

func TestSparesDoNotCountEarlierValidatorsWithoutRecords(t *testing.T) {
	w := newCheckedWorld(t, 16)
	w.seeds = w.seeds[:1]
	for _, host := range w.Hosts[3:] {
		host.IsFirewalled = true
		advertiseAutomatically(host)
	}
	w.StartHosts(time.Second)
	w.RunFor(time.Minute)
	spares := startIsolatedSpares(w, 3, standby.OriginUnknown)
	w.RunFor(time.Minute)
	w.Network.Heal()
	w.RunFor(2 * G7Timeout)
	requireRightState(t, standby.RightMissing, spares...)
}

func startHostsAtInterval(w *World, interval time.Duration, hosts []*Host) {
	for _, host := range hosts {
		host.Start()
		w.RunFor(interval)
	}
}

func TestSeventeenDirectoriesMakeLargeNetworkNew(t *testing.T) {
	w := newCheckedWorld(t, 40)
	startHostsAtInterval(w, 0, w.Hosts[:16])
	w.RunFor(G7Timeout)
	requireRightState(t, standby.RightMissing, w.Hosts[:16]...)
	startHostsAtInterval(w, G7Timeout, w.Hosts[16:17])
	requireFirstRight(t, w.Hosts[:17]...)
}

// A seed of an earlier release does not say with its answer that it is not established.
func TestAnswerOfPeerWithoutHolderRecordGivesNoVotingRight(t *testing.T) {
	w, _ := startColdNetwork(t)
	spares := startIsolatedSpares(w, 2, standby.OriginUnknown)
	spares[0].Tamper = func(message *gossip.Message) { message.Requests = nil }
	w.RunFor(G7Timeout)
	requireRightState(t, standby.RightMissing, spares[1])
}

func TestDeclaredSpareIsNoCandidate(t *testing.T) {
	w := newCheckedWorld(t, 16)
	w.Hosts[1].Origin = standby.OriginSpare
	startHostsAtInterval(w, time.Minute, w.Hosts[:2])
	spare := w.Hosts[1]
	expected := spare.GetRecord(spare.ID()).Version
	startHostsAtInterval(w, 5*time.Second, w.Hosts[2:])
	requireFirstRight(t, w.Hosts[0])
	requireRightState(t, standby.RightMissing, spare)
	if actual := spare.GetRecord(spare.ID()).Version; actual != expected {
		t.Errorf("the spare's version is %d, expected %d: only a candidate signs when its count ends", actual, expected)
	}
}
