package pacer

import (
	"testing"
	"time"
)

const productionBurn = 2500 * time.Millisecond

// simulateCeremony drives a one-worker policy through 150 production jobs that
// should finish within 15 minutes. getSpeed is the machine.
func simulateCeremony(getSpeed func(elapsed time.Duration, escalated bool) float64) (elapsed, escalatedTime time.Duration) {
	const step = 100 * time.Millisecond
	policy := newPolicy(Config{Burn: productionBurn, Workers: 1, CPULimit: 1})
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
	policy := newPolicy(Config{Burn: productionBurn, Workers: 1, CPULimit: 1})
	if policy.recordProgress(time.Unix(0, 0), goal{jobCount: 150}, 0, time.Hour) {
		t.Error("policy escalated without a FinishBy")
	}
}

func TestStarvedSmallBacklogEscalatesAfterOneWindow(t *testing.T) {
	policy := newPolicy(Config{Burn: time.Millisecond, Workers: 1, CPULimit: 1})
	now := time.Unix(0, 0)
	if !policy.recordProgress(now, goal{jobCount: 1, finishBy: now.Add(2 * time.Second)}, 0, minWindow) {
		t.Error("policy did not escalate after a window without CPU time")
	}
}

func TestJobsOfOtherCeremoniesCauseEscalation(t *testing.T) {
	policy := newPolicy(Config{Burn: productionBurn, Workers: 1, CPULimit: 1})
	now := time.Unix(0, 0)
	if policy.recordProgress(now, goal{150, now.Add(15 * time.Minute)}, 7*time.Second, 10*time.Second) {
		t.Error("policy escalated for one ceremony at speed 0.7")
	}
	if !policy.recordProgress(now, goal{300, now.Add(15 * time.Minute)}, 7*time.Second, 10*time.Second) {
		t.Error("policy did not escalate for two ceremonies at speed 0.7")
	}
}

func TestProjectionUsesWorkersLimitAndMeasuredSpeed(t *testing.T) {
	pacer := newPacer(t, Config{Burn: time.Second, Workers: 4, CPULimit: 0.5})
	if projected := pacer.ProjectDuration(9); projected != 6*time.Second {
		t.Errorf("ProjectDuration(9) = %s before any job, expected 6s", projected)
	}
	pacer.policy.recordProgress(time.Unix(0, 0), goal{jobCount: 9}, 2*time.Second, 8*time.Second)
	if projected := pacer.ProjectDuration(9); projected != 12*time.Second {
		t.Errorf("ProjectDuration(9) = %s at speed 0.25, expected 12s", projected)
	}
}
