package ceremonysim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
)

// maxStandbyDelay is how long an instance may take to learn of a newer one, from the limit of G7.
const maxStandbyDelay = time.Minute

// failoverOrder is one way in which the old machine fails before a spare starts, and in which it returns.
type failoverOrder struct {
	name    string
	fail    func(old *node)
	restore func(old, spare *node)
}

var (
	stoppedMachine = failoverOrder{"stopped", (*node).takeOffline, func(old, _ *node) { old.bringOnline() }}

	failoverOrders = []failoverOrder{
		stoppedMachine,
		{"cut_off", func(old *node) { old.setCutOff(true) }, func(old, _ *node) { old.setCutOff(false) }},
		{"paused", func(old *node) { old.setPaused(true) }, func(old, _ *node) { old.setPaused(false) }},
		{"standing_by", (*node).yieldToSpare, func(old, spare *node) {
			spare.takeOffline()
			old.setStandby(false)
		}},
		{"restarted_in_standby", (*node).yieldToSpare, func(old, _ *node) {
			old.crashProcess()
			old.startProcessWith(true)
		}},
	}
)

// failOver fails the node and starts its identity on an empty disk after gap. The result brings the old machine back.
// That one then signs until it learns of a running spare.
func (n *node) failOver(order failoverOrder, gap time.Duration) (restore func()) {
	n.traceEvent("member %d fails over from a %s machine", n.member, order.name)
	spare := n.addNode(n.member)
	spare.isUndated = true
	order.fail(n)
	n.After(gap, spare.startProcess)
	return func() {
		n.traceEvent("the old machine of member %d returns", n.member)
		order.restore(n, spare)
		n.After(n.DrawDuration(0, maxStandbyDelay), func() {
			if !spare.isOffline {
				n.yieldToSpare()
			}
		})
	}
}

// tenureState stands for what package standby stores, which gossipsim tests. The times are on the node's own clock.
type tenureState struct {
	// activeFrom is zero on the member's original disk, and activeUntil until the node yields to a spare.
	activeFrom, activeUntil time.Time
	// isUndated means that the next process creates the directory.
	isUndated bool
	// isFirst means that the lookup of the address record finds no earlier directory.
	isFirst bool
}

func (t *tenureState) getTenure(announcedAt time.Time) standby.Tenure {
	switch {
	case t.isUndated:
		return standby.TenureUnknown
	case t.activeFrom.Before(announcedAt) && (t.activeUntil.IsZero() || t.activeUntil.After(announcedAt)):
		return standby.TenureActive
	case t.isFirst:
		return standby.TenureFirst
	default:
		return standby.TenureLater
	}
}

// dateNewDirectory runs when a process starts. The member may sign twice if two of its directories date themselves before
// an announcement: the old machine has not noticed its spare, or the new directory's clock is behind.
func (n *node) dateNewDirectory() {
	if !n.isUndated {
		return
	}
	n.isUndated, n.activeFrom = false, n.clock.Now()
	for _, announced := range n.epochs {
		isActive := func(instance *node) bool {
			return instance.getTenure(announced.announcement.CeremonyStart) == standby.TenureActive
		}
		hasActiveTwin := slices.ContainsFunc(n.instances[n.member], func(other *node) bool { return other != n && isActive(other) })
		if isActive(n) && (hasActiveTwin || len(announced.ledger.dealings[n.member]) > 0) {
			n.ledger.followsRunbook[n.member] = false
		}
	}
}

func (n *node) yieldToSpare() {
	if n.activeUntil.IsZero() {
		n.activeUntil = n.clock.Now()
	}
	n.setStandby(true)
}

func (n *node) setCutOff(isCutOff bool) {
	changeLink := n.network.UnblockLink
	if isCutOff {
		changeLink = n.network.BlockLink
	}
	for address := range n.nodes {
		changeLink(n.address, address)
		changeLink(address, n.address)
	}
	n.refreshConnections()
}

func listFailoverFaults() []fault {
	var faults []fault
	for _, order := range failoverOrders {
		faults = append(faults, fault{"failover/" + order.name, func(target *node, duration time.Duration) {
			if len(target.instances[target.member]) == 1 {
				target.scheduleWhileUnstable(duration, target.failOver(order, target.DrawDuration(0, duration)))
			}
		}})
	}
	return faults
}
