package pacer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/pacer/burner"
)

// job is one burn. It proceeds in slices, and only CPU time that a thread clock
// reported counts, so an interrupted slice lengthens the burn and never shortens it.
type job struct {
	pacer   *Pacer
	backlog Backlog
	process *child
	// sampledAt is the end of the wall time already given to the policy.
	sampledAt time.Time
}

func (j *job) runBurn(ctx context.Context) (burned time.Duration, err error) {
	config := j.pacer.config
	sliceLength := fullSpeedSlice
	if config.CPULimit < 1 {
		sliceLength = limitedSlice
	}
	j.process, j.sampledAt = j.pacer.pool.takeChild(), time.Now()
	defer j.releaseChild()
	for burned < config.Burn {
		if err := context.Cause(ctx); err != nil {
			return burned, err
		}
		startedAt := time.Now()
		cpu := j.burnSlice(ctx, min(sliceLength, config.Burn-burned))
		burned += cpu
		if config.CPULimit < 1 {
			select {
			case <-time.After(time.Duration(float64(cpu)/config.CPULimit) - time.Since(startedAt)):
			case <-ctx.Done():
			}
		}
		j.recordProgress(cpu)
	}
	return burned, nil
}

// burnSlice returns 0 if the slice was canceled or the priority changed. If the
// child fails or cannot start, this process burns the slice, so a job always
// makes progress; the next slice starts a new child.
func (j *job) burnSlice(ctx context.Context, length time.Duration) time.Duration {
	cpu, err := j.burnInChild(ctx, length)
	if cpu > 0 {
		return cpu
	}
	j.discardChild()
	if err == nil || ctx.Err() != nil {
		return 0
	}
	j.pacer.fallbackCount.Add(1)
	j.pacer.logWarning("burn process unavailable, burning in the node at normal priority", err)
	return burner.BurnCPU(length)
}

func (j *job) burnInChild(ctx context.Context, length time.Duration) (time.Duration, error) {
	if err := j.ensureChild(); err != nil {
		return 0, err
	}
	if err := j.process.sendRequest(length); err != nil {
		return 0, err
	}
	for range sliceTimeout / pollInterval {
		cpu, err := j.process.receiveReply(pollInterval)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return cpu, err
		}
		j.recordProgress(0)
		if ctx.Err() != nil || (!j.process.escalated && j.pacer.policy.isEscalated(time.Now())) {
			return 0, ctx.Err()
		}
	}
	return 0, fmt.Errorf("process %d did not burn %s within %s", j.process.command.Process.Pid, length, sliceTimeout)
}

// ensureChild gives the job a child of the current priority.
func (j *job) ensureChild() (err error) {
	escalated := j.pacer.policy.isEscalated(time.Now())
	if j.process != nil && j.process.escalated == escalated {
		return nil
	}
	j.discardChild()
	if j.process, err = startChild(escalated); err != nil {
		return err
	}
	j.pacer.childStartCount.Add(1)
	if !escalated {
		if err := setIdlePriority(j.process.command.Process.Pid); err != nil {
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

func (j *job) releaseChild() {
	if j.process != nil {
		j.pacer.pool.returnChild(j.process)
	}
}

func (j *job) recordProgress(cpu time.Duration) {
	now, pacer := time.Now(), j.pacer
	pacer.burnCPU.Add(int64(cpu))
	if pacer.policy.recordProgress(now, j.backlog, cpu, now.Sub(j.sampledAt)) {
		pacer.escalationCount.Add(1)
		pacer.config.Logger.Warn("verification is projected to finish late, escalating to normal priority",
			"job_count", j.backlog.JobCount, "finish_by", j.backlog.FinishBy, "speed", pacer.policy.getSpeed())
	}
	j.sampledAt = now
}
