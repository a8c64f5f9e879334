package transport

import "fmt"

// Kind is the purpose of a connection, negotiated with ALPN.
type Kind uint8

// The kinds of connections. KindProbe ends after the handshake.
const (
	KindGossip Kind = iota
	KindMesh
	KindProbe
	kindCount
)

var kindProperties = [kindCount]struct {
	name                       string
	maxFrameSize, maxQueueSize int
}{
	KindGossip: {"gossip", MaxGossipFrameSize, MaxGossipQueueSize},
	KindMesh:   {"mesh", MaxMeshFrameSize, MaxMeshQueueSize},
	KindProbe:  {name: "probe"},
}

// String returns "gossip", "mesh" or "probe".
func (k Kind) String() string {
	if k >= kindCount {
		return fmt.Sprintf("Kind(%d)", uint8(k))
	}
	return kindProperties[k].name
}
