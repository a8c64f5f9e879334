package epochs

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// maxTimerDelay bounds how late a step of the wall clock is noticed.
	maxTimerDelay = 10 * time.Second
	// retiredIdleTimeout is how long a retired epoch that was loaded for a request stays in memory.
	retiredIdleTimeout = 10 * time.Second
)

// maintenancePlan lists what the current time requires of each epoch.
type maintenancePlan struct {
	// current epochs are active, announced, or before their deadline. All others are retired.
	current []*entry
	// retained epochs are retired but stay in memory.
	retained   []*entry
	unloadable []*entry
	prunable   []*entry
	isStandby  bool
	nextAt     time.Time
}

// memberSets is the argument of Config.OnMembers.
type memberSets struct {
	meshPeers, allMembers []chain.ValidatorID
}

func (m *Manager) runMaintenance(ctx context.Context) error {
	var published memberSets
	var scheduleDueAt time.Time
	hasSchedule := m.config.Network.Schedule != nil
	for {
		now := time.Now()
		if hasSchedule && !now.Before(scheduleDueAt) {
			var err error
			if scheduleDueAt, err = m.followSchedule(now); err != nil {
				return err
			}
		}
		plan := m.planMaintenance(now)
		if err := m.applyPlan(ctx, plan, &published); err != nil && !errors.Is(err, ctx.Err()) {
			return err
		}
		m.removeIdleLimiters()
		delay := time.Until(plan.nextAt)
		if hasSchedule {
			delay = min(delay, time.Until(scheduleDueAt))
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-m.failures:
			return err
		case <-m.maintenanceSignal:
		case <-time.After(delay):
		}
	}
}

// reportFailure makes Run stop with a storage error, and returns that error.
func (m *Manager) reportFailure(err error) error {
	select {
	case m.failures <- err:
	default:
	}
	return err
}

func (m *Manager) planMaintenance(now time.Time) maintenancePlan {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	plan := maintenancePlan{isStandby: m.isStandby, nextAt: now.Add(maxTimerDelay)}
	activeIndex := m.findActiveIndex(now)
	for index, entry := range m.entries {
		isCurrent := index >= activeIndex || now.Before(entry.deadline)
		switch {
		case isCurrent:
			plan.current = append(plan.current, entry)
		case !entry.isPruned && index <= activeIndex-m.config.RetainEpochs:
			plan.prunable = append(plan.prunable, entry)
		case (entry.needsShare && !entry.isPruned) || (entry.runner != nil && now.Sub(entry.lastUsedAt) < retiredIdleTimeout):
			plan.retained = append(plan.retained, entry)
		case entry.runner != nil:
			plan.unloadable = append(plan.unloadable, entry)
		}
		entry.isRetired = !isCurrent
		for _, change := range []time.Time{entry.deadline, entry.epochStart} {
			if change.After(now) && change.Before(plan.nextAt) {
				plan.nextAt = change
			}
		}
	}
	return plan
}

func (m *Manager) applyPlan(ctx context.Context, plan maintenancePlan, published *memberSets) error {
	m.loadMutex.Lock()
	defer m.loadMutex.Unlock()
	var announcements []*chain.Announcement
	for index, entry := range slices.Concat(plan.current, plan.retained) {
		runner, err := m.loadRunnerLocked(entry)
		if err != nil {
			return err
		}
		isRetired := index >= len(plan.current)
		runner.setRetired(isRetired)
		if !isRetired {
			announcements = append(announcements, runner.announcement)
		}
	}
	members := collectMembers(m.config.Key.ID(), announcements, plan.isStandby)
	if !slices.Equal(members.meshPeers, published.meshPeers) || !slices.Equal(members.allMembers, published.allMembers) {
		*published = members
		m.config.OnMembers(slices.Clone(members.meshPeers), slices.Clone(members.allMembers))
	}
	for _, entry := range slices.Concat(plan.unloadable, plan.prunable) {
		if err := m.unloadRunnerLocked(ctx, entry); err != nil {
			return err
		}
	}
	for _, entry := range plan.prunable {
		if err := m.pruneTranscript(entry); err != nil {
			return err
		}
	}
	return nil
}

func collectMembers(self chain.ValidatorID, announcements []*chain.Announcement, isStandby bool) memberSets {
	var sets memberSets
	for _, announcement := range announcements {
		isInMesh := !isStandby && announcement.ShareIndex(self) != 0
		for _, member := range announcement.Members {
			sets.allMembers = append(sets.allMembers, member.ID)
			if isInMesh && member.ID != self {
				sets.meshPeers = append(sets.meshPeers, member.ID)
			}
		}
	}
	slices.SortFunc(sets.meshPeers, chain.ValidatorID.Compare)
	slices.SortFunc(sets.allMembers, chain.ValidatorID.Compare)
	return memberSets{slices.Compact(sets.meshPeers), slices.Compact(sets.allMembers)}
}
