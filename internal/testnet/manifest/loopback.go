package manifest

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// BlockPrefixLength is that of the IP block of the nodes of one ReserveLoopback.
const BlockPrefixLength = 16

const (
	// An IP block is 127.B.0.0/16, for B from firstIPBlock.
	firstIPBlock = 64
	ipBlockCount = 190
	// All ports are below the ephemeral ranges of Linux and macOS, so no outbound connection occupies one.
	reservationPort  = 17399
	loopbackPeerPort = 17400
	loopbackAPIPort  = 17401
	firstSharedPort  = 18000
	sharedPortCount  = 14000
	sharedLoopbackIP = "127.0.0.1"
)

// ReserveLoopback returns nodeCount nodes with unused loopback addresses. Where the system routes all of
// 127.0.0.0/8, as Linux does, each peer address has its own IP, so that a packet filter can distinguish the
// nodes. Elsewhere they share 127.0.0.1. No other call returns these addresses until reservation is closed.
func ReserveLoopback(nodeCount int) (nodes []Node, reservation io.Closer, err error) {
	for _, offset := range rand.Perm(ipBlockCount) {
		block := firstIPBlock + offset
		if listener, err := net.Listen("tcp", joinHostPort(formatBlockIP(block, 0), reservationPort)); err == nil {
			return assignBlockAddresses(block, nodeCount), listener, nil
		}
	}
	return reservePorts(nodeCount)
}

// formatBlockIP returns the IP at index in block. The last byte is 1 to 250.
func formatBlockIP(block, index int) string {
	return fmt.Sprintf("127.%d.%d.%d", block, index/250, index%250+1)
}

func assignBlockAddresses(block, nodeCount int) []Node {
	nodes := make([]Node, nodeCount)
	for index := range nodes {
		host := formatBlockIP(block, index)
		nodes[index] = Node{
			Host:              host,
			PeerAddress:       joinHostPort(host, loopbackPeerPort),
			APIAddress:        joinHostPort(host, loopbackAPIPort),
			SpareAddress:      joinHostPort(formatBlockIP(block, MaxNodeCount+index), loopbackPeerPort),
			CommitteeEligible: true,
		}
	}
	return nodes
}

// portReservation holds one listener per node, on the port that precedes the node's own ports.
type portReservation []net.Listener

func (r portReservation) Close() error {
	for _, listener := range r {
		_ = listener.Close()
	}
	return nil
}

func reservePorts(nodeCount int) ([]Node, io.Closer, error) {
	var nodes []Node
	var reservation portReservation
	for port := firstSharedPort; port < firstSharedPort+sharedPortCount && len(nodes) < nodeCount; port += 1 + portsPerNode {
		listeners := listenOnRange(port, 1+portsPerNode)
		if listeners == nil {
			continue
		}
		reservation = append(reservation, listeners[0])
		nodes = append(nodes, Node{
			Host:              sharedLoopbackIP,
			PeerAddress:       listeners[1].Addr().String(),
			APIAddress:        listeners[2].Addr().String(),
			SpareAddress:      listeners[3].Addr().String(),
			CommitteeEligible: true,
		})
		_ = listeners[1:].Close()
	}
	if len(nodes) < nodeCount {
		_ = reservation.Close()
		return nil, nil, fmt.Errorf("%s has free ports for %d nodes, but %d are required", sharedLoopbackIP, len(nodes), nodeCount)
	}
	return nodes, reservation, nil
}

// listenOnRange listens on portCount consecutive ports, or returns nil if one is in use.
func listenOnRange(firstPort, portCount int) portReservation {
	var listeners portReservation
	for offset := range portCount {
		listener, err := net.Listen("tcp", joinHostPort(sharedLoopbackIP, firstPort+offset))
		if err != nil {
			_ = listeners.Close()
			return nil
		}
		listeners = append(listeners, listener)
	}
	return listeners
}
