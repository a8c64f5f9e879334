package ceremonyrunner

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// invalidFrameCost is charged for a frame that no honest member sends, in addition to the work that it caused.
const invalidFrameCost = 50 * time.Millisecond

// Role is an epoch's position in the handover.
type Role struct {
	// IsRetired means that the epoch has left the mesh.
	IsRetired bool
	// IsActive lets the epoch's late share use the workers before those of other epochs.
	IsActive bool
	// IsShareDeferred keeps a member from fetching and verifying for its missing share. Only Start reads it.
	IsShareDeferred bool
}

// Runner feeds events to one epoch's ceremony and carries out their effects. An event runs on the goroutine that
// delivers it. A Runner is safe for concurrent use.
type Runner struct {
	runtime      *Runtime
	announcement *chain.Announcement
	positions    map[chain.ValidatorID]int
	// startedAt is Runtime.startedAt at the time of loading.
	startedAt time.Duration
	onPublish func(*Result)
	// durable is the last result whose records are synced.
	durable atomic.Pointer[Result]
	// unsentBytes holds, by position, the size of the frames that wait for a sync.
	unsentBytes []atomic.Int64

	mutex     sync.Mutex
	machine   *ceremony.Ceremony
	role      Role
	isRunning bool
	isVoting  bool
	// resultCount is the number of dealings that this member has verified.
	resultCount int
	// submitted is the last result that was queued for publication.
	submitted *Result
	// timer is nil before Start.
	timer    *clock.WakeTimer
	bodies   bodyLoader
	phaseLog phaseLog
}

// Start lets the ceremony take part. The commit queue calls onPublish for the first phase, and after each change of the state, the phase,
// IsNonVoter or ProgressAtEnd is on disk. A second call, and one after Runtime.Close, does nothing.
func (r *Runner) Start(role Role, onPublish func(*Result)) {
	runtime := r.runtime
	runtime.mutex.Lock()
	defer runtime.mutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if runtime.isClosed || r.timer != nil {
		return
	}
	runtime.runners = append(runtime.runners, r)
	r.role = role
	r.onPublish = onPublish
	r.isRunning = true
	r.timer = clock.NewWakeTimer(runtime.config.Clock, func() { r.handleEvent(r.machine.HandleTimer) })
	r.bodies.evictTimer = clock.NewWakeTimer(runtime.config.Clock, r.evictBodies)
	r.machine.SetRetired(role.IsRetired)
	r.machine.SetShareDeferred(role.IsShareDeferred)
	r.machine.PostponeStart(runtime.runningSince)
	now, loaded := r.readClock(), r.submitted
	if r.startedAt != runtime.startedAt {
		// The process has been in standby since this ceremony was loaded.
		r.applyOutput(r.machine.HandleStandby(now, true))
	}
	r.applyOutput(r.machine.HandleStandby(now, runtime.isStandby))
	if r.submitted == loaded && isTakingPart(loaded.Status.Phase) {
		// Nobody has seen this process in its first phase, which after a restart is catching_up.
		r.submitResult()
	}
	for index, member := range r.announcement.Members {
		if runtime.isConnected[member.ID] {
			r.applyOutput(r.machine.HandleConnection(now, index+1, true))
		}
	}
}

// Stop ends the ceremony's timers and jobs. Effects that are already queued still run.
func (r *Runner) Stop() {
	runtime := r.runtime
	runtime.mutex.Lock()
	defer runtime.mutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunning {
		r.isRunning = false
		r.setVoting(false)
		r.timer.Stop()
		r.bodies.evictTimer.Stop()
		r.bodies.missing.SetSize(0)
		runtime.workers.removeRunner(r)
		runtime.runners = slices.DeleteFunc(runtime.runners, func(other *Runner) bool { return other == r })
	}
}

// SetRole changes the role of a running ceremony.
func (r *Runner) SetRole(role Role) {
	r.handleEvent(func(now timing.Instant) ceremony.Output {
		r.role = role
		r.machine.SetRetired(role.IsRetired)
		return r.machine.HandleTimer(now)
	})
}

// Cancel archives a running ceremony: it signs, burns and sends nothing more, but still adopts certificates.
func (r *Runner) Cancel() {
	r.handleEvent(func(now timing.Instant) ceremony.Output {
		r.runtime.workers.removeRunner(r)
		return r.machine.HandleCancellation(now)
	})
}

// HandleFrame processes a peer's frame and charges the peer for it. It returns false if that needs a running ceremony.
func (r *Runner) HandleFrame(peer chain.ValidatorID, frame *wire.CeremonyFrame) bool {
	r.runtime.markReading(peer)
	if frame.GetPayload() == nil {
		// A payload of another release is no event, and costs its sender nothing.
		return true
	}
	return r.handleEvent(func(now timing.Instant) ceremony.Output {
		if r.machine.NeedsBodies(frame) {
			r.parkFrame(peer, frame)
			return r.machine.HandleTimer(now)
		}
		output, err := r.machine.HandleFrame(now, r.positions[peer], frame)
		if err != nil {
			output.Cost += invalidFrameCost
			r.runtime.invalidFrameCount.Add(1)
			r.runtime.invalidFrameLog.Do(func() {
				r.runtime.config.Logger.Warn("dropped an invalid ceremony frame", "epoch", r.announcement.Epoch, "peer", peer, "error", err,
					"total_count", r.runtime.CountInvalidFrames())
			})
		}
		r.runtime.config.Charge(peer, output.Cost)
		return output
	})
}

// HandleCertificate adopts a verified certificate. It returns false if the ceremony is not running.
func (r *Runner) HandleCertificate(certificate *chain.Certificate) bool {
	return r.handleEvent(func(now timing.Instant) ceremony.Output { return r.machine.HandleCertificate(now, certificate) })
}

func (r *Runner) handleResult(result ceremony.VerifyResult) {
	r.handleEvent(func(now timing.Instant) ceremony.Output {
		r.resultCount++
		return r.machine.HandleResult(now, result)
	})
}

// handleEvent calls event with the mutex held and applies its output, unless the ceremony is not running.
func (r *Runner) handleEvent(event func(now timing.Instant) ceremony.Output) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunning {
		r.machine.SetCommitLatency(r.runtime.config.Queue.GetLatency())
		now := r.readClock()
		r.applyOutput(event(now))
		r.logLongPhase(now.Monotonic)
	}
	return r.isRunning
}

// setVoting updates Runtime.votingCount. The caller holds the mutex.
func (r *Runner) setVoting(isVoting bool) {
	switch {
	case isVoting && !r.isVoting:
		r.runtime.votingCount.Add(1)
	case !isVoting && r.isVoting:
		r.runtime.votingCount.Add(-1)
	}
	r.isVoting = isVoting
}

func (r *Runner) readClock() timing.Instant { return r.runtime.config.Clock.Now() }

func (r *Runner) getMemberID(member int) chain.ValidatorID {
	return r.announcement.Members[member-1].ID
}
