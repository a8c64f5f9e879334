package main

import (
	"context"
	"fmt"
	"net/netip"
	"time"
)

const (
	meshTimeout = 3 * time.Minute
	// Counters are read this long after the mesh is complete, so that they include late dials and background work.
	settleDuration = 4 * time.Second
	listenPort     = 7411
)

// committee maps validator numbers to addresses.
type committee map[int]netip.AddrPort

// deriveAddress gives every validator its own loopback IP in each generation.
func deriveAddress(index int, generation byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 210 + generation, byte(index / 250), byte(1 + index%250)}), listenPort)
}

func makeCommittee(firstIndex, memberCount, movedCount int) committee {
	members := committee{}
	for offset := range memberCount {
		var generation byte
		if offset < movedCount {
			generation = 1
		}
		members[firstIndex+offset] = deriveAddress(firstIndex+offset, generation)
	}
	return members
}

func runScenarios(ctx context.Context, o options, system string) error {
	ctx, cancel := context.WithTimeout(ctx, 3*meshTimeout+o.idleDuration)
	defer cancel()
	third := o.memberCount / 3
	first, second := makeCommittee(0, o.memberCount, 0), makeCommittee(third, o.memberCount, 0)
	moved := makeCommittee(third, o.memberCount, third)
	c := &cluster{system: system}
	defer c.stopWorkers()

	if err := c.startWorkers(ctx, makeCommittee(0, o.memberCount+third, 0), nil); err != nil {
		return err
	}
	stopFlood := startFlood(ctx, first[o.memberCount-1], o.floodClientCount)
	defer stopFlood()
	if err := c.measureScenario("cold", first, settleDuration); err != nil {
		return err
	}
	if o.idleDuration > 0 {
		if err := c.measureScenario("idle", first, o.idleDuration); err != nil {
			return err
		}
	}
	if err := c.measureScenario("rotation", second, settleDuration); err != nil {
		return err
	}
	stopFlood()
	// Each restarted member begins with the old addresses, and learns the new ones when the last member has started.
	c.stopWorkers()
	if err := c.startWorkers(ctx, moved, second); err != nil {
		return err
	}
	return c.measureScenario("restart", moved, settleDuration)
}

func (c *cluster) measureScenario(name string, members committee, tailDuration time.Duration) error {
	start := time.Now()
	if _, err := c.callWorkers(request{Members: members}); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	elapsed := time.Since(start)
	time.Sleep(tailDuration)
	reports, err := c.callWorkers(request{})
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	var total report
	for _, r := range reports {
		total.CPUTime += r.CPUTime
		total.DialCount += r.DialCount
		total.ConnectionCount += r.ConnectionCount
		total.LiveBytes = max(total.LiveBytes, r.LiveBytes)
		total.GoroutineCount = max(total.GoroutineCount, r.GoroutineCount)
	}
	fmt.Printf("%-12s %-9s %8.2f %8.2f %8d %12d %13.1f %11d\n", c.system, name, elapsed.Seconds(),
		total.CPUTime.Seconds(), total.DialCount, total.ConnectionCount/2, float64(total.LiveBytes)/(1<<20), total.GoroutineCount)
	return nil
}
