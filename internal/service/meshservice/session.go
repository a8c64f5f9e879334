package meshservice

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/mesh"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// Handler receives the events of expected peers and transient connections. Calls for one peer are serialized and ordered; calls for different
// peers are concurrent.
type Handler interface {
	// PeerConnected is called for every connection, so again, without PeerDisconnected, when one replaces another.
	PeerConnected(chain.ValidatorID)
	// PeerDisconnected is called when a connection ends without a successor.
	PeerDisconnected(chain.ValidatorID)
	// HandleFrame owns payload. It may block until ctx, the connection's, ends. An error closes the connection.
	HandleFrame(ctx context.Context, peer chain.ValidatorID, payload []byte) error
}

// session is the one goroutine that reads a peer's successive connections and calls the Handler.
type session struct {
	// connection was activated last. It is guarded by Service.mutex, and open while Service.connections contains it.
	connection mesh.Connection
}

// activateConnection requires the mutex.
func (s *Service) activateConnection(connection mesh.Connection) {
	if running := s.sessions[connection.Peer]; running != nil {
		running.connection = connection
		return
	}
	s.sessions[connection.Peer] = &session{connection: connection}
	s.tasks.Go(func() { s.runSession(connection.Peer) })
}

func (s *Service) runSession(peer chain.ValidatorID) {
	for isConnected := false; ; {
		s.mutex.Lock()
		connection := s.sessions[peer].connection
		conn := s.connections[connection]
		if conn == nil && !isConnected {
			delete(s.sessions, peer)
			s.mutex.Unlock()
			return
		}
		s.mutex.Unlock()

		isConnected = conn != nil
		if !isConnected {
			s.config.Handler.PeerDisconnected(peer)
			continue
		}
		s.config.Handler.PeerConnected(peer)
		err := s.deliverFrames(peer, conn)
		conn.Close()
		s.config.Logger.Debug("mesh connection ended", "peer", peer.Short(), "error", err)
		s.handleEvent(func(now time.Duration) mesh.Output {
			delete(s.connections, connection)
			return s.machine.HandleDisconnection(now, connection)
		})
	}
}

func (s *Service) deliverFrames(peer chain.ValidatorID, conn *transport.Conn) error {
	for {
		payload, err := conn.Receive()
		if err != nil {
			return err
		}
		if err := s.config.Handler.HandleFrame(conn.Context(), peer, payload); err != nil {
			return err
		}
	}
}
