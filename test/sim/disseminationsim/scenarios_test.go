package disseminationsim

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

func useRegions(s *simulation) { s.network.Conditions.ExtraDelay = sim.GetRegionDelay }

// separateAll leaves no member a near peer.
func separateAll(s *simulation) {
	s.network.Conditions.ExtraDelay = func(from, to int) time.Duration { return max(sim.GetRegionDelay(from, to), 40*time.Millisecond) }
}

func losePackets(s *simulation) { s.network.Conditions.LossRate = 0.01 }

// limitLinks gives one of every interval members these rates. groupSize members share a link that is as many times as fast.
func limitLinks(interval, groupSize, uplinkMegabits, downlinkMegabits int) scenario {
	return func(s *simulation) {
		for group := range slices.Chunk(s.drawMembers(s.memberCount/interval), groupSize) {
			uplink, downlink := sim.NewLink(s.Scheduler, len(group)*uplinkMegabits), sim.NewLink(s.Scheduler, len(group)*downlinkMegabits)
			for _, m := range group {
				m.isThin = true
				m.endpoint.Uplink, m.endpoint.Downlink = uplink, downlink
			}
		}
	}
}

func closePorts(s *simulation) {
	isReachable := func(m *member) bool { return m.position%10 == 0 }
	s.canConnect = func(a, b *member) bool { return isReachable(a) || isReachable(b) }
}

func (s *simulation) drawFaulty() []*member { return s.drawMembers((s.memberCount - 1) / 3) }

// stopThird leaves the connections open.
func stopThird(delay time.Duration) scenario {
	return func(s *simulation) {
		s.After(startTime+delay, func() {
			for _, m := range s.drawFaulty() {
				m.isStopped = true
			}
		})
	}
}

// delayOneDealer makes member 1 deal when the others are idle.
func delayOneDealer(s *simulation) { s.members[0].dealingDelay = 3 * time.Second }

// restartAll starts each member with its own dealing and a random half of the others, and without connections.
func restartAll(s *simulation) {
	s.meshStart = startTime
	for _, m := range s.members {
		for dealer := 1; dealer <= s.memberCount; dealer++ {
			if dealer == m.position || s.DrawBool(0.5) {
				m.addDealing(dealer)
			}
		}
	}
}

// attackWith makes a third of the members malicious. Each claims to hold every dealing, and passes its frames to intercept.
func attackWith(intercept func(m *member, recipient int, outgoing frame)) scenario {
	return func(s *simulation) {
		all := append(bytes.Repeat([]byte{0xff}, s.memberCount/8), 1<<(s.memberCount%8)-1)
		for _, m := range s.drawFaulty() {
			m.intercept = func(recipient int, outgoing frame) {
				if outgoing.status != nil && s.Elapsed() >= startTime {
					outgoing.status.HeldDealers = bytes.TrimRight(all, "\x00")
				}
				intercept(m, recipient, outgoing)
			}
		}
	}
}

// silentSources accept each request, and never answer it.
var silentSources = attackWith(func(m *member, recipient int, outgoing frame) {
	if outgoing.status != nil {
		m.write(recipient, outgoing)
	}
})

var refusingSources = attackWith(func(m *member, recipient int, outgoing frame) {
	outgoing.dealers = nil
	m.write(recipient, outgoing)
})

// slowSources answer just before or after the timeout. They serve only others' dealings, which are what honest members wait for.
var slowSources = attackWith(func(m *member, recipient int, outgoing frame) {
	if outgoing.status != nil {
		m.write(recipient, outgoing)
		return
	}
	outgoing.dealers = slices.DeleteFunc(outgoing.dealers, func(dealer int) bool { return dealer == m.position })
	m.After(m.DrawDuration(500*time.Millisecond, 1500*time.Millisecond), func() { m.write(recipient, outgoing) })
})

// betrayingSources deliver once to each peer, to become its favourite, and then never again.
func betrayingSources(s *simulation) {
	hasDelivered := map[[2]int]bool{}
	attackWith(func(m *member, recipient int, outgoing frame) {
		pair := [2]int{m.position, recipient}
		if outgoing.status != nil || !hasDelivered[pair] {
			hasDelivered[pair] = hasDelivered[pair] || len(outgoing.dealers) > 0
			m.write(recipient, outgoing)
		}
	})(s)
}

// tricklingSources answer no request and report long delays. They send each member one missing dealing in each interval, so
// that it is never idle for a whole timeout.
func tricklingSources(s *simulation) {
	const interval = 450 * time.Millisecond
	var sender *member
	attackWith(func(m *member, recipient int, outgoing frame) {
		sender = m
		if outgoing.status != nil {
			outgoing.status.SentAt = 0
			m.write(recipient, outgoing)
		}
	})(s)
	for at := startTime; at < startTime+timeLimit; at += interval {
		s.After(at, func() {
			for _, m := range s.listLive() {
				if index := slices.IndexFunc(s.members, func(dealer *member) bool { return dealer.isLive() && !m.held[dealer.position] }); index >= 0 {
					sender.write(m.position, frame{dealers: []int{index + 1}})
				}
			}
		})
	}
}

// reportFalseDelays makes every link look idle, or every link congested.
func reportFalseDelays(delay time.Duration) scenario {
	return attackWith(func(m *member, recipient int, outgoing frame) {
		if status := outgoing.status; status != nil {
			status.QueueDelay = proto.Uint32(uint32(delay.Microseconds()))
			status.SentAt = uint64((2 * m.Elapsed()).Microseconds())
			if delay > 0 {
				status.SentAt = 0
			}
		}
		m.write(recipient, outgoing)
	})
}

// greedyPeers ask every member for the same dealings again and again, and claim to hold none.
func greedyPeers(isAcknowledging bool) scenario {
	const requestInterval, requestCount = 250 * time.Millisecond, 16
	return func(s *simulation) {
		request := &wire.DealingStatus{RequestId: 1, IsAcknowledgement: isAcknowledging}
		for dealer := range min(s.memberCount, 32) {
			request.RequestedDealers = append(request.RequestedDealers, uint32(dealer+1))
		}
		for _, m := range s.drawFaulty() {
			m.intercept = func(int, frame) {}
			for index := range requestCount {
				s.After(startTime+time.Duration(index)*requestInterval+s.DrawDuration(0, requestInterval), func() {
					for recipient := range m.streams {
						m.write(recipient, frame{status: request})
					}
				})
			}
		}
	}
}
