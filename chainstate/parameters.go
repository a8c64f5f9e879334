package chainstate

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	defaultProofBlockCount = 1000
	// These limits keep every sum of times, and of heights, representable.
	maxDuration   = 366 * 24 * time.Hour
	maxBlockCount = 1 << 40
)

// Parameters are the chain's choices.
type Parameters struct {
	// CommitteeSize is the total weight of a committee. In protocol version 2, each member has weight 1.
	CommitteeSize int `json:"committee_size"`
	// ProtocolVersion is 2 or 3, and 0 selects 3. Every validator must support a version before the chain selects it.
	ProtocolVersion uint32 `json:"protocol_version,omitempty"`
	// Dealers is the announcements' field of that name. It requires version 3.
	Dealers chain.Dealers `json:"dealers,omitempty"`
	// RotationBlockCount is the distance from an epoch's first block to the block that selects the next committee.
	RotationBlockCount int64 `json:"rotation_block_count"`
	// LeadTime runs from the announcing block's time to ceremony_start, and CeremonyTimeout from there to the deadline.
	LeadTime        time.Duration `json:"lead_time_ns"`
	CeremonyTimeout time.Duration `json:"ceremony_timeout_ns"`
	// HaltThreshold is the interval between two blocks above which the chain counts as halted. It must be far above the
	// usual interval. Its upper limit leaves a committee three quarters of CeremonyTimeout after an interval that is no halt.
	HaltThreshold time.Duration `json:"halt_threshold_ns"`
	// ValueTimeout is the time, outside halts, after which validators may vote to replace a committee that owes a value.
	// A shorter one recovers sooner, but lets a shorter outage change values. 0 selects CeremonyTimeout.
	ValueTimeout time.Duration `json:"value_timeout_ns,omitempty"`
	// ProofBlockCount is the number of blocks between two challenges for share proofs. Each member answers each
	// challenge with one transaction. 0 selects 1,000.
	ProofBlockCount int64 `json:"proof_block_count,omitempty"`
}

func (p Parameters) getValueTimeout() time.Duration { return cmp.Or(p.ValueTimeout, p.CeremonyTimeout) }

func (p Parameters) getProofBlockCount() int64 {
	return cmp.Or(p.ProofBlockCount, defaultProofBlockCount)
}

// Validate names the first parameter that is out of range.
func (p Parameters) Validate() error {
	switch maxHaltThreshold := p.LeadTime + p.CeremonyTimeout/4; {
	case p.CommitteeSize < chain.MinCommitteeSize || p.CommitteeSize > p.getMaxCommitteeSize():
		return fmt.Errorf("committee_size is %d, expected %d to %d", p.CommitteeSize, chain.MinCommitteeSize, p.getMaxCommitteeSize())
	case p.RotationBlockCount < 1 || p.RotationBlockCount > maxBlockCount:
		return fmt.Errorf("rotation_block_count is %d, expected 1 to %d", p.RotationBlockCount, int64(maxBlockCount))
	case p.ProofBlockCount < 0:
		return fmt.Errorf("proof_block_count is %d, expected at least 0", p.ProofBlockCount)
	case p.LeadTime < 0 || p.LeadTime > maxDuration:
		return fmt.Errorf("lead_time_ns is %s, expected 0 to %s", p.LeadTime, maxDuration)
	case p.CeremonyTimeout > maxDuration:
		return fmt.Errorf("ceremony_timeout_ns is %s, expected at most %s", p.CeremonyTimeout, maxDuration)
	case p.ValueTimeout < 0:
		return fmt.Errorf("value_timeout_ns is %s, expected at least 0", p.ValueTimeout)
	case p.HaltThreshold <= 0 || p.HaltThreshold >= p.CeremonyTimeout:
		return fmt.Errorf("halt_threshold_ns is %s, expected above 0 and below ceremony_timeout_ns, which is %s", p.HaltThreshold, p.CeremonyTimeout)
	case p.HaltThreshold > maxHaltThreshold:
		return fmt.Errorf("halt_threshold_ns is %s, expected at most %s: lead_time_ns plus a quarter of ceremony_timeout_ns", p.HaltThreshold, maxHaltThreshold)
	}
	return validateProtocol(p.ProtocolVersion, p.Dealers)
}

// SetParameters applies to later selections and announcements. Frozen stakes keep their committee size, version and dealers,
// because another size or version would be another draw from a known seed.
func (m *Machine) SetParameters(parameters Parameters) error {
	return m.updateStatus(func(status *Status) error {
		status.Parameters = parameters
		return parameters.Validate()
	})
}
