package gossipsim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
)

func TestHolderKeepsRightThroughRepeatedPauses(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			w := NewWorld(Config{Seed: seed, ValidatorCount: 4, SeedCount: 2, IsChecked: true, MaxCommitTime: 20 * time.Millisecond})
			holder := w.AddHost(3)
			startHostsAtInterval(w, 20*time.Second, w.Hosts)
			requireRightState(t, standby.RightHeld, holder)
			expected := holder.process.GetVotingRight()
			for index := range 6 {
				holder.Pause(w.DrawDuration(20*time.Second, 35*time.Second))
				w.RunFor(time.Minute)
				if actual := holder.process.GetVotingRight(); actual != expected {
					t.Fatalf("the right is %+v after pause %d, expected %+v", actual, index+1, expected)
				}
			}
			require.NoError(t, w.Err())
		})
	}
}

func TestHolderOverridesFailbackWhoseRecordSpreadsLate(t *testing.T) {
	old, _, holder := startFailback(t)
	w := old.world
	for _, peer := range w.Hosts[:len(w.IDs)] {
		peer.Tamper = func(message *gossip.Message) {
			if message.Proof == nil && !holder.IsStandby() {
				message.Pushed, message.Fetched = nil, nil
			}
		}
	}
	holder.Start()
	expected := holder.process.GetVotingRight()
	w.RunFor(time.Minute)
	if actual := holder.process.GetVotingRight(); actual != expected {
		t.Errorf("the right is %+v, expected %+v", actual, expected)
	}
}

// runUntilReleaseIsSent stops before a peer receives the release of holder.
func runUntilReleaseIsSent(t *testing.T, holder *Host) {
	t.Helper()
	w, isSent := holder.world, false
	holder.Tamper = func(message *gossip.Message) {
		stored, err := gossipservice.LoadRight(diskScanner(holder.Disk.Snapshot()))
		require.NoError(t, err)
		isSent = isSent || (stored.Release != 0 && message.ProbeRequest.Challenge == stored.Release)
	}
	if !w.RunUntil(w.Now().Add(G7Timeout), func() bool { return isSent }) {
		t.Fatal("the holder has sent no release")
	}
	holder.Tamper = nil
}

func TestRightSurvivesReturnOfNameDuringRelease(t *testing.T) {
	for _, isSent := range []bool{false, true} {
		t.Run(fmt.Sprintf("sent %t", isSent), func(t *testing.T) {
			w, holder := startColdNetwork(t)
			other := startUnderOneName(w, holder, false)
			w.Names[sharedName] = []*Host{other}
			other.Start()
			if isSent {
				runUntilReleaseIsSent(t, holder)
			} else {
				w.RunUntil(w.Now().Add(G7Timeout), func() bool { return holder.hasRightState(standby.RightMissing) })
			}
			requireRightState(t, standby.RightMissing, holder, other)
			w.Names[sharedName] = []*Host{holder}
			w.RunFor(2 * G7Timeout)
			requireRightState(t, standby.RightHeld, holder)
			requireOneVoter(t, []*Host{holder, other})
			if isSent {
				require.KnownBug(t, "move-1", checkVotesInEveryCeremony(holder))
			} else {
				requireFirstRight(t, holder)
			}
		})
	}
}

// takeOverDuringRelease leaves old active without the right, and spare isolated without the release.
func takeOverDuringRelease(t *testing.T) (w *World, old, spare *Host) {
	w, old = startColdNetwork(t)
	spare = w.AddHost(old.Validator)
	spare.Start()
	w.RunUntil(w.Now().Add(time.Minute), func() bool { return !old.mayVote() })
	isolateHosts(w, spare)
	old.Stop(false)
	startHostsAtInterval(w, time.Minute, []*Host{old})
	requireStandbyWithin(t, old, false, 0)
	requireRightState(t, standby.RightMissing, old, spare)
	return w, old, spare
}

func TestUndeliveredReleaseGivesNoRightBesideConfirmedThirdMachine(t *testing.T) {
	w, old, spare := takeOverDuringRelease(t)
	spare.Stop(false)
	third := w.AddHost(old.Validator)
	third.Start()
	runConfirmation(third)
	requireRightState(t, standby.RightHeld, third)
	isolateHosts(w, third)
	spare.Start()
	if w.RunUntil(w.Now().Add(2*time.Minute), func() bool { return old.mayVote() || spare.mayVote() }) {
		t.Error("a second machine has the voting right")
	}
}

func TestReleaseSurvivesTakeoverWhileAddresseeIsCutOff(t *testing.T) {
	w, old, spare := takeOverDuringRelease(t)
	w.Network.Heal()
	w.RunFor(2 * G7Timeout)
	var violation error
	if !old.mayVote() && !spare.mayVote() {
		violation = errors.New("neither machine has the voting right after the heal")
	}
	require.KnownBug(t, "failover-22", violation)
}

func TestReturningHolderWithAutomaticAddressKeepsRight(t *testing.T) {
	for downtime := 30 * time.Second; downtime < time.Minute; downtime += 9 * time.Second {
		t.Run(downtime.String(), func(t *testing.T) {
			w, old := startColdNetwork(t)
			holder := w.AddHost(old.Validator)
			advertiseAutomatically(holder)
			startHostsAtInterval(w, 2*time.Minute, []*Host{holder})
			requireRightState(t, standby.RightHeld, holder)
			since := holder.process.GetVotingRight().Since
			isolateHosts(w, holder)
			w.RunFor(downtime)
			holder.IsFirewalled = true // delays the proof of its address
			w.Network.Heal()
			w.RunFor(10 * time.Second)
			holder.IsFirewalled = false
			w.RunFor(2 * time.Minute)
			requireRightSince(t, holder, since)
			requireStandbyWithin(t, old, true, 0)
		})
	}
}

// confirmAfterLostRelease leaves old stopped with an undelivered release, and spare confirmed.
func confirmAfterLostRelease(t *testing.T) (w *World, old, spare *Host) {
	w, old = startColdNetwork(t)
	spare = w.AddHost(old.Validator)
	spare.Start()
	w.RunUntil(w.Now().Add(time.Minute), func() bool { return !old.mayVote() })
	isolateHosts(w, spare)
	old.Stop(false)
	w.RunFor(30 * time.Second)
	w.Network.Heal()
	spare.callProcess((*process).ConfirmTakeover)
	w.RunFor(time.Minute)
	requireRightState(t, standby.RightHeld, spare)
	return w, old, spare
}

func TestReleaseFromBeforeConfirmationKeepsDateOfRight(t *testing.T) {
	w, old, spare := confirmAfterLostRelease(t)
	expected := spare.process.GetVotingRight().Since
	startHostsAtInterval(w, time.Minute, []*Host{old})
	require.KnownBug(t, "failover-24", checkDateOfRight(t, spare, expected))
}

func TestReleaseFromBeforeConfirmationGivesNoSecondRight(t *testing.T) {
	w, old, spare := confirmAfterLostRelease(t)
	third := w.AddHost(old.Validator)
	third.Start()
	w.RunFor(time.Minute)
	requireRightState(t, standby.RightHeld, third)
	requireRightState(t, standby.RightMissing, spare)
	isolateHosts(w, third)
	old.Start()
	if w.RunUntil(w.Now().Add(2*time.Minute), func() bool { return third.mayVote() && (old.mayVote() || spare.mayVote()) }) {
		t.Fatal("two machines have the voting right")
	}
	w.Network.Heal()
	w.RunFor(2 * G7Timeout)
	requireOneVoter(t, []*Host{old, spare, third})
}
