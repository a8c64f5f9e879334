package gossipservice

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// applyNetworkOutput sends, closes, dials and probes. The caller holds the mutex.
func (s *Service) applyNetworkOutput(output *gossip.Output) {
	for _, envelope := range output.Messages {
		s.sendMessage(s.connections[envelope.Link], envelope.Message)
	}
	for _, id := range output.ClosedLinks {
		s.connections[id].CloseAfterFlush()
		delete(s.connections, id)
	}
	for _, dial := range output.Dials {
		s.startTask(func(ctx context.Context) { s.dialPeer(ctx, dial) })
	}
	for _, probe := range output.Probes {
		// A request that finds no slot gets no reply, because "nobody answered" would be false.
		if probe.Requester == 0 || trySend(s.probeSlots, struct{}{}) {
			s.startTask(func(ctx context.Context) {
				proof := s.runProbe(ctx, probe)
				s.handleEvent(func(now time.Time) gossip.Output { return s.machine.HandleProbeResult(now, probe, proof) })
			})
		}
	}
}

func (s *Service) sendMessage(conn *transport.Conn, message *gossip.Message) {
	payloads, err := gossip.EncodeMessage(message)
	if err != nil {
		s.config.Logger.Error("cannot encode gossip message", "error", err)
	}
	for _, payload := range payloads {
		conn.Send(transport.PriorityControl, payload) // a failure closes conn, which its reader reports
	}
}

func (s *Service) acceptConnection(conn *transport.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.earlyTasks) > gossip.MaxLinkCount || !s.startTask(func(ctx context.Context) { s.serveConnection(ctx, conn) }) {
		conn.Close()
	}
}

func (s *Service) dialPeer(ctx context.Context, dial gossip.Dial) {
	conn, err := s.config.Transport.Dial(ctx, transport.KindGossip, dial.Peer, dial.Addresses)
	if err != nil {
		s.config.Logger.Debug("gossip dial failed", "peer", dial.Peer, "error", err)
		s.handleEvent(func(now time.Time) gossip.Output { return s.machine.HandleDialFailed(now, dial.Peer) })
		return
	}
	s.serveConnection(ctx, conn)
}

// serveConnection makes conn a link and reads from it until it closes.
func (s *Service) serveConnection(ctx context.Context, conn *transport.Conn) {
	defer context.AfterFunc(ctx, conn.Close)()
	info := conn.Info()
	receive := conn.Receive
	var firstPayload []byte
	// The dialer's first frame has its record. Waiting for it keeps the joiners of a cold start from evicting each other
	// before a seed has learned their addresses, which it needs for referrals.
	if !info.Outbound && trySend(s.waitingSlots, struct{}{}) {
		timeout := time.AfterFunc(firstFrameTimeout, conn.Close)
		payload, err := conn.Receive()
		timeout.Stop()
		if <-s.waitingSlots; err != nil {
			return
		}
		firstPayload, receive = payload, func() ([]byte, error) { return payload, nil }
	}
	s.mutex.Lock()
	limiter := s.acquireLimiter(time.Now(), info.Peer)
	s.mutex.Unlock()
	firstMessage := s.admitFirstFrame(limiter, firstPayload)
	var id gossip.LinkID
	var err error
	// One critical section opens the link and handles firstMessage, so that no other joiner evicts the link in between.
	s.handleEvent(func(now time.Time) gossip.Output {
		s.lastLinkID++
		id = s.lastLinkID
		s.connections[id] = conn
		output := s.machine.HandleLinkOpened(now, id, info.Peer, info.Outbound)
		if firstMessage != nil {
			var messageOutput gossip.Output
			messageOutput, err = s.machine.HandleMessage(now, id, firstMessage)
			output, receive = mergeOutputs(output, messageOutput), conn.Receive
		}
		return output
	})
	for _, handler := range s.topics {
		handler.HandleLinkOpened(s.describeLink(id, conn))
		defer handler.HandleLinkClosed(Link{ID: id, Peer: info.Peer, IsOutbound: info.Outbound})
	}
	if firstMessage == nil {
		err = limiter.WaitN(conn.Context(), connectionCost)
	}
	for ; err == nil; receive = conn.Receive {
		var payload []byte
		if payload, err = receive(); err == nil {
			err = s.handleFrame(conn, id, limiter, payload)
		}
	}
	s.config.Logger.Debug("gossip connection closed", "peer", info.Peer, "error", err)
	s.handleEvent(func(now time.Time) gossip.Output {
		limiter.connectionCount--
		return s.machine.HandleLinkClosed(now, id)
	})
}

// admitFirstFrame decodes payload and charges limiter for it and for the connection. It returns nil if payload is nil,
// malformed or over the budget. It never waits, because only the link limits bound the connections that wait for budget.
func (s *Service) admitFirstFrame(limiter *peerLimiter, payload []byte) *gossip.Message {
	if payload == nil || limiter.Tokens() < connectionCost {
		return nil
	}
	message, err := gossip.DecodeMessage(payload)
	if err != nil || !limiter.AllowN(time.Now(), connectionCost+s.estimateCost(message, len(payload))) {
		return nil
	}
	return message
}

// mergeOutputs returns the effects of two consecutive events.
func mergeOutputs(first, second gossip.Output) gossip.Output {
	return gossip.Output{
		Messages:         append(first.Messages, second.Messages...),
		ClosedLinks:      append(first.ClosedLinks, second.ClosedLinks...),
		Dials:            append(first.Dials, second.Dials...),
		Probes:           append(first.Probes, second.Probes...),
		CertificateTasks: append(first.CertificateTasks, second.CertificateTasks...),
		Received:         append(first.Received, second.Received...),
		Visible:          append(first.Visible, second.Visible...),
		Commit:           cmp.Or(first.Commit, second.Commit), // only one is in flight
		Reachability:     cmp.Or(first.Reachability, second.Reachability),
		WakeAt:           second.WakeAt,
	}
}

// handleFrame first waits for the peer's budget, so TCP flow control slows a flood.
func (s *Service) handleFrame(conn *transport.Conn, id gossip.LinkID, limiter *peerLimiter, payload []byte) error {
	message, err := gossip.DecodeMessage(payload)
	if err != nil {
		return err
	}
	if err := limiter.WaitN(conn.Context(), s.estimateCost(message, len(payload))); err != nil {
		return err
	}
	if handler := s.topics[message.Topic]; handler != nil {
		handler.HandlePayload(s.describeLink(id, conn), message.TopicPayload)
	}
	s.handleEvent(func(now time.Time) (output gossip.Output) {
		output, err = s.machine.HandleMessage(now, id, message)
		return output
	})
	return err
}

// runProbe returns the proof of the process that answers, or nil.
func (s *Service) runProbe(ctx context.Context, probe gossip.Probe) *gossip.Proof {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if probe.Requester == 0 {
		return s.findOtherInstance(ctx, probe)
	}
	defer func() { <-s.probeSlots }()
	conn, err := s.config.Transport.Dial(ctx, transport.KindGossip, probe.Peer, probe.Addresses)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	s.sendMessage(conn, &gossip.Message{Challenge: probe.Challenge, Goodbye: true})
	for range maxProbeFrames {
		payload, err := conn.Receive()
		if err != nil {
			return nil
		}
		if message, err := gossip.DecodeMessage(payload); err == nil && message.Proof != nil {
			return message.Proof
		}
	}
	return nil
}

// findOtherInstance probes each address separately, because one that leads back to this process would answer first.
func (s *Service) findOtherInstance(ctx context.Context, probe gossip.Probe) *gossip.Proof {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found atomic.Pointer[gossip.Proof]
	var probes sync.WaitGroup
	for _, address := range probe.Addresses {
		probes.Go(func() {
			if nonce, err := s.config.Transport.Probe(ctx, probe.Peer, []string{address}); err == nil && nonce != s.config.Transport.Nonce() {
				found.Store(&gossip.Proof{Challenge: probe.Challenge, Nonce: gossip.Nonce(nonce)})
				cancel()
			}
		})
	}
	probes.Wait()
	return found.Load()
}

// runCertificateTasks verifies and serves certificates outside the mutex.
func (s *Service) runCertificateTasks(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case task := <-s.certificateTasks:
			if err := s.runCertificateTask(task); err != nil {
				s.config.Logger.Debug("gossip certificate transfer failed", "epoch", task.Epoch, "error", err)
			}
		}
	}
}

func (s *Service) runCertificateTask(task gossip.CertificateTask) error {
	if task.Received != nil {
		return s.config.Certificates.AcceptCertificate(task.Received)
	}
	certificate, err := s.config.Certificates.Certificate(task.Epoch)
	s.mutex.Lock()
	conn := s.connections[task.Link]
	s.mutex.Unlock()
	if err == nil && conn != nil {
		s.sendMessage(conn, &gossip.Message{Certificate: certificate})
	}
	return err
}
