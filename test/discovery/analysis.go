package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/testnet/history"
)

// fault is an interval, in Unix milliseconds, in which any node may be down or cut off.
type fault struct {
	begin, end int64
	isRestart  bool
}

// delays holds durations in milliseconds.
type delays []int64

func (d delays) String() string {
	if len(d) == 0 {
		return "no samples"
	}
	sorted := slices.Sorted(slices.Values(d))
	return fmt.Sprintf("p50 %d ms, p99 %d ms, worst %d ms (%d samples)", sorted[len(d)/2], sorted[len(d)*99/100], sorted[len(d)-1], len(d))
}

// period is the time from the end of one fault, or from the start of the recording, until the next fault.
type period struct {
	start, end int64
	// backlog runs from start until a node shows a record that it lacked then.
	backlog delays
	// latency runs from a publication in the period until a node shows the record.
	latency delays
	// mesh runs from start until a member's mesh is complete and stays so.
	mesh delays
}

// analysis holds the convergence times of a recording. Each fault restarts the time limits of G7 and G8.
type analysis struct {
	periods    []*period
	violations []history.Violation
	// restartTimes holds the publication time of each record that a restart signed. Any other record was published at
	// the time that its version states.
	restartTimes map[recordKey]int64
}

type recordKey struct {
	owner   int
	version int64
}

func analyzeRecording(recorded *recording, faults []fault) *analysis {
	a := &analysis{periods: []*period{{start: recorded.Start, end: math.MaxInt64}}}
	for index, f := range faults {
		a.periods[index].end = f.begin
		a.periods = append(a.periods, &period{start: f.end, end: math.MaxInt64})
	}
	a.restartTimes = findRestartRecords(recorded, faults)
	published := a.listPublishedVersions(recorded)
	if len(published) == 0 {
		a.addViolation(history.NewestAddress, "the recording holds no address change")
	}
	for _, table := range recorded.Tables {
		a.analyzeTable(table, published)
	}
	for _, mesh := range recorded.Meshes {
		for _, p := range a.periods {
			a.analyzeMesh(mesh, p)
		}
	}
	return a
}

func (a *analysis) addViolation(guarantee history.Guarantee, message string) {
	a.violations = append(a.violations, history.Violation{Guarantee: guarantee, Message: message})
}

func (a *analysis) getPublicationTime(update tableUpdate) int64 {
	return max(update.Version, a.restartTimes[recordKey{update.Owner, update.Version}])
}

// listPublishedVersions returns, by owner, the ascending versions from the recorded window that any node showed.
func (a *analysis) listPublishedVersions(recorded *recording) map[int][]int64 {
	published := map[int][]int64{}
	for _, table := range recorded.Tables {
		for _, update := range table.Updates {
			index, isListed := slices.BinarySearch(published[update.Owner], update.Version)
			if publishedAt := a.getPublicationTime(update); !isListed && publishedAt >= recorded.Start && publishedAt <= recorded.End {
				published[update.Owner] = slices.Insert(published[update.Owner], index, update.Version)
			}
		}
	}
	return published
}

// findRestartRecords finds the records with which a restart reverted an address change. Their version is the previous one
// plus 1, not a time. They count as published at the beginning of the first restart after that change, unless shown earlier.
func findRestartRecords(recorded *recording, faults []fault) map[recordKey]int64 {
	firstShownAt := map[recordKey]int64{}
	for _, table := range recorded.Tables {
		for _, update := range table.Updates {
			key := recordKey{update.Owner, update.Version}
			firstShownAt[key] = min(cmp.Or(firstShownAt[key], update.At), update.At)
		}
	}
	restartTimes := map[recordKey]int64{}
	for key, shownAt := range firstShownAt {
		previousShownAt, hasPrevious := firstShownAt[recordKey{key.owner, key.version - 1}]
		index := slices.IndexFunc(faults, func(f fault) bool { return f.isRestart && key.version <= f.end })
		if hasPrevious && index >= 0 && previousShownAt < faults[index].end && faults[index].begin <= shownAt {
			restartTimes[key] = faults[index].begin
		}
	}
	return restartTimes
}

// analyzeTable counts an update as the delivery of its version and of all lower ones.
func (a *analysis) analyzeTable(table *tableLog, published map[int][]int64) {
	for _, regression := range table.Regressions {
		a.addViolation(history.NewestAddress, regression)
	}
	deliveredCounts := map[int]int{}
	for _, update := range table.Updates {
		for _, version := range published[update.Owner][deliveredCounts[update.Owner]:] {
			if version > update.Version {
				break
			}
			deliveredCounts[update.Owner]++
			a.addDelivery(table.Node, tableUpdate{update.Owner, version, update.At})
		}
	}
	for owner, versions := range published {
		if deliveredCounts[owner] < len(versions) {
			a.addViolation(history.NewestAddress, fmt.Sprintf("%s never showed version %d of the record of node index %d",
				table.Node, versions[len(versions)-1], owner))
		}
	}
}

func (a *analysis) addDelivery(node string, delivery tableUpdate) {
	publishedAt := a.getPublicationTime(delivery)
	for _, p := range a.periods {
		if publishedAt >= p.end || delivery.At <= p.start {
			continue
		}
		// A delivery that the next fault interrupts counts with the time until that fault.
		delay := min(delivery.At, p.end) - max(publishedAt, p.start)
		if publishedAt < p.start {
			p.backlog = append(p.backlog, delay)
		} else {
			p.latency = append(p.latency, delay)
		}
		if delay > history.GossipTimeLimit.Milliseconds() {
			a.addViolation(history.NewestAddress, fmt.Sprintf("%s lacked version %d of the record of node index %d for %d ms without a fault",
				node, delivery.Version, delivery.Owner, delay))
		}
	}
}

func (a *analysis) analyzeMesh(mesh *meshLog, p *period) {
	completeAt := p.end
	for _, sample := range mesh.Samples {
		if sample.At >= p.end {
			break
		}
		if completeAt = p.end; sample.IsComplete {
			completeAt = max(sample.At, p.start)
		}
	}
	p.mesh = append(p.mesh, completeAt-p.start)
	if completeAt-p.start > history.MeshTimeLimit.Milliseconds() {
		a.addViolation(history.CompleteMesh, fmt.Sprintf("%s had an incomplete mesh more than %s after Unix time %d ms",
			mesh.Node, history.MeshTimeLimit, p.start))
	}
}

func (a *analysis) String() string {
	var text strings.Builder
	for index, p := range a.periods {
		if index == 0 {
			text.WriteString("before the first fault\n")
		} else {
			fmt.Fprintf(&text, "after fault %d\n  missed records in the API: %s\n", index, p.backlog)
		}
		fmt.Fprintf(&text, "  new records in the API:    %s\n  mesh complete:             %s\n", p.latency, p.mesh)
	}
	return text.String()
}
