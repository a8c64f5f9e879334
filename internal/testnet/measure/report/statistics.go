package report

import (
	"encoding/json"
	"math"
	"slices"
	"time"
)

// Number is a measured value. It is infinite for an event that did not occur, and NaN without a sample. Both are null in JSON.
type Number float64

var notMeasured = Number(math.NaN())

func (n Number) isFinite() bool { return !math.IsInf(float64(n), 0) && !math.IsNaN(float64(n)) }

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if !n.isFinite() {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(n)*1e4) / 1e4)
}

// getSecondsBetween is infinite if to is never, and at least 0.
func getSecondsBetween(from, to time.Duration) Number {
	if to == never {
		return Number(math.Inf(1))
	}
	return Number(max(0, to-from).Seconds())
}

// Quantiles summarizes samples by nearest rank.
type Quantiles struct {
	Median Number `json:"p50"`
	P90    Number `json:"p90"`
	P99    Number `json:"p99"`
	Max    Number `json:"max"`

	// samples is ascending.
	samples []Number
}

func computeQuantiles(samples []Number) Quantiles {
	sorted := slices.Sorted(slices.Values(samples))
	findPercentile := func(percent int) Number {
		if len(sorted) == 0 {
			return notMeasured
		}
		return sorted[(len(sorted)*percent-1)/100]
	}
	return Quantiles{findPercentile(50), findPercentile(90), findPercentile(99), findPercentile(100), sorted}
}

// collectQuantiles summarizes the values of nodes, without those that are NaN.
func collectQuantiles(nodes []*node, getValue func(*node) Number) Quantiles {
	var samples []Number
	for _, n := range nodes {
		if value := getValue(n); !math.IsNaN(float64(value)) {
			samples = append(samples, value)
		}
	}
	return computeQuantiles(samples)
}

func (q Quantiles) computeMean() (mean Number) {
	for _, sample := range q.samples {
		mean += sample
	}
	return mean / Number(len(q.samples))
}

// CoreUse divides the time of a member's core, in seconds.
type CoreUse struct {
	// Computing and Kernel are the member's user and system time. Others is the core's remaining busy time: interrupts,
	// tunnels, the recorder and other nodes.
	Computing Number `json:"computing_s"`
	Kernel    Number `json:"kernel_s"`
	Others    Number `json:"others_s"`
	Steal     Number `json:"steal_s"`
	DiskWait  Number `json:"disk_wait_s"`
	Idle      Number `json:"idle_s"`
}

func (u CoreUse) listParts() []Number {
	return []Number{u.Computing, u.Kernel, u.Others, u.Steal, u.DiskWait, u.Idle}
}

func (u CoreUse) getCPUSeconds() Number { return u.Computing + u.Kernel }

func (u *CoreUse) addScaled(other CoreUse, factor Number) {
	u.Computing += other.Computing * factor
	u.Kernel += other.Kernel * factor
	u.Others += other.Others * factor
	u.Steal += other.Steal * factor
	u.DiskWait += other.DiskWait * factor
	u.Idle += other.Idle * factor
}

// measureCoreUse returns the use of the node's core in [from, to]. A sample counts in proportion to its overlap.
func (n *node) measureCoreUse(from, to time.Duration) (use CoreUse) {
	for _, entry := range n.host.usage {
		overlap := min(to, entry.At) - max(from, entry.At-entry.Usage.Interval)
		if overlap <= 0 {
			continue
		}
		core, own := entry.Usage.Cores[n.core], entry.Usage.Nodes[n.Index]
		milliseconds := CoreUse{Number(own[0]), Number(own[1]), Number(core[0] - own[0] - own[1]), Number(core[1]), Number(core[2]), Number(core[3])}
		use.addScaled(milliseconds, Number(overlap)/Number(entry.Usage.Interval)/1000)
	}
	// The kernel samples a core's time at its ticks, but counts a process's exactly.
	use.Others = max(0, use.Others)
	return use
}
