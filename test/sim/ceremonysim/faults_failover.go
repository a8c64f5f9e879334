package ceremonysim

import (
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
		{"standing_by", func(old *node) { old.setStandby(true) }, func(old, spare *node) {
			spare.takeOffline()
			old.setStandby(false)
		}},
		{"restarted_in_standby", func(old *node) { old.setStandby(true) }, func(old, _ *node) {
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
	spare.lacksRight = true
	order.fail(n)
	n.After(gap, func() {
		spare.startProcess()
		n.releaseRight(spare)
	})
	return func() {
		n.traceEvent("the old machine of member %d returns", n.member)
		order.restore(n, spare)
		n.After(n.DrawDuration(0, maxStandbyDelay), func() {
			if !spare.isOffline {
				n.setStandby(true)
				n.releaseRight(spare)
			}
		})
	}
}

// rightState stands for package standby's voting right, which gossipsim tests.
type rightState struct {
	lacksRight bool
	// rightHeldAt is a true time, or zero on the member's first disk.
	rightHeldAt time.Time
}

func (n *node) getVotingRight() standby.VotingRight {
	switch {
	case n.lacksRight:
		return standby.VotingRight{State: standby.RightMissing}
	case n.rightHeldAt.IsZero():
		return standby.VotingRight{State: standby.RightHeld}
	}
	return standby.VotingRight{State: standby.RightHeld, Since: n.rightHeldAt.Add(n.clock.Skew())}
}

// releaseRight passes the voting right to successor if the node is in standby.
func (n *node) releaseRight(successor *node) {
	if n.process == nil || !n.process.isStandby || successor.process == nil {
		return
	}
	n.lacksRight = true
	successor.rightState = rightState{rightHeldAt: n.Now()}
	successor.process.runAction(successor.process.runtime.NotifyVotingRight)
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
