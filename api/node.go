package api

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// Status describes a node as a whole.
type Status struct {
	ID      chain.ValidatorID `json:"id"`
	ChainID string            `json:"chain_id"`
	Version string            `json:"version"`
	// Time is the node's clock when it built the reply.
	Time time.Time `json:"time"`
	// Ready is the answer of /readyz; Reason says why it is false.
	Ready  bool   `json:"ready"`
	Reason string `json:"reason"`
	// OnTime is true if the node is ready and has no condition.
	OnTime bool `json:"on_time"`
	// Summary explains OnTime in one sentence.
	Summary string `json:"summary"`
	// Conditions are those of GET /v1/health.
	Conditions []Condition `json:"conditions"`
	// PendingConditions hold now, but not yet for their delay. A normal start or handover has some for a moment.
	PendingConditions []Condition `json:"pending_conditions,omitempty"`
	// LatestRound is the active epoch's newest round, however old, or nil.
	LatestRound *RoundSummary `json:"latest_round,omitempty"`
	// Addresses are those of the node's own address record. In standby they are those that this process is configured with.
	Addresses []string `json:"addresses"`
	// RecordCount is the size of the address table, the node's own record included.
	RecordCount     int    `json:"record_count"`
	ValidatorCount  int    `json:"validator_count"`
	RegistryHeight  uint64 `json:"registry_height"`
	GossipPeerCount int    `json:"gossip_peer_count"`
	MeshPeerCount   int    `json:"mesh_peer_count"`
	// RegistryHash is chain.Registry.ComputeHash of the node's registry.
	RegistryHash chain.Hash `json:"registry_hash"`
	// ExpectedMeshPeerCount counts the other members of the node's active and announced committees.
	ExpectedMeshPeerCount int `json:"expected_mesh_peer_count"`
	// DialCount counts the mesh dials of this process.
	DialCount     uint64 `json:"dial_count"`
	BytesSent     uint64 `json:"bytes_sent"`
	BytesReceived uint64 `json:"bytes_received"`
	// Standby is true while another process with the same identity is active.
	Standby bool `json:"standby"`
	// SecondProcessIP is the source of a recent probe by another process with the same identity, or empty.
	SecondProcessIP string `json:"second_process_ip,omitempty"`
	CatchingUp      bool   `json:"catching_up"`
	// ClockSkewSeconds is the median difference between the node's clock and those of its peers.
	ClockSkewSeconds float64 `json:"clock_skew_s"`
	// ActiveEpoch is the last epoch that has started, has a key and is not cancelled, or nil.
	ActiveEpoch     *uint64  `json:"active_epoch"`
	AnnouncedEpochs []uint64 `json:"announced_epochs"`
	// NextEpoch is the last announced epoch whose ceremony has started, else the first announced one, else nil.
	NextEpoch *uint64 `json:"next_epoch"`
}

// AddressRecord is a validator's newest published list of addresses.
type AddressRecord struct {
	ID        chain.ValidatorID `json:"id"`
	Version   uint64            `json:"version"`
	Addresses []string          `json:"addresses"`
}

// PeerKind is the protocol that a connection carries.
type PeerKind string

// The values of Peer.Kind.
const (
	PeerKindMesh   PeerKind = "mesh"
	PeerKindGossip PeerKind = "gossip"
)

// Direction says which side dialed a connection.
type Direction string

// The values of Peer.Direction.
const (
	DirectionInbound  Direction = "inbound"
	DirectionOutbound Direction = "outbound"
)

// Peer is one open connection.
type Peer struct {
	ID              chain.ValidatorID `json:"id"`
	Kind            PeerKind          `json:"kind"`
	Direction       Direction         `json:"direction"`
	Address         string            `json:"address"`
	ConnectedAt     time.Time         `json:"connected_at"`
	RTTMilliseconds float64           `json:"rtt_ms"`
}

// CheckResult grades one diagnostic check.
type CheckResult string

// The values of Check.Result.
const (
	CheckPassed  CheckResult = "pass"
	CheckWarning CheckResult = "warn"
	CheckFailed  CheckResult = "fail"
)

// Check is the result of one diagnostic of a node's environment.
type Check struct {
	Name   string      `json:"name"`
	Result CheckResult `json:"result"`
	Detail string      `json:"detail"`
	// Action says what the operator should do. It is empty if the check passed.
	Action string `json:"action,omitempty"`
}
