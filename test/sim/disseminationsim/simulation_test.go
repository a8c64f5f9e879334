package disseminationsim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	fastMegabits = 1000
	// packedPercent is the size of a part, relative to its header.
	packedPercent = 71
	// startTime leaves the mesh the time to form.
	startTime = 10 * time.Second
	timeLimit = time.Minute
)

type simulation struct {
	*sim.Scheduler
	network     *sim.Network
	memberCount int
	// bodySizes is indexed by form.
	bodySizes [3]int
	// members holds position i at index i-1.
	members []*member
	// canConnect and meshStart describe the mesh, which forms within meshDuration.
	canConnect              func(a, b *member) bool
	meshStart, meshDuration time.Duration
}

// scenario changes a run in which all members are honest, connected, near each other and on fast links.
type scenario func(*simulation)

func newSimulation(seed uint64, memberCount int, scenarios ...scenario) *simulation {
	return newSimulationWithSeats(seed, memberCount, memberCount, scenarios...)
}

// newSimulationWithSeats takes seatCount only for the size of a dealing.
func newSimulationWithSeats(seed uint64, memberCount, seatCount int, scenarios ...scenario) *simulation {
	threshold := seatCount - 2*((seatCount-1)/3)
	wholeSize, headerSize := layout.DealingSize(threshold, seatCount), layout.DealingSize(threshold, 0)
	s := &simulation{
		Scheduler: sim.NewScheduler(seed), memberCount: memberCount, bodySizes: [3]int{wholeSize, headerSize * packedPercent / 100, wholeSize - headerSize},
		canConnect: func(_, _ *member) bool { return true }, meshDuration: time.Duration(memberCount) * 4 * time.Millisecond,
	}
	s.network = sim.NewNetwork(s.Scheduler, sim.Conditions{MinDelay: time.Millisecond, MaxDelay: 3 * time.Millisecond})
	for position := 1; position <= memberCount; position++ {
		s.members = append(s.members, s.newMember(position))
	}
	for _, apply := range scenarios {
		apply(s)
	}
	for index, m := range s.members {
		for _, other := range s.members[:index] {
			if s.canConnect(m, other) {
				s.After(s.meshStart+s.DrawDuration(0, s.meshDuration), func() { s.connect(m, other) })
			}
		}
		s.After(startTime+m.dealingDelay+s.DrawDuration(0, 10*time.Millisecond), func() { m.queueEvent(m.deal) })
	}
	return s
}

func (m *member) deal() {
	if !m.held[m.position] {
		m.addDealing(m.position)
		m.exchange.Publish()
	}
}

func (s *simulation) drawMembers(count int) []*member {
	drawn := slices.Clone(s.members)
	s.Rand.Shuffle(len(drawn), func(a, b int) { drawn[a], drawn[b] = drawn[b], drawn[a] })
	return drawn[:count]
}

func (s *simulation) listLive() []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return !m.isLive() })
}

// listAvailable returns the dealers whose dealings a live member holds.
func (s *simulation) listAvailable() (dealers []int) {
	live := s.listLive()
	for dealer := 1; dealer <= s.memberCount; dealer++ {
		if slices.ContainsFunc(live, func(m *member) bool { return m.held[dealer] }) {
			dealers = append(dealers, dealer)
		}
	}
	return dealers
}

// countHolders returns how many live members have dealt, and hold each available dealing in a form that isHeld accepts.
func (s *simulation) countHolders(isHeld func(m *member, dealer int) bool) (count int) {
	available := s.listAvailable()
	for _, m := range s.listLive() {
		if m.held[m.position] && !slices.ContainsFunc(available, func(dealer int) bool { return !isHeld(m, dealer) }) {
			count++
		}
	}
	return count
}

// scheduleCertificate stands for the votes. They start when a quorum can use every dealing.
func (s *simulation) scheduleCertificate() (isScheduled bool) {
	const votingTime = 800 * time.Millisecond
	canUse := func(m *member, dealer int) bool { return m.held[dealer] || m.hasPart[dealer] }
	if s.countHolders(canUse) < s.memberCount-(s.memberCount-1)/3 || slices.ContainsFunc(s.listLive(), func(m *member) bool { return !m.held[m.position] }) {
		return false
	}
	s.After(votingTime, func() {
		for _, m := range s.members {
			m.queueEvent(m.exchange.StopOffers)
		}
	})
	return true
}

// samples is sorted when it is read.
type samples []float64

func (s samples) getQuantile(fraction float64) float64 {
	if len(s) == 0 {
		return 0
	}
	slices.Sort(s)
	return s[min(int(fraction*float64(len(s))), len(s)-1)]
}

// result holds one sample for each live member, except for the queues.
type result struct {
	isComplete bool
	// seconds is when a member held all dealings that any live one holds. fastSeconds omits the members on thin links.
	// usableSeconds is when it held at least its part of each.
	seconds, fastSeconds, usableSeconds       samples
	sentMegabytes, receivedRatio, frameCounts samples
	closedCount                               int
	// thinMegabytes is what the members on thin links had received when they held their parts.
	thinMegabytes samples
	// The queues of the thin links are sampled in milliseconds, until the last member has finished.
	uplinkQueues, downlinkQueues samples
	// trace is that of the last member to hold its parts.
	trace string
}

func (s *simulation) run() (r result) {
	const step, stepsPerCheck = 20 * time.Millisecond, 10
	s.RunFor(startTime - time.Nanosecond)
	for _, m := range s.members {
		m.frameCount = 0
	}
	isCertified := false
	for !r.isComplete && s.Elapsed() < startTime+timeLimit {
		for range stepsPerCheck {
			s.RunFor(step)
			for _, m := range s.members {
				if m.isThin && m.isLive() {
					r.uplinkQueues = append(r.uplinkQueues, m.endpoint.Uplink.GetQueueDelay().Seconds()*1000)
					r.downlinkQueues = append(r.downlinkQueues, m.endpoint.Downlink.GetQueueDelay().Seconds()*1000)
				}
			}
		}
		isCertified = isCertified || s.scheduleCertificate()
		r.isComplete = s.countHolders(func(m *member, dealer int) bool { return m.held[dealer] }) == len(s.listLive())
		if *traceFlag {
			s.recordDownloads()
		}
	}
	if *traceFlag {
		r.trace = slices.MaxFunc(s.listLive(), func(a, b *member) int { return cmp.Compare(a.usableAt, b.usableAt) }).trace
	}
	// Duplicates that follow the last dealing count too.
	s.RunFor(15 * time.Second)
	for _, m := range s.listLive() {
		seconds := (m.completedAt - startTime).Seconds()
		r.usableSeconds = append(r.usableSeconds, (m.usableAt - startTime).Seconds())
		r.seconds = append(r.seconds, seconds)
		if m.isThin {
			r.thinMegabytes = append(r.thinMegabytes, float64(m.usableSize)/1e6)
		} else {
			r.fastSeconds = append(r.fastSeconds, seconds)
		}
		r.sentMegabytes = append(r.sentMegabytes, float64(m.sentSize)/1e6)
		r.receivedRatio = append(r.receivedRatio, float64(m.receivedSize)/float64(m.lackedSize))
		r.frameCounts = append(r.frameCounts, float64(m.frameCount))
		r.closedCount += m.closedCount
	}
	return r
}

func (s *simulation) recordDownloads() {
	for _, m := range s.members {
		m.trace += fmt.Sprintf("\n%v: %s", (s.Elapsed() - startTime).Round(time.Millisecond), m.exchange.DescribeDownload())
	}
}

func (r result) String() string {
	format := func(values samples, precision int) string {
		return fmt.Sprintf("%.*f/%.*f", precision, values.getQuantile(0.5), precision, values.getQuantile(1))
	}
	return fmt.Sprintf("complete %v; median/worst: %s s (fast links %s, parts %s after %s MB on thin links); sent %s MB; received/lacked %s; frames %s; closed %d; queue p50/p99 up %.0f/%.0f down %.0f/%.0f ms%s",
		r.isComplete, format(r.seconds, 2), format(r.fastSeconds, 2), format(r.usableSeconds, 2), format(r.thinMegabytes, 1), format(r.sentMegabytes, 1), format(r.receivedRatio, 2), format(r.frameCounts, 0), r.closedCount,
		r.uplinkQueues.getQuantile(0.5), r.uplinkQueues.getQuantile(0.99), r.downlinkQueues.getQuantile(0.5), r.downlinkQueues.getQuantile(0.99), r.trace)
}
