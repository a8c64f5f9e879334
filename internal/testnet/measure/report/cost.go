package report

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/testnet/measure/record"
)

const (
	mebibyte = 1 << 20

	receivedBytesSeries = `tuvara_transport_bytes_total{direction="received"}`
)

var kindPattern = regexp.MustCompile(`^tuvara_(?:frames|budget_charged_seconds)_total\{.*kind="(\w+)"`)

// Cost is what the live members spent, from the announcement to their key. Counters run until a second after it. Those of
// a member that restarted count from its start, because a kill loses them.
type Cost struct {
	// CPUSeconds includes the burn.
	CPUSeconds    Quantiles `json:"cpu_s"`
	SentMiB       Quantiles `json:"sent_mib"`
	ReceivedMiB   Quantiles `json:"received_mib"`
	CommitCount   Quantiles `json:"commit_count"`
	PeakMemoryMiB Quantiles `json:"peak_rss_mib"`
	DialCount     Quantiles `json:"dial_count"`
	TimeoutCount  Quantiles `json:"timeout_count"`
	ThrottleCount Quantiles `json:"throttle_count"`
	// LackedMiB is the size of the agreed dealings that a restarted member did not hold at its first reply, and
	// RestartedReceivedMiB is its ReceivedMiB.
	LackedMiB            Quantiles `json:"lacked_mib"`
	RestartedReceivedMiB Quantiles `json:"restarted_received_mib"`
	// Kinds is ordered by bytes. It is empty for an executable without those metrics.
	Kinds []Kind `json:"kinds"`
}

// Kind is the mean member's traffic of one kind of frame.
type Kind struct {
	Name           string `json:"name"`
	SentFrames     Number `json:"sent_frames"`
	ReceivedFrames Number `json:"received_frames"`
	SentKiB        Number `json:"sent_kib"`
	ReceivedKiB    Number `json:"received_kib"`
	ChargedSeconds Number `json:"charged_s"`
}

func (c *ceremony) summarizeCost() Cost {
	restarted := slices.DeleteFunc(slices.Clone(c.live), func(n *node) bool { return n.getEpoch(c.Epoch).restart.HeldDealingCount == 0 })
	return Cost{
		LackedMiB:            collectQuantiles(restarted, c.computeLackedMiB),
		RestartedReceivedMiB: c.collectIncrease(restarted, receivedBytesSeries, mebibyte),
		CPUSeconds:           collectQuantiles(c.live, func(n *node) Number { return n.measureCoreUse(c.AnnounceAt, c.findEndTime(n)).getCPUSeconds() }),
		PeakMemoryMiB: collectQuantiles(c.live, func(n *node) Number {
			if result := n.getEpoch(c.Epoch).ceremony.Ceremony; result != nil {
				return Number(result.PeakMemoryBytes) / mebibyte
			}
			return notMeasured
		}),
		SentMiB:       c.collectIncrease(c.live, `tuvara_transport_bytes_total{direction="sent"}`, mebibyte),
		ReceivedMiB:   c.collectIncrease(c.live, receivedBytesSeries, mebibyte),
		CommitCount:   c.collectIncrease(c.live, "tuvara_store_commits_total", 1),
		DialCount:     c.collectIncrease(c.live, "tuvara_mesh_dials_total", 1),
		TimeoutCount:  c.collectIncrease(c.live, "tuvara_transport_timeouts_total", 1),
		ThrottleCount: c.collectIncrease(c.live, "tuvara_transport_throttles_total", 1),
		Kinds:         c.summarizeKinds(),
	}
}

func (c *ceremony) computeLackedMiB(n *node) Number {
	observed := n.getEpoch(c.Epoch)
	result := observed.ceremony.Ceremony
	if result == nil {
		return notMeasured
	}
	return Number(max(0, result.DealerCount-observed.restart.HeldDealingCount)*c.computeDealingSize(result)) / mebibyte
}

// collectIncrease summarizes the increase of a counter, in multiples of unit, over the members that have the key.
func (c *ceremony) collectIncrease(members []*node, series string, unit Number) Quantiles {
	return collectQuantiles(members, func(n *node) Number {
		before, after := n.getEpoch(c.Epoch).baseline, n.getEpoch(c.Epoch).ceremony
		if after.Ceremony == nil {
			return notMeasured
		}
		increase := after.Ceremony.Counters[series]
		if n.findLastEvent(record.ProcessStarted, before.At, after.At) == never {
			increase -= before.Baseline[series]
		}
		return Number(increase) / unit
	})
}

func (c *ceremony) summarizeKinds() []Kind {
	seriesNames, kindNames := map[string]bool{}, map[string]bool{}
	for _, result := range c.listResults() {
		for series := range result.Counters {
			seriesNames[series] = true
		}
	}
	for series := range seriesNames {
		if match := kindPattern.FindStringSubmatch(series); match != nil {
			kindNames[match[1]] = true
		}
	}
	kinds := []Kind{}
	for _, name := range slices.Sorted(maps.Keys(kindNames)) {
		computeMean := func(format string, unit Number) Number {
			return c.collectIncrease(c.live, fmt.Sprintf(format, name), unit).computeMean()
		}
		kind := Kind{
			Name:           name,
			SentFrames:     computeMean(`tuvara_frames_total{direction="sent",kind=%q}`, 1),
			ReceivedFrames: computeMean(`tuvara_frames_total{direction="received",kind=%q}`, 1),
			SentKiB:        computeMean(`tuvara_frame_bytes_total{direction="sent",kind=%q}`, 1<<10),
			ReceivedKiB:    computeMean(`tuvara_frame_bytes_total{direction="received",kind=%q}`, 1<<10),
			ChargedSeconds: computeMean(`tuvara_budget_charged_seconds_total{kind=%q}`, 1),
		}
		if kind != (Kind{Name: name}) {
			kinds = append(kinds, kind)
		}
	}
	slices.SortStableFunc(kinds, func(a, b Kind) int { return cmp.Compare(b.SentKiB+b.ReceivedKiB, a.SentKiB+a.ReceivedKiB) })
	return kinds
}
