//go:build e2e

package malicious

import (
	"context"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var floodDurationFlag = flag.Duration("malicious.flood", 0, "duration of each flood in TestLastingFloodStaysWithinResourceLimits; 0 skips it")

// The limits of a member that one other member floods.
const (
	floodCPUBurst    = 3 * time.Second
	floodCPUDivisor  = 4
	floodMemoryLimit = 100 << 20
	floodDiskLimit   = 8 << 20
)

// During the flood, the victim must take part in a ceremony and receive an address record.
func TestLastingFloodStaysWithinResourceLimits(t *testing.T) {
	if *floodDurationFlag == 0 {
		t.Skip("needs -malicious.flood and -malicious.members=4")
	}
	file := chain.Network{DealingWindow: chain.DefaultDealingWindow, ComplaintWindow: chain.DefaultComplaintWindow}
	for _, pattern := range listFloodPatterns() {
		t.Run(pattern.name, func(t *testing.T) {
			t.Parallel()
			runCeremony(t, file, func(ctx context.Context, c *attackedCeremony) error { return c.runLastingFlood(ctx, t, pattern) })
		})
	}
}

func (c *attackedCeremony) runLastingFlood(ctx context.Context, t *testing.T, pattern floodPattern) error {
	checkFloods := c.startFloods(ctx, t, pattern)
	startedAt, publisher := time.Now(), c.honest[0]
	if err := c.waitForSuccess(ctx, c.honest); err != nil {
		return err
	}
	_, err := c.Connect(publisher).PutAddresses(ctx, []string{publisher.PeerAddress, publisher.SpareAddress})
	err = errors.Join(err, c.WaitForNewestRecords(ctx, c.honest), observer.Sleep(ctx, *floodDurationFlag-time.Since(startedAt)), checkFloods())
	var diskSize int64
	statErr := filepath.Walk(c.Launcher.DataPath(c.victim), func(_ string, info os.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			diskSize += info.Size()
		}
		return err
	})
	if err := errors.Join(err, statErr); err != nil {
		return err
	}
	cost, elapsed := c.readVictimCost(t), time.Since(startedAt)
	t.Logf("in %v the victim used %v of CPU time, a peak RSS of %d MiB and %d KiB of disk", elapsed, cost.cpuTime, cost.peakMemory>>20, diskSize>>10)
	if cpuLimit := floodCPUBurst + elapsed/floodCPUDivisor; cost.cpuTime > cpuLimit || cost.peakMemory > floodMemoryLimit || diskSize > floodDiskLimit {
		t.Errorf("expected at most %v, %d MiB and %d KiB", cpuLimit, floodMemoryLimit>>20, floodDiskLimit>>10)
	}
	_, err = c.finish(ctx)
	return err
}
