package disseminationsim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/dissemination"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim"
)

const (
	// frameOverhead covers the ceremony's ID and the framing, and messageOverhead a dealing's subject and signature.
	frameOverhead, messageOverhead = 45, 110
)

// frame is a status, or else a batch of dealings.
type frame struct {
	status  *wire.DealingStatus
	dealers []int
	fetchID uint64
	form    dissemination.Form
	size    int
}

// member runs one Exchange.
type member struct {
	*simulation
	position int
	endpoint sim.Endpoint
	isThin   bool
	exchange *dissemination.Exchange
	// held, hasPart and streams are indexed by position. A stream is nil without a connection.
	held, hasPart []bool
	streams       []*stream
	timer         *sim.Event
	wakeAt        timing.Deadline
	cpuState

	isStopped    bool
	dealingDelay time.Duration
	// intercept is nil for an honest member. Otherwise it takes the place of write.
	intercept func(recipient int, outgoing frame)

	// usableAt is when the last dealing arrived in any form, and completedAt when the last became whole.
	usableAt, completedAt                                       time.Duration
	sentSize, receivedSize, lackedSize, frameCount, closedCount int
	// usableSize is the receivedSize at usableAt.
	usableSize int
	trace      string
}

type stream struct {
	*sim.Stream
	sender, receiver *member
	inTransit        []frame
	arrivedSize      int
}

func (s *simulation) newMember(position int) *member {
	order := s.Rand.Perm(s.memberCount)
	for index := range order {
		order[index]++
	}
	m := &member{
		simulation: s, position: position,
		held: make([]bool, s.memberCount+1), streams: make([]*stream, s.memberCount+1), hasPart: make([]bool, s.memberCount+1),
		endpoint: sim.Endpoint{Address: position, Uplink: sim.NewLink(s.Scheduler, fastMegabits), Downlink: sim.NewLink(s.Scheduler, fastMegabits)},
	}
	m.exchange = dissemination.New(dissemination.Config{
		Self: position, PeerOrder: order, DealingSize: s.bodySizes[dissemination.FormWhole],
		PartSize: s.bodySizes[dissemination.FormPart], AcceptsParts: *partsFlag,
		GetRoundTrip: func(peer int) time.Duration { return s.network.GetMinRoundTrip(position, peer) },
		IsMissing:    func(chain.Hash) bool { return false }, IsBacklogged: func(int) bool { return false },
	})
	return m
}

func (m *member) isLive() bool { return !m.isStopped && m.intercept == nil }

// runEvent gives each member another monotonic clock.
func (m *member) runEvent(event func()) {
	if m.isStopped {
		return
	}
	now := m.Elapsed() + time.Duration(m.position)*time.Hour
	m.exchange.SetTime(now)
	event()
	output := m.exchange.Advance(true)
	for _, small := range output.Frames {
		m.send(small.Recipient, frame{status: small.Frame.GetDealingStatus()})
	}
	for _, transfer := range output.Transfers {
		for _, recipient := range transfer.Recipients {
			m.send(recipient, frame{dealers: slices.Clone(transfer.Dealers), fetchID: transfer.FetchID, form: transfer.Form})
		}
	}
	var wakeAt timing.Deadline
	m.exchange.AddDeadlines(&wakeAt)
	if wakeAt.IsDue(now) {
		panic("the exchange left a deadline in the past")
	}
	if wakeAt != m.wakeAt {
		m.wakeAt = wakeAt
		m.timer.Cancel()
		if wakeAt.IsArmed() {
			m.timer = m.After(wakeAt.GetTime()-now, func() { m.queueEvent(func() {}) })
		}
	}
}

func (m *member) send(recipient int, outgoing frame) {
	if m.intercept != nil {
		m.intercept(recipient, outgoing)
		return
	}
	m.write(recipient, outgoing)
}

func (m *member) write(recipient int, outgoing frame) {
	s := m.streams[recipient]
	if s == nil {
		return
	}
	outgoing.size = frameOverhead + proto.Size(outgoing.status) + len(outgoing.dealers)*(m.bodySizes[outgoing.form]+messageOverhead)
	m.sentSize += outgoing.size
	m.frameCount++
	m.unpaidCost += sentFrameCost + time.Duration(outgoing.size)*sentByteCost
	s.inTransit = append(s.inTransit, outgoing)
	s.Write(outgoing.size)
}

func (m *member) addDealing(dealer int) {
	m.held[dealer] = true
	m.completedAt = m.Elapsed()
	if !m.hasPart[dealer] {
		m.markUsable()
	}
	m.exchange.AddDealing(dealer)
}

func (m *member) markUsable() {
	m.usableAt, m.usableSize = m.Elapsed(), m.receivedSize
	m.startCheck()
}

func (m *member) receive(sender int, incoming frame) {
	m.receivedSize += incoming.size
	m.unpaidCost += receivedFrameCost + time.Duration(incoming.size)*receivedByteCost
	if incoming.status != nil {
		if err := m.exchange.HandleStatus(sender, incoming.status); err != nil {
			panic(err)
		}
		return
	}
	batch := dissemination.Batch{FetchID: incoming.fetchID, DealingCount: len(incoming.dealers)}
	for _, dealer := range incoming.dealers {
		switch {
		case m.held[dealer]:
		case incoming.form != dissemination.FormPart:
			m.addDealing(dealer)
			m.lackedSize += m.bodySizes[dissemination.FormWhole]
		case !m.hasPart[dealer]:
			m.hasPart[dealer] = true
			m.markUsable()
			m.exchange.AddPart(dealer)
			m.exchange.DeferRemainder(dealer)
		}
	}
	m.exchange.HandleBatch(sender, batch)
}

func (s *simulation) connect(a, b *member) {
	for _, end := range []*stream{{sender: a, receiver: b}, {sender: b, receiver: a}} {
		end.Stream = s.network.NewStream(&end.sender.endpoint, &end.receiver.endpoint, transport.ReceiveTimeout, end)
		end.sender.streams[end.receiver.position] = end
	}
	a.queueEvent(func() { a.exchange.SetConnection(b.position, true) })
	b.queueEvent(func() { b.exchange.SetConnection(a.position, true) })
}

// HandleArrival implements [sim.StreamHandler].
func (s *stream) HandleArrival(size int) {
	s.arrivedSize += size
	for len(s.inTransit) > 0 && s.inTransit[0].size <= s.arrivedSize {
		incoming := s.inTransit[0]
		s.inTransit = s.inTransit[1:]
		s.arrivedSize -= incoming.size
		s.receiver.queueEvent(func() { s.receiver.receive(s.sender.position, incoming) })
	}
}

// CountUnreadBytes implements [sim.StreamHandler].
func (*stream) CountUnreadBytes() int { return 0 }

// HandleTimeout replaces the connection.
func (s *stream) HandleTimeout() {
	s.sender.closedCount++
	s.receiver.streams[s.sender.position].Close()
	s.sender.connect(s.sender, s.receiver)
}
