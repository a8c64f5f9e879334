package health

import (
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

func TestCoresOmitStealTimeAndHalfOfOtherProgramsTime(t *testing.T) {
	for name, test := range map[string]struct {
		perTick       coreTimes
		tickCount     int
		expectedCores float64
	}{
		"idle":            {coreTimes{idle: 10 * time.Second}, 100, 2},
		"own burn":        {coreTimes{busy: 10 * time.Second, own: 10 * time.Second}, 100, 2},
		"other programs":  {coreTimes{busy: 10 * time.Second}, 100, 1},
		"steal time":      {coreTimes{steal: 7 * time.Second, busy: 3 * time.Second, own: 3 * time.Second}, 100, 0.6},
		"one short burst": {coreTimes{busy: 10 * time.Second}, 1, 1.92},
		"unknown times":   {coreTimes{own: time.Second}, 100, 2},
	} {
		meter, cores := &HostMeter{coreCount: 2}, 0.0
		for range test.tickCount {
			sum, step := meter.previous, test.perTick
			cores = meter.updateCores(coreTimes{sum.steal + step.steal, sum.idle + step.idle, sum.busy + step.busy, sum.own + step.own})
		}
		if math.Abs(cores-test.expectedCores) > 0.01 {
			t.Errorf("%s: the process can have %.2f cores, expected %.2f", name, cores, test.expectedCores)
		}
	}
}

func TestOwnBurnThatOutlastsATickIsNoLoss(t *testing.T) {
	const burn = 20 * time.Second
	meter := &HostMeter{coreCount: 1}
	for elapsed := TickInterval; elapsed < time.Hour; elapsed += TickInterval {
		if cores := meter.updateCores(coreTimes{busy: elapsed, own: elapsed.Truncate(burn)}); cores < 0.85 || cores > 1 {
			t.Fatalf("after %s the process can have %.2f cores, expected 0.85 to 1", elapsed, cores)
		}
	}
}

func TestThisMachineHasMemoryAndDescriptors(t *testing.T) {
	host := NewHostMeter().MeasureHost(0)
	if host.Cores <= 0 || host.DescriptorCount == 0 || host.MemoryBytes < baseMemory || (runtime.GOOS == "linux" && host.MemoryBytes > 1<<50) {
		t.Errorf("the host is %+v, expected this machine's finite limits", host)
	}
}

func TestHostIsTooSmallForTheAnnouncedCommittee(t *testing.T) {
	for _, test := range []struct {
		memberCount int
		host        Host
		expected    string
	}{
		{150, Host{MemoryBytes: 128 << 20, DescriptorCount: 1024}, ""},
		{1000, Host{MemoryBytes: 128 << 20, DescriptorCount: 4096}, "about 179 MiB of memory, and this process can have 128"},
		{1000, Host{MemoryBytes: 512 << 20, DescriptorCount: 1024}, "about 1100 file descriptors, and RLIMIT_NOFILE is 1024"},
		{1000, Host{MemoryBytes: 512 << 20, DescriptorCount: 4096}, ""},
	} {
		facts := newHealthyFacts()
		facts.Host = test.host
		facts.Announced = []api.Epoch{{State: api.StateRunning, ShareIndex: 1, MemberCount: test.memberCount, Threshold: test.memberCount/3 + 1}}
		if message := detectSmallHost(facts).message; !strings.HasSuffix(message, test.expected) || (message == "") != (test.expected == "") {
			t.Errorf("%d members on %+v give %q, expected %q", test.memberCount, test.host, message, test.expected)
		}
	}
}
