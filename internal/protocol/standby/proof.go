package standby

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// The domain of a proof tells the signer's state.
const (
	activeProofDomain  = "tuvara/process-proof/v1"
	standbyProofDomain = "tuvara/standby-proof/v1"
	statusDomain       = "tuvara/process-status/v1"
)

// Nonce identifies one process of a validator. Only its second half is random.
type Nonce [16]byte

// Progress is what a process has received from its own chain node.
type Progress struct{ AnnouncedEpoch, ReleasedEpoch, ReleasedRound uint64 }

// isBehind is a total order, so two processes are never behind each other.
func (p Progress) isBehind(other Progress) bool {
	return cmp.Or(cmp.Compare(p.AnnouncedEpoch, other.AnnouncedEpoch), cmp.Compare(p.ReleasedEpoch, other.ReleasedEpoch),
		cmp.Compare(p.ReleasedRound, other.ReleasedRound)) < 0
}

// Activity is how well a process serves its validator.
type Activity struct {
	HasFailedDisk bool
	// IsVoting means that the process votes in a ceremony that still runs, or would if it left standby.
	IsVoting bool
	Progress
}

// Status is what an active process tells another process of its validator.
type Status struct {
	Activity
	// Version is that of its own record, or the History.ClaimedVersion.
	Version uint64
}

// Proof is a process's signed answer to a challenge. A zero Signature reports a failed probe.
type Proof struct {
	Challenge uint64
	Nonce     Nonce
	Signature chain.Signature
	// IsForwarded means that the process answered on its own link to the peer, and not at the probed addresses.
	IsForwarded bool
	// Status is nil in standby. It has a signature of its own, because a peer that does not know the field drops it.
	Status          *Status
	StatusSignature chain.Signature
}

// IsActive reports whether an active process of validator has signed p.
func (p *Proof) IsActive(rules addresstable.Rules, validator chain.ValidatorID) bool {
	return ed25519.Verify(validator[:], p.buildSigningBytes(rules, validator, activeProofDomain), p.Signature[:])
}

func (p *Proof) isStandby(rules addresstable.Rules, validator chain.ValidatorID) bool {
	return ed25519.Verify(validator[:], p.buildSigningBytes(rules, validator, standbyProofDomain), p.Signature[:])
}

func (p *Proof) hasValidStatus(rules addresstable.Rules, validator chain.ValidatorID) bool {
	return p.Status != nil && ed25519.Verify(validator[:], p.buildSigningBytes(rules, validator, statusDomain), p.StatusSignature[:])
}

func (p *Proof) sign(config *Config, domain string) chain.Signature {
	return chain.Signature(ed25519.Sign(config.Key, p.buildSigningBytes(config.Rules, config.getSelf(), domain)))
}

func (p *Proof) buildSigningBytes(rules addresstable.Rules, validator chain.ValidatorID, domain string) []byte {
	body := append(binary.BigEndian.AppendUint64(nil, p.Challenge), p.Nonce[:]...)
	if domain == statusDomain {
		body, _ = binary.Append(body, binary.BigEndian, p.Status) // the type has a fixed size
	}
	return rules.SigningBytes(domain, validator, body)
}
