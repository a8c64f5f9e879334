package epochs

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// planInterval bounds how late a step of the wall clock is noticed.
	planInterval = time.Second
	// minClockStep is the smallest difference between the progress of the two clocks that counts as a step.
	minClockStep = 100 * time.Millisecond
	// connectionRequestInterval is the time between two requests for connections to the members of a retired epoch.
	connectionRequestInterval = 10 * time.Second
	// maxOutcomeRequestInterval bounds that time for an epoch without a certificate, which may never get one.
	maxOutcomeRequestInterval = 10 * time.Minute
	// redialLeadTime is how long before ceremony_start the disconnected members are dialed once more.
	redialLeadTime = 2 * time.Second
)

// MemberSets lists the members of a node's epochs, each in ascending order.
type MemberSets struct {
	// Current holds the members of all epochs with a mesh, and MeshPeers those that share one with this node.
	Current, MeshPeers []chain.ValidatorID
	// Former holds this node's fellow members of retired epochs, who may return for a share or for unsigned rounds.
	// It is empty in standby, like MeshPeers.
	Former []chain.ValidatorID
	// Retained holds the members of all retained epochs, and ShareSources the fellow members of the retired ones whose share
	// this node is obtaining.
	Retained, ShareSources []chain.ValidatorID
}

// planner makes the runners and the mesh follow the plan. One goroutine owns it.
type planner struct {
	manager *Manager
	// plan and isStandby were last applied at appliedAt.
	plan      handover.Plan
	isStandby bool
	appliedAt timing.Instant
	// requestTimes holds the monotonic time of the last connection request for each retired epoch that needs its members.
	requestTimes map[uint64]time.Duration
	// outcomeRequests schedules the connections of each retired epoch that has no certificate.
	outcomeRequests map[uint64]outcomeRequest
}

type outcomeRequest struct {
	attemptCount int
	dueAt        time.Duration
}

// applyPlan returns the delay until its next call.
func (p *planner) applyPlan(now timing.Instant) (time.Duration, error) {
	m := p.manager
	// The first call counts as a step, because the clock may have been another in Open.
	hasStepped := hasClockStepped(p.appliedAt, now)
	wasStale := m.isWindowStale.Swap(false)
	if wasStale || hasStepped {
		if err := m.loadWindow(now.Wall); err != nil {
			return 0, err
		}
	}
	// An entry that is listed first is in the snapshot, so a new one is not mistaken for one without a role.
	entries, snapshot := m.window.listEntries(), m.GetSnapshot()
	plan := snapshot.ComputePlan(now.Wall)
	hasChanged := hasStepped || snapshot.IsStandby != p.isStandby || !slices.Equal(plan.Epochs, p.plan.Epochs)
	previousWall := p.appliedAt.Wall
	p.plan = plan
	p.isStandby = snapshot.IsStandby
	p.appliedAt = now
	if hasChanged {
		p.publishMembers()
		m.config.OnPlanChange()
		m.storageSignal.send()
	}
	if err := p.updateRunners(entries, hasChanged); err != nil {
		return 0, err
	}
	p.requestConnections(entries)
	p.requestOutcomes(entries)
	p.redialMembers(previousWall)
	m.window.evictEntries(now.Wall)
	if plan.NextChangeAt.IsZero() {
		return planInterval, nil
	}
	return min(planInterval, plan.NextChangeAt.Sub(m.readClock().Wall)), nil
}

func hasClockStepped(before, after timing.Instant) bool {
	return after.HasSteppedSince(before, minClockStep) || after.Wall.Before(before.Wall)
}

// updateRunners starts the ceremonies that this node needs, and unloads those that no member needs.
func (p *planner) updateRunners(entries []*entry, hasPlanChanged bool) error {
	m := p.manager
	var optional []*entry
	for _, entry := range entries {
		planned, _ := p.plan.FindEpoch(entry.announcement.Epoch)
		if err := m.publishDeadline(entry, p.appliedAt.Wall); err != nil {
			return err
		}
		isShareDeferred := m.canDeferShare(entry, planned)
		entry.isShareDeferred.Store(isShareDeferred)
		if runner := entry.slot.getRunner(); runner != nil && (runner.isArchived != m.isArchived(entry) || runner.isShareDeferred != isShareDeferred) {
			m.unloadRunner(entry)
		} else if runner != nil && hasPlanChanged {
			runner.SetRole(entry.buildRole(planned))
		}
		// A member without a certificate may still assemble one from the other members' signatures.
		if planned.HasMesh || (p.isRetained(entry, planned) && (planned.Outcome == "" || entry.needsMembers())) {
			if _, err := m.startRunner(entry); err != nil {
				return err
			}
		} else {
			optional = append(optional, entry)
		}
	}
	served := m.window.assignServingPositions(slices.DeleteFunc(slices.Clone(optional), m.isArchived), p.appliedAt)
	for _, entry := range entries {
		if slices.Contains(optional, entry) && !slices.Contains(served, entry) {
			m.unloadRunner(entry)
			continue
		}
		for peer, frame := range m.window.takeRequests(entry, p.appliedAt) {
			m.deferred.addFrame(peer, frame)
		}
	}
	return nil
}

// isRetained reports whether an epoch is retired, and this member can still take part in its ceremony.
func (p *planner) isRetained(entry *entry, planned handover.PlannedEpoch) bool {
	return entry.isMember() && planned.KeepsTranscript && !planned.HasMesh && planned.HasStarted && !p.manager.isArchived(entry)
}

// needsMembers reports whether this member lacks its share, or must catch up to reveal another member's.
func (e *entry) needsMembers() bool {
	var status ceremony.Status
	if runner := e.slot.getRunner(); runner != nil {
		status, _ = runner.GetStatus()
	}
	return (e.result.Load().NeedsShare && !e.isShareDeferred.Load()) || status.HasUnsignedReveal
}

// requestConnections connects to the members of the retired epochs that need them.
func (p *planner) requestConnections(entries []*entry) {
	previousTimes := p.requestTimes
	p.requestTimes = map[uint64]time.Duration{}
	var peers []chain.ValidatorID
	for _, entry := range entries {
		planned, _ := p.plan.FindEpoch(entry.announcement.Epoch)
		if p.isStandby || !p.isRetained(entry, planned) || !entry.needsMembers() {
			continue
		}
		requestedAt, isRequested := previousTimes[planned.Number]
		if !isRequested || p.appliedAt.Monotonic-requestedAt >= connectionRequestInterval {
			requestedAt, peers = p.appliedAt.Monotonic, appendMemberIDs(peers, entry.announcement)
		}
		p.requestTimes[planned.Number] = requestedAt
	}
	if !slices.Equal(slices.Sorted(maps.Keys(previousTimes)), slices.Sorted(maps.Keys(p.requestTimes))) {
		p.publishMembers()
	}
	if len(peers) > 0 {
		p.manager.config.RequestConnections(p.manager.listOthers(peers))
	}
}

// requestOutcomes connects, with backoff, to the members of the retired epochs without a certificate. Their confirmations
// or aborts may form one, and meet on no other connection.
func (p *planner) requestOutcomes(entries []*entry) {
	previous, now := p.outcomeRequests, p.appliedAt.Monotonic
	p.outcomeRequests = map[uint64]outcomeRequest{}
	for _, entry := range entries {
		planned, _ := p.plan.FindEpoch(entry.announcement.Epoch)
		if p.isStandby || planned.Outcome != "" || !p.isRetained(entry, planned) {
			continue
		}
		// The first request waits too, because a replaying chain node sends the certificate just after the announcement.
		request, isScheduled := previous[planned.Number]
		if now >= request.dueAt {
			if isScheduled {
				p.manager.config.RequestConnections(p.manager.listOthers(appendMemberIDs(nil, entry.announcement)))
			}
			request.dueAt = now + timing.ComputeBackoff(connectionRequestInterval, maxOutcomeRequestInterval, request.attemptCount)
			request.attemptCount++
		}
		p.outcomeRequests[planned.Number] = request
	}
}

func (p *planner) publishMembers() {
	m := p.manager
	sets := m.collectMembers(p.plan, p.isStandby)
	for number := range p.requestTimes {
		if entry := m.window.findEntry(number); entry != nil {
			sets.ShareSources = appendMemberIDs(sets.ShareSources, entry.announcement)
		}
	}
	sets.ShareSources = m.listOthers(sets.ShareSources)
	m.config.OnMembers(sets)
}

// redialMembers dials a committee's disconnected members at the two moments when a long backoff would decide the outcome:
// before the ceremony, which leaves them out, and at its deadline, after which this member may abort.
func (p *planner) redialMembers(previousWall time.Time) {
	hasJustPassed := func(moment time.Time) bool { return moment.After(previousWall) && !moment.After(p.appliedAt.Wall) }
	for _, planned := range p.plan.Epochs {
		isDue := hasJustPassed(planned.CeremonyStart.Add(-redialLeadTime)) || hasJustPassed(planned.CeremonyDeadline)
		if !isDue || !planned.HasMesh || planned.Outcome != "" {
			continue
		}
		if entry := p.manager.window.findEntry(planned.Number); entry != nil && entry.isMember() {
			p.manager.config.RedialPeers(p.manager.listOthers(appendMemberIDs(nil, entry.announcement)))
		}
	}
}

// GetMembers returns the current member sets.
func (m *Manager) GetMembers() MemberSets {
	snapshot := m.GetSnapshot()
	return m.collectMembers(snapshot.ComputePlan(m.readClock().Wall), snapshot.IsStandby)
}

func (m *Manager) collectMembers(plan handover.Plan, isStandby bool) MemberSets {
	var sets MemberSets
	for _, planned := range plan.Epochs {
		entry := m.window.findEntry(planned.Number)
		if entry == nil || !planned.KeepsRounds {
			continue
		}
		sets.Retained = appendMemberIDs(sets.Retained, entry.announcement)
		if planned.HasMesh {
			sets.Current = appendMemberIDs(sets.Current, entry.announcement)
		}
		switch {
		case !entry.isMember() || isStandby || planned.IsCancelled:
		case planned.HasMesh:
			sets.MeshPeers = appendMemberIDs(sets.MeshPeers, entry.announcement)
		default:
			sets.Former = appendMemberIDs(sets.Former, entry.announcement)
		}
	}
	return MemberSets{
		Current: addresstable.NewRegistry(sets.Current), Retained: addresstable.NewRegistry(sets.Retained),
		MeshPeers: m.listOthers(sets.MeshPeers), Former: m.listOthers(sets.Former),
	}
}

func appendMemberIDs(ids []chain.ValidatorID, announcement *chain.Announcement) []chain.ValidatorID {
	for _, member := range announcement.Members {
		ids = append(ids, member.ID)
	}
	return ids
}

// listOthers returns ids in ascending order, without duplicates and without this node.
func (m *Manager) listOthers(ids []chain.ValidatorID) []chain.ValidatorID {
	return slices.DeleteFunc(addresstable.NewRegistry(ids), func(id chain.ValidatorID) bool { return id == m.config.Self })
}
