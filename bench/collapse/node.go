package main

import "time"

type machine struct {
	coreShare float64
	startAt   time.Duration
}

// node is one process: a core with a FIFO run queue as in Go's scheduler, a link to each peer, and the peers' budgets.
type node struct {
	*network
	machine
	counters
	index  int
	dialer *dialer
	// ceremony is nil on a node of the previous committee.
	ceremony *ceremony

	runQueue []task
	// cpuCredit is what remains of this tick. It is negative while a task extends into later ticks.
	cpuCredit time.Duration
	// lag is how long the last task waited in runQueue.
	lag time.Duration

	links []link
	// generations counts the changes of each link, so it is odd for a connected one.
	generations []uint16
	// balances holds the peers' budgets. The node reads nothing from a peer with a negative one.
	balances []time.Duration
	reserve  time.Duration
}

type task struct {
	queuedAt time.Duration
	run      func()
}

// frameKind selects the meaning of a frame's fields.
type frameKind uint8

const (
	kindMessage          frameKind = iota // the message of member in step serial
	kindForwardedQuery                    // member requests a reading with the nonce serial
	kindReading                           // the answer for the requester member
	kindForwardedReading                  // the answer of member
	// The following kinds have a body.
	kindQuery
	kindRelayRequest
	kindInventoryRequest
	kindInventory
	kindFetchRequest
	kindFetchReply
)

// frame is small, because about a billion of them wait in the links.
type frame struct {
	kind   frameKind
	serial uint8
	member uint16
}

type body struct {
	size       int
	members    memberSet
	proxyLimit int
	transcript *messageSet
	messages   []messageID
}

// packet is a frame in transit, or a step of a handshake.
type packet struct {
	frame
	sender     uint16
	generation uint16
	body       *body
	handshake  *handshake
}

// link is the receiving end of a connection.
type link struct {
	frames      []frame
	bodies      []*body
	isReading   bool
	unreadBytes int
	// windowClosedAt is 0 while TCP's window is open. freedBytes were read since then.
	windowClosedAt time.Duration
	freedBytes     int
}

func newNode(network *network, index, nodeCount int, host machine) *node {
	n := &node{network: network, machine: host, index: index, links: make([]link, nodeCount)}
	n.generations = make([]uint16, nodeCount)
	n.balances = make([]time.Duration, nodeCount)
	n.reserve = n.scaleBudget(sharedBurst)
	for peer := range n.balances {
		n.balances[peer] = n.scaleBudget(peerBurst)
	}
	n.dialer = newDialer(n)
	if index < n.memberCount {
		n.ceremony = newCeremony(n)
	}
	return n
}

func (n *node) scaleBudget(amount time.Duration) time.Duration {
	return time.Duration(float64(amount) * n.budgetFactor)
}

func (n *node) runTick() {
	n.cpuCredit = min(0, n.cpuCredit) + time.Duration(float64(tick)*n.coreShare)
	if (n.now/tick+time.Duration(n.index))%(timerInterval/tick) == 0 {
		n.refillBudgets()
		n.checkLinks()
		n.dialer.isScanDue = true
		if n.ceremony != nil {
			n.ceremony.handleTimer()
		}
	}
	n.dialer.startDials()
	for n.cpuCredit > 0 && len(n.runQueue) > 0 {
		next := n.runQueue[0]
		n.runQueue = n.runQueue[1:]
		n.lag = n.now - next.queuedAt
		next.run()
	}
}

func (n *node) queueTask(run func()) { n.runQueue = append(n.runQueue, task{n.now, run}) }

func (n *node) useCPU(duration time.Duration) {
	duration = time.Duration(float64(duration) * n.costFactor)
	n.cpuCredit -= duration
	n.cpuTime += duration
}

// getLatency returns what the release adds to its timeouts: the lag of a timer and of a commit, which waits for the CPU.
func (n *node) getLatency() time.Duration { return 2 * n.lag }

// charge takes cost from a peer's allowance, then from the reserve, and leaves the rest as a deficit.
func (n *node) charge(peer int, cost time.Duration) {
	n.useCPU(time.Duration(n.throttledCount) * chargeTimePerThrottled)
	borrowed := min(n.reserve, max(0, cost-n.balances[peer]))
	n.reserve -= borrowed
	n.balances[peer] += borrowed - cost
}

func (n *node) refillBudgets() {
	const refillFrequency = time.Second / timerInterval
	capacity, ownRefill := n.scaleBudget(peerBurst), n.scaleBudget(peerRate)/refillFrequency
	sharedRefill := n.scaleBudget(sharedRate) / refillFrequency
	share := sharedRefill / time.Duration(max(1, n.throttledCount))
	n.throttledCount = 0
	for peer, balance := range n.balances {
		n.balances[peer] = min(capacity, balance+ownRefill)
		if balance >= 0 {
			continue
		}
		refill := min(share, sharedRefill, max(0, -n.balances[peer]))
		sharedRefill -= refill
		n.balances[peer] += refill
		if n.balances[peer] < 0 {
			n.throttledCount++
		} else {
			n.wakeReader(peer)
		}
	}
	n.reserve = min(n.scaleBudget(sharedBurst), n.reserve+sharedRefill)
}

// checkLinks closes the connections whose window has stayed zero, as the sender's kernel does with TCP_USER_TIMEOUT.
func (n *node) checkLinks() {
	if n.now%time.Second >= timerInterval {
		return
	}
	for peer := range n.links {
		if closedAt := n.links[peer].windowClosedAt; closedAt > 0 && n.now-closedAt >= acknowledgementTimeout {
			n.nodes[peer].timeoutCount++
			n.nodes[peer].setConnection(n.index, false)
			n.setConnection(peer, false)
		}
	}
}

func (n *node) isConnected(peer int) bool { return n.generations[peer]%2 == 1 }

// setConnection must change both ends at once, so that their generations stay equal.
func (n *node) setConnection(peer int, isConnected bool) {
	n.unreadBytes -= n.links[peer].unreadBytes
	n.links[peer] = link{isReading: n.links[peer].isReading}
	n.generations[peer]++
	if isConnected {
		n.linkCount++
		n.charge(peer, connectionCost)
	} else {
		n.linkCount--
		n.dialer.handleDisconnection(peer)
	}
	if n.ceremony != nil && peer < n.memberCount {
		n.ceremony.handleConnection(peer, isConnected)
	}
}

func (n *node) getMessageSize(step int) int {
	if step == stepDealing {
		return dealingSizePerMember * n.memberCount
	}
	return voteSize
}

func (n *node) getFrameSize(header frame, content *body) int {
	switch header.kind {
	case kindMessage:
		return frameOverhead + n.getMessageSize(int(header.serial))
	case kindForwardedQuery:
		return frameOverhead + querySize
	case kindReading, kindForwardedReading:
		return frameOverhead + readingSize
	default:
		return frameOverhead + content.size
	}
}

// send charges the recipient's budget too, so a node's own frames can keep it from reading.
func (n *node) send(peer int, header frame, content *body) {
	if !n.isConnected(peer) {
		return
	}
	size := n.getFrameSize(header, content)
	n.sentFrameCount++
	n.useCPU(sentFrameTime + time.Duration(size)*sentByteTime)
	n.charge(peer, frameCost+time.Duration(size)*byteCost)
	n.transmit(n, peer, 1, packet{frame: header, sender: uint16(n.index), generation: n.generations[peer], body: content})
}

func (n *node) receivePacket(arrived packet) {
	if arrived.handshake != nil {
		n.dialer.receiveHandshake(arrived.handshake)
		return
	}
	link := &n.links[arrived.sender]
	if arrived.generation != n.generations[arrived.sender] {
		return
	}
	link.frames = append(link.frames, arrived.frame)
	if arrived.body != nil {
		link.bodies = append(link.bodies, arrived.body)
	}
	n.addUnreadBytes(link, n.getFrameSize(arrived.frame, arrived.body))
	n.wakeReader(int(arrived.sender))
}

func (n *node) addUnreadBytes(link *link, size int) {
	n.unreadBytes += size
	link.unreadBytes += size
	link.freedBytes += max(0, -size)
	switch {
	case link.unreadBytes < n.receiveWindow:
		link.windowClosedAt = 0
	case link.windowClosedAt == 0 || link.freedBytes >= segmentSize:
		link.windowClosedAt = n.now
		link.freedBytes = 0
	}
}

func (n *node) canRead(peer int) bool { return len(n.links[peer].frames) > 0 && n.balances[peer] >= 0 }

func (n *node) wakeReader(peer int) {
	if link := &n.links[peer]; !link.isReading && n.canRead(peer) {
		link.isReading = true
		n.queueTask(func() { n.readFrames(peer) })
	}
}

// readFrames handles a peer's frames in order, until they, its budget or the time slice end.
func (n *node) readFrames(peer int) {
	link := &n.links[peer]
	// Frames that arrive together share a TLS record.
	wakeCost := recordCost
	for end := n.cpuTime + timeSlice; n.cpuTime < end && n.canRead(peer); wakeCost = 0 {
		header := link.frames[0]
		link.frames = link.frames[1:]
		var content *body
		if header.kind >= kindQuery {
			content, link.bodies[0] = link.bodies[0], nil
			link.bodies = link.bodies[1:]
		}
		size := n.getFrameSize(header, content)
		n.addUnreadBytes(link, -size)
		n.readFrameCount++
		n.readBytes += size
		n.useCPU(receivedFrameTime + time.Duration(size)*receivedByteTime + actionTime + time.Duration(n.memberCount)*actionTimePerMember)
		n.charge(peer, wakeCost+frameCost+time.Duration(size)*byteCost+time.Duration(size)*recordCost/recordSize)
		n.charge(peer, eventCost+n.ceremony.handleFrame(peer, header, content))
	}
	link.isReading = false
	n.wakeReader(peer)
}
