//go:build e2e

package ceremonysim

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// reportedCrashCount is the number of worst plans that the sweep prints, and with -sim.large repeats at full size.
const reportedCrashCount = 8

// listCrashMoments stops the members before the ceremony, or with a message that reaches all, half or none of the others.
func listCrashMoments() []string {
	moments := []string{"stop.at=boot", "stop.at=start"}
	for _, class := range messageClasses {
		if class == "complaint" || class == "reveal" || strings.HasPrefix(class, "round_change") {
			// No member sends these before the first fault.
			continue
		}
		moment := "stop.at=" + class
		unsent := moment + "," + class + ".delay=never"
		moments = append(moments, moment, unsent, unsent+","+class+".to=half")
	}
	return moments
}

func listCrashTrials(base trial) (trials []trial) {
	for _, fault := range parameters["stop"].values[1:] {
		for _, positions := range []string{"", "leading/1=f", "leading/2=f", "leading/1=half,leading/2=half"} {
			for _, moment := range listCrashMoments() {
				added := base
				added.plan = mustSucceed(parsePlan("stop=" + fault + "," + positions + "," + moment))
				maps.Copy(added.plan, base.plan)
				if !slices.ContainsFunc(trials, func(other trial) bool { return maps.Equal(other.plan, added.plan) }) {
					trials = append(trials, added)
				}
			}
		}
	}
	return trials
}

func selectHighestExcess(trials []trial) []trialResult {
	results := runTrials(trials)
	objective(func(m measurement) float64 {
		return m.excess.Seconds() + float64(m.omittedDealerCount)*fullTimeout.Seconds()
	}).sortWorstFirst(results)
	return results[:min(len(results), reportedCrashCount)]
}

// TestCrashSweep lets f members crash, pause or be cut off at each step of the protocol and in each position.
func TestCrashSweep(t *testing.T) {
	runSettings(t, []int{16}, func(t *testing.T, base trial) {
		var largeTrials []trial
		for _, result := range selectHighestExcess(listCrashTrials(base)) {
			reportResult(t, "worst", result)
			result.memberCount = fullSize
			largeTrials = append(largeTrials, result.trial)
		}
		if *largeFlag {
			for _, result := range selectHighestExcess(largeTrials) {
				reportResult(t, "full size", result)
			}
		}
	})
}
