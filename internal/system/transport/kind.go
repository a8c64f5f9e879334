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

// The versions of the wire protocol, negotiated with ALPN. A Version1 peer closes a connection on an unknown payload.
const (
	Version1 = 1
	Version2 = 2
)

var kindProperties = [kindCount]struct {
	name                                   string
	minVersion, maxFrameSize, maxQueueSize int
}{
	KindGossip:    {"gossip", Version1, MaxGossipFrameSize, MaxGossipQueueSize},
	KindMesh:      {"mesh", Version1, MaxMeshFrameSize, MaxMeshQueueSize},
	KindProbe:     {name: "probe", minVersion: Version1},
	KindTransient: {"transient", Version2, MaxMeshFrameSize, MaxMeshQueueSize},
}

// String returns "gossip", "mesh", "probe" or "transient".
func (k Kind) String() string {
	if k >= kindCount {
		return fmt.Sprintf("Kind(%d)", uint8(k))
	}
	return kindProperties[k].name
}
