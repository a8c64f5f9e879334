package epochsim

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
)

const (
	// maxReplyTime covers the reads and commits of all requests of one epoch.
	maxReplyTime = 30 * maxDiskLatency
	// maxServedCount is the number of retired transcripts that a node loads for other members.
	maxServedCount = 4
)

// observations is what the checkers remember of one process.
type observations struct {
	// known holds the index as of the start, with each read, commit and result that the machine has been told of since.
	known map[uint64]lifecycle.Record
	// requestTimes holds the requests without a reply.
	requestTimes map[lifecycle.RequestKey]time.Time
	// deletionEnds holds the end of each running deletion of rounds, and lastDeletionEnds that of each finished one.
	deletionEnds, lastDeletionEnds map[uint64]time.Time
	// neededShares holds the epochs whose share a client or the beacon has needed, and dealtEpochs those in which this process has dealt.
	neededShares, dealtEpochs map[uint64]bool
	// unansweredEpochs holds the epochs for which a member waits for an answer.
	unansweredEpochs map[uint64]bool
	lastEvents       map[uint64]lifecycle.EpochState
	// notifiedActive is the active epoch as of the last Output.HasPlanChanged.
	notifiedActive uint64
}

func newObservations(w *world) observations {
	o := observations{
		known: map[uint64]lifecycle.Record{}, requestTimes: map[lifecycle.RequestKey]time.Time{},
		deletionEnds: map[uint64]time.Time{}, lastDeletionEnds: map[uint64]time.Time{},
		neededShares: map[uint64]bool{}, dealtEpochs: map[uint64]bool{},
		unansweredEpochs: map[uint64]bool{}, lastEvents: map[uint64]lifecycle.EpochState{},
	}
	for number, stored := range w.disk.epochs {
		o.known[number] = stored.index
	}
	return o
}

// checkOutput runs after every event.
func (p *process) checkOutput(output lifecycle.Output) {
	for _, state := range p.machine.ListEpochs() {
		p.checkStateIsDurable(state)
		if state.IsShareDeferred && p.hasTakenPart(state.Record.Number) {
			p.world.reportViolation("G3: the member abandons the ceremony of epoch %d, in which it has taken part", state.Record.Number)
		}
	}
	// A wrong clock can take an epoch out of memory, which is like a restart.
	maps.DeleteFunc(p.dealtEpochs, func(number uint64, _ bool) bool {
		_, isInMemory := p.machine.FindEpoch(number)
		return !isInMemory
	})
	for _, state := range output.Events {
		p.checkStateIsDurable(state)
		p.lastEvents[state.Record.Number] = state
	}
	for _, reply := range output.Replies {
		p.checkReply(reply)
	}
	if output.HasPlanChanged {
		active, _ := p.machine.GetSnapshot().ComputePlan(p.clock.Now().Wall).FindActive()
		p.notifiedActive = active.Number
	}
	if !p.isOpened && (output.HasPlanChanged || len(output.Events) > 0 || output.Committees != nil) {
		p.world.reportViolation("the machine notifies other services, which do not exist before it has opened")
	}
}

// checkStateIsDurable states G2: whatever a read or an event shows survives a crash.
func (p *process) checkStateIsDurable(state lifecycle.EpochState) {
	record, stored := state.Record, p.world.disk.epochs[state.Record.Number]
	switch {
	case stored == nil,
		record.Outcome != "" && record.Outcome != stored.outcome && stored.outcome != chain.OutcomeSuccess,
		state.Result.Status.State == api.StateSucceeded && !stored.hasShare,
		record.IsCancelled && !stored.index.IsCancelled,
		record.HasVerifiedRound && !stored.index.HasVerifiedRound:
		p.world.reportViolation("G2: the node shows %+v in state %s, but its disk has %+v", record, state.Result.Status.State, stored)
	}
}

// checkReply states that a chain node need not repeat an acknowledged call, whenever the node crashes.
func (p *process) checkReply(reply lifecycle.Reply) {
	w, key := p.world, reply.Key
	stored := w.disk.epochs[key.Epoch]
	delete(p.requestTimes, key)
	if reply.IsUnknown {
		w.counters["unknown epoch"]++
		if stored != nil {
			w.reportViolation("the %s of stored epoch %d is refused as unknown", key.Change, key.Epoch)
		}
		return
	}
	w.acknowledgeCall(key)
	if stored == nil || stored.index.Apply(key.Change) != stored.index {
		w.reportViolation("G2: the %s of epoch %d is acknowledged, but the disk has %+v", key.Change, key.Epoch, stored)
	}
	if r := p.runners[key.Epoch]; key.Change == lifecycle.ChangeCancellation && r != nil && r.mode != lifecycle.ModeArchived {
		w.reportViolation("the cancellation of epoch %d is acknowledged, but its ceremony can still send", key.Epoch)
	}
}

// checkCommand states G5: a ceremony knows all that this member has signed, so it loads only after its predecessor's last commit.
func (p *process) checkCommand(command lifecycle.Command, r *runner) {
	number := command.Announcement.Epoch
	switch {
	case (command.Kind == lifecycle.CommandLoad) != (r == nil):
		p.world.reportViolation("G5: command %d of epoch %d finds the runner %+v", command.Kind, number, r)
	case command.Kind == lifecycle.CommandAdopt && !r.isRunning:
		p.world.reportViolation("the certificate of epoch %d goes to a ceremony that does not run", number)
	case command.Kind == lifecycle.CommandStart && r.mode != lifecycle.ModeArchived && (p.known[number].IsCancelled || !p.isRunning):
		p.world.reportViolation("the ceremony of epoch %d starts after its cancellation, or before the node runs", number)
	}
}

// checkLoad states the bound on the transcripts in memory.
func (p *process) checkLoad(r *runner, command lifecycle.Command) {
	isFinished := r.stored.hasShare || r.stored.outcome == chain.OutcomeFailure
	isAdopting := !p.requestTimes[lifecycle.RequestKey{Epoch: r.getNumber(), Change: lifecycle.ChangeSuccess}].IsZero() ||
		!p.requestTimes[lifecycle.RequestKey{Epoch: r.getNumber(), Change: lifecycle.ChangeFailure}].IsZero()
	r.isForOthers = command.Mode != lifecycle.ModeArchived && command.Role.IsRetired && isFinished && !isAdopting
	count := 0
	for _, other := range p.runners {
		state, _ := p.machine.FindEpoch(other.getNumber())
		other.isForOthers = other.isForOthers && !state.HasMesh && !state.Result.NeedsShare
		count += countIf(other.isForOthers)
	}
	p.world.counters["all serving positions in use"] += countIf(count == maxServedCount)
	if count > maxServedCount {
		p.world.reportViolation("%d retired transcripts are in memory for other members, expected at most %d", count, maxServedCount)
	}
}

// checkVote states G5 for pruning: a member that has deleted its votes casts no further one.
func (p *process) checkVote(r *runner) {
	if r.stored.hasLostVotes || p.known[r.getNumber()].IsCancelled {
		p.world.reportViolation("G5: the member signs in epoch %d, which is pruned or cancelled", r.getNumber())
	}
}

// hasTakenPart reports whether the ceremony's other members have used this process's dealing.
func (p *process) hasTakenPart(number uint64) bool {
	return p.dealtEpochs[number] && p.world.findEpoch(number).hasOwnDealing
}

// checkBurn states G6's limit: a replay costs no burn for an ended version 2 epoch whose share nobody needs.
func (p *process) checkBurn(r *runner) {
	number := r.getNumber()
	role := p.findRole(number, p.clock.Now().Wall)
	isUnneeded := role.isSuperseded && role.HasKey() && role.keepsTranscript && !p.neededShares[number] && !p.hasTakenPart(number)
	p.world.counters["burn for an ended epoch"] += countIf(role.isSuperseded)
	if isUnneeded && r.stored.announcement.ProtocolVersion >= chain.ProtocolVersion2 && p.readCount == 0 {
		p.world.reportViolation("G6: the member burns for ended epoch %d, whose share nobody needs", number)
	}
}

// checkDeletion states G6 and G10: data stays until enough later epochs have started by the true time, whatever the node's clock says.
func (p *process) checkDeletion(task lifecycle.Task) {
	role := p.findRole(task.Epoch, p.world.Now())
	if role.keepsTranscript || (role.keepsRounds && task.Change == lifecycle.ChangePruneRounds) {
		p.world.reportViolation("G10: %s of epoch %d, whose role with retention %d is %+v", task.Change, task.Epoch, p.retainCount, role)
	}
}

// checkCommit states G10 for announcements and rounds.
func (p *process) checkCommit(task lifecycle.Task) {
	switch stored := p.world.disk.epochs[task.Epoch]; {
	case task.Change == lifecycle.ChangeAnnouncement && stored != nil:
		p.world.reportViolation("G10: the announcement of epoch %d is replaced", task.Epoch)
	case task.Change == lifecycle.ChangeStart && p.unsyncedRounds[task.Epoch] && stored.index.HoldsRounds() && p.lastDeletionEnds[task.Epoch].IsZero():
		p.world.reportViolation("G10: epoch %d starts, but a crash would lose its first round", task.Epoch)
	}
}

// probe runs between events, so it also finds a step that the machine takes late.
func (p *process) probe() {
	w := p.world
	p.checkReplyTimes()
	// Reads, and the second in which the machine notices a step of the clock, may delay the plan. A write may not.
	if !p.isRunning || p.readCount > 0 || w.Now().Sub(w.lastStepAt) <= lifecycle.PollInterval {
		return
	}
	roles := computeRoles(p.known, p.clock.Now().Wall, p.retainCount)
	// On a clock that is behind, the node gives no role to a pruned epoch that has yet to start.
	if slices.ContainsFunc(roles, func(role expectedRole) bool {
		return role.IsTranscriptPruned && role.Start.After(p.clock.Now().Wall) && !role.isSuperseded
	}) {
		return
	}
	w.counters["probe"]++
	w.counters["probe on a stalled disk"] += countIf(w.Now().Before(w.disk.writeStallEnd))
	p.checkActiveEpoch(roles)
	p.checkMesh(roles)
}

// checkReplyTimes states that a call waits for nothing but the disk, and for no other epoch's pruning.
func (p *process) checkReplyTimes() {
	w := p.world
	for key, requestedAt := range p.requestTimes {
		blockedUntil := slices.MaxFunc([]time.Time{
			requestedAt, w.disk.writeStallEnd, w.disk.readStallEnd, p.deletionEnds[key.Epoch], p.lastDeletionEnds[key.Epoch],
		}, time.Time.Compare)
		if w.Now().Sub(blockedUntil) > maxReplyTime {
			w.reportViolation("the %s of epoch %d has no reply after %s", key.Change, key.Epoch, w.Now().Sub(requestedAt))
		}
	}
}

// checkActiveEpoch states G9: the beacon has been told of the last eligible epoch that has started.
func (p *process) checkActiveEpoch(roles []expectedRole) {
	var expected uint64
	if index := slices.IndexFunc(roles, func(role expectedRole) bool { return role.isActive }); index >= 0 {
		expected = roles[index].Number
	}
	if p.notifiedActive != expected {
		p.world.reportViolation("G9: the active epoch is %d, expected %d", p.notifiedActive, expected)
	}
}

// checkMesh states G8: the node's peers are the members of its epochs with a mesh, and the members of those with retained rounds may connect.
func (p *process) checkMesh(roles []expectedRole) {
	var expected []chain.ValidatorID
	for _, role := range roles {
		announcement := p.world.disk.epochs[role.Number].announcement
		if role.keepsRounds && role.hasStarted && role.HasKey() && !slices.Contains(p.members.Retained, getMarkerMember(announcement)) {
			p.world.reportViolation("G9: the members of retained epoch %d may not connect", role.Number)
		}
		if !role.hasMesh || announcement.ShareIndex(self) == 0 || p.isStandby {
			continue
		}
		for _, member := range announcement.Members {
			if member.ID != self {
				expected = append(expected, member.ID)
			}
		}
	}
	if expected = addresstable.NewRegistry(expected); !slices.Equal(p.members.MeshPeers, expected) {
		p.world.reportViolation("G8: the mesh has %d peers, expected another set of %d", len(p.members.MeshPeers), len(expected))
	}
}
