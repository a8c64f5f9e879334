// Package history records the API calls made to a network and the faults injected into it, and checks such a
// record against the guarantees G1 to G11.
//
// The checker reads nothing but the record. It decodes and verifies replies without the node's code, which the linter
// enforces. It assumes that all faults are recorded or inferred, and that all clocks agree within a second.
package history

import (
	"encoding/hex"
	"encoding/json"
	"time"
	"unique"

	"github.com/tuvara-chain/tuvara/chain"
)

// Entry is one line of a history file, which is gzip-compressed JSON Lines. Exactly one field is set.
type Entry struct {
	Header *Header `json:"header,omitempty"`
	Call   *Call   `json:"call,omitempty"`
	Fault  *Fault  `json:"fault,omitempty"`
	Sample *Sample `json:"sample,omitempty"`
	// Note is a driver's input for a checker of its own.
	Note json.RawMessage `json:"note,omitempty"`
}

// Header is the first entry of a file.
type Header struct {
	ChainID string `json:"chain_id"`
	// ExternalFaults is true if faults can occur without a Fault entry. A node then also counts as faulty
	// from its last reply before a failed call until its next reply.
	ExternalFaults bool `json:"external_faults"`
}

// Call is one HTTP request and its reply.
type Call struct {
	Node chain.ValidatorID `json:"node"`
	// Instance names the data directory. It distinguishes two processes with one identity.
	Instance string          `json:"instance"`
	Start    time.Time       `json:"start"`
	End      time.Time       `json:"end"`
	Method   string          `json:"method"`
	Path     string          `json:"path"`
	Request  json.RawMessage `json:"request,omitempty"`
	Status   int             `json:"status,omitempty"`
	// Reply is the body. A body that is not JSON is stored as a JSON string.
	Reply json.RawMessage `json:"reply,omitempty"`
	// Repeated replaces a Reply that equals the previous one with the same Instance, Method and Path.
	Repeated bool `json:"repeated,omitempty"`
	// MessageIndexes lists the messages of a transcript, numbered from 0 by first occurrence in the file.
	// Reply then holds only the messages that occur for the first time.
	MessageIndexes []int `json:"message_indexes,omitempty"`
	// Error is set if no complete reply arrived.
	Error string `json:"error,omitempty"`
	// Note is like Entry.Note.
	Note json.RawMessage `json:"note,omitempty"`
}

// replyKey identifies the calls among which a reply can be Repeated.
type replyKey struct{ instance, method, path string }

func (c *Call) getNodeID() validatorID { return unique.Make(hex.EncodeToString(c.Node[:])).Value() }

func (c *Call) getReplyKey() replyKey { return replyKey{c.Instance, c.Method, c.Path} }

// FaultKind names a condition under which a node counts as faulty.
type FaultKind string

// The fault kinds.
const (
	FaultDown   FaultKind = "down"
	FaultPaused FaultKind = "paused"
	// FaultCutOff applies to every node outside the largest side of a partition.
	FaultCutOff FaultKind = "cut_off"
	// FaultDiskFull also stands for syncs that stall or fail.
	FaultDiskFull FaultKind = "disk_full"
	// FaultDiskLost means that the data directory was emptied, rolled back or corrupted.
	FaultDiskLost FaultKind = "disk_lost"
	// FaultDuplicate means that a second instance runs with the node's identity.
	FaultDuplicate FaultKind = "duplicate"
	// FaultWrongClock means that the node's wall clock has an offset.
	FaultWrongClock FaultKind = "wrong_clock"
	// FaultMalicious means that another program signs with the node's key.
	FaultMalicious FaultKind = "malicious"
	// FaultMisinformed means that the node is sent an announcement that differs from the one sent to the others before.
	FaultMisinformed FaultKind = "misinformed"
	// FaultExternal means that another program may kill, pause or cut off the node.
	FaultExternal FaultKind = "external"
)

// Fault marks the beginning or the end of a fault. A beginning is recorded before the fault is injected,
// and an end after it is removed.
type Fault struct {
	At    time.Time           `json:"at"`
	Kind  FaultKind           `json:"kind"`
	Nodes []chain.ValidatorID `json:"nodes"`
	Ended bool                `json:"ended,omitempty"`
}
