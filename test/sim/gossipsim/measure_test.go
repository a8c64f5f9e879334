package gossipsim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/sim"
)

var (
	measuredValidatorCount = flag.Int("gossipsim.validators", 0, "size of the network in TestMeasure, which 0 skips")
	verifyTime             = flag.Duration("gossipsim.verify-time", 52*time.Microsecond, "duration of a signature check in TestColdStartCost")
	worldSeed              = flag.Uint64("gossipsim.seed", 1, "seed of TestMeasure and of the scenario tests")
)

const (
	churnInterval = 100 * time.Millisecond
	churnLength   = 30 * time.Second
)

// scheduleChurn makes honest hosts, drawn from a Zipf distribution, change address at random times within duration.
func scheduleChurn(w *World, duration time.Duration) {
	owners := slices.DeleteFunc(w.ListRunningHosts(), func(h *Host) bool { return h.Tamper != nil })
	zipf := rand.NewZipf(w.Rand, 1.1, 1, uint64(len(owners)-1))
	for range duration / churnInterval {
		w.After(w.DrawDuration(0, duration), owners[len(owners)-1-int(zipf.Uint64())].ChangeAddress)
	}
}

// latencyRecorder measures from the author's sync of a record until a host has it or a later one.
type latencyRecorder struct {
	published map[uint64][]publication // by validator key
	seenCount map[[2]uint64]int        // by validator key and host index
	samples   []time.Duration
}

type publication struct {
	version uint64
	at      time.Duration
}

func newLatencyRecorder() *latencyRecorder {
	return &latencyRecorder{published: map[uint64][]publication{}, seenCount: map[[2]uint64]int{}}
}

func (r *latencyRecorder) observe(host *Host, entry *addresstable.Entry) {
	key, now := entry.Stamp().Key, host.world.Elapsed()
	if entry.Validator == host.ID() {
		r.published[key] = append(r.published[key], publication{entry.Version, now})
		return
	}
	pair := [2]uint64{key, uint64(host.Index)}
	for _, published := range r.published[key][r.seenCount[pair]:] {
		if published.version <= entry.Version && host.Tamper == nil {
			r.samples = append(r.samples, now-published.at)
			r.seenCount[pair]++
		}
	}
}

func (r *latencyRecorder) String() string {
	slices.Sort(r.samples)
	getQuantile := func(percent int) time.Duration {
		return r.samples[(len(r.samples)-1)*percent/100].Round(time.Millisecond)
	}
	return fmt.Sprintf("p50 %v, p99 %v, max %v", getQuantile(50), getQuantile(99), getQuantile(100))
}

func resetTraffic(w *World) {
	for _, host := range w.Hosts {
		host.Traffic = Traffic{}
	}
}

// formatTraffic gives the traffic per host, divided by unitCount.
func formatTraffic(hosts []*Host, unitCount float64) string {
	format := func(getCount func(Traffic) int) string {
		sum, highest := 0, 0
		for _, host := range hosts {
			sum, highest = sum+getCount(host.Traffic), max(highest, getCount(host.Traffic))
		}
		return fmt.Sprintf("%.4g (max %.4g)", float64(sum)/float64(len(hosts))/unitCount, float64(highest)/unitCount)
	}
	return fmt.Sprintf("bytes %s, frames in and out %s, heartbeats among them %s, frames out %s, records in %s, stamps in %s, requests in %s, dials %s, commits %s",
		format(func(t Traffic) int { return t.ByteCount }), format(func(t Traffic) int { return t.SentFrameCount + t.ReceivedFrameCount }),
		format(func(t Traffic) int { return t.HeartbeatCount }), format(func(t Traffic) int { return t.SentFrameCount }),
		format(func(t Traffic) int { return t.ReceivedRecordCount }), format(func(t Traffic) int { return t.ReceivedStampCount }),
		format(func(t Traffic) int { return t.ReceivedRequestCount }), format(func(t Traffic) int { return t.DialCount }),
		format(func(t Traffic) int { return t.CommitCount }))
}

func requireRecords(t *testing.T, w *World) time.Duration {
	t.Helper()
	elapsed, err := w.WaitForRecords(G7Timeout)
	if err != nil {
		t.Fatal(err)
	}
	return elapsed
}

func measureChurn(t *testing.T, w *World, reported []*Host) {
	received, visible := newLatencyRecorder(), newLatencyRecorder()
	w.OnReceived, w.OnVisible = received.observe, visible.observe
	resetTraffic(w)
	scheduleChurn(w, churnLength)
	w.RunFor(churnLength)
	t.Log("per change:", formatTraffic(reported, float64(churnLength/churnInterval)))
	requireRecords(t, w)
	t.Logf("received: %v; durable: %v", received, visible)
}

func startWarmNetwork(w *World) {
	w.FillDisks()
	w.StartHosts(time.Second)
	w.RunFor(30 * time.Second)
}

// startBurn makes 150 hosts busy, waits until their children have moved, and returns them.
func startBurn(w *World) []*Host {
	members := w.Hosts[:min(150, len(w.Hosts))]
	for _, host := range members {
		host.SetBusy(true)
	}
	w.RunFor(15 * time.Second)
	return members
}

func listIndexes(hosts []*Host) (indexes []int) {
	for _, host := range hosts {
		indexes = append(indexes, host.Index)
	}
	return indexes
}

// runPartition separates the last isolatedCount hosts for duration, with changes on both sides, and heals.
func runPartition(w *World, isolatedCount int, duration time.Duration) {
	split := len(w.Hosts) - isolatedCount
	w.Network.Partition(listIndexes(w.Hosts[:split]), listIndexes(w.Hosts[split:]))
	for range min(300, len(w.Hosts)) {
		w.After(w.DrawDuration(0, duration), w.drawHost().ChangeAddress)
	}
	w.Hosts[split].ChangeAddress()
	w.RunFor(duration)
	w.Network.Heal()
}

var workloads = []struct {
	name string
	run  func(*testing.T, *World)
}{
	{"churn_local", func(t *testing.T, w *World) {
		w.Network.Conditions = sim.Conditions{MinDelay: time.Millisecond, MaxDelay: time.Millisecond}
		measureChurn(t, w, w.Hosts)
	}},
	{"churn_regions", func(t *testing.T, w *World) { measureChurn(t, w, w.Hosts) }},
	{"churn_busy_members", func(t *testing.T, w *World) {
		measureChurn(t, w, startBurn(w))
	}},
	{"churn_silent_third", func(t *testing.T, w *World) {
		for _, host := range w.Hosts[:len(w.Hosts)/3] {
			host.Tamper = dropPayload
		}
		measureChurn(t, w, w.Hosts[len(w.Hosts)/3:])
	}},
	{"idle", func(t *testing.T, w *World) {
		const duration = 15 * time.Minute
		resetTraffic(w)
		w.RunFor(duration)
		t.Log("per second:", formatTraffic(w.Hosts, duration.Seconds()))
	}},
	{"heal", func(t *testing.T, w *World) {
		for _, duration := range []time.Duration{30 * time.Second, 3 * time.Minute} {
			runPartition(w, len(w.Hosts)/2, duration)
			resetTraffic(w)
			t.Logf("after %v: durable everywhere in %v; %s", duration, requireRecords(t, w), formatTraffic(w.Hosts, 1))
		}
		w.RunFor(time.Minute)
		measureChurn(t, w, w.Hosts)
	}},
	{"mass_move", func(t *testing.T, w *World) {
		for _, host := range w.Hosts[len(w.Hosts)*3/5:] {
			w.After(w.DrawDuration(0, time.Minute), func() { moveHost(host, host.Disk.Snapshot(), 0) })
		}
		received := newLatencyRecorder()
		w.OnReceived = received.observe
		w.RunFor(time.Minute)
		t.Logf("durable everywhere %v after the last move; received: %v", requireRecords(t, w), received)
	}},
	{"eviction", func(t *testing.T, w *World) { t.Logf("durable everywhere in %v", measureDeliveryUnderEviction(t, w)) }},
	{"ceremony", func(t *testing.T, w *World) {
		const duration = 375 * time.Second
		members := startBurn(w)
		visible := newLatencyRecorder()
		w.OnVisible = visible.observe
		resetTraffic(w)
		scheduleChurn(w, duration)
		w.RunFor(duration)
		t.Logf("per member: %s; durable: %v", formatTraffic(members, 1), visible)
	}},
	{"ip_change", func(t *testing.T, w *World) {
		moved := w.Hosts[10:30]
		advertiseAutomatically(moved...)
		for _, host := range moved {
			host.Stop(false)
			host.Start()
		}
		startBurn(w)
		w.RunFor(time.Minute)
		for _, host := range moved {
			moveToUnusedIP(host)
		}
		visibleCount, movedAt := 0, w.Elapsed()
		w.OnVisible = func(*Host, *addresstable.Entry) { visibleCount++ }
		if !w.RunUntil(w.Now().Add(G7Timeout), func() bool { return visibleCount == len(moved)*len(w.Hosts) }) {
			t.Fatalf("%d of %d records are visible after %v", visibleCount, len(moved)*len(w.Hosts), G7Timeout)
		}
		t.Logf("durable everywhere in %v", w.Elapsed()-movedAt)
	}},
	{"cold_start", func(t *testing.T, w *World) {
		for _, host := range w.Hosts {
			host.Stop(true)
			host.RestoreDisk(nil)
		}
		resetTraffic(w)
		w.StartHosts(10 * time.Second)
		t.Logf("full tables %v after the last start; %s", requireRecords(t, w), formatTraffic(w.Hosts, 1))
		w.RunFor(10 * time.Second)
		measureChurn(t, w, w.Hosts)
	}},
}

// moveHost cuts the power of old and starts its validator on a new host.
func moveHost(old *Host, disk []store.Record, clockSkew time.Duration) *Host {
	old.Stop(true)
	replacement := old.world.AddHost(old.Validator)
	replacement.ClockSkew = clockSkew
	replacement.RestoreDisk(disk)
	replacement.Start()
	return replacement
}

// TestMeasure logs the figures of docs/performance/network.md. It asserts G7 and no performance target.
func TestMeasure(t *testing.T) {
	if *measuredValidatorCount == 0 {
		t.Skip("set -gossipsim.validators")
	}
	for _, workload := range workloads {
		t.Run(workload.name, func(t *testing.T) {
			t.Parallel()
			w := NewWorld(Config{
				Seed: *worldSeed, ValidatorCount: *measuredValidatorCount, SeedCount: 4,
				Conditions: RegionConditions(), MaxCommitTime: 10 * time.Millisecond,
			})
			startWarmNetwork(w)
			workload.run(t, w)
			requireRecords(t, w)
		})
	}
}

// runColdStart starts the seeds after all other hosts, and returns the time from then until all tables are full.
func runColdStart(t *testing.T, w *World, timeout time.Duration) time.Duration {
	t.Helper()
	for _, host := range w.Hosts[w.config.SeedCount:] {
		w.After(w.DrawDuration(0, 10*time.Second), host.Start)
	}
	w.RunFor(20 * time.Second)
	resetTraffic(w)
	w.StartHosts(0)
	elapsed, err := w.WaitUntil(timeout, func() error {
		for _, host := range w.Hosts {
			if count := host.process.RecordCount(); count < len(w.Hosts) {
				return fmt.Errorf("host %d has %d records, expected %d", host.Index, count, len(w.Hosts))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return elapsed
}

// TestColdStartCost logs the cost of a cold start in which signature checks take time. It asserts no target.
func TestColdStartCost(t *testing.T) {
	if *measuredValidatorCount == 0 {
		t.Skip("set -gossipsim.validators")
	}
	w := NewWorld(Config{
		Seed: *worldSeed, ValidatorCount: *measuredValidatorCount, SeedCount: 4,
		Conditions: RegionConditions(), MaxCommitTime: 10 * time.Millisecond, VerifyTime: *verifyTime,
	})
	elapsed := runColdStart(t, w, G7Timeout+10*time.Duration(len(w.Hosts))**verifyTime)
	t.Logf("full tables after %v; %s", elapsed, formatTraffic(w.Hosts, 1))
}
