//go:build e2e

package tail

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// slowestCount is the number of ceremonies that the report explains.
const slowestCount = 5

// sample is one ceremony.
type sample struct {
	kindName string
	leadTime time.Duration
	faults   []fault
	// slowest is the view of the healthy member with the longest timeToKey.
	slowest   api.Epoch
	timeToKey time.Duration
}

func (s *sample) isFaulty(name string) bool {
	return slices.ContainsFunc(s.faults, func(f fault) bool { return f.node.Name == name })
}

// addResult returns an error if a healthy dealer is not qualified, or a member holds evidence.
func (s *sample) addResult(result *observer.EpochResult) (err error) {
	for index, member := range result.Members {
		view := member.Epoch
		if view.EvidenceCount > 0 {
			err = fmt.Errorf("%s holds %d proofs of misbehaviour, expected none", member.Name, view.EvidenceCount)
		}
		if s.isFaulty(member.Name) {
			continue
		}
		if !slices.Contains(view.Qualified, result.Announcement.Members[index].ID) {
			err = fmt.Errorf("healthy dealer %s is not qualified", member.Name)
		}
		if timeToKey := view.Timeline[len(view.Timeline)-1].At.Sub(view.CeremonyStart); timeToKey > s.timeToKey {
			s.timeToKey = timeToKey
			s.slowest = view
		}
	}
	return err
}

func (s sample) String() string {
	var phases []string
	for _, change := range s.slowest.Timeline {
		phases = append(phases, fmt.Sprintf("%s %.2f", change.Phase, change.At.Sub(s.slowest.CeremonyStart).Seconds()))
	}
	return fmt.Sprintf("%.2f s in epoch %d, lead time %v, views %d and %d, %d absent\n  phases: %s\n  faults: %v", s.timeToKey.Seconds(),
		s.slowest.Epoch, s.leadTime, s.slowest.DealingRound, s.slowest.ComplaintRound, len(s.slowest.Absent), strings.Join(phases, ", "), s.faults)
}

func printReport(samples []sample) {
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.timeToKey, b.timeToKey) })
	for _, slow := range samples[max(0, len(samples)-slowestCount):] {
		fmt.Println(slow)
	}
	fmt.Printf("%-16s%6s%8s%8s%8s%14s\n", "time to key, s", "count", "p50", "p99", "maximum", "past view 0")
	for _, name := range allKindNames {
		printRow(name, slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.kindName != name }), time.Second)
	}
	printRow("all", samples, time.Second)
	if *commitFlag > 0 {
		printRow("in commit times", samples, *commitFlag)
	}
}

func printRow(name string, ascending []sample, unit time.Duration) {
	if len(ascending) == 0 {
		return
	}
	fmt.Printf("%-16s%6d", name, len(ascending))
	for _, percent := range []int{50, 99, 100} {
		fmt.Printf("%8.2f", float64(ascending[(len(ascending)*percent+99)/100-1].timeToKey)/float64(unit))
	}
	delayed := slices.DeleteFunc(slices.Clone(ascending), func(s sample) bool { return s.slowest.DealingRound+s.slowest.ComplaintRound == 0 })
	fmt.Printf("%14d\n", len(delayed))
}
