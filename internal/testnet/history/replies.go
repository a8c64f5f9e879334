package history

import (
	"time"
	"unique"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

// This file declares the fields of api/openapi.yaml that the checks need.

// validatorID is lowercase hex.
type validatorID = string

type epochState string

const (
	stateRunning   epochState = "running"
	stateSucceeded epochState = "succeeded"
	stateCertified epochState = "certified"
	stateFailed    epochState = "failed"
	stateTimedOut  epochState = "timed_out"
)

// epochView is a node's view of an epoch. A summary has only Epoch, State and GroupKey.
type epochView struct {
	Epoch                   int
	State                   epochState
	GroupKey                reference.HexBytes `json:"group_key"`
	CeremonyID              reference.HexBytes `json:"ceremony_id"`
	DealingHash             string             `json:"dealing_hash"`
	PublicShare             reference.HexBytes `json:"public_share"`
	ShareIndex              int                `json:"share_index"`
	Commitments             []reference.HexBytes
	Qualified, Disqualified []validatorID
	ReleaseMark             uint64 `json:"released_round"`

	hasConfirmed bool
	// confirmed and aborted say, by position from 0, whose message the node holds.
	confirmed, aborted []bool
}

func (v *epochView) hasShare() bool   { return v.State == stateSucceeded }
func (v *epochView) hasKey() bool     { return v.hasShare() || v.State == stateCertified }
func (v *epochView) hasOutcome() bool { return v.hasKey() || v.State == stateFailed }

type epochReply struct {
	epochView
	Members []struct {
		ID                 validatorID
		Confirmed, Aborted bool
	}
}

func newEpochView(node validatorID, reply epochReply) epochView {
	view := reply.epochView
	for _, member := range reply.Members {
		view.hasConfirmed = view.hasConfirmed || (member.Confirmed && member.ID == node)
		view.confirmed = append(view.confirmed, member.Confirmed)
		view.aborted = append(view.aborted, member.Aborted)
	}
	return view
}

// beaconRound is a round of any route. drand's routes omit Epoch and Time.
type beaconRound struct {
	Epoch                 int
	Round                 uint64
	Time                  time.Time
	Randomness, Signature reference.HexBytes
}

type beaconInfo struct {
	PublicKey                 string `json:"public_key"`
	GenesisTime               int64  `json:"genesis_time"`
	Period                    int64
	Hash, GroupHash, SchemeID string
	Metadata                  struct{ BeaconID string }
}

type transcript struct{ Messages []reference.SignedMessage }

type evidenceList struct {
	Evidence []struct {
		Kind     string
		Offender validatorID
		Messages []reference.SignedMessage
	}
}

// partialSignature is a sign reply with the message of its request.
type partialSignature struct {
	reference.IndexedSignature
	Partials []reference.IndexedSignature
	message  []byte
}

type addressRecord struct {
	ID      validatorID
	Version uint64
}

// versionTable maps the owner of each address record to the record's version.
type versionTable map[validatorID]uint64

func newVersionTable(reply struct{ Records []addressRecord }) versionTable {
	table := make(versionTable, len(reply.Records))
	for _, record := range reply.Records {
		table[unique.Make(record.ID).Value()] = record.Version // Thousands of tables have the same IDs.
	}
	return table
}

// connectionCounts maps each mesh peer to the number of connections to it.
type connectionCounts map[validatorID]int

func countMeshConnections(reply struct{ Peers []struct{ ID, Kind string } }) connectionCounts {
	counts := connectionCounts{}
	for _, peer := range reply.Peers {
		if peer.Kind == "mesh" {
			counts[peer.ID]++
		}
	}
	return counts
}
