package gossip

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// Output lists the effects of one step.
type Output struct {
	// Messages need not wait for Commit.
	Messages []Envelope
	// ClosedLinks are closed after Messages is sent. The machine has already forgotten them.
	ClosedLinks []LinkID
	// Each of Dials must end in HandleLinkOpened or HandleDialFailed.
	Dials []Dial
	// Each of Probes must end in HandleProbeResult, or be cancelled when its requester's link closes.
	Probes []Probe
	IdentityEffects
	// Commit, if not nil, must be synced and then reported with HandleCommitted.
	Commit *Commit
	// Received lists verified new records, which may not be synced yet. Visible lists records that are now synced.
	Received, Visible []*addresstable.Entry
	// Certificates is the work that the step's message asks for, and Cost the CPU time that it has already taken.
	Certificates CertificateWork
	Cost         time.Duration
	// WakeAt is the monotonic time by which the next step must run. It replaces the previous one.
	WakeAt timing.Deadline
}

// IdentityEffects are the effects that concern the node's own addresses.
type IdentityEffects struct {
	// Each of SelfProbes must end in HandleSelfProbeResult, and each of AddressQueries in HandleAddressAnswer.
	SelfProbes     []SelfProbe
	AddressQueries []AddressQuery
	// Reachability, if not nil, is the result of CheckReachability.
	Reachability *standby.Result
}

// Envelope is a message and its destination.
type Envelope struct {
	Link    LinkID
	Message *Message
}

// Dial asks for an outbound link. At most one is pending per peer.
type Dial struct {
	Peer      chain.ValidatorID
	Addresses []string
}

// Probe asks, for the peer of link Requester, which of its processes answers at Addresses.
type Probe struct {
	Dial
	Request     standby.Request
	Requester   LinkID
	requestedAt time.Duration
}

// BuildMessage returns the only message of the probe's connection.
func (p Probe) BuildMessage() *Message {
	return &Message{Challenge: p.Request.Challenge, IsPadded: p.Request.IsFullSize, IsClosing: true}
}

// SelfProbe asks which process of the node's own validator completes a handshake at its one address.
type SelfProbe struct {
	Dial
	Challenge uint64
}

// AddressQuery asks for the Message.ObservedIP that Peer sends on a new connection.
type AddressQuery struct {
	Dial
	Query addressvote.Query
}

// BuildMessage returns the only message of the query's connection.
func (AddressQuery) BuildMessage() *Message { return &Message{IsClosing: true} }

// Commit is one atomic write.
type Commit struct {
	Entries []*addresstable.Entry
	// Replaced is valid until the next step. MachineConfig.Stored must keep its record of each validator that has a stored one.
	Replaced ReplacedRecords
	// Own, if not nil, is a record that the node signed. It must be passed as MachineConfig.StoredOwn at the next start.
	Own *addresstable.Entry
	// DeletesOwn makes MachineConfig.StoredOwn nil at the next start. It takes precedence over Own.
	DeletesOwn bool
	// History, if not nil, must be passed as MachineConfig.History at the next start.
	History *standby.History
}

// CertificateWork needs the certificate store. The caller may drop it: anti-entropy repeats it.
type CertificateWork struct {
	// Received, if not nil, must be verified and stored.
	Received *chain.Certificate
	// RequestedEpochs are those whose certificates the peer asks for.
	RequestedEpochs []uint64
	// OfferedEpochs are outside the window, and the peer holds their success certificates.
	OfferedEpochs []uint64
	// QueriedOutcomes are the peer's other outcomes outside the window. The reply is each stored one that outranks them.
	QueriedOutcomes []EpochOutcome
}
