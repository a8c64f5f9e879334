package gossipservice

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

const (
	// ProbeTimeout bounds a probe or an address query, its dial included. A node's probe of itself first
	// resolves the name, within [transport.LookupTimeout].
	ProbeTimeout = 8 * time.Second
	// maxProbeFrames bounds the frames that a probe reads before the reply.
	maxProbeFrames = 32
	// These bound the inbound connections that wait for their first frame, each for firstFrameTimeout. Above the total the
	// oldest is closed: an honest dialer's first frame follows its handshake at once.
	maxWaitingConnections        = 256
	maxWaitingConnectionsPerPeer = 4
	firstFrameTimeout            = 10 * time.Second
	// maxOpeningConnections bounds those, together with the ones that wait for an overloaded Runtime.
	maxOpeningConnections = 2 * maxWaitingConnections
)

// connection is a [Connection] on the transport.
type connection struct{ *transport.Conn }

func (c connection) SendMessage(message *gossip.Message) {
	payloads, _ := gossip.EncodeMessage(message) // fails only for a malformed certificate, which no store holds
	for _, payload := range payloads {
		c.Send(transport.PriorityControl, payload) // a failure closes the connection, which its reader reports
	}
}

func (c connection) receiveMessage() (*gossip.Message, error) {
	payload, err := c.Receive()
	if err != nil {
		return nil, err
	}
	return gossip.DecodeMessage(payload)
}

func (c connection) describeLink() gossip.LinkInfo {
	info := c.Info()
	// The peer is told this IP, so a hidden node must not have one.
	var remote netip.AddrPort
	if !info.HasProxy {
		remote, _ = netip.ParseAddrPort(info.Address) // a socket's address always parses
	}
	return gossip.LinkInfo{
		Peer: info.Peer, Nonce: standby.Nonce(info.Nonce), RemoteIP: remote.Addr().Unmap(), IsOutbound: info.Outbound,
	}
}

// connectionManager is the [Network] of a Service. It owns the goroutines that dial and read.
type connectionManager struct {
	*transport.Transport
	service      *Service
	waitingSlots *budget.Pool
	openingCount atomic.Int32

	ctx    context.Context // ends at stop
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	// mutex guards the fields below, and orders new tasks before the wait in stop.
	mutex      sync.Mutex
	isStarted  bool
	earlyTasks []func()
	// waiting holds the connections that wait for their first frame, oldest first.
	waiting []connection
}

func newConnectionManager(service *Service, nodeTransport *transport.Transport) *connectionManager {
	m := &connectionManager{Transport: nodeTransport, service: service, waitingSlots: budget.NewPool(maxOpeningConnections, maxWaitingConnectionsPerPeer)}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m
}

func (m *connectionManager) start() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, task := range m.earlyTasks {
		m.tasks.Go(task)
	}
	m.isStarted = true
	m.earlyTasks = nil
}

func (m *connectionManager) stop() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.tasks.Wait()
}

// startTask runs task in a goroutine that stop waits for, but not before start. It returns false after stop.
func (m *connectionManager) startTask(task func()) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.ctx.Err() != nil:
		return false
	case m.isStarted:
		m.tasks.Go(task)
	default:
		m.earlyTasks = append(m.earlyTasks, task)
	}
	return true
}

func (m *connectionManager) acceptConnection(conn *transport.Conn) {
	isAccepted := m.startTask(func() { m.serveConnection(connection{conn}) })
	if !isAccepted {
		conn.Close()
	}
}

func (m *connectionManager) StartDial(dial gossip.Dial) {
	m.startTask(func() {
		conn, err := m.Dial(m.ctx, transport.KindGossip, dial.Peer, dial.Addresses)
		if err != nil {
			m.service.logger.Debug("gossip dial failed", "peer", dial.Peer, "error", err)
			m.service.Apply(func(machine *gossip.Machine) { machine.HandleDialFailed(dial.Peer) })
			return
		}
		m.serveConnection(connection{conn})
	})
}

func (m *connectionManager) serveConnection(conn connection) {
	defer context.AfterFunc(m.ctx, conn.Close)()
	info, err := m.openLink(conn)
	if err == nil {
		err = m.readMessages(conn, info)
		m.service.Apply(func(machine *gossip.Machine) { machine.HandleLinkClosed(info.ID) })
	}
	m.service.logger.Debug("gossip connection closed", "peer", info.Peer, "error", err)
}

// openLink closes conn if it returns an error.
func (m *connectionManager) openLink(conn connection) (gossip.LinkInfo, error) {
	info := conn.describeLink()
	openingCount := m.openingCount.Add(1)
	defer m.openingCount.Add(-1)
	if openingCount > maxOpeningConnections && !info.IsOutbound {
		conn.Close()
		return info, fmt.Errorf("%d connections are opening, limit %d", openingCount, maxOpeningConnections)
	}
	firstMessage, err := m.receiveFirstMessage(conn, info)
	if err != nil {
		conn.Close()
		return info, err
	}
	return m.service.OpenLink(conn, info, firstMessage)
}

// receiveFirstMessage waits for the first frame of an inbound connection. Without a slot it returns nil at once: the
// limits of inbound links then bound the connection.
func (m *connectionManager) receiveFirstMessage(conn connection, info gossip.LinkInfo) (*gossip.Message, error) {
	hasSlot := !info.IsOutbound && m.waitingSlots.TryAcquire(info.Peer)
	if !hasSlot {
		return nil, nil
	}
	defer m.waitingSlots.Free(info.Peer)
	m.addWaitingConnection(conn)
	defer m.removeWaitingConnection(conn)
	defer m.service.clock.AfterFunc(m.extendTimeout(firstFrameTimeout), conn.Close).Stop()
	return conn.receiveMessage()
}

func (m *connectionManager) addWaitingConnection(conn connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.waiting) == m.LimitPoolSize(maxWaitingConnections) {
		m.waiting[0].Close()
		m.waiting = m.waiting[1:]
	}
	m.waiting = append(m.waiting, conn)
}

func (m *connectionManager) removeWaitingConnection(conn connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waiting = slices.DeleteFunc(m.waiting, func(other connection) bool { return other == conn })
}

// readMessages returns the reason why the link ended. A topic without a handler is ignored; the transport has charged it.
func (m *connectionManager) readMessages(conn connection, info gossip.LinkInfo) error {
	s := m.service
	if link, isOpen := s.findTopicLink(info); isOpen {
		for _, handler := range s.topics {
			handler.HandleLinkOpened(link)
			defer handler.HandleLinkClosed(link)
		}
	}
	for {
		message, err := conn.receiveMessage()
		if err == nil && message.Topic == 0 {
			err = s.HandleMessage(info, message)
		}
		if err != nil {
			return err
		}
		if handler := s.topics[message.Topic]; handler != nil {
			if link, isOpen := s.findTopicLink(info); isOpen {
				handler.HandlePayload(link, message.TopicPayload)
			}
		}
	}
}

func (m *connectionManager) StartProbe(probe gossip.Probe, requester Connection) {
	m.startTask(func() {
		timeout := ProbeTimeout + probe.Request.GetLookupTime(probe.Addresses)
		reply := m.exchangeMessage(requester.(connection).Context(), probe.Dial, probe.BuildMessage(), timeout)
		m.service.Apply(func(machine *gossip.Machine) { machine.HandleProbeResult(probe, reply.Proof) })
	})
}

func (m *connectionManager) StartAddressQuery(query gossip.AddressQuery) {
	m.startTask(func() {
		dial := gossip.Dial{Peer: query.Peer, Addresses: m.resolveFamily(query.Addresses, query.Query.IsIPv6)}
		reply := m.exchangeMessage(m.ctx, dial, query.BuildMessage(), ProbeTimeout)
		m.service.Apply(func(machine *gossip.Machine) { machine.HandleAddressAnswer(query, reply.ObservedIP) })
	})
}

// resolveFamily returns the endpoints of addresses in one family. A dial of a name would use either.
func (m *connectionManager) resolveFamily(addresses []string, isIPv6 bool) (endpoints []string) {
	ctx, cancel := clock.WithTimeout(m.ctx, m.service.clock, m.extendTimeout(ProbeTimeout))
	defer cancel()
	for _, address := range addresses {
		targets, _ := m.ResolveAddress(ctx, address) // without an endpoint, the query has no answer
		for _, target := range targets {
			if target.Addr().Is6() == isIPv6 {
				endpoints = append(endpoints, target.String())
			}
		}
	}
	return endpoints
}

// exchangeMessage sends request on a connection of its own. It returns the reply, or an empty message.
func (m *connectionManager) exchangeMessage(ctx context.Context, dial gossip.Dial, request *gossip.Message, timeout time.Duration) *gossip.Message {
	ctx, cancel := clock.WithTimeout(ctx, m.service.clock, m.extendTimeout(timeout))
	defer cancel()
	defer context.AfterFunc(m.ctx, cancel)()
	dialed, err := m.Dial(ctx, transport.KindGossip, dial.Peer, dial.Addresses)
	if err != nil {
		return &gossip.Message{}
	}
	conn := connection{dialed}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	conn.SendMessage(request)
	for range maxProbeFrames {
		reply, err := conn.receiveMessage()
		if err != nil {
			break
		}
		if request.Challenge == 0 || reply.Proof != nil {
			return reply
		}
	}
	return &gossip.Message{}
}

func (m *connectionManager) StartSelfProbe(probe gossip.SelfProbe) {
	m.startTask(func() {
		nonce, err := m.probeAddress(probe.Peer, probe.Addresses[0])
		result := standby.DirectResult{Nonce: standby.Nonce(nonce), IsAnswered: err == nil}
		m.service.Apply(func(machine *gossip.Machine) { machine.HandleSelfProbeResult(probe, result) })
	})
}

func (m *connectionManager) probeAddress(peer chain.ValidatorID, address string) (transport.ProcessNonce, error) {
	targets, err := m.ResolveAddress(m.ctx, address)
	var resolved []string
	if errors.Is(err, transport.ErrResolvedByProxy) {
		resolved = []string{address}
	} else if err != nil {
		return transport.ProcessNonce{}, err
	}
	for _, target := range targets {
		resolved = append(resolved, target.String())
	}
	ctx, cancel := clock.WithTimeout(m.ctx, m.service.clock, m.extendTimeout(ProbeTimeout))
	defer cancel()
	return m.Probe(ctx, peer, resolved)
}

func (m *connectionManager) extendTimeout(timeout time.Duration) time.Duration {
	return timeout + gossip.LagFactor*m.GetLag()
}
