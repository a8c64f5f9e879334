package gossipsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func restartWithSkew(host *Host, skew time.Duration) {
	host.Stop(false)
	host.ClockSkew = skew
	host.Start()
}

func replaceWithSkewedSpare(old *Host, skew time.Duration) *Host {
	old.Stop(false)
	spare := old.world.AddHost(old.Validator)
	restartWithSkew(spare, skew)
	return spare
}

// runConfirmation confirms spare's takeover in the middle of two minutes, and returns the true time of that.
func runConfirmation(spare *Host) time.Time {
	spare.world.RunFor(time.Minute)
	confirmedAt := spare.world.Now()
	spare.callProcess((*process).ConfirmTakeover)
	spare.world.RunFor(time.Minute)
	return confirmedAt
}

func requireRightSince(t *testing.T, host *Host, expected time.Time) {
	t.Helper()
	if right := host.process.GetVotingRight(); right.State != standby.RightHeld || right.Since.Sub(expected).Abs() > time.Microsecond {
		t.Fatalf("the right is %+v, expected that it is held since %v", right, expected)
	}
}

func TestRestartedHolderUsesTimeOfPeers(t *testing.T) {
	for name, c := range map[string]struct{ skew, step, peerSkew time.Duration }{
		"slow clock":          {skew: -10 * time.Minute},
		"clock steps back":    {step: -10 * time.Minute},
		"one peer is as slow": {skew: -10 * time.Minute, peerSkew: -10 * time.Minute},
		"one peer is ahead":   {peerSkew: 10 * time.Minute},
		"one peer is far off": {peerSkew: 1000 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCheckedWorld(t, 4)
			startHostsAtInterval(w, 10*time.Second, w.Hosts)
			w.Hosts[0].process.wallClock.Step(c.peerSkew)
			spare := replaceWithSkewedSpare(w.Hosts[3], c.skew)
			confirmedAt := runConfirmation(spare)
			w.Hosts[1].Stop(false) // the false clock is now one of two
			spare.process.wallClock.Step(c.step)
			w.RunFor(time.Minute)
			restartWithSkew(spare, 0)
			requireRightSince(t, spare, confirmedAt)
		})
	}
}

func TestProvisionalRightCountsFromNextRestart(t *testing.T) {
	stepPeerClocks := func(w *World, step time.Duration) {
		for _, peer := range w.Hosts[:len(w.Hosts)-1] {
			if peer.IsRunning() {
				peer.process.wallClock.Step(step)
			}
		}
	}
	for name, c := range map[string]struct {
		skew, peerSkew time.Duration
		isIsolated     bool
	}{
		"no peer":               {skew: -10 * time.Minute, isIsolated: true},
		"clock is a day slow":   {skew: -24 * time.Hour},
		"all peers are far off": {peerSkew: 1000 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := startColdNetwork(t)
			spare := replaceWithSkewedSpare(old, c.skew)
			w.RunFor(time.Minute)
			stepPeerClocks(w, c.peerSkew)
			if c.isIsolated {
				isolateHosts(w, spare)
			}
			runConfirmation(spare)
			stepPeerClocks(w, -c.peerSkew)
			w.Network.Heal()
			restartedAt := w.Now()
			for range 2 {
				restartWithSkew(spare, 0)
				requireRightSince(t, spare, restartedAt)
				w.RunFor(time.Minute)
			}
		})
	}
}

func TestTwoPeersDateRightAtOnce(t *testing.T) {
	w := newCheckedWorld(t, 6)
	startHostsAtInterval(w, 10*time.Second, w.Hosts)
	for _, host := range w.Hosts[2:] {
		host.Stop(false)
	}
	holder, confirmedAt := w.Hosts[2], w.Now()
	holder.Start()
	holder.callProcess((*process).ConfirmTakeover)
	w.RunFor(time.Second)
	restartWithSkew(holder, 0)
	requireRightSince(t, holder, confirmedAt)
}

func checkDateOfRight(t *testing.T, holder *Host, expected time.Time) error {
	t.Helper()
	requireRightState(t, standby.RightHeld, holder)
	if shift := holder.process.GetVotingRight().Since.Sub(expected); shift > time.Second {
		return fmt.Errorf("the date of the right has moved forward by %v", shift)
	}
	return nil
}

func TestRestartWithUnchangedClockKeepsDateOfRight(t *testing.T) {
	checkRestart := func(t *testing.T, skew time.Duration, isIsolated bool) error {
		w, old := startColdNetwork(t)
		spare := replaceWithSkewedSpare(old, skew)
		if isIsolated {
			isolateHosts(w, spare)
		}
		expected := runConfirmation(spare).Add(skew)
		requireRightSince(t, spare, expected)
		w.Network.Heal()
		restartWithSkew(spare, skew)
		w.RunFor(time.Minute)
		return checkDateOfRight(t, spare, expected)
	}
	t.Run("dated right", func(t *testing.T) { require.NoError(t, checkRestart(t, 0, false)) })
	t.Run("slow clock", func(t *testing.T) { require.KnownBug(t, "failover-16", checkRestart(t, -30*time.Second, false)) })
	t.Run("provisional date", func(t *testing.T) { require.KnownBug(t, "failover-16", checkRestart(t, 0, true)) })
}
