// Package record defines what one host observes in a measured run, and its file: gzip-compressed JSON Lines.
//
// Each start of a host's command writes a new file, which is synced every second. A file that a power loss has
// truncated is valid up to its last complete entry.
package record

import (
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
)

// Entry is one observation. Exactly one of the fields from Header on is set, but Round may have Signature and IsFetched.
type Entry struct {
	// At is relative to the plan's start.
	At time.Duration `json:"t"`
	// Node is an index into the manifest.
	Node  int    `json:"n,omitzero"`
	Epoch uint64 `json:"e,omitzero"`

	Header  *Header      `json:"header,omitzero"`
	Process ProcessEvent `json:"process,omitzero"`
	// Phase is one that the node had reached by At. PhaseDone stands for a member's share, or a non-member's certificate.
	Phase api.Phase `json:"phase,omitzero"`
	Round uint64    `json:"r,omitzero"`
	// Signature is omitted if an earlier entry of the file has the same one for this round.
	Signature beacon.Signature `json:"signature,omitzero"`
	// IsFetched is true for a round that had no event, and was read at the end of the run.
	IsFetched bool       `json:"fetched,omitzero"`
	UnitCosts *UnitCosts `json:"unit_costs,omitzero"`
	Usage     *Usage     `json:"usage,omitzero"`
	Mesh      *Mesh      `json:"mesh,omitzero"`
	// Baseline is from just before the announcement.
	Baseline Counters  `json:"baseline,omitzero"`
	Ceremony *Ceremony `json:"ceremony,omitzero"`
	// HeldDealingCount is from a member's first reply after a start during the ceremony.
	HeldDealingCount int `json:"held_dealing_count,omitzero"`
	// GroupKey is that of a verified certificate. The node holds it, and as a member has signed with a matching share.
	GroupKey chain.Point `json:"group_key,omitzero"`
	// Problem is a failed check.
	Problem         string `json:"problem,omitzero"`
	IsAddressChange bool   `json:"address_change,omitzero"`
	// IsEnd marks the last entry of a host that has completed the plan.
	IsEnd bool `json:"end,omitzero"`
}

// Header is the first entry of a file.
type Header struct {
	Plan plan.Plan `json:"plan"`
	Host string    `json:"host"`
	// NetworkID identifies the generated network, and NodeCount is its size.
	NetworkID chain.ValidatorID `json:"network_id"`
	NodeCount int               `json:"node_count"`
	// Executable is the start of the SHA-256 of the nodes' executable.
	Executable string           `json:"executable"`
	Placements []plan.Placement `json:"placements"`
	// Cores holds the core of each of Placements.
	Cores []int `json:"cores"`
}

// UnitCosts holds the CPU time of the operations that no ceremony can avoid, on one host. A busy neighbor on the same
// physical core raises them by half, so a host measures them repeatedly, and the lowest count.
type UnitCosts struct {
	SignatureCheck time.Duration `json:"signature_check"`
	// PointAddition includes the decoding, and the check that the point is on the curve.
	PointAddition        time.Duration `json:"point_addition"`
	ScalarMultiplication time.Duration `json:"scalar_multiplication"`
	HashPerKiB           time.Duration `json:"hash_per_kib"`
}

// ProcessEvent is a change of a node's process.
type ProcessEvent string

// The process events. ProcessServing follows ProcessStarted when the node's event stream is open.
const (
	ProcessStarted ProcessEvent = "started"
	ProcessServing ProcessEvent = "serving"
	ProcessKilled  ProcessEvent = "killed"
	ProcessPaused  ProcessEvent = "paused"
	ProcessResumed ProcessEvent = "resumed"
)

// Usage holds the milliseconds that members and their cores spent in the Interval before the entry.
type Usage struct {
	Interval time.Duration `json:"interval"`
	// Cores holds busy, steal, disk wait and idle time by core.
	Cores map[int][4]int `json:"cores"`
	// Nodes holds user and system time, with that of the burn's child processes, by node.
	Nodes map[int][2]int `json:"nodes"`
}

// Mesh says that a member had a connection to all others from the entry's time on.
type Mesh struct {
	// QuorumRoundTrip is the round trip to the farthest member of the nearest quorum.
	QuorumRoundTrip time.Duration `json:"quorum_round_trip"`
}

// Counters holds a process's counters that are not 0, by the names of the Prometheus text format.
type Counters map[string]float64

// Ceremony is what a member reports shortly after it has its key.
type Ceremony struct {
	// TotalWeight is the number of shares, and QuorumSize the fewest members that have a quorum.
	TotalWeight   int      `json:"total_weight,omitzero"`
	QuorumSize    int      `json:"quorum_size,omitzero"`
	Threshold     int      `json:"threshold"`
	DealerCount   int      `json:"dealer_count"`
	DealingView   uint32   `json:"dealing_round"`
	ComplaintView uint32   `json:"complaint_round"`
	Counters      Counters `json:"counters"`
	// PeakMemoryBytes is the peak resident size since the baseline, or since a later start.
	PeakMemoryBytes uint64 `json:"peak_memory_bytes"`
}
