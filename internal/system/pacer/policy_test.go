package pacer

import (
	"testing"
	"time"
)

const productionBurn = 2500 * time.Millisecond

func readZeroStealTime() (steal, busy time.Duration) { return 0, 0 }

// simulateCeremony drives a one-worker policy through 150 production jobs that
// should finish within 15 minutes. getSpeed is the machine.
func simulateCeremony(getSpeed func(elapsed time.Duration, escalated bool) float64) (elapsed, escalatedTime time.Duration) {
	const step = 100 * time.Millisecond
	policy := newPolicy(Config{Burn: productionBurn, Workers: 1, CPULimit: 1}, 1, readZeroStealTime)
	start := time.Unix(0, 0)
	for remaining := 150 * productionBurn; remaining > 0; {
		escalated := policy.isEscalated(start.Add(elapsed))
		if escalated {
			escalatedTime += step
		}
		cpu := time.Duration(float64(step) * getSpeed(elapsed, escalated))
		remaining, elapsed = remaining-cpu, elapsed+step
		backlog := goal{jobCount: 1 + int(remaining/productionBurn), finishBy: start.Add(15 * time.Minute)}
		policy.recordProgress(start.Add(elapsed), backlog, cpu, step)
	}
	return elapsed, escalatedTime
}

func TestEscalationFollowsTheCoTenant(t *testing.T) {
	for name, test := range map[string]struct {
		busyTime, period                   time.Duration
		minEscalatedTime, maxEscalatedTime time.Duration
	}{
		"no co-tenant":          {0, time.Second, 0, 0},
		"200 ms every second":   {200 * time.Millisecond, time.Second, 0, 0},
		"2 s every 12 s":        {2 * time.Second, 12 * time.Second, 0, 0},
		"one saturated minute":  {time.Minute, time.Hour, time.Second, time.Minute + escalationPeriod},
		"permanently saturated": {time.Hour, time.Hour, 12 * time.Minute, 15 * time.Minute},
	} {
		elapsed, escalatedTime := simulateCeremony(func(elapsed time.Duration, escalated bool) float64 {
			switch {
			case elapsed%test.period >= test.busyTime:
				return 1
			case escalated:
				return 0.5
			}
			return 0
		})
		if elapsed > 15*time.Minute || escalatedTime < test.minEscalatedTime || escalatedTime > test.maxEscalatedTime {
			t.Errorf("%s: finished after %s with %s at normal priority, expected at most 15m with %s to %s",
				name, elapsed, escalatedTime, test.minEscalatedTime, test.maxEscalatedTime)
		}
	}
}

func TestZeroFinishByNeverEscalates(t *testing.T) {
	policy := newPolicy(Config{Burn: productionBurn, Workers: 1, CPULimit: 1}, 1, readZeroStealTime)
	if policy.recordProgress(time.Unix(0, 0), goal{jobCount: 150}, 0, time.Hour) {
		t.Error("policy escalated without a FinishBy")
	}
}

func TestStarvedSmallBacklogEscalatesAfterOneWindow(t *testing.T) {
	policy := newPolicy(Config{Burn: time.Millisecond, Workers: 1, CPULimit: 1}, 1, readZeroStealTime)
	now := time.Unix(0, 0)
	if !policy.recordProgress(now, goal{jobCount: 1, finishBy: now.Add(2 * time.Second)}, 0, minWindow) {
		t.Error("policy did not escalate after a window without CPU time")
	}
}

func TestJobsOfOtherCeremoniesCauseEscalation(t *testing.T) {
	policy := newPolicy(Config{Burn: productionBurn, Workers: 1, CPULimit: 1}, 1, readZeroStealTime)
	now := time.Unix(0, 0)
	if policy.recordProgress(now, goal{150, now.Add(15 * time.Minute)}, 5*time.Second, 10*time.Second) {
		t.Error("policy escalated for one ceremony at speed 0.5")
	}
	if policy.recordProgress(now, goal{300, now.Add(15 * time.Minute)}, 5*time.Second, 10*time.Second) {
		t.Error("policy escalated after one window at speed 0.5")
	}
	if !policy.recordProgress(now, goal{300, now.Add(15 * time.Minute)}, 5*time.Second, 10*time.Second) {
		t.Error("policy did not escalate for two ceremonies at speed 0.5")
	}
}

func TestProjectionUsesWorkersLimitAndMeasuredSpeed(t *testing.T) {
	pacer := newPacer(t, Config{Burn: time.Second, Workers: 4, CPULimit: 0.5})
	pacer.policy = newPolicy(pacer.config, 4, readZeroStealTime)
	if projected := pacer.ProjectDuration(9); projected != 4500*time.Millisecond {
		t.Errorf("ProjectDuration(9) = %s before any job, expected 4.5s", projected)
	}
	for range 10 * projectionWindowCount {
		pacer.policy.recordProgress(time.Unix(0, 0), goal{jobCount: 9}, 2*time.Second, 8*time.Second)
	}
	if projected := pacer.ProjectDuration(9); projected.Round(time.Millisecond) != 9*time.Second {
		t.Errorf("ProjectDuration(9) = %s at speed 0.25, expected 9s", projected)
	}
}

func TestLateBacklogEscalatesOnlyWhenThatGainsTime(t *testing.T) {
	for name, test := range map[string]struct {
		cores, cpuLimit, speed float64
		duration               time.Duration
		expected               bool
	}{
		"the machine's own overhead": {4, 1, 0.9, time.Minute, false},
		"a bursty chain node":        {4, 1, 0.7, time.Minute, false},
		"two saturated seconds":      {4, 1, 0, 2 * time.Second, false},
		"the CPU limit":              {4, 0.3, 0.29, time.Minute, false},
		"more workers than cores":    {1, 1, 0.24, time.Minute, false},
		"two saturated cores":        {4, 1, 0.5, time.Minute, true},
		"four saturated cores":       {4, 1, 0, maxWindow, true},
	} {
		policy := newPolicy(Config{Burn: productionBurn, Workers: 4, CPULimit: test.cpuLimit}, test.cores, readZeroStealTime)
		policy.runningCount.Store(4)
		const step = time.Second
		now := time.Unix(0, 0)
		backlog := goal{jobCount: 160, finishBy: now.Add(105 * time.Second)}
		for range 4 * test.duration / step {
			policy.recordProgress(now, backlog, time.Duration(test.speed*float64(step)), step)
		}
		escalated := policy.isEscalated(now)
		if escalated != test.expected {
			t.Errorf("%s: escalated is %v", name, escalated)
		}
	}
}

func TestOneStarvedWindowMovesTheProjectionLittle(t *testing.T) {
	now := time.Unix(0, 0)
	for _, finishBy := range []time.Time{{}, now.Add(15 * time.Minute)} {
		policy := newPolicy(Config{Burn: productionBurn, Workers: 1, CPULimit: 1}, 1, readZeroStealTime)
		before := policy.projectDuration(150)
		policy.recordProgress(now, goal{150, finishBy}, 0, maxWindow)
		if after := policy.projectDuration(150); after <= before || after > before*13/10 {
			t.Errorf("finishBy %s: the projection went from %s to %s, expected a rise of at most 30%%", finishBy, before, after)
		}
	}
}

func TestStealTimeCausesNoEscalation(t *testing.T) {
	for name, test := range map[string]struct {
		cpuLimit, coreSpeed, speed float64
		expected                   bool
	}{
		"free cores":        {1, 0.7, 0.7, false},
		"the CPU limit":     {0.4, 0.7, 0.3, false},
		"a busy chain node": {1, 0.7, 0.2, true},
		"a starved burn":    {1, 0.1, 0, true},
		"no steal time":     {1, 1, 0.7, true},
	} {
		const step = 100 * time.Millisecond
		var elapsed time.Duration
		policy := newPolicy(Config{Burn: productionBurn, Workers: 1, CPULimit: test.cpuLimit}, 10, func() (steal, busy time.Duration) {
			busy = time.Duration(test.coreSpeed * float64(elapsed))
			return elapsed - busy, time.Hour + busy
		})
		start := time.Unix(0, 0)
		for elapsed < 10*time.Second {
			elapsed += step
			policy.recordProgress(start.Add(elapsed), goal{4, start}, time.Duration(test.speed*float64(step)), step)
		}
		if escalated := policy.isEscalated(start.Add(elapsed)); escalated != test.expected {
			t.Errorf("%s: escalated is %v", name, escalated)
		}
	}
}
