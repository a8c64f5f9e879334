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

// The versions of the wire protocol, negotiated with ALPN. A service sends the payloads that a version adds only on
// connections of that version.
const (
	Version2 = 2
	Version3 = 3
	Version4 = 4
)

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
