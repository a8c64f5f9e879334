package report

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
)

const (
	// afterStopTime is how long rounds count as following the fault "stop".
	afterStopTime = 15 * time.Second
	// inFlightTime is how long before its own fault a node's rounds stop counting, because the fault decides their delay.
	inFlightTime = time.Second
	// maxStealPercent separates the hosts whose delays say more about their hypervisor than about the nodes.
	maxStealPercent = 20
)

// Latency holds the milliseconds from the release of the rounds in one window to the nodes' events. Members are those
// of the committee that signs. A round without an event on a node that was serving has an infinite delay.
type Latency struct {
	Window     string    `json:"window"`
	RoundCount int       `json:"round_count"`
	Members    Quantiles `json:"members_ms"`
	NonMembers Quantiles `json:"non_members_ms"`
	All        Quantiles `json:"all_ms"`
	// LowSteal is All without the HighStealHostCount hosts whose members' cores lost over maxStealPercent of the window.
	LowSteal           Quantiles `json:"low_steal_ms"`
	HighStealHostCount int       `json:"high_steal_host_count"`
}

func (c *ceremony) summarizeLatency() []Latency {
	r, idleTime := c.run, c.run.header.Plan.IdleTime
	lastKeyAt := c.StartAt
	for _, member := range c.live {
		lastKeyAt = max(lastKeyAt, min(c.findKeyTime(member), c.AdoptAt))
	}
	windows := []Latency{
		r.measureLatency("Lead time", c.AnnounceAt, c.StartAt),
		r.measureLatency("Ceremony", c.StartAt, lastKeyAt),
	}
	if faultAt := r.header.Plan.GetFaultTime(c.Epoch); c.Fault.IsPause() {
		windows = append(windows, r.measureLatency("The 15 s after the stop", faultAt, min(c.AdoptAt, faultAt+afterStopTime)))
	}
	windows = append(windows,
		r.measureLatency("After the adoption", c.AdoptAt, c.AdoptAt+idleTime/2),
		r.measureLatency("Idle", c.AdoptAt+idleTime/2, c.AdoptAt+idleTime),
	)
	return slices.DeleteFunc(windows, func(window Latency) bool { return window.RoundCount == 0 })
}

// measureLatency covers the rounds that were released in [from, to).
func (r *run) measureLatency(window string, from, to time.Duration) Latency {
	hasHighSteal := r.findHighStealHosts(from, to)
	latency := Latency{Window: window, HighStealHostCount: len(hasHighSteal)}
	var members, nonMembers, lowSteal []Number
	for _, epoch := range r.epochs {
		for round := epoch.CountReleasedRounds(from-1) + 1; round <= epoch.CountReleasedRounds(to-1); round++ {
			latency.RoundCount++
			releasedAt := epoch.GetReleaseTime(round)
			for _, n := range r.nodes {
				eventAt := n.getEpoch(epoch).roundAt[round-1]
				if !n.isServing(releasedAt, releasedAt+inFlightTime) {
					continue
				}
				delay := 1000 * getSecondsBetween(releasedAt, eventAt)
				if !hasHighSteal[n.host] {
					lowSteal = append(lowSteal, delay)
				}
				if n.IsMember(epoch.Number) {
					members = append(members, delay)
				} else {
					nonMembers = append(nonMembers, delay)
				}
			}
		}
	}
	latency.Members = computeQuantiles(members)
	latency.NonMembers = computeQuantiles(nonMembers)
	latency.All = computeQuantiles(slices.Concat(members, nonMembers))
	latency.LowSteal = computeQuantiles(lowSteal)
	return latency
}

func (r *run) findHighStealHosts(from, to time.Duration) map[*host]bool {
	excessSeconds := map[*host]Number{}
	for _, n := range r.listNodes(func(n *node) bool { return n.Role != plan.RoleNone }) {
		excessSeconds[n.host] += n.measureCoreUse(from, to).Steal - getSecondsBetween(from, to)*maxStealPercent/100
	}
	hosts := map[*host]bool{}
	for h, excess := range excessSeconds {
		if excess > 0 {
			hosts[h] = true
		}
	}
	return hosts
}
