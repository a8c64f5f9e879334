package runner

import (
	"bufio"
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/record"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	sampleInterval = 250 * time.Millisecond
	// millisecondsPerTick is the unit of the times in /proc.
	millisecondsPerTick = 10
)

// usageSample holds totals in the layout of record.Usage. Processes are by their ID, so a restarted node begins at 0.
type usageSample struct {
	at        time.Duration
	cores     map[int][4]int
	processes map[int][2]int
}

// sampleUsage records the use of the members' cores until ctx ends.
func (r *runner) sampleUsage(ctx context.Context) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		r.Progress.Printf("warning: the use of the cores is not recorded: %v", err)
		return
	}
	members := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n.placement.Role == plan.RoleNone })
	var previous *usageSample
	for len(members) > 0 && observer.Sleep(ctx, sampleInterval) == nil {
		current := &usageSample{at: r.getTime(), cores: readCoreTimes(system), processes: map[int][2]int{}}
		usage := &record.Usage{Cores: map[int][4]int{}, Nodes: map[int][2]int{}}
		for _, n := range members {
			processID := r.processes.GetProcessID(n.Node)
			times, isRunning := readProcessTimes(system, processID, r.Plan.Burn > 0)
			if isRunning {
				current.processes[processID] = times
			}
			if previous == nil {
				continue
			}
			if before := previous.processes[processID]; isRunning && times != before {
				usage.Nodes[n.placement.Index] = [2]int{times[0] - before[0], times[1] - before[1]}
			}
			coreTimes := current.cores[n.core]
			for index, before := range previous.cores[n.core] {
				coreTimes[index] -= before
			}
			usage.Cores[n.core] = coreTimes
		}
		if previous != nil {
			usage.Interval = (current.at - previous.at).Round(time.Millisecond)
			r.output.Add(record.Entry{At: current.at, Usage: usage})
		}
		previous = current
	}
}

func readCoreTimes(system procfs.FS) map[int][4]int {
	stat, _ := system.Stat() // The report shows a sample without cores as missing.
	toMilliseconds := func(seconds float64) int { return int(math.Round(seconds * 1000)) }
	times := map[int][4]int{}
	for core, cpu := range stat.CPU {
		busy := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
		times[int(core)] = [4]int{toMilliseconds(busy), toMilliseconds(cpu.Steal), toMilliseconds(cpu.Iowait), toMilliseconds(cpu.Idle)}
	}
	return times
}

// readProcessTimes includes the children that have exited, and with includesChildren those that run.
func readProcessTimes(system procfs.FS, processID int, includesChildren bool) (times [2]int, isRunning bool) {
	process, err := system.Proc(processID)
	if err != nil {
		return times, false
	}
	stat, err := process.Stat()
	if err != nil {
		return times, false
	}
	times = [2]int{(int(stat.UTime) + stat.CUTime) * millisecondsPerTick, (int(stat.STime) + stat.CSTime) * millisecondsPerTick}
	if !includesChildren {
		return times, true
	}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", processID)) // The pattern is valid.
	for _, path := range lists {
		list, _ := os.ReadFile(path) // The thread may have exited.
		for field := range strings.FieldsSeq(string(list)) {
			childID, _ := strconv.Atoi(field)
			childTimes, _ := readProcessTimes(system, childID, false)
			times[0] += childTimes[0]
			times[1] += childTimes[1]
		}
	}
	return times, true
}

// readCounters returns the node's own counters.
func (n *node) readCounters(ctx context.Context) (record.Counters, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.APIAddress+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+n.runner.Launcher.Manifest.Token)
	response, err := n.client.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET /metrics: status %s", response.Status)
	}
	counters := record.Counters{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		series, text, _ := strings.Cut(lines.Text(), " ")
		if value, _ := strconv.ParseFloat(text, 64); value > 0 && strings.HasPrefix(series, "tuvara_") && strings.Contains(series, "_total") {
			counters[series] = value
		}
	}
	return counters, lines.Err()
}
