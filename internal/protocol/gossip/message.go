package gossip

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// LinkID identifies a connection within one process. The caller assigns it, from 1, and never reuses it.
type LinkID uint64

// Nonce identifies one process of a validator.
type Nonce [16]byte

// Message is the decoded form of a GossipFrame; proto/gossip.proto documents the fields. Its records are unverified.
type Message struct {
	Status                  *LinkStatus
	Pushed, Fetched         []*addresstable.Entry
	Stamps                  []addresstable.Stamp
	Requests                []uint64
	Digests                 []addresstable.Digest
	Outcomes                []EpochOutcome
	CertificateRequests     []uint64
	Certificate             *chain.Certificate
	Ping, Pong, Goodbye     bool
	ProbeRequest, Challenge uint64
	Proof                   *Proof
	// Topic, if not 0, marks a message for another service, which the Machine does not handle.
	Topic        Topic
	TopicPayload []byte
}

// Topic identifies a service that sends its own payloads on gossip links.
type Topic uint32

// The topics. Their values are part of the wire format.
const (
	TopicBeacon Topic = 1
	TopicHealth Topic = 2
)

// LinkStatus is the role of one end of a link.
type LinkStatus struct{ IsChild, IsBusy, IsBatching bool }

// EpochOutcome tells which certificate the sender holds for an announced epoch.
type EpochOutcome struct {
	Epoch   uint64
	Outcome chain.Outcome
}

// Proof is a process's signed answer to a challenge. A zero Signature reports a failed probe.
type Proof struct {
	Challenge uint64
	Nonce     Nonce
	Signature chain.Signature
}

// Output lists the effects of one event.
type Output struct {
	// Messages holds at most one message per link. They need not wait for Commit.
	Messages []Envelope
	// ClosedLinks are closed after Messages is sent. The machine has already forgotten them.
	ClosedLinks []LinkID
	// Each of Dials must end in HandleLinkOpened or HandleDialFailed.
	Dials []Dial
	// Each of Probes should end in HandleProbeResult.
	Probes []Probe
	// Commit, if not nil, must be synced and then reported with HandleCommitted.
	Commit *Commit
	// Received lists verified new records, which may not be synced yet. Visible lists records that are now synced.
	Received, Visible []*addresstable.Entry
	// CertificateTasks may be dropped under load: anti-entropy repeats them.
	CertificateTasks []CertificateTask
	// Reachability, if not nil, is the result of CheckReachability.
	Reachability *Reachability
	// WakeAt is the time of the next call of HandleTimer. It replaces the previous one.
	WakeAt time.Time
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

// Probe asks which process of Peer answers at Addresses.
type Probe struct {
	Dial
	Challenge uint64
	// Requester is the link that asked for the probe. It is 0 if the node probes its own identity; the handshake
	// then authenticates the nonce, and the result needs no signature.
	Requester LinkID
}

// Commit is one atomic write.
type Commit struct {
	Entries []*addresstable.Entry
	// Own, if not nil, must be passed as MachineConfig.StoredOwn at the next start.
	Own *OwnState
}

// OwnState is what a data directory remembers about its own publications.
type OwnState struct {
	// Record is the last record that it signed or adopted.
	Record *addresstable.Entry
	// Advertise is the normalized MachineConfig.Advertise of the process that did so.
	Advertise []string
}

// CertificateTask asks to verify and store Received or, if that is nil, to send the certificate of Epoch on Link.
type CertificateTask struct {
	Link     LinkID
	Epoch    uint64
	Received *chain.Certificate
}

// Reachability counts the peers that were asked to dial the advertised addresses, and those that reached this process.
type Reachability struct{ AskedCount, ReachedCount int }
