package main

import (
	"slices"
	"time"
)

// syncer follows package transcriptsync: a pass reads a peer's inventory, and fetches what no other pass has claimed.
type syncer struct {
	*ceremony
	// passes holds the running pass by peer, and active the same ones in the order of their start.
	passes, active []*pass
	queued         []int
	claims         messageSet
	lastRequestID  uint8
	// snapshot is a copy of the transcript that frames share, or nil.
	snapshot *messageSet

	startCredit                               int
	creditResetAt, lastPeriodAt, backoffStart time.Duration
	orderIndex                                int
}

type pass struct {
	peer int
	// missing is nil until the inventory arrives.
	missing *messageSet
	// request is nil while other passes have claimed all of missing. It is scanned again when blocker is free.
	request *request
	blocker messageID
}

type request struct {
	id uint8
	// messages is nil in a request for the inventory.
	messages               []messageID
	claimDeadline, retryAt time.Duration
	retryCount             int
}

func (s *syncer) getSnapshot() *messageSet {
	if s.snapshot == nil {
		transcript := s.transcript
		s.snapshot = &transcript
	}
	return s.snapshot
}

func (s *syncer) handleConnection(peer int, isConnected bool) {
	if running := s.passes[peer]; running != nil {
		s.endPass(running)
	}
	if isConnected && !slices.Contains(s.queued, peer) {
		s.queued = append(s.queued, peer)
	}
}

func (s *syncer) handleTimer() {
	s.active = slices.DeleteFunc(s.active, func(p *pass) bool { return s.passes[p.peer] != p })
	for _, p := range s.active {
		if p.request != nil {
			s.checkRequest(p)
		} else if !s.claims[p.blocker.step].contains(p.blocker.author) {
			s.continuePass(p)
		}
	}
	interval := min(max((s.lastPeriodAt-s.backoffStart)/backoffDivisor, minPeriodicInterval), maxPeriodicInterval) + s.getLatency()/2
	if s.keyAt == 0 && s.now >= s.lastPeriodAt+interval {
		s.lastPeriodAt = s.now
		for attempt, startedCount := 0, 0; attempt < len(s.order) && startedCount < periodicPeerCount; attempt++ {
			s.orderIndex = (s.orderIndex + 1) % len(s.order)
			if s.tryStartPass(s.order[s.orderIndex]) {
				startedCount++
			}
		}
	}
	if s.now >= s.creditResetAt {
		s.startCredit = queuedPassBurst
		s.creditResetAt = s.now + queuedPassInterval
	}
	s.startQueuedPasses()
}

func (s *syncer) startQueuedPasses() {
	for ; s.startCredit > 0 && len(s.queued) > 0; s.queued = s.queued[1:] {
		if s.tryStartPass(s.queued[0]) {
			s.startCredit--
		}
	}
}

func (s *syncer) tryStartPass(peer int) bool {
	if !s.isConnected(peer) || s.passes[peer] != nil {
		return false
	}
	s.passes[peer] = &pass{peer: peer}
	s.active = append(s.active, s.passes[peer])
	s.startRequest(s.passes[peer], nil)
	return true
}

func (s *syncer) continuePass(p *pass) {
	p.missing.subtract(&s.transcript)
	if messages := p.missing.takeMessages(fetchLength, &s.claims); messages != nil {
		s.startRequest(p, messages)
		return
	}
	for step := range p.missing {
		for author := range p.missing[step].listMembers() {
			p.blocker = messageID{step, author}
			return
		}
	}
	s.endPass(p)
	s.addCatchUpSource(p.peer)
	s.startCredit += 2
}

func (s *syncer) endPass(p *pass) {
	s.finishRequest(p)
	s.passes[p.peer] = nil
}

func (s *syncer) computeTimeout() time.Duration { return requestTimeout + 4*s.getLatency() }

func (s *syncer) startRequest(p *pass, messages []messageID) {
	s.lastRequestID++
	p.request = &request{id: s.lastRequestID, messages: messages, claimDeadline: never, retryAt: s.now + s.computeTimeout()}
	if messages != nil {
		p.request.retryAt += s.computeTimeout()
		p.request.claimDeadline = s.now + claimTimeout + 2*s.getLatency()
	}
	for _, id := range messages {
		s.claims[id.step].add(id.author)
	}
	s.sendRequest(p)
}

func (s *syncer) sendRequest(p *pass) {
	if messages := p.request.messages; messages != nil {
		s.send(p.peer, frame{kind: kindFetchRequest, serial: p.request.id}, &body{size: len(messages) * hashSize, messages: messages})
	} else {
		s.send(p.peer, frame{kind: kindInventoryRequest, serial: p.request.id}, &body{size: digestsSize, transcript: s.getSnapshot()})
	}
}

func (s *syncer) checkRequest(p *pass) {
	request := p.request
	if s.now >= request.claimDeadline {
		s.freeClaims(request)
	}
	switch {
	case s.now < request.retryAt:
	case request.messages != nil && !slices.ContainsFunc(request.messages, func(id messageID) bool { return !s.holdsMessage(id) }):
		s.finishRequest(p)
		s.continuePass(p)
	case request.retryCount == maxRetryCount:
		s.endPass(p)
	default:
		request.retryCount++
		request.retryAt = s.now + s.computeTimeout()<<request.retryCount
		s.sendRequest(p)
	}
}

func (s *syncer) finishRequest(p *pass) {
	if p.request != nil && p.request.claimDeadline != never {
		s.freeClaims(p.request)
	}
	p.request = nil
}

func (s *syncer) freeClaims(request *request) {
	for _, id := range request.messages {
		s.claims[id.step].remove(id.author)
	}
	request.claimDeadline = never
}

func (s *syncer) handleFrame(sender int, header frame, content *body) time.Duration {
	switch header.kind {
	case kindInventoryRequest:
		hashCount := 0
		for step := range s.transcript {
			if s.transcript[step] != content.transcript[step] {
				hashCount += s.messageCounts[step]
			}
		}
		s.useCPU(time.Duration(hashCount) * hashCost)
		s.send(sender, frame{kind: kindInventory, serial: header.serial}, &body{size: hashCount * hashSize, transcript: s.getSnapshot()})
		return time.Duration(hashCount) * hashCost
	case kindFetchRequest:
		reply := &body{}
		for _, id := range content.messages {
			if reply.size+s.getMessageSize(id.step) > maxFetchReplySize {
				break
			}
			reply.size += s.getMessageSize(id.step)
			reply.messages = append(reply.messages, id)
		}
		s.send(sender, frame{kind: kindFetchReply, serial: header.serial}, reply)
		return time.Duration(len(reply.messages)) * messageCost
	case kindInventory:
		cost := time.Duration(content.size/hashSize) * hashCost
		s.useCPU(cost)
		s.handleReply(sender, header, content)
		return cost
	default:
		for _, id := range content.messages {
			s.admitMessage(sender, id)
		}
		s.handleReply(sender, header, content)
		return time.Duration(len(content.messages)) * decodingCost
	}
}

func (s *syncer) handleReply(sender int, header frame, content *body) {
	p := s.passes[sender]
	if p == nil || p.request == nil || p.request.id != header.serial || (p.missing == nil) != (header.kind == kindInventory) {
		return
	}
	if header.kind == kindInventory {
		missing := *content.transcript
		p.missing = &missing
	}
	// The reply may have been truncated.
	for _, id := range p.request.messages {
		p.missing[id.step].add(id.author)
	}
	s.finishRequest(p)
	s.continuePass(p)
	s.startQueuedPasses()
}
