package beacon

import "maps"

// presignState hides the cost of a high weight: the member signs the round after its release mark in advance. The result
// only shortens that round's jobSign, so it leaves this node through the same guard as any other signature.
// journal/weighted-beacon.md has the measurements.
type presignState struct {
	signatures map[uint64][]byte
	// runningRound is 0 unless a job signs it.
	runningRound uint64
}

// takePresignJob skips a weight of 1, whose signature takes less time than the round's verification.
func (t *roundTable) takePresignJob() *Job {
	for _, e := range t.epochs {
		state, round := &e.presigning, e.marks.released+1
		if !e.canSign(round) || e.isRetired() || e.committee.GetWeight(e.position) == 1 {
			continue
		}
		if state.runningRound == 0 && state.signatures[round] == nil && !e.Rounds.Contains(round) {
			state.runningRound = round
			return &Job{kind: jobPresign, pending: &pendingRound{Key: Key{e.Number, round}, epoch: e}, keys: e.Keys}
		}
	}
	return nil
}

// applyPresignJob keeps the previous round's signature too, whose job may still be queued.
func (t *roundTable) applyPresignJob(job *Job) {
	e, round := job.pending.epoch, job.pending.Round
	e.presigning.runningRound = 0
	maps.DeleteFunc(e.presigning.signatures, func(other uint64, _ []byte) bool { return other != round-1 })
	e.presigning.signatures[round] = job.ownPartial
	if p := e.pending[round]; p != nil {
		t.queueJob(p)
	}
}
