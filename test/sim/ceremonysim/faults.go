package ceremonysim

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// fault is injected at a target node, and ends after duration or when the run stabilizes.
type fault struct {
	name   string
	inject func(target *node, duration time.Duration)
}

// transientFaults may hit any number of members.
var transientFaults = []fault{
	{"crash", (*node).restartAfter},
	{"crash_at_commit", planCrash},
	{"crash_of_all", crashAll},
	{"pause", pauseProcess},
	{"standby", enterStandby},
	{"clock_step", stepClockOnce},
	{"clock_step_and_return", stepManyClocksAndReturn},
	{"wrong_clock_at_boot", bootWithWrongClock},
	{"delay_and_reordering", delayFrames},
	{"loss", loseFrames},
	{"duplication", duplicateFrames},
	{"partition", partitionNetwork},
	{"one_way_partition", blockOneWay},
	{"non_transitive_partition", blockRandomPairs},
	{"loss_of_one_kind", loseOneKind},
}

// byzantineFaults make their target count among the f Byzantine members.
var byzantineFaults = append([]fault{
	{"old_disk", restoreOldDisk},
	{"empty_disk", (*node).eraseDisk},
	{"empty_disk_and_missed_record", eraseDiskAndMissRecord},
	{"two_instances", startSecondInstance},
	{"clock_step_past_deadline", func(target *node, _ time.Duration) { target.stepClock(2 * fullTimeout) }},
	{"empty_disk_and_wrong_clock", bootEmptyWithWrongClock},
}, listFailoverFaults()...)

// lateAnnouncement must be injected before the run starts.
var lateAnnouncement = fault{"late_announcement", func(target *node, delay time.Duration) {
	target.lacksAnnouncements = true
	target.At(ceremonyStart.Add(delay), func() {
		target.lacksAnnouncements = false
		target.loadEpochs()
	})
}}

func (s *simulation) injectFault(injected fault, target *node, duration time.Duration) {
	if !s.isStable {
		s.traceEvent("fault %s at member %d for %v", injected.name, target.member, duration)
		s.markReached(faultPathPrefix + injected.name)
		injected.inject(target, duration)
	}
}

// scheduleWhileUnstable runs action after delay unless the run has stabilized by then.
func (s *simulation) scheduleWhileUnstable(delay time.Duration, action func()) {
	s.After(delay, func() {
		if !s.isStable {
			action()
		}
	})
}

// stabilize ends every fault except offline members, malicious members and some missing links.
// One instance of each member remains.
func (s *simulation) stabilize() {
	s.traceEvent("all transient faults end")
	s.isStable, s.dropRules = true, nil
	s.network.Heal()
	s.network.Conditions = sim.Conditions{MinDelay: s.timing.minDelay, MaxDelay: s.timing.maxDelay}
	for _, second := range s.nodes[s.memberCount:] {
		if first := s.getNode(second.member); !first.isOffline && !second.isOffline {
			drawElement(s.Scheduler, first, second).takeOffline()
		}
	}
	for _, n := range s.nodes {
		n.plannedCrash = nil
		n.stepClock(s.DrawDuration(-time.Second, time.Second) - n.clock.Skew())
		n.setPaused(false)
		n.setStandby(false)
		n.startProcess()
	}
	if s.DrawBool(0.2) {
		s.removeLinks()
	}
	s.refreshAllConnections()
}

func planCrash(target *node, downtime time.Duration) {
	target.plannedCrash = &plannedCrash{drawElement(target.Scheduler, crashPoints...), target.Rand.IntN(4), downtime}
}

func crashAll(target *node, downtime time.Duration) {
	for _, n := range target.nodes {
		n.restartAfter(n.DrawDuration(0, downtime))
	}
}

func pauseProcess(target *node, duration time.Duration) {
	target.setPaused(true)
	target.After(duration, func() { target.setPaused(false) })
}

func enterStandby(target *node, duration time.Duration) {
	target.setStandby(true)
	target.After(duration, func() { target.setStandby(false) })
}

func restoreOldDisk(target *node, age time.Duration) {
	snapshot := target.disk.Snapshot()
	target.scheduleWhileUnstable(age/4, func() { target.rollBackDisk(snapshot, target.DrawDuration(0, time.Second)) })
}

// rollBackDisk replaces the disk in a way that the node cannot tell from a restart.
func (n *node) rollBackDisk(snapshot []store.Record, downtime time.Duration) {
	n.ledger.followsRunbook[n.member] = false
	n.replaceDisk(snapshot, downtime)
}

func (n *node) eraseDisk(downtime time.Duration) {
	n.replaceDisk(nil, downtime)
	n.tenureState = tenureState{isUndated: true}
}

// eraseDiskAndMissRecord lets the new directory's lookup of its address record find none.
func eraseDiskAndMissRecord(target *node, downtime time.Duration) {
	target.ledger.followsRunbook[target.member] = false
	target.eraseDisk(downtime)
	target.isFirst = true
}

func (n *node) replaceDisk(snapshot []store.Record, downtime time.Duration) {
	n.restartAfter(downtime)
	n.disk.Restore(snapshot)
	clear(n.reports)
	n.witnessDisks = nil
	for _, witness := range n.selectNodes((*node).isCorrect) {
		n.witnessDisks = append(n.witnessDisks, witness.disk.Snapshot())
	}
}

// startSecondInstance runs the target's identity on an empty or copied disk. Both instances vote.
func startSecondInstance(target *node, detectionDelay time.Duration) {
	if len(target.instances[target.member]) > 1 {
		return
	}
	target.ledger.followsRunbook[target.member] = false
	second := target.addNode(target.member)
	if target.DrawBool(0.5) {
		second.disk.Restore(target.disk.Snapshot())
	}
	second.startProcess()
	target.scheduleWhileUnstable(detectionDelay, func() { drawElement(target.Scheduler, target, second).setStandby(true) })
}
