package pacer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

// job burns one Slice. It proceeds in steps, and only CPU time that a thread clock
// reported counts, so an interrupted step lengthens the burn and never shortens it.
type job struct {
	pacer   *Pacer
	goal    goal
	process *child
	// sampledAt is the end of the wall time already given to the policy, and sampledCPU that part of the step.
	sampledAt  time.Time
	sampledCPU time.Duration
}

func (j *job) runBurn(ctx context.Context, length time.Duration) (burned time.Duration, err error) {
	config := j.pacer.config
	j.process = j.pacer.pool.takeChild()
	j.sampledAt = time.Now()
	defer j.freeChild()
	for burned < length {
		if err := context.Cause(ctx); err != nil {
			return burned, err
		}
		startedAt := time.Now()
		var cpu, pause time.Duration
		if !j.pacer.policy.isEscalated(startedAt) {
			pause = j.pacer.quotas.computePause(startedAt)
		}
		if pause == 0 {
			cpu = j.burnStep(ctx, min(j.pacer.getStepLength(), length-burned))
			pause = time.Duration(float64(cpu)/config.CPULimit) - time.Since(startedAt)
		}
		sleepFor(ctx, pause)
		burned += cpu
		j.pacer.burnCPU.Add(int64(cpu))
		j.recordProgress(cpu)
		j.sampledCPU = 0
	}
	return burned, nil
}

// burnStep returns 0 if the step was canceled or the priority changed. If the
// child fails or cannot start, this process burns a short step, so a job always
// makes progress; the next step starts a new child.
func (j *job) burnStep(ctx context.Context, length time.Duration) time.Duration {
	cpu, err := j.burnInChild(ctx, length)
	if err == nil && cpu > 0 {
		return cpu
	}
	j.discardChild()
	if err == nil || ctx.Err() != nil {
		return 0
	}
	j.pacer.fallbackCount.Add(1)
	j.pacer.logWarning("burn process unavailable, burning in the node at normal priority", err)
	return burner.BurnCPU(min(length, fallbackStep))
}

func (j *job) burnInChild(ctx context.Context, length time.Duration) (time.Duration, error) {
	if err := j.ensureChild(ctx); err != nil {
		return 0, err
	}
	initialCPU := burner.ReadProcessCPU(j.process.Pid)
	if err := j.process.sendRequest(length); err != nil {
		return 0, err
	}
	for stalledFor := time.Duration(0); stalledFor < stallTimeout; {
		window := j.pacer.policy.computeWindow(time.Now(), j.goal)
		cpu, err := j.process.receiveReply(ctx, window)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return cpu, err
		}
		stalledFor += window
		cpu = burner.ReadProcessCPU(j.process.Pid) - initialCPU
		if cpu > j.sampledCPU {
			stalledFor = 0
		}
		j.recordProgress(cpu)
		if !j.process.escalated && j.pacer.policy.isRestartFaster(time.Now(), cpu, length) {
			return 0, nil
		}
	}
	return 0, fmt.Errorf("process %d got no CPU time within %s", j.process.Pid, stallTimeout)
}

// ensureChild gives the job a child of the current priority.
func (j *job) ensureChild(ctx context.Context) (err error) {
	escalated := j.pacer.policy.isEscalated(time.Now())
	if j.process != nil && j.process.escalated == escalated {
		return nil
	}
	j.discardChild()
	j.process, err = j.pacer.pool.createChild(ctx, escalated)
	if err != nil {
		return err
	}
	j.pacer.childStartCount.Add(1)
	if !escalated {
		if err := setIdlePriority(j.process.Pid); err != nil {
			j.pacer.logWarning("sched_setattr failed, burning at normal priority", err)
		}
	}
	return nil
}

func (j *job) discardChild() {
	if j.process != nil {
		j.pacer.pool.discardChild(j.process)
		j.process = nil
	}
}

func (j *job) freeChild() {
	if j.process != nil {
		j.pacer.pool.returnChild(j.process)
	}
}

// recordProgress tells the policy that the current step has had stepCPU so far.
func (j *job) recordProgress(stepCPU time.Duration) {
	now, pacer := time.Now(), j.pacer
	stepCPU = max(stepCPU, j.sampledCPU)
	hasEscalated := pacer.policy.recordProgress(now, j.goal, stepCPU-j.sampledCPU, now.Sub(j.sampledAt))
	if hasEscalated {
		pacer.escalationCount.Add(1)
		pacer.config.Logger.Warn("verification is projected to finish late, escalating to normal priority",
			"job_count", j.goal.jobCount, "time_left", j.goal.finishBy.Sub(now), "speed", pacer.policy.getSpeed())
	}
	j.sampledAt = now
	j.sampledCPU = stepCPU
}
