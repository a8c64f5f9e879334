package follower

import (
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/operator/metrics"
)

// startGracePeriod is how long after a start the follower waits for further upstreams, because the first may be outdated.
const startGracePeriod = 2 * time.Second

var errNotSynced = api.Errorf(api.ErrUnavailable, "this follower is not synced with its upstreams")

// conditionByState has the message's format, with the upstream's position, for each state that is a problem.
var conditionByState = map[upstreamState]api.Condition{
	stateUnreachable: {
		Code: "upstream_unreachable", Message: "Upstream %d does not answer the follower's requests.",
		Action: "Read the error in the follower's log, and check that upstream and the network path to it.",
	},
	stateOverdue: {
		Code: "upstream_overdue", Message: "The poll of upstream %d is overdue.",
		Action: "If those of all upstreams are, check the follower's disk. Otherwise check that upstream's load.",
	},
	stateInvalid: {
		Code: "upstream_invalid", Message: "Upstream %d sends data that does not verify.",
		Action: "If all upstreams do, check --trusted-key. Otherwise replace that upstream.",
	},
	stateDiverged: {
		Code: "upstream_diverged", Message: "The latest round of upstream %d is missing, or not in the highest trusted epoch.",
		Action: "Check that upstream. If no handover leads to the chain's active epoch, start with a new --trusted-key and an empty directory.",
	},
}

// CheckReady returns nil if an upstream is synced, so that an absent epoch or round is unlikely to exist.
func (f *Follower) CheckReady() error {
	err := errNotSynced
	for _, source := range f.upstreams {
		switch state := source.getStatus().state; {
		case state == stateConnecting && time.Since(f.openedAt) < startGracePeriod:
			return errNotSynced
		case state == stateSynced:
			err = nil
		}
	}
	return err
}

// GetHealth returns the conditions that hold now. A failing upstream is critical if no other one is synced.
func (f *Follower) GetHealth() api.Health {
	health, severity := api.Health{Conditions: []api.Condition{}}, api.SeverityWarning
	isReady := f.CheckReady() == nil
	if !isReady {
		severity = api.SeverityCritical
	}
	for _, source := range f.upstreams {
		status := source.getStatus()
		if condition, isProblem := conditionByState[status.state]; isProblem {
			condition.Message, condition.Severity, condition.Since = fmt.Sprintf(condition.Message, source.position), severity, status.since.UTC()
			health.Conditions = append(health.Conditions, condition)
		}
	}
	if epoch := f.archive.getActiveEpoch(); isReady && epoch.hasSchedule() && time.Now().After(epoch.getStaleTime()) {
		number := epoch.number
		health.Conditions = append(health.Conditions, api.Condition{
			Code: api.ConditionBeaconStalled, Severity: api.SeverityCritical, Epoch: &number, Since: epoch.getStaleTime().UTC(),
			Message: fmt.Sprintf("The newest round of epoch %d is %d, expected %d.", number, epoch.highestRound, epoch.getDueRound(time.Now())),
			Action:  "Check this machine's clock, and whether other validators have later rounds.",
		})
	}
	return health
}

func (f *Follower) collectMetrics() metrics.FollowerSnapshot {
	active := f.archive.getActiveEpoch()
	snapshot := metrics.FollowerSnapshot{
		IsReady: f.CheckReady() == nil, ActiveEpoch: active.number, LatestRound: active.highestRound, SubscriberCount: f.events.CountSubscribers(),
	}
	for _, epoch := range f.archive.listRetainedEpochs() {
		var lastHeld uint64
		for _, held := range f.archive.directory.rounds.ListRanges(epoch.number) {
			snapshot.MissingRoundCount += held.First - 1 - lastHeld
			lastHeld = held.Last
		}
	}
	for _, source := range f.upstreams {
		status := source.getStatus()
		snapshot.Upstreams = append(snapshot.Upstreams, metrics.Upstream{
			IsSynced: status.state == stateSynced, ErrorCount: status.errorCount, InvalidCount: status.invalidCount,
		})
	}
	return snapshot
}
