package malicious

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/test/sim/ceremonysim"
)

const (
	advanceInterval = 5 * time.Millisecond
	// A member redials after minRedialDelay, which doubles with each failed dial.
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = time.Second
)

// maliciousMembers implements ceremonysim.RemoteMesh on real connections.
type maliciousMembers struct {
	tasks *observer.Background
	// nodes, keys and transports are indexed by share index minus 1. Only malicious members have a transport.
	nodes      []manifest.Node
	keys       []*keyfile.Key
	transports []*transport.Transport

	mutex       sync.Mutex
	coalition   *ceremonysim.Coalition
	connections map[link]*transport.Conn
}

// link is a malicious and an honest member's share index.
type link struct{ member, peer int }

// wrongClock is what a lying member puts into its heartbeats.
type wrongClock struct {
	clock.System
	offset time.Duration
}

func (c wrongClock) Now() timing.Instant {
	reading := c.System.Now()
	reading.Wall = reading.Wall.Add(c.offset)
	return reading
}

// Start runs the members in config.Strategies, which must be the first of nodes, with a mesh link to each other member.
// stop returns the strategies that acted, and the result of Coalition.Close.
func Start(ctx context.Context, nodes []manifest.Node, config ceremonysim.CoalitionConfig) (stop func() ([]string, error), _ error) {
	tasks := observer.NewBackground(ctx)
	m, err := startMembers(tasks, nodes, config)
	if err != nil {
		tasks.Stop()
		return nil, err
	}
	for member := range config.Strategies {
		for peer := len(config.Strategies) + 1; peer <= len(nodes); peer++ {
			m.connectMesh(link{member, peer}, true)
		}
	}
	m.runCoalition(0)
	return func() ([]string, error) {
		tasks.Stop()
		used := slices.DeleteFunc(ceremonysim.ListStrategies(chain.ProtocolVersion3), func(name string) bool { return !m.coalition.HasUsed(name) })
		return used, m.coalition.Close()
	}, nil
}

// startMembers opens the transports of the members in config.Strategies, which must be the first of nodes.
func startMembers(tasks *observer.Background, nodes []manifest.Node, config ceremonysim.CoalitionConfig) (_ *maliciousMembers, err error) {
	m := &maliciousMembers{tasks: tasks, nodes: nodes, keys: config.Keys, connections: map[link]*transport.Conn{}}
	config.Mesh = m
	if m.coalition, err = ceremonysim.NewCoalition(config); err != nil {
		return nil, err
	}
	for index, node := range nodes[:len(config.Strategies)] {
		opened, err := transport.Listen(transport.Config{
			Key: m.keys[index].Identity(), ChainID: config.Network.ChainID, ListenAddress: node.PeerAddress, AllowPrivateAddresses: true,
			Admit: func(chain.ValidatorID) bool { return false }, Clock: wrongClock{clock.NewSystem(), m.coalition.GetClockError(index + 1)},
		})
		if err != nil {
			return nil, err
		}
		m.transports = append(m.transports, opened)
		tasks.Go(func(ctx context.Context) { _ = opened.Run(ctx) }) // Run always returns nil.
	}
	return m, nil
}

func (m *maliciousMembers) useCoalition(use func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	use()
}

// runCoalition holds back the coalition's time until linkCount links have connected, so that a slow start loses no frame.
func (m *maliciousMembers) runCoalition(linkCount int) {
	m.tasks.Go(func(ctx context.Context) {
		for observer.Sleep(ctx, advanceInterval) == nil {
			m.useCoalition(func() {
				if len(m.connections) >= linkCount {
					m.coalition.Advance(time.Now())
				}
			})
		}
	})
}

// keepConnected dials the honest end of a link, and dials again whenever use returns.
func (m *maliciousMembers) keepConnected(ends link, kind transport.Kind, use func(*transport.Conn)) {
	peer := m.nodes[ends.peer-1]
	m.tasks.Go(func(ctx context.Context) {
		for delay := minRedialDelay; observer.Sleep(ctx, delay) == nil; {
			delay = min(2*delay, maxRedialDelay)
			if conn, err := m.transports[ends.member-1].Dial(ctx, kind, peer.ID(), []string{peer.PeerAddress}); err == nil {
				use(conn)
				conn.CloseAfterFlush()
				delay = minRedialDelay
			}
		}
	})
}

// connectMesh gives the coalition a link. Without isReading, replies accumulate at the honest end.
func (m *maliciousMembers) connectMesh(ends link, isReading bool) {
	m.keepConnected(ends, transport.KindMesh, func(conn *transport.Conn) {
		m.useCoalition(func() {
			m.connections[ends] = conn
			m.coalition.HandleConnection(ends.member, ends.peer, true)
		})
		defer m.useCoalition(func() { m.coalition.HandleConnection(ends.member, ends.peer, false) })
		for isReading {
			payload, err := conn.Receive()
			if err != nil {
				return
			}
			m.useCoalition(func() { m.coalition.HandleFrame(ends.member, ends.peer, payload) })
		}
		<-conn.Context().Done()
	})
}

func (m *maliciousMembers) Send(sender, recipient int, payload []byte) {
	m.connections[link{sender, recipient}].Send(transport.PriorityControl, payload)
}

func (m *maliciousMembers) IsBacklogged(sender, recipient int) bool {
	conn := m.connections[link{sender, recipient}]
	return conn == nil || conn.Context().Err() != nil || m.transports[sender-1].IsBacklogged(m.nodes[recipient-1].ID())
}

func (m *maliciousMembers) Reconnect(sender, recipient int) {
	if conn := m.connections[link{sender, recipient}]; conn != nil {
		conn.Close()
	}
}
