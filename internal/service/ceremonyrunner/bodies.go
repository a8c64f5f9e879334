package ceremonyrunner

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/heaptarget"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// bodyIdleTimeout is how long a ceremony that has succeeded keeps the dealings' bodies in memory after it has last sent
	// one. It also bounds how often peers can make it read them.
	bodyIdleTimeout = 10 * time.Second
	// maxParkedFrames bounds one member's frames that wait for the bodies. Its syncs and its downloads each have one request.
	maxParkedFrames = 2
)

// bodyState says whether the evicted bodies are being read.
type bodyState uint8

const (
	bodiesIdle bodyState = iota
	bodiesLoading
	// bodiesLost lasts until the ceremony is loaded again, which omits and fetches the damaged dealings.
	bodiesLost
)

// bodyLoader evicts the dealings' bodies when they are idle, and reads them back without blocking an event. The runner's
// mutex guards it.
type bodyLoader struct {
	state      bodyState
	evictAt    timing.Deadline
	evictTimer *clock.WakeTimer
	parked     map[int][]*wire.CeremonyFrame
	// missing is the memory for the dealings that have yet to arrive.
	missing heaptarget.Reservation
}

// updateBodies follows each event.
func (r *Runner) updateBodies(output ceremony.Output) {
	r.bodies.missing.SetSize(r.machine.EstimateMissingBodySize())
	switch loader, isUnused := &r.bodies, r.machine.CanEvictBodies(); {
	case r.machine.HasEvictedBodies():
		if !isUnused {
			r.startLoadingBodies()
		}
	case !isUnused:
		loader.evictAt.Stop()
	case !loader.evictAt.IsArmed() || slices.ContainsFunc(output.Envelopes, func(envelope ceremony.Envelope) bool { return envelope.IsBulk }):
		loader.evictAt = timing.NewDeadline(r.readClock().Monotonic + bodyIdleTimeout)
		loader.evictTimer.SetDeadline(loader.evictAt)
	}
}

func (r *Runner) evictBodies() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bodies.evictAt.IsDue(r.readClock().Monotonic) {
		r.bodies.evictAt.Stop()
		r.machine.EvictBodies()
	}
}

// parkFrame keeps a frame until the bodies are back, or drops it.
func (r *Runner) parkFrame(peer chain.ValidatorID, frame *wire.CeremonyFrame) {
	r.startLoadingBodies()
	if member := r.positions[peer]; r.bodies.state == bodiesLoading && member != 0 && len(r.bodies.parked[member]) < maxParkedFrames {
		r.bodies.parked[member] = append(r.bodies.parked[member], frame)
	}
}

// startLoadingBodies first waits for a sync, because a body may be evicted before its record is written. The timer only
// moves the read off the goroutine of the commit queue.
func (r *Runner) startLoadingBodies() {
	if r.bodies.state != bodiesIdle {
		return
	}
	r.bodies.state, r.bodies.parked = bodiesLoading, map[int][]*wire.CeremonyFrame{}
	config := &r.runtime.config
	config.Queue.Submit(nil, true, func() { config.Clock.AfterFunc(0, r.loadBodies) })
}

func (r *Runner) loadBodies() {
	records, err := r.readBodies()
	var parked map[int][]*wire.CeremonyFrame
	r.handleEvent(func(now timing.Instant) ceremony.Output {
		if err == nil {
			err = r.machine.RestoreBodies(records)
		}
		parked, r.bodies.parked = r.bodies.parked, nil
		r.bodies.state = bodiesIdle
		if err != nil {
			r.bodies.state = bodiesLost
			r.runtime.config.Logger.Error("this node serves no dealing of an epoch until its next start", "epoch", r.announcement.Epoch, "error", err)
		}
		return r.machine.HandleTimer(now)
	})
	for member := range len(r.announcement.Members) {
		for _, frame := range parked[member+1] {
			r.HandleFrame(r.getMemberID(member+1), frame)
		}
	}
}

// lockWithBodies locks the mutex, unless it fails. If isNeeded, which it calls with the mutex held, no body is evicted then.
func (r *Runner) lockWithBodies(isNeeded func() bool) error {
	r.mutex.Lock()
	if !r.machine.HasEvictedBodies() || !isNeeded() {
		return nil
	}
	r.mutex.Unlock()
	records, err := r.readBodies()
	if err != nil {
		return err
	}
	r.mutex.Lock()
	if err := r.machine.RestoreBodies(records); err != nil {
		r.mutex.Unlock()
		return fmt.Errorf("read the dealings of epoch %d: %w", r.announcement.Epoch, err)
	}
	return nil
}

func (r *Runner) readBodies() ([]ceremony.Record, error) {
	transcript, err := r.runtime.config.Store.ReadTranscript(r.announcement.Epoch, store.SelectRecords(isDealingKey))
	return convertRecords(transcript), err
}

func isDealingKey(key string) bool { return strings.HasPrefix(key, ceremony.DealingPrefix) }

func convertRecords(transcript store.Transcript) (records []ceremony.Record) {
	for _, record := range transcript.Records {
		records = append(records, ceremony.Record(record))
	}
	return records
}
