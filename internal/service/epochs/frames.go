package epochs

import (
	"context"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// PeerConnected tells the ceremonies that a mesh connection opened or was replaced.
func (m *Manager) PeerConnected(peer chain.ValidatorID) { m.handleConnection(peer, true) }

// PeerDisconnected tells the ceremonies that a mesh connection closed.
func (m *Manager) PeerDisconnected(peer chain.ValidatorID) { m.handleConnection(peer, false) }

func (m *Manager) handleConnection(peer chain.ValidatorID, isConnected bool) {
	m.mutex.Lock()
	m.machine.HandleConnectionChange(peer)
	m.mutex.Unlock()
	m.runtime.HandleConnection(peer, isConnected)
}

// HandleFrame passes a frame to its ceremony. It never waits for the disk, because the connection also carries the beacon's frames.
func (m *Manager) HandleFrame(_ context.Context, peer chain.ValidatorID, frame *wire.CeremonyFrame) error {
	slot := m.routeFrame(peer, frame)
	if slot != nil && (m.queue.IsFull() || !slot.isSettled() || !slot.runner.HandleFrame(peer, frame)) {
		m.deferred.addFrame(peer, frame)
	}
	return nil
}

// routeFrame returns the slot whose runner takes the frame, or nil if the frame needs no runner or gets none now.
func (m *Manager) routeFrame(peer chain.ValidatorID, frame *wire.CeremonyFrame) (slot *runnerSlot) {
	var route lifecycle.Route
	var number uint64
	m.mutex.Lock()
	m.runEvent(func(now timing.Instant) (output lifecycle.Output) {
		route, number, output = m.machine.HandleFrame(now, lifecycle.Frame{Peer: peer, Frame: frame})
		return output
	})
	if route == lifecycle.RouteRunner {
		slot = m.slots[number]
	}
	m.mutex.Unlock()
	if route == lifecycle.RouteUnknown {
		m.runtime.HandleUnknownFrame(peer, frame)
	}
	return slot
}

// routeDeferredFrames runs until the Manager stops.
func (m *Manager) routeDeferredFrames() {
	for m.queue.WaitForCapacity(m.lifetime) == nil && m.lifetime.Err() == nil {
		if next, hasFrame := m.deferred.takeFrame(); hasFrame {
			m.deliverFrame(next)
		} else {
			m.deferred.added.Wait(m.lifetime)
		}
	}
}

// deliverFrame waits for the frame's runner. If that has stopped meanwhile, the machine has another route.
func (m *Manager) deliverFrame(deferred deferredFrame) {
	for m.lifetime.Err() == nil {
		slot := m.routeFrame(deferred.peer, deferred.frame)
		if slot == nil {
			return
		}
		select {
		case <-m.lifetime.Done():
		case <-slot.settled:
			if slot.runner.HandleFrame(deferred.peer, deferred.frame) {
				return
			}
		}
	}
}
