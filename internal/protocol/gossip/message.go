package gossip

import (
	"net/netip"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
)

// Message is the decoded form of a GossipFrame; proto/gossip.proto documents the fields. Its records are unverified.
type Message struct {
	Status                *LinkStatus
	Pushed, Fetched       []*addresstable.Entry
	Stamps                []addresstable.Stamp
	Requests              []uint64
	Digests               []addresstable.Digest
	Outcomes              []EpochOutcome
	CertificateRequests   []uint64
	Certificate           *chain.Certificate
	Ping, Pong, IsClosing bool
	// ProbeRequest is absent if its Challenge is 0.
	ProbeRequest      standby.Request
	Challenge         uint64
	Proof, OtherProof *standby.Proof
	IsPadded          bool
	ObservedIP        netip.Addr
	// Topic, if not 0, marks a message for another service, which the Machine does not handle.
	Topic        Topic
	TopicPayload []byte
}

// Topic identifies a service that sends its own payloads on gossip links.
type Topic uint32

// The topics. Their values are part of the wire format.
const (
	TopicBeacon      Topic = 1
	TopicHealth      Topic = 2
	TopicAttestation Topic = 3
)

// LinkStatus is the role of one end of a link.
type LinkStatus struct{ IsChild, IsBusy, IsBatching, IsQuiet, IsFilling, IsOptional bool }

// EpochOutcome tells which certificate the sender holds for an announced epoch.
type EpochOutcome struct {
	Epoch   uint64
	Outcome chain.Outcome
}
