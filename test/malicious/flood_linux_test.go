//go:build e2e

package malicious

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
)

var (
	victimCoreFlag = flag.Int("malicious.core", -1, "run the flood test with its victim on this core, which nothing else should use")
	victimBurnFlag = flag.Duration("malicious.burn", 2500*time.Millisecond, "burn of the flooded member; the others burn nothing")
)

const (
	maxFloodedMemory   = 200 << 20
	maxFloodedSlowdown = 2
	// A flooder is running, so the victim awaits its dealing for the whole window, however short its burns are.
	minFloodedTimeLimit = chain.DefaultDealingWindow + 3*time.Second
)

// floodCost is what a ceremony cost its victim. cpuTime excludes the burn.
type floodCost struct {
	timeToKey, cpuTime time.Duration
	peakMemory         uint64
}

// The malicious members send only their floods, so every quorum needs the victim.
func TestFloodedMemberStaysBounded(t *testing.T) { checkFloodCosts(t, false, minFloodedTimeLimit) }

// The malicious members deal and withhold their votes, so no window hides a slowdown.
func TestFloodedMemberKeepsItsSpeed(t *testing.T) { checkFloodCosts(t, true, 0) }

func checkFloodCosts(t *testing.T, isDealer bool, minTimeLimit time.Duration) {
	if *victimCoreFlag < 0 {
		t.Skip("needs -malicious.core")
	}
	var unflooded floodCost
	if !t.Run("unflooded", func(t *testing.T) { unflooded = measureFlood(t, floodPattern{isDealer: isDealer}) }) {
		return
	}
	checkFlood := func(name string, patterns ...floodPattern) {
		t.Run(name, func(t *testing.T) {
			for index := range patterns {
				patterns[index].isDealer = isDealer
			}
			cost := measureFlood(t, patterns...)
			slowdownLimit := maxFloodedSlowdown * unflooded.timeToKey
			timeLimit := max(slowdownLimit, minTimeLimit)
			if cost.peakMemory > maxFloodedMemory || cost.timeToKey > timeLimit {
				t.Errorf("expected at most %d MiB and %v; unflooded, the key took %v", maxFloodedMemory>>20, timeLimit, unflooded.timeToKey)
			}
			// The window must not hide the flood's cost.
			if addedTime := cost.cpuTime - unflooded.cpuTime; unflooded.timeToKey+addedTime > slowdownLimit {
				t.Errorf("the flood cost %v of CPU time, expected at most %v", addedTime, slowdownLimit-unflooded.timeToKey)
			}
		})
	}
	checkFlood("mixed", listFloodPatterns()...)
	for _, pattern := range listFloodPatterns() {
		checkFlood(pattern.name, pattern)
	}
}

// measureFlood floods the victim from the announcement until the key.
func measureFlood(t *testing.T, patterns ...floodPattern) (cost floodCost) {
	file := chain.Network{DealingWindow: chain.DefaultDealingWindow, ComplaintWindow: chain.DefaultComplaintWindow}
	runCeremony(t, file, func(ctx context.Context, c *attackedCeremony) error {
		c.Launcher.SetOverrides(c.victim, launcher.Overrides{
			CommandPrefix: []string{"taskset", "--cpu-list", strconv.Itoa(*victimCoreFlag)},
			Arguments:     []string{"--burn", victimBurnFlag.String()},
		})
		checkFloods := c.startFloods(ctx, t, patterns...)
		if err := c.waitForSuccess(ctx, c.honest); err != nil {
			return err
		}
		cost = c.readVictimCost(t)
		status, err := c.newClient(c.victim).GetStatus(ctx)
		require.NoError(t, err)
		err = checkFloods()
		view, finishErr := c.finish(ctx)
		if err = errors.Join(err, finishErr); err != nil {
			return err
		}
		cost.timeToKey = computeTimeToKey(view)
		t.Logf("%s: key after %v with %.1f s of burn, %v of other CPU time, peak RSS %d MiB, %d MiB received, %d MiB sent", t.Name(),
			cost.timeToKey, view.BurnCPUSeconds, cost.cpuTime, cost.peakMemory>>20, status.BytesReceived>>20, status.BytesSent>>20)
		for _, change := range view.Timeline {
			c.Progress.Printf("phase %s after %.1f s", change.Phase, change.At.Sub(view.CeremonyStart).Seconds())
		}
		return nil
	})
	return cost
}

// startFloods announces the epoch and distributes patterns over the malicious members. The returned function checks
// that each has sent its flood.
func (c *attackedCeremony) startFloods(ctx context.Context, t *testing.T, patterns ...floodPattern) func() error {
	selectPattern := func(member int) floodPattern { return patterns[(member-1)%len(patterns)] }
	c.start(ctx, t, func(member int) []string {
		pattern, withholding := selectPattern(member), "silence"
		if pattern.isDealer {
			withholding = "withheld_votes"
		}
		return append(slices.Clone(pattern.strategies), withholding)
	})
	c.runCoalition(0)
	require.NoError(t, c.announce(ctx, c.honest, func(ends link) {
		if pattern := selectPattern(ends.member); pattern.isRelayed || pattern.isDealer || ends.peer == len(c.Nodes) {
			c.connectMesh(ends, !pattern.neverReads)
		}
	}))
	stepCounts := make([]atomic.Int64, c.maliciousCount)
	for index, node := range c.Nodes[:c.maliciousCount] {
		silent, err := net.Listen("tcp", node.SpareAddress)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, silent.Close()) })
		c.startFlood(index+1, selectPattern(index+1), &stepCounts[index])
	}
	return func() (err error) {
		for index := range stepCounts {
			pattern := selectPattern(index + 1)
			if (pattern.step != nil || pattern.meshPayload != nil) && stepCounts[index].Load() == 0 {
				err = fmt.Errorf("member %d sent nothing of the flood %s", index+1, pattern.name)
			}
			require.NoError(t, c.waitForUse(ctx, pattern.strategies))
		}
		return err
	}
}

func (c *attackedCeremony) readVictimCost(t *testing.T) floodCost {
	process, err := procfs.NewProc(c.Launcher.GetProcessID(c.victim))
	require.NoError(t, err)
	times, timesErr := process.Stat()
	memory, memoryErr := process.NewStatus()
	require.NoError(t, errors.Join(timesErr, memoryErr))
	return floodCost{cpuTime: time.Duration(times.CPUTime() * float64(time.Second)).Round(time.Millisecond), peakMemory: memory.VmHWM}
}
