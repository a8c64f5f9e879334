package api

// EventKind names the part of a node's state that changed.
type EventKind string

const (
	// EventEpoch reports a new announcement, or a durable change of an epoch's state or phase.
	EventEpoch EventKind = "epoch"
	// EventStandby reports that the node entered or left standby.
	EventStandby EventKind = "standby"
	// EventRegistry reports a new validator registry.
	EventRegistry EventKind = "registry"
	// EventAddress reports a new durable address record. It is sent only to subscribers that name it.
	EventAddress EventKind = "address"
	// EventRound reports a new verified beacon round. It is sent only to subscribers that name it.
	EventRound EventKind = "round"
	// EventHandover reports a new verified handover. It is sent only to subscribers that name it.
	EventHandover EventKind = "handover"
	// EventMessage reports the verified signature of a released message. It is sent only to subscribers that name it.
	EventMessage EventKind = "message"
)

// Event is one state change. Only the field that belongs to Kind is set.
type Event struct {
	Kind           EventKind         `json:"kind"`
	Epoch          *EpochSummary     `json:"epoch,omitempty"`
	Standby        *bool             `json:"standby,omitempty"`
	RegistryHeight *uint64           `json:"registry_height,omitempty"`
	Record         *AddressRecord    `json:"record,omitempty"`
	Round          *Round            `json:"round,omitempty"`
	Handover       *Handover         `json:"handover,omitempty"`
	Message        *MessageSignature `json:"message,omitempty"`
}
