package history

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

// Sample is a change in a node that is followed continuously. Its calls would be too many to record.
type Sample struct {
	At       time.Time `json:"at"`
	Instance string    `json:"instance"`
	// The instance shows Version of Owner's address record. Without Owner, the sample tells whether it is connected to
	// all members that it expects.
	Owner          chain.ValidatorID `json:"owner,omitzero"`
	Version        uint64            `json:"version,omitempty"`
	IsMeshComplete bool              `json:"mesh_complete,omitempty"`
}

// RecordSample appends sample to the history.
func (r *Recorder) RecordSample(sample Sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeEntry(Entry{Sample: &sample})
}

// Outage is an interval in which another program may have stopped or cut off any node.
type Outage struct {
	Begin, End time.Time
	IsRestart  bool
}

// convergenceLog holds the samples of a history, and the publication times of address records by owner and version.
type convergenceLog struct {
	samples      []Sample
	publications map[chain.ValidatorID]map[uint64]time.Time
	// causes holds, by owner, the times of the events that may sign a record without returning it: a restart of the owner,
	// and an address change without a reply.
	causes map[chain.ValidatorID][]time.Time
}

func (l *convergenceLog) addCause(owner chain.ValidatorID, at time.Time) {
	if l.causes == nil {
		l.causes = map[chain.ValidatorID][]time.Time{}
	}
	l.causes[owner] = append(l.causes[owner], at)
}

// findLastCause returns the last cause between previousAt and sample, or else the time of sample.
func (l *convergenceLog) findLastCause(previousAt time.Time, sample Sample) time.Time {
	causes := slices.DeleteFunc(slices.Clone(l.causes[sample.Owner]), func(at time.Time) bool { return at.Before(previousAt) || at.After(sample.At) })
	if len(causes) == 0 {
		return sample.At
	}
	return slices.MaxFunc(causes, time.Time.Compare)
}

func (l *convergenceLog) addPublication(owner chain.ValidatorID, version uint64, at time.Time) {
	if l.publications == nil {
		l.publications = map[chain.ValidatorID]map[uint64]time.Time{}
	}
	if l.publications[owner] == nil {
		l.publications[owner] = map[uint64]time.Time{}
	}
	if _, isKnown := l.publications[owner][version]; !isKnown {
		l.publications[owner][version] = at
	}
}

func (l *convergenceLog) addCall(call *Call) {
	var record api.AddressRecord
	if call.Method == http.MethodPut && call.Status == http.StatusOK && json.Unmarshal(call.Reply, &record) == nil {
		l.addPublication(record.ID, record.Version, call.Start)
	}
}

// inferPublications dates the records that no recorded call returned. Such a record counts from the first restart after
// its predecessor, which reverts an address change, or else from the last cause before its first sample.
func (l *convergenceLog) inferPublications(outages []Outage) {
	for _, sample := range l.samples {
		if sample.Version == 0 {
			continue
		}
		previousAt := l.publications[sample.Owner][sample.Version-1]
		at := l.findLastCause(previousAt, sample)
		index := slices.IndexFunc(outages, func(outage Outage) bool { return outage.IsRestart && previousAt.Before(outage.End) })
		if index >= 0 && outages[index].Begin.Before(sample.At) {
			at = outages[index].Begin
		}
		l.addPublication(sample.Owner, sample.Version, at)
	}
}

// Delays is a list of measured durations.
type Delays []time.Duration

// String gives the median, the 99th percentile and the maximum.
func (d Delays) String() string {
	if len(d) == 0 {
		return "no samples"
	}
	sorted := slices.Sorted(slices.Values(d))
	return fmt.Sprintf("p50 %d ms, p99 %d ms, worst %d ms (%d samples)",
		sorted[len(d)/2].Milliseconds(), sorted[len(d)*99/100].Milliseconds(), sorted[len(d)-1].Milliseconds(), len(d))
}

// Period is the time from the end of one outage, or from the first sample, until the next outage.
type Period struct {
	start, end time.Time
	// Backlog runs from the start until a node shows a record that it lacked then.
	Backlog Delays
	// Latency runs from a publication in the period until a node shows the record.
	Latency Delays
	// Mesh runs from the start until a member's mesh is complete and stays so.
	Mesh Delays
}

// Convergence lists the periods of a history.
type Convergence []*Period

// String gives the delays of each period.
func (c Convergence) String() string {
	var text strings.Builder
	for index, p := range c {
		if index == 0 {
			text.WriteString("before the first fault\n")
		} else {
			fmt.Fprintf(&text, "after fault %d\n  missed records in the API: %s\n", index, p.Backlog)
		}
		fmt.Fprintf(&text, "  new records in the API:    %s\n  mesh complete:             %s\n", p.Latency, p.Mesh)
	}
	return text.String()
}

// MeasureConvergence is CheckFiles for a history with samples, which it also checks against G7 and G8. Each of the
// ascending outages restarts their time limits.
func MeasureConvergence(path string, outages []Outage) (Convergence, *Result, error) {
	decoded, err := readRecord(path)
	if err != nil {
		return nil, nil, err
	}
	for _, outage := range outages {
		if !decoded.faults.coversOutage(outage) {
			return nil, nil, fmt.Errorf("history %q allows no external fault from %s to %s", path, outage.Begin, outage.End)
		}
	}
	result := checkRecord(decoded)
	analysis := analyzeConvergence(&decoded.convergence, outages)
	result.Violations = append(result.Violations, analysis.violations...)
	return analysis.periods, result, nil
}

func (t faultTable) coversOutage(outage Outage) bool {
	for node := range t {
		if t.hasFault(node, outage.Begin, outage.Begin, FaultExternal) && t.hasFault(node, outage.End, outage.End, FaultExternal) {
			return true
		}
	}
	return false
}

type convergenceAnalysis struct {
	*convergenceLog
	periods    Convergence
	violations []Violation
}

func analyzeConvergence(log *convergenceLog, outages []Outage) *convergenceAnalysis {
	a := &convergenceAnalysis{convergenceLog: log, periods: Convergence{{end: endOfTime}}}
	for index, outage := range outages {
		a.periods[index].end = outage.Begin
		a.periods = append(a.periods, &Period{start: outage.End, end: endOfTime})
	}
	byInstance := map[string]map[chain.ValidatorID][]Sample{}
	for _, sample := range log.samples {
		if byInstance[sample.Instance] == nil {
			byInstance[sample.Instance] = map[chain.ValidatorID][]Sample{}
		}
		byInstance[sample.Instance][sample.Owner] = append(byInstance[sample.Instance][sample.Owner], sample)
	}
	slices.SortStableFunc(log.samples, func(a, b Sample) int { return a.At.Compare(b.At) })
	log.inferPublications(outages)
	if !slices.ContainsFunc(log.samples, func(sample Sample) bool { return sample.Version > 0 }) {
		a.addViolation(NewestAddress, "the history holds no sample of an address change")
	}
	for _, instance := range slices.Sorted(maps.Keys(byInstance)) {
		a.analyzeInstance(instance, byInstance[instance])
	}
	return a
}

func (a *convergenceAnalysis) addViolation(guarantee Guarantee, format string, arguments ...any) {
	a.violations = append(a.violations, Violation{Guarantee: guarantee, Message: fmt.Sprintf(format, arguments...)})
}

func (a *convergenceAnalysis) analyzeInstance(instance string, byOwner map[chain.ValidatorID][]Sample) {
	if meshSamples := byOwner[chain.ValidatorID{}]; len(meshSamples) > 0 {
		for _, p := range a.periods {
			a.analyzeMesh(meshSamples, p)
		}
		if len(byOwner) == 1 {
			return // its table was not followed
		}
	}
	for owner, publications := range a.publications {
		// A sample counts as the delivery of its version and of all lower ones.
		pending, shownVersion := slices.Sorted(maps.Keys(publications)), uint64(0)
		for _, sample := range byOwner[owner] {
			if sample.Version < shownVersion {
				a.addViolation(NewestAddress, "%s replaced version %d of the record of %s with version %d", instance, shownVersion, owner, sample.Version)
			}
			for shownVersion = sample.Version; len(pending) > 0 && pending[0] <= shownVersion; pending = pending[1:] {
				a.addDelivery(sample, publications[pending[0]])
			}
		}
		if len(pending) > 0 {
			a.addViolation(NewestAddress, "%s never showed version %d of the record of %s", instance, pending[0], owner)
		}
	}
}

// clipTime returns the time in the period that is nearest to at.
func (p *Period) clipTime(at time.Time) time.Time {
	switch {
	case at.Before(p.start):
		return p.start
	case at.After(p.end):
		return p.end
	}
	return at
}

func (a *convergenceAnalysis) addDelivery(delivery Sample, publishedAt time.Time) {
	for _, p := range a.periods {
		if !publishedAt.Before(p.end) || !delivery.At.After(p.start) {
			continue
		}
		// A delivery that the next outage interrupts counts with the time until that outage.
		delay := p.clipTime(delivery.At).Sub(p.clipTime(publishedAt))
		if publishedAt.Before(p.start) {
			p.Backlog = append(p.Backlog, delay)
		} else {
			p.Latency = append(p.Latency, delay)
		}
		if delay > GossipTimeLimit {
			a.addViolation(NewestAddress, "%s lacked a record of %s for %s without a fault", delivery.Instance, delivery.Owner, delay)
		}
	}
}

func (a *convergenceAnalysis) analyzeMesh(samples []Sample, p *Period) {
	start, completeAt := p.clipTime(samples[0].At), p.end
	for _, sample := range samples {
		if !sample.At.Before(p.end) {
			break
		}
		completeAt = p.end
		if sample.IsMeshComplete {
			completeAt = p.clipTime(sample.At)
		}
	}
	p.Mesh = append(p.Mesh, completeAt.Sub(start))
	if completeAt.Sub(start) > MeshTimeLimit {
		a.addViolation(CompleteMesh, "%s had an incomplete mesh more than %s after %s", samples[0].Instance, MeshTimeLimit, start)
	}
}
