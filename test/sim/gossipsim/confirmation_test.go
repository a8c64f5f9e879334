package gossipsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// deadAddress drops packets, so a round that probes it lasts until the dial's timeout.
const deadAddress = "10.255.0.1:7400"

// addSlowSpare returns a stopped spare whose probes take about 10 s.
func addSlowSpare(old *Host) *Host {
	spare := old.world.AddHost(old.Validator)
	spare.Advertise.Addresses = append(spare.Advertise.Addresses, deadAddress)
	return spare
}

// confirmFailback stops spare, confirms on old, and requires that old then votes in every later ceremony.
func confirmFailback(t *testing.T, old, spare *Host) {
	t.Helper()
	w := old.world
	requireRightState(t, standby.RightHeld, spare)
	spare.Stop(false)
	old.Start()
	old.callProcess((*process).ConfirmTakeover)
	confirmedAt := w.Now()
	w.RunFor(time.Minute)
	if right := old.process.GetVotingRight(); right.State != standby.RightHeld || right.Since.Sub(confirmedAt).Abs() > time.Microsecond {
		t.Errorf("the right is %+v, expected that it is held since %v", right, confirmedAt)
	}
}

func TestFailbackVotesFromConfirmation(t *testing.T) {
	w, old := startColdNetwork(t)
	spare := w.AddHost(old.Validator)
	spare.Start()
	w.RunFor(time.Minute)
	requireStandbyWithin(t, old, true, 0)
	confirmFailback(t, old, spare)
}

func TestConfirmationOutlastsRunningRound(t *testing.T) {
	w, old := startColdNetwork(t)
	spare := addSlowSpare(old)
	spare.Start()
	w.RunFor(time.Minute)
	confirmFailback(t, old, spare)
}

func TestMachineThatMissedFailoverVotesFromConfirmation(t *testing.T) {
	w, old := startColdNetwork(t)
	old.Stop(true)
	spare := w.AddHost(old.Validator)
	spare.Start()
	spare.callProcess((*process).ConfirmTakeover)
	w.RunFor(time.Minute)
	confirmFailback(t, old, spare)
}

func TestReleaseOutlastsRestartOfSpare(t *testing.T) {
	for delay := time.Duration(0); delay < 30*time.Second; delay += 3 * time.Second {
		t.Run(fmt.Sprintf("after %v", delay), func(t *testing.T) {
			w, old := startColdNetwork(t)
			spare := addSlowSpare(old)
			spare.Start()
			requireStandbyWithin(t, old, true, G7Timeout)
			w.RunFor(delay)
			for range 3 {
				spare.Stop(false)
				spare.Start()
			}
			w.RunFor(G7Timeout)
			requireRightState(t, standby.RightHeld, spare)
		})
	}
}

// The old machine cannot know whether its release has arrived.
func TestReleaseToStoppedSpareNeedsConfirmation(t *testing.T) {
	w, old := startColdNetwork(t)
	spare := addSlowSpare(old)
	spare.Start()
	runUntilReleaseIsSent(t, old)
	spare.Stop(true)
	requireStandbyWithin(t, old, false, G7Timeout)
	requireRightState(t, standby.RightMissing, old)
	old.callProcess((*process).ConfirmTakeover)
	w.RunFor(time.Minute)
	requireRightState(t, standby.RightHeld, old)
}

// Its disk equals that of a directory which has yielded before it proved an address.
func TestUpgradedDirectoryWithoutOwnRecordNeedsConfirmation(t *testing.T) {
	w, host := startColdNetwork(t)
	restartWithoutAddress(host)
	host.Stop(false)
	host.deleteStoredRight()
	host.Start()
	w.RunFor(time.Minute)
	requireStandbyWithin(t, host, false, 0)
	require.KnownBug(t, "upgrade-3", checkHasRight(host))
	requireRightState(t, standby.RightMissing, host)
}

func TestBootOfUpgradedOldMachineKeepsSpareVoting(t *testing.T) {
	w, old := startColdNetwork(t)
	old.Stop(true)
	spare := w.AddHost(old.Validator)
	spare.Start()
	w.RunFor(time.Minute)
	spare.Stop(false)
	for _, host := range []*Host{spare, old} {
		host.deleteStoredRight()
		host.Start()
		requireRightState(t, standby.RightHeld, host)
		w.RunFor(time.Minute)
	}
	requireRightState(t, standby.RightHeld, spare)
	require.KnownBug(t, "failover-12", checkVotesInEveryCeremony(spare))
}

func checkHasRight(host *Host) error {
	if !host.hasRightState(standby.RightHeld) {
		return fmt.Errorf("host %d lacks the voting right", host.Index)
	}
	return nil
}

func checkVotesInEveryCeremony(holder *Host) error {
	if since := holder.process.GetVotingRight().Since; !since.IsZero() {
		return fmt.Errorf("host %d votes only in ceremonies that start after %v", holder.Index, since)
	}
	return nil
}

func TestRestartedConfirmedCandidateProvesToBeFirst(t *testing.T) {
	w := newCheckedWorld(t, 10)
	host := w.Hosts[1]
	startHostsAtInterval(w, time.Minute, w.Hosts[:2])
	host.callProcess((*process).ConfirmTakeover)
	w.RunFor(time.Second)
	host.Stop(false)
	startHostsAtInterval(w, 5*time.Second, w.Hosts)
	requireRightState(t, standby.RightHeld, host)
	require.NoError(t, checkVotesInEveryCeremony(host))
}

// The release of a second holder does not say whether that has voted, as it may have here.
func TestReleaseOfSecondHolderEndsVotesInRunningCeremony(t *testing.T) {
	w, old := startColdNetwork(t)
	spare := w.AddHost(old.Validator)
	isolateHosts(w, old)
	spare.Start()
	spare.callProcess((*process).ConfirmTakeover)
	w.RunFor(time.Minute)
	requireRightState(t, standby.RightHeld, old, spare)
	w.Network.Heal()
	requireRenewedRight(t, spare)
}

func TestConfirmationDoesNotCoverLaterCopy(t *testing.T) {
	w, old := startColdNetwork(t)
	copied := startUnderOneName(w, old, true)
	old.callProcess((*process).ConfirmTakeover)
	w.Names[sharedName] = []*Host{copied}
	copied.Start()
	requireStandbyWithin(t, old, true, G7Timeout)
	requireRightState(t, standby.RightHeld, copied)
	copied.Stop(false) // before the round that would release the right
	w.Names[sharedName] = []*Host{old}
	requireRenewedRight(t, old)
}

// requireRenewedRight requires that host ends up with a right that covers no ceremony which has already started.
func requireRenewedRight(t *testing.T, host *Host) {
	t.Helper()
	minSince := host.world.Now()
	host.world.RunFor(2 * G7Timeout)
	if right := host.process.GetVotingRight(); right.State != standby.RightHeld || right.Since.Before(minSince) {
		t.Errorf("the right is %+v, expected that it is held since %v or later", right, minSince)
	}
}

// startFailback returns a machine that has taken over without the right, its stored right from standby, and the stopped holder.
func startFailback(t *testing.T) (old *Host, standbyRight []store.Record, spare *Host) {
	w, old := startColdNetwork(t)
	spare = w.AddHost(old.Validator)
	startHostsAtInterval(w, time.Minute, []*Host{spare})
	standbyRight = old.copyStoredRight()
	spare.Stop(false)
	w.RunFor(time.Minute)
	requireStandbyWithin(t, old, false, 0)
	return old, standbyRight, spare
}

// A release without the voting right leaves the stored one unchanged when it takes over.
func TestTakeoverDuringRollbackGivesNoSecondRight(t *testing.T) {
	old, standbyRight, spare := startFailback(t)
	old.Stop(false)
	old.RestoreDisk(slices.Concat(old.Disk.Snapshot(), standbyRight))
	startHostsAtInterval(old.world, time.Minute, []*Host{old})
	requireStandbyWithin(t, old, false, 0)
	if !spare.mayVote() {
		t.Fatal("the stopped holder's disk lacks the voting right")
	}
	requireRightState(t, standby.RightMissing, old)
	require.KnownBug(t, "rollback-1", checkHasRight(old))
}

// restoreYieldedDisk gives a stopped host the disk of an earlier release that has yielded to the record with version and addresses.
func restoreYieldedDisk(host *Host, version uint64, addresses []string) {
	var log gossipservice.RecordLog
	entries := []*addresstable.Entry{host.world.SignRecord(host.Validator, version, addresses...)}
	host.RestoreDisk(log.EncodeCommit(&gossip.Commit{Entries: entries}, addresstable.NewTable(host.world.registry, entries)))
}

// upgradePairAfterRollback starts old in standby with its right from before the rollback, and isolates spare, which has stored none.
func upgradePairAfterRollback(t *testing.T, origin standby.Origin) (old, spare *Host) {
	w, old := startColdNetwork(t)
	heldRight := old.copyStoredRight()
	spare = w.AddHost(old.Validator)
	startHostsAtInterval(w, time.Minute, []*Host{spare})
	old.Stop(false)
	old.RestoreDisk(slices.Concat(old.Disk.Snapshot(), heldRight))
	spare.Stop(false)
	spare.deleteStoredRight()
	spare.Origin = origin
	isolateHosts(w, spare)
	startHostsAtInterval(w, time.Minute, []*Host{spare, old})
	requireRightState(t, standby.RightHeld, old)
	return old, spare
}

func TestFailoverDuringRollbackGivesNoSecondRight(t *testing.T) {
	t.Run("declared spare", func(t *testing.T) {
		old, spare := upgradePairAfterRollback(t, standby.OriginSpare)
		requireRightState(t, standby.RightMissing, spare)
		old.world.Network.Heal()
		old.world.RunFor(2 * G7Timeout)
		requireOneVoter(t, []*Host{old, spare})
	})
	t.Run("undeclared spare", func(t *testing.T) {
		var violation error
		if _, spare := upgradePairAfterRollback(t, standby.OriginUnknown); spare.mayVote() {
			violation = errors.New("two machines have the voting right")
		}
		require.KnownBug(t, "rollback-3", violation)
	})
}

// An earlier release can sign a version with the fail-back mark by chance, and then has the right after its upgrade.
func TestUpgradeInStandbyGivesNoRightBesideFailbackRecord(t *testing.T) {
	old, _, spare := startFailback(t)
	w, record := old.world, old.GetRecord(old.ID())
	restoreYieldedDisk(spare, record.Version, record.Addresses)
	isolateHosts(w, old)
	startHostsAtInterval(w, time.Minute, []*Host{spare})
	requireStandbyWithin(t, spare, false, 0)
	requireRightState(t, standby.RightMissing, spare)
}

func TestUpgradedDirectoryReleasesRightToFailback(t *testing.T) {
	old, _, spare := startFailback(t)
	record := old.GetRecord(old.ID())
	restoreYieldedDisk(spare, record.Version, record.Addresses)
	startHostsAtInterval(old.world, time.Minute, []*Host{spare})
	requireStandbyWithin(t, old, false, 0)
	requireStandbyWithin(t, spare, true, 0)
	require.KnownBug(t, "upgrade-1", checkHasRight(old))
}

func TestCandidateCountsRestartedConfirmedDirectories(t *testing.T) {
	w := newCheckedWorld(t, 7)
	startHostsAtInterval(w, time.Minute, w.Hosts[:2])
	for _, host := range w.Hosts[:2] {
		host.callProcess((*process).ConfirmTakeover)
		w.RunFor(time.Second)
		host.Stop(false)
	}
	startHostsAtInterval(w, time.Minute, w.Hosts[:5])
	requireFirstRight(t, w.Hosts[:5]...)
}

func TestCandidateCountsDirectoriesConfirmedBeforeTheirFirstPeer(t *testing.T) {
	checkLaunch := func(t *testing.T, isConfirmed bool) error {
		w := newCheckedWorld(t, 7)
		for _, host := range w.Hosts[:2] {
			if host.Start(); isConfirmed {
				host.callProcess((*process).ConfirmTakeover)
			}
		}
		w.RunFor(time.Minute)
		startHostsAtInterval(w, time.Minute, w.Hosts[2:5])
		if !w.Hosts[2].mayVote() {
			return errors.New("the third validator lacks the voting right although five of seven run")
		}
		return nil
	}
	t.Run("unconfirmed", func(t *testing.T) {
		require.NoError(t, checkLaunch(t, false))
	})
	t.Run("confirmed", func(t *testing.T) {
		require.KnownBug(t, "launch-1", checkLaunch(t, true))
	})
}

func TestDirectoryConfirmedBeforeItsFirstRecordProvesToBeFirst(t *testing.T) {
	checkLaunch := func(t *testing.T, confirmationDelay time.Duration, expected standby.RightState) error {
		w := newCheckedWorld(t, 10)
		host := w.Hosts[1]
		startHostsAtInterval(w, 0, w.Hosts[:2])
		w.RunFor(confirmationDelay)
		requireRightState(t, expected, host)
		host.callProcess((*process).ConfirmTakeover)
		startHostsAtInterval(w, 5*time.Second, w.Hosts[2:])
		requireRightState(t, standby.RightHeld, host)
		return checkVotesInEveryCeremony(host)
	}
	t.Run("after the record", func(t *testing.T) {
		require.NoError(t, checkLaunch(t, time.Minute, standby.RightMissing))
	})
	t.Run("before the record", func(t *testing.T) {
		require.KnownBug(t, "launch-2", checkLaunch(t, 10*time.Second, standby.RightUndecided))
	})
}

func TestHolderThatReturnsAfterConfirmationOfSpareLacksRight(t *testing.T) {
	w, old := startColdNetwork(t)
	spare := replaceWithSkewedSpare(old, 0)
	runConfirmation(spare)
	requireRightState(t, standby.RightHeld, spare)
	isolateHosts(w, spare)
	old.Start()
	var violation error
	if w.RunUntil(w.Now().Add(2*time.Minute), func() bool { return old.mayVote() && spare.mayVote() }) {
		violation = errors.New("two machines have the voting right")
	}
	require.KnownBug(t, "K3", violation)
}
