package transport

import "fmt"

// Kind is the purpose of a connection, negotiated with ALPN.
type Kind uint8

// The kinds of connections. KindProbe ends after the handshake. KindTransient carries mesh frames between validators
// that are not each other's expected peers.
const (
	KindGossip Kind = iota
	KindMesh
	KindProbe
	KindTransient
	kindCount
)

// wireVersion names the set of frames in a connection's ALPN protocol.
const wireVersion = 4

var kindProperties = [kindCount]struct {
	name                       string
	maxFrameSize, maxQueueSize int
}{
	KindGossip:    {"gossip", MaxGossipFrameSize, MaxGossipQueueSize},
	KindMesh:      {"mesh", MaxMeshFrameSize, MaxMeshQueueSize},
	KindProbe:     {name: "probe"},
	KindTransient: {"transient", MaxMeshFrameSize, MaxMeshQueueSize},
}

// String returns "gossip", "mesh", "probe" or "transient".
func (k Kind) String() string {
	if k >= kindCount {
		return fmt.Sprintf("Kind(%d)", uint8(k))
	}
	return kindProperties[k].name
}
