//go:build e2e

package ceremonysim

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/seats"
	"github.com/tuvara-chain/tuvara/test/sim"
)

var (
	planFlag    = flag.String("sim.plan", "", "the plan of TestPlan, or the parameters that TestSearch and TestCrashSweep keep fixed")
	sizeFlag    = flag.Int("sim.size", 19, "committee size of TestPlan, TestSearch and TestCrashSweep")
	workersFlag = flag.Int("sim.workers", 0, "workers per member, as at 150 members; 0 runs 1 and 16")
	faultyFlag  = flag.String("sim.faulty", string(randomFaulty), "the faulty members of TestPlan in version 3: random, heaviest or lightest")
	weightsFlag = flag.Uint("sim.weights", uint(skewedWeights), "weights of version 3 in TestPlan: 0 equal, 1 mild, 2 skewed, 3 three heavy members")
	dealersFlag = flag.String("sim.dealers", "", "dealers of version 3; by default TestSearch draws them, the worst plans have both, and the other tests use all")
	stakesFlag  = flag.String("sim.stakes", "", "file of stakes from which version 3 draws 512 seats, in place of -sim.size and -sim.weights")
	burnFlag    = flag.Duration("sim.burn", 0, "burn of TestPlan, TestSearch and TestCrashSweep; 0 is the default")
	trialsFlag  = flag.Int("sim.trials", 64, "number of plans that TestSearch tries for each protocol version and worker count")
)

const (
	generationSize = 16
	// eliteSize is the number of plans that are kept as parents for each objective.
	eliteSize = 8
	// randomTrialDivisor sets the part of the search that draws plans without parents.
	randomTrialDivisor = 4
)

// objective scores a run; higher is worse for the honest members.
type objective func(measurement) float64

func scoreDelay(m measurement) float64 { return m.getDelay().Seconds() }

// scoreDisruption also rewards failed views that the burns still hide, which are the first step towards a delay.
func scoreDisruption(m measurement) float64 {
	return scoreDelay(m) + 0.2*float64(m.highestView) + 0.02*m.windowWait.Seconds()
}

// scoreFailedLotteries ignores the attacker's luck and the burns of late dealings, which would hide a fault of the lottery.
func scoreFailedLotteries(m measurement) float64 { return float64(m.failedLotteryCount) }

func scoreOmissions(m measurement) float64 {
	return float64(m.omittedDealerCount) + float64(m.omittedComplaintCount)/fullSize
}

// searchGoal selects parents by one objective, and simplifies the worst of them by another.
type searchGoal struct {
	label                   string
	selection, minimization objective
}

var searchGoals = [...]searchGoal{
	{"longest", scoreDisruption, scoreDelay},
	{"most omissions", scoreOmissions, scoreOmissions},
	{"most failed lotteries", scoreFailedLotteries, scoreFailedLotteries},
}

func (o objective) computeScore(result trialResult) float64 {
	if result.violation != nil {
		return math.Inf(1)
	}
	return o(result.measurement)
}

func (o objective) sortWorstFirst(results []trialResult) {
	slices.SortStableFunc(results, func(a, b trialResult) int { return cmp.Compare(o.computeScore(b), o.computeScore(a)) })
}

// search is a genetic algorithm over plans. Its results depend only on its seed.
type search struct {
	random *sim.Scheduler
	// base holds the settings, and in its plan the fixed parameters.
	base trial
	// elites holds the worst results for each of searchGoals.
	elites       [len(searchGoals)][]trialResult
	failedChecks []string
}

func (s *search) drawValue(drawn parameter) string {
	if slices.Contains(drawn.values, "never") && s.random.DrawBool(0.4) {
		return "never"
	}
	return drawElement(s.random, drawn.values[1:]...)
}

// drawGroup enables a group. Most of its other parameters keep their defaults, which affect the most members.
func (s *search) drawGroup(changed plan, group parameterGroup) {
	for index, drawn := range group {
		delete(changed, drawn.name)
		if index == 0 || s.random.DrawBool(0.3) {
			changed[drawn.name] = s.drawValue(drawn)
		}
	}
	if group[0].name == "complaint.delay" && s.random.DrawBool(0.7) {
		// A faulty member has a valid complaint only against an accomplice, and can publish it at any later step.
		changed["bad_shares"] = "accomplice"
		changed["complaint.after"] = s.drawValue(parameters["complaint.after"])
	}
}

func (s *search) drawTrial() trial {
	drawn := s.base
	drawn.plan = plan{}
	drawn.seed = s.drawSeed()
	if drawn.protocolVersion >= chain.ProtocolVersion3 {
		drawn.weightProfile = weightProfile(s.random.Rand.IntN(int(weightProfileCount)))
		drawn.dealers = cmp.Or(chain.Dealers(*dealersFlag), drawElement(s.random, chain.DealersAll, chain.DealersThreshold))
		drawn.faultyOrder = drawElement(s.random, randomFaulty, heaviestFaulty, lightestFaulty)
	}
	density := drawElement(s.random, 0.1, 0.2, 0.4)
	for _, group := range parameterGroups {
		// Conflicting messages expose their authors, which hides the effect of the other parameters.
		isRare := strings.HasSuffix(group[0].name, ".conflict") && s.random.DrawBool(0.75)
		if !isRare && s.random.DrawBool(density) {
			s.drawGroup(drawn.plan, group)
		}
	}
	return drawn
}

func (s *search) drawSeed() uint64 { return s.random.Rand.Uint64N(1000) }

func (s *search) drawParent() trial {
	goalIndex := s.random.Rand.IntN(len(searchGoals))
	elite := s.elites[goalIndex]
	if searchGoals[goalIndex].selection(elite[0].measurement) == 0 {
		elite = s.elites[0]
	}
	return elite[min(s.random.Rand.IntN(len(elite)), s.random.Rand.IntN(len(elite)))].trial
}

func (s *search) drawChild() trial {
	child := s.drawParent()
	child.plan = maps.Clone(child.plan)
	if s.random.DrawBool(0.2) {
		child.seed = s.drawSeed()
	}
	for range 1 + s.random.Rand.IntN(6) {
		s.mutatePlan(child.plan)
	}
	return child
}

// mutatePlan draws a group again, copies one from another parent, disables one, or moves a value to its neighbour.
func (s *search) mutatePlan(changed plan) {
	switch s.random.Rand.IntN(6) {
	case 0:
		donor := s.drawParent().plan
		for _, copied := range s.drawEnabledGroup(donor) {
			changed[copied.name] = donor.getValue(copied.name)
		}
	case 1:
		delete(changed, s.drawEnabledGroup(changed)[0].name)
	case 2:
		moved := drawElement(s.random, s.drawEnabledGroup(changed)...)
		index := slices.Index(moved.values, changed.getValue(moved.name)) + drawElement(s.random, len(moved.values)-1, 1)
		changed[moved.name] = moved.values[index%len(moved.values)]
	default:
		s.drawGroup(changed, drawElement(s.random, parameterGroups...))
	}
}

func (s *search) drawEnabledGroup(source plan) parameterGroup {
	enabled := slices.DeleteFunc(slices.Clone(parameterGroups), func(group parameterGroup) bool { return source.isDefault(group[0].name) })
	if len(enabled) == 0 {
		enabled = parameterGroups
	}
	return drawElement(s.random, enabled...)
}

func (s *search) normalizePlan(changed plan) {
	maps.Copy(changed, s.base.plan)
	changed.removeUnused()
}

// selectElite keeps one plan per score, because equal scores usually mean that a mutation had no effect.
func selectElite(score objective, results ...[]trialResult) []trialResult {
	elite := slices.Concat(results...)
	score.sortWorstFirst(elite)
	elite = slices.CompactFunc(elite, func(a, b trialResult) bool { return score.computeScore(a) == score.computeScore(b) })
	return elite[:min(len(elite), eliteSize)]
}

func (s *search) runGenerations(t *testing.T, trialCount int) {
	for count := 0; count < trialCount; count += generationSize {
		trials := make([]trial, generationSize)
		for index := range trials {
			if count <= trialCount/randomTrialDivisor || index == 0 {
				trials[index] = s.drawTrial()
			} else {
				trials[index] = s.drawChild()
			}
			s.normalizePlan(trials[index].plan)
		}
		results := runTrials(trials)
		for _, result := range results {
			s.reportNewViolation(t, count+generationSize, result)
		}
		results = slices.DeleteFunc(results, func(result trialResult) bool { return result.violation != nil })
		if len(results) == 0 {
			return
		}
		previous := s.elites[0]
		for index, goal := range searchGoals {
			s.elites[index] = selectElite(goal.selection, results, s.elites[index])
		}
		if worst := s.elites[0][0]; count == 0 || worst.getDelay() > previous[0].getDelay() {
			t.Logf("after %d trials: %v", count+generationSize, worst)
		}
	}
}

func getCheckName(result trialResult) string {
	name, _, _ := strings.Cut(fmt.Sprint(result.violation), ":")
	return name
}

// reportNewViolation reports each check once. The search continues, so that a frequent violation hides no rare one.
func (s *search) reportNewViolation(t *testing.T, trialCount int, result trialResult) {
	if result.violation != nil && !slices.Contains(s.failedChecks, getCheckName(result)) {
		s.failedChecks = append(s.failedChecks, getCheckName(result))
		reportResult(t, fmt.Sprintf("violation after %d trials", trialCount), s.minimizePlan(scoreDelay, result))
	}
}

// minimizePlan resets the parameters without which the score stays within 3%, or the same check fails. Each pass tries
// them singly, and then as many of the needless ones together as it can.
func (s *search) minimizePlan(score objective, worst trialResult) trialResult {
	minScore := 0.97 * score.computeScore(worst)
	isMilder := func(result trialResult) bool {
		return score.computeScore(result) < minScore || getCheckName(result) != getCheckName(worst)
	}
	for {
		names := slices.DeleteFunc(slices.Sorted(maps.Keys(worst.plan)), func(name string) bool { return s.base.plan[name] != "" })
		var singles, prefixes []trial
		for _, name := range names {
			singles = append(singles, s.resetParameter(worst.trial, name))
		}
		simpler := worst.trial
		for index, result := range runTrials(singles) {
			if !isMilder(result) && simpler.plan[names[index]] != "" {
				simpler = s.resetParameter(simpler, names[index])
				prefixes = append(prefixes, simpler)
			}
		}
		equivalent := slices.DeleteFunc(runTrials(prefixes), isMilder)
		if len(equivalent) == 0 {
			return worst
		}
		worst = equivalent[len(equivalent)-1]
	}
}

func (s *search) resetParameter(original trial, name string) trial {
	original.plan = maps.Clone(original.plan)
	delete(original.plan, name)
	s.normalizePlan(original.plan)
	return original
}

// runSettings runs test for each protocol version and worker count that the flags select.
func runSettings(t *testing.T, workerCounts []int, test func(t *testing.T, base trial)) {
	runVersions(t, listProtocolVersions(), workerCounts, test)
}

func runVersions(t *testing.T, versions []uint32, workerCounts []int, test func(t *testing.T, base trial)) {
	fixed, err := parsePlan(*planFlag)
	require.NoError(t, err)
	if *workersFlag != 0 {
		workerCounts = []int{*workersFlag}
	}
	for _, version := range versions {
		for _, workerCount := range workerCounts {
			t.Run(fmt.Sprintf("version_%d/workers_%d", version, workerCount), func(t *testing.T) {
				base := trial{protocolVersion: version, memberCount: *sizeFlag, workerCount: workerCount, burn: *burnFlag, plan: fixed}
				if version >= chain.ProtocolVersion3 {
					base.weightProfile = weightProfile(*weightsFlag)
					base.dealers = cmp.Or(chain.Dealers(*dealersFlag), chain.DealersAll)
					base.faultyOrder = faultyOrder(*faultyFlag)
					base.seats = drawSeats(t, *stakesFlag)
					base.memberCount = cmp.Or(len(base.seats), base.memberCount)
				}
				test(t, base)
			})
		}
	}
}

// drawSeats returns the weights of the stakes that get a seat, or nothing without a path.
func drawSeats(t *testing.T, path string) string {
	const seatCount = 512
	if path == "" {
		return ""
	}
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	stakes, err := seats.ReadStakes(bytes.NewReader(text))
	require.NoError(t, err)
	weights, err := chain.DrawSeats(stakes, chain.Hash{}, seatCount)
	require.NoError(t, err)
	var drawn []byte
	for _, weight := range weights {
		if weight > 0 {
			drawn = append(drawn, byte(weight))
		}
	}
	return string(drawn)
}

// reportResult fails the test if the run violated a check or left out a healthy dealer.
func reportResult(t *testing.T, label string, result trialResult) {
	t.Helper()
	t.Logf("%s: %v", label, result)
	if result.violation != nil || result.omittedDealerCount > 0 {
		t.Fail()
	}
}

// TestSearch prints the worst plans that it finds, with the flags with which TestPlan replays them.
func TestSearch(t *testing.T) {
	runVersions(t, selectProtocolVersions(1, 2, 3), []int{1, 16}, func(t *testing.T, base trial) {
		sim.RunSeeds(t, sim.SeedRange{Count: 1}, func(seed uint64, _ sim.Counters) error {
			s := &search{random: sim.NewScheduler(seed), base: base}
			s.runGenerations(t, *trialsFlag)
			for index, goal := range searchGoals {
				if elite := s.elites[index]; len(elite) > 0 && goal.minimization(elite[0].measurement) > 0 {
					reportResult(t, goal.label, s.minimizePlan(goal.minimization, elite[0]))
				}
			}
			return nil
		})
	})
}

// runPlanSeeds runs one plan with each seed, and prints the distribution of its delay.
func runPlanSeeds(t *testing.T, base trial, defaultRange sim.SeedRange) (results []trialResult) {
	var mutex sync.Mutex
	var delays []time.Duration
	sim.RunSeeds(t, defaultRange, func(seed uint64, _ sim.Counters) error {
		seeded := base
		seeded.seed = seed
		result := runTrial(seeded)
		reportResult(t, "result", result)
		mutex.Lock()
		defer mutex.Unlock()
		if result.violation != nil {
			result.excess = fullTimeout
		}
		results = append(results, result)
		delays = append(delays, result.getDelay())
		return nil
	})
	t.Logf("delay of %d seeds: p50 %v, p99 %v, maximum %v",
		len(delays), computePercentile(delays, 50), computePercentile(delays, 99), slices.Max(delays))
	return results
}

func TestPlan(t *testing.T) {
	runSettings(t, []int{1, 16}, func(t *testing.T, base trial) { runPlanSeeds(t, base, sim.SeedRange{Count: 1}) })
}
