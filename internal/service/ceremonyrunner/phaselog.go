package ceremonyrunner

import (
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

// minLoggedDuration is the time in one phase after which a member first logs what it waits for.
const minLoggedDuration = 2 * time.Second

// phaseLog holds the phase of the last event, and when it began.
type phaseLog struct {
	phase                 api.Phase
	startedAt, nextLineAt time.Duration
}

// logLongPhase writes a line each time that the duration of a phase has grown by half. The caller holds the mutex.
func (r *Runner) logLongPhase(now time.Duration) {
	log, phase := &r.phaseLog, r.submitted.Status.Phase
	if phase != log.phase {
		*log = phaseLog{phase: phase, startedAt: now, nextLineAt: now + minLoggedDuration}
	}
	if now < log.nextLineAt || !isTakingPart(phase) || phase == api.PhaseWaiting {
		return
	}
	duration := now - log.startedAt
	log.nextLineAt = now + duration/2
	r.runtime.config.Logger.Info("ceremony phase continues", "epoch", r.announcement.Epoch, "phase", phase,
		"duration", duration.Round(time.Millisecond), "reason", r.machine.Status().Reason)
}
