package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// triggerPhases are the phases in which a scenario can begin, in protocol order. Only a malicious dealer
// causes the recovering phase, so it is absent.
var triggerPhases = []api.Phase{
	api.PhaseWaiting, api.PhaseDealing, api.PhaseDealingAgreement, api.PhaseVerifying,
	api.PhaseReporting, api.PhaseComplaintAgreement, api.PhaseConfirming,
}

// Scenario is a schedule of faults for one ceremony, with its expected outcome.
type Scenario struct {
	Name string
	// NeedsNamespaces is true if the scenario must run in a process started by RerunInNamespaces.
	NeedsNamespaces bool
	// ChecksHandover is true if the run continues until its last epoch has started.
	ChecksHandover bool

	// phase is the phase in which the first fault begins. If it is empty, the seed selects one.
	phase        api.Phase
	isPhaseFixed bool
	// isSplit is true if run begins with a partition, which resumes the members that stepToComplaintAgreement paused.
	isSplit bool
	// setUp, if set, runs before the announcement.
	setUp func(*script, context.Context) error
	// run begins in phase, and removes every fault before it returns.
	run func(*script, context.Context) error
	// chainSteps replace setUp and run in a chain-paced scenario.
	chainSteps []chainStep
}

const movesName = "moves"

var scenarios = []Scenario{
	{Name: "kill", run: failMinority(killOutage, selectRandomMinority)},
	{Name: "pause", run: failMinority(pauseOutage, selectRandomMinority)},
	{Name: "cut-off", NeedsNamespaces: true, run: failMinority(cutOffOutage, selectRandomMinority)},
	{Name: "kill-heaviest", phase: api.PhaseWaiting, run: failMinority(killOutage, selectHeaviestMinority)},
	{Name: "kill-lightest", phase: api.PhaseWaiting, run: failMinority(killOutage, selectLightestMinority)},
	{Name: "kill-proposers", phase: api.PhaseReporting, run: failMinority(killOutage, selectFirstProposers)},
	{Name: "pause-proposers", phase: api.PhaseReporting, run: failMinority(pauseOutage, selectFirstProposers)},
	{Name: "cut-off-proposers", NeedsNamespaces: true, phase: api.PhaseReporting, run: failMinority(cutOffOutage, selectFirstProposers)},
	{Name: "no-quorum", phase: api.PhaseWaiting, isPhaseFixed: true, setUp: killMembers(0), run: (*script).expectCleanFailure},
	{Name: "no-quorum-40-percent", phase: api.PhaseWaiting, isPhaseFixed: true, setUp: killMembers(40), run: (*script).expectCleanFailure},
	{Name: "split-quorum", NeedsNamespaces: true, isSplit: true, run: splitAndHealEarly(sizeWithQuorum)},
	{Name: "split-quorum-late", NeedsNamespaces: true, isSplit: true, run: splitAndHealLate(sizeWithQuorum)},
	{Name: "split-below-quorum", NeedsNamespaces: true, isSplit: true, run: splitAndHealEarly(sizeBelowQuorum)},
	{Name: "split-below-quorum-late", NeedsNamespaces: true, isSplit: true, run: splitAndHealLate(sizeBelowQuorum)},
	{Name: "split-halves", NeedsNamespaces: true, isSplit: true, run: splitAndHealEarly(sizeEqually(2))},
	{Name: "split-halves-late", NeedsNamespaces: true, isSplit: true, run: splitAndHealLate(sizeEqually(2))},
	{Name: "split-quarters", NeedsNamespaces: true, isSplit: true, run: splitAndHealEarly(sizeEqually(4))},
	{Name: "split-quarters-late", NeedsNamespaces: true, isSplit: true, run: splitAndHealLate(sizeEqually(4))},
	{Name: "kill-all", run: (*script).killAllMembers},
	{Name: "crash-loop", run: (*script).runCrashLoop},
	{Name: "old-disk", setUp: (*script).selectVictims, run: (*script).restoreOldDisks},
	{Name: "empty-disk", setUp: (*script).selectVictims, run: (*script).replaceDisks},
	{Name: "full-disk", NeedsNamespaces: true, setUp: (*script).mountSmallDisks, run: (*script).fillDisks},
	{Name: "corrupt-disk", setUp: (*script).selectVictims, run: (*script).corruptDisks},
	{Name: "standby", NeedsNamespaces: true, run: (*script).startDuplicate},
	{Name: seedsGoneName, NeedsNamespaces: true, setUp: (*script).killSeeds, run: (*script).recoverWithoutSeeds},
	{Name: "handover", ChecksHandover: true, run: (*script).moveMinority},
	{Name: "random", NeedsNamespaces: true, run: (*script).runRandomSchedule},
	{Name: "chain-lagging", phase: api.PhaseWaiting, isPhaseFixed: true, chainSteps: laggingSteps},
	{Name: "chain-dead", phase: api.PhaseWaiting, isPhaseFixed: true, chainSteps: deadSteps},
	{Name: "chain-replay", phase: api.PhaseWaiting, isPhaseFixed: true, chainSteps: replaySteps},
	{Name: "chain-halt", phase: api.PhaseWaiting, isPhaseFixed: true, chainSteps: haltSteps},
	{Name: "chain-mistaken-release", phase: api.PhaseWaiting, isPhaseFixed: true, chainSteps: mistakenReleaseSteps},
	{Name: movesName, phase: api.PhaseWaiting, isPhaseFixed: true, chainSteps: []chainStep{(*chainScript).moveBeforeEachHandover}},
	{Name: "pacing-change", phase: api.PhaseWaiting, isPhaseFixed: true, chainSteps: pacingChangeSteps},
}

// ListScenarios returns the name of every scenario, with each phase unless the scenario has a default one.
func ListScenarios() []string {
	var names []string
	for _, scenario := range scenarios {
		if scenario.phase != "" {
			names = append(names, scenario.Name)
			continue
		}
		for _, phase := range triggerPhases {
			names = append(names, scenario.Name+":"+string(phase))
		}
	}
	return names
}

// ParseScenario parses NAME or NAME:PHASE.
func ParseScenario(text string) (*Scenario, error) {
	name, phase, hasPhase := strings.Cut(strings.ToLower(strings.TrimSpace(text)), ":")
	index := slices.IndexFunc(scenarios, func(scenario Scenario) bool { return scenario.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("scenario %q is unknown; --list-faults prints the names", name)
	}
	scenario := scenarios[index]
	switch {
	case !hasPhase:
	case scenario.isPhaseFixed:
		return nil, fmt.Errorf("scenario %q begins outside the ceremony and accepts no phase, got %q", name, phase)
	case !slices.Contains(triggerPhases, api.Phase(phase)):
		return nil, fmt.Errorf("phase is %q, expected one of %q", phase, triggerPhases)
	default:
		scenario.phase = api.Phase(phase)
	}
	return &scenario, nil
}

// ValidateSize checks that the scenario can run in a network of this size.
func (s *Scenario) ValidateSize(validatorCount, committeeSize, epochCount, totalWeight int) error {
	if s.Name == movesName && totalWeight != 0 {
		return fmt.Errorf("--total-weight is %d, but scenario %q moves a third of the members, and needs equal weights", totalWeight, s.Name)
	}
	if s.ChecksHandover && (epochCount < 2 || validatorCount == committeeSize) {
		return fmt.Errorf("scenario %q needs --epochs above 1 and --validators above --committee, got %d, %d and %d", s.Name, epochCount, validatorCount, committeeSize)
	}
	if minSize := 3*(manifest.SeedCount+1) + 1; s.Name == seedsGoneName && committeeSize < minSize {
		return fmt.Errorf("--committee is %d, but scenario %q needs %d, because the seeds can be members", committeeSize, s.Name, minSize)
	}
	return nil
}

// Prepare injects the faults that precede the announcement to members. It returns the function for
// observer.Plan.InjectFaults, which runs the rest.
func (s *Scenario) Prepare(
	ctx context.Context, injector *Injector, members []manifest.Node, weights manifest.Weights,
) (func(context.Context, *observer.Watch) error, error) {
	phase := s.phase
	if phase == "" {
		phase = triggerPhases[injector.random.IntN(len(triggerPhases))]
	}
	injector.observer.Progress.Printf("scenario %s begins in phase %s", s.Name, phase)
	totalWeight := weights.SumWeights(members)
	state := &script{Injector: injector, members: members, weights: weights, totalWeight: totalWeight, faultLimit: (totalWeight - 1) / 3}
	if s.setUp != nil {
		if err := s.setUp(state, ctx); err != nil {
			return nil, fmt.Errorf("scenario %s: %w", s.Name, err)
		}
	}
	return func(ctx context.Context, watch *observer.Watch) error {
		state.watch = watch
		var err error
		if s.isSplit && phase == api.PhaseComplaintAgreement {
			err = state.stepToComplaintAgreement(ctx)
		} else {
			err = watch.WaitForPhase(ctx, members, phase)
		}
		if err == nil {
			err = s.run(state, ctx)
		}
		if err != nil {
			return fmt.Errorf("scenario %s:%s: %w", s.Name, phase, err)
		}
		return nil
	}, nil
}
