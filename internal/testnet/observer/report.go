package observer

import (
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
)

// Report is the output of `tuvara devnet` and `tuvara testnet observe`.
type Report struct {
	Epochs []EpochReport `json:"epochs"`
	// TimeToTablesSeconds runs from the last process start, or the observer's start, until every address table was complete.
	TimeToTablesSeconds float64         `json:"time_to_tables_s"`
	History             *history.Result `json:"history,omitempty"`
	// MemberCPUSeconds is the least and the greatest CPU time that the operating system accounted to a member of any epoch.
	MemberCPUSeconds *Range `json:"member_cpu_s,omitempty"`
}

// Range is a minimum and a maximum.
type Range struct {
	Min float64 `json:"min"`
	Max float64 `json:"max"`
}

// HasFailedEpoch reports whether an epoch ended without a key.
func (r *Report) HasFailedEpoch() bool {
	return slices.ContainsFunc(r.Epochs, func(epoch EpochReport) bool { return epoch.Outcome != api.StateSucceeded })
}

// maxReadEpochCount is the default of --retain-epochs. The nodes may have pruned the rounds of earlier epochs.
const maxReadEpochCount = 28

// ListRetainedEpochs returns the indexes in Epochs of the epochs whose rounds can be read.
func (r *Report) ListRetainedEpochs() (indexes []int) {
	for index, epoch := range r.Epochs {
		if epoch.Outcome == api.StateSucceeded {
			indexes = append(indexes, index)
		}
	}
	return indexes[max(0, len(indexes)-maxReadEpochCount):]
}

// EpochReport summarizes one epoch. Times run to the slowest running member.
type EpochReport struct {
	Epoch uint64 `json:"epoch"`
	// Outcome is succeeded, failed, timed_out if no member holds a certificate, or running if the run was interrupted.
	Outcome api.State `json:"outcome"`
	// GroupKey is empty, and TimeToKeySeconds is 0, unless the epoch succeeded.
	GroupKey          string `json:"group_key"`
	SucceededCount    int    `json:"succeeded_count"`
	FailedCount       int    `json:"failed_count"`
	TimedOutCount     int    `json:"timed_out_count"`
	QualifiedCount    int    `json:"qualified_count"`
	DisqualifiedCount int    `json:"disqualified_count"`
	// InformedCount is the number of non-members that hold the certificate.
	InformedCount     int     `json:"informed_count"`
	SignatureVerified bool    `json:"signature_verified"`
	TimeToMeshSeconds float64 `json:"time_to_mesh_s"`
	TimeToKeySeconds  float64 `json:"time_to_key_s"`
	DialCount         uint64  `json:"dial_count"`
	// RoundCount is the number of beacon rounds that were read and verified.
	RoundCount uint64 `json:"round_count"`
	// HandoverVerified means that the previous committee's signature of this epoch was read and verified.
	HandoverVerified bool `json:"handover_verified"`

	announcement *chain.Announcement
}

// String summarizes the epoch in one line.
func (r EpochReport) String() string {
	if r.Outcome != api.StateSucceeded {
		return fmt.Sprintf("epoch %d: no key; %d members report failed and %d timed_out", r.Epoch, r.FailedCount, r.TimedOutCount)
	}
	return fmt.Sprintf("epoch %d: %d members hold key %.16s; threshold signature %s", r.Epoch, r.SucceededCount, r.GroupKey, r.DescribeSignature())
}

// DescribeSignature returns SignatureVerified as text.
func (r EpochReport) DescribeSignature() string {
	if r.SignatureVerified {
		return "verified"
	}
	return "NOT verified"
}
