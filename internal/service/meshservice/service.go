// Package meshservice runs the mesh state machine on the transport.
package meshservice

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/mesh"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// Config configures a Service.
type Config struct {
	Self      chain.ValidatorID
	Transport *transport.Transport
	// Addresses returns a validator's current addresses. It is called concurrently, before each dial, without a lock.
	Addresses func(chain.ValidatorID) []string
	Handler   Handler
	// HasGossipLink, if not nil, is called like Addresses after each failed dial.
	HasGossipLink func() bool
	// EncodeHoldNotice, if not nil, returns the one frame that is sent on a held connection. It is called like Addresses.
	EncodeHoldNotice func() []byte
	// Clock defaults to the system's.
	Clock clock.Clock
	// Logger defaults to no output.
	Logger *slog.Logger
}

// Service runs a Machine on a transport. Its methods are safe for concurrent use. Except for Run, they neither block
// nor call the Handler, and may be called before Run and from the Handler.
type Service struct {
	config    Config
	dialCount atomic.Uint64
	tasks     sync.WaitGroup
	timer     *clock.WakeTimer

	mutex                   sync.Mutex
	isStarted, isStopped    bool
	plannedPeers, heldPeers []chain.ValidatorID // together the expected ones
	initialRequests         []chain.ValidatorID // set before Run
	machine                 *mesh.Machine
	lastConnectionID        uint64
	connections             map[mesh.Connection]*transport.Conn // active and held
	sessions                map[chain.ValidatorID]*session
	dialCancellations       map[chain.ValidatorID]context.CancelFunc
}

// NewService registers the Service as the transport's receiver of mesh connections. Call it before the transport runs.
func NewService(config Config) *Service {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Clock == nil {
		config.Clock = clock.NewSystem()
	}
	s := &Service{
		config:            config,
		machine:           mesh.NewMachine(config.Self, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		connections:       map[mesh.Connection]*transport.Conn{},
		sessions:          map[chain.ValidatorID]*session{},
		dialCancellations: map[chain.ValidatorID]context.CancelFunc{},
	}
	s.timer = clock.NewWakeTimer(config.Clock, func() { s.handleEvent(s.machine.HandleTimer) })
	config.Transport.Handle(transport.KindMesh, s.addConnection)
	config.Transport.Handle(transport.KindTransient, s.addConnection)
	return s
}

// Run maintains the mesh until ctx ends. It then closes every connection, waits for the Handler, and returns nil.
func (s *Service) Run(ctx context.Context) error {
	s.handleEvent(func(now time.Duration) mesh.Output {
		s.isStarted = true
		return s.applyPeers(now)
	})
	s.RequestConnections(s.initialRequests)
	<-ctx.Done()
	s.stopTasks()
	s.tasks.Wait()
	return nil
}

// SetPeers replaces the set of expected peers. The own ID and duplicates are ignored.
func (s *Service) SetPeers(peers []chain.ValidatorID) {
	s.config.Transport.SetMemberCount(len(peers))
	s.handleEvent(func(now time.Duration) mesh.Output {
		s.plannedPeers = slices.Clone(peers)
		return s.applyPeers(now)
	})
}

// HoldPeers replaces the peers that are expected besides those of SetPeers. It keeps the slice.
func (s *Service) HoldPeers(peers []chain.ValidatorID) {
	s.handleEvent(func(now time.Duration) mesh.Output {
		s.heldPeers = peers
		return s.applyPeers(now)
	})
}

// applyPeers requires the mutex.
func (s *Service) applyPeers(now time.Duration) mesh.Output {
	if !s.isStarted {
		return mesh.Output{}
	}
	output := s.machine.SetPeers(now, slices.Concat(s.plannedPeers, s.heldPeers))
	for connection, conn := range s.connections {
		conn.SetUnsolicited(!s.machine.IsExpected(connection.Peer))
	}
	return output
}

// SetFormerPeers replaces the validators whose mesh connections are read although they are not expected.
func (s *Service) SetFormerPeers(peers []chain.ValidatorID) {
	s.handleEvent(func(now time.Duration) mesh.Output { return s.machine.SetFormerPeers(now, peers) })
}

// RequestConnections connects to validators that need not be expected peers, for mesh.LeaseDuration from now. The
// caller repeats it while it needs them. Both ends report such a connection to their Handler.
func (s *Service) RequestConnections(peers []chain.ValidatorID) {
	s.LeaseConnections(peers, mesh.LeaseDuration)
}

// LeaseConnections is RequestConnections for another duration, once the Service has started.
func (s *Service) LeaseConnections(peers []chain.ValidatorID, duration time.Duration) {
	s.handleEvent(func(now time.Duration) mesh.Output {
		if !s.isStarted {
			s.initialRequests = append(s.initialRequests, peers...)
			return mesh.Output{}
		}
		return s.machine.LeaseConnections(now, peers, duration)
	})
}

// RedialPeers dials those of peers that are expected and disconnected, regardless of their backoff.
func (s *Service) RedialPeers(peers []chain.ValidatorID) {
	s.handleEvent(func(now time.Duration) mesh.Output { return s.machine.RedialPeers(now, peers) })
}

// NotifyAddressChange reports that Config.Addresses has a new result for a validator.
func (s *Service) NotifyAddressChange(id chain.ValidatorID) {
	s.handleEvent(func(now time.Duration) mesh.Output { return s.machine.HandleAddressChange(now, id) })
}

// Send queues a frame for peer, and returns false if there is no connection. Frames queued on a connection that ends
// are lost; Handler.PeerConnected announces its successor.
func (s *Service) Send(peer chain.ValidatorID, priority transport.Priority, payload []byte, rest ...[]byte) bool {
	conn := s.getConnection(peer)
	return conn != nil && conn.Send(priority, payload, rest...)
}

func (s *Service) getConnection(peer chain.ValidatorID) *transport.Conn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if session := s.sessions[peer]; session != nil {
		return s.connections[session.connection]
	}
	return nil
}

// Peers describes the connections to expected peers, ordered by peer.
func (s *Service) Peers() []transport.ConnInfo {
	s.mutex.Lock()
	peers := make([]transport.ConnInfo, 0, len(s.sessions))
	for peer, session := range s.sessions {
		if conn := s.connections[session.connection]; conn != nil && s.machine.IsExpected(peer) {
			peers = append(peers, conn.Info())
		}
	}
	s.mutex.Unlock()
	slices.SortFunc(peers, func(a, b transport.ConnInfo) int { return a.Peer.Compare(b.Peer) })
	return peers
}

// DialCount returns the number of dials started, whatever their result.
func (s *Service) DialCount() uint64 { return s.dialCount.Load() }

// handleEvent calls event under the mutex and applies its output. It returns false if the Service has stopped.
func (s *Service) handleEvent(event func(now time.Duration) mesh.Output) bool {
	s.mutex.Lock()
	if s.isStopped {
		s.mutex.Unlock()
		return false
	}
	closed := s.applyOutput(event(s.config.Clock.Now().Monotonic))
	s.mutex.Unlock()
	// Closing a socket waits until its reader has been scheduled, which must not delay Send.
	for _, conn := range closed {
		conn.Close()
	}
	return true
}

// applyOutput requires the mutex, and returns the connections that the caller must close.
func (s *Service) applyOutput(output mesh.Output) (closed []*transport.Conn) {
	for _, peer := range output.CancelledDials {
		s.cancelDial(peer)
	}
	for _, connection := range output.Closed {
		closed = append(closed, s.connections[connection])
		delete(s.connections, connection)
	}
	for _, peer := range output.Dials {
		ctx, cancel := context.WithCancel(context.Background())
		s.dialCancellations[peer] = cancel
		kind := transport.KindTransient
		if s.machine.IsExpected(peer) {
			kind = transport.KindMesh
		}
		s.tasks.Go(func() { s.dialPeer(ctx, kind, peer) })
	}
	for _, connection := range output.Activated {
		s.activateConnection(connection)
	}
	for _, connection := range output.Heartbeats {
		if conn := s.connections[connection]; conn != nil { // its hold may have ended in the same event
			conn.SendHeartbeat()
		}
	}
	s.timer.SetDeadline(output.WakeAt)
	return closed
}

// cancelDial requires the mutex.
func (s *Service) cancelDial(peer chain.ValidatorID) {
	s.dialCancellations[peer]()
	delete(s.dialCancellations, peer)
}

func (s *Service) dialPeer(ctx context.Context, kind transport.Kind, peer chain.ValidatorID) {
	addresses, isUnreachable := s.config.Addresses(peer), false
	if len(addresses) > 0 {
		s.dialCount.Add(1)
		conn, err := s.config.Transport.Dial(ctx, kind, peer, addresses)
		if err == nil {
			s.addConnection(conn)
			return
		}
		s.config.Logger.Debug("mesh dial failed", "error", err)
		isUnreachable = !errors.Is(err, syscall.ECONNREFUSED)
	}
	hasGossipLink := s.config.HasGossipLink != nil && s.config.HasGossipLink()
	s.handleEvent(func(now time.Duration) mesh.Output {
		s.machine.SetGossipConnected(hasGossipLink)
		if ctx.Err() != nil {
			return s.machine.HandleTimer(now)
		}
		s.cancelDial(peer)
		if len(addresses) == 0 {
			return s.machine.HandleMissingAddress(now, peer)
		}
		return s.machine.HandleDialFailure(now, peer, isUnreachable)
	})
}

func (s *Service) addConnection(conn *transport.Conn) {
	info := conn.Info()
	var holdNotice []byte
	if s.config.EncodeHoldNotice != nil && !info.Outbound {
		holdNotice = s.config.EncodeHoldNotice()
	}
	isAdded := s.handleEvent(func(now time.Duration) mesh.Output {
		s.lastConnectionID++
		connection := mesh.Connection{
			ID: s.lastConnectionID, Peer: info.Peer, Nonce: mesh.Nonce(info.Nonce),
			Outbound: info.Outbound, IsTransient: info.Kind == transport.KindTransient,
		}
		s.connections[connection] = conn
		output := s.machine.HandleConnection(now, connection)
		conn.SetUnsolicited(!s.machine.IsExpected(info.Peer))
		// Under the mutex, the notice precedes the frames of a later activation.
		if holdNotice != nil && !slices.Contains(slices.Concat(output.Activated, output.Closed), connection) {
			conn.Send(transport.PriorityControl, holdNotice)
		}
		return output
	})
	if !isAdded {
		conn.Close()
	}
}

func (s *Service) stopTasks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.timer.Stop()
	for peer := range s.dialCancellations {
		s.cancelDial(peer)
	}
	for _, conn := range s.connections {
		conn.Close()
	}
	clear(s.connections)
}
