package standby

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// The domain tells the signer's state.
const (
	activeProofDomain  = "tuvara/process-proof/v1"
	standbyProofDomain = "tuvara/standby-proof/v1"
)

// Nonce identifies one process of a validator.
type Nonce [16]byte

// Proof is a process's signed answer to a challenge. A zero Signature reports a failed probe.
type Proof struct {
	Challenge uint64
	Nonce     Nonce
	Signature chain.Signature
	// IsRelayed means that the process answered on its own link to the peer, and not at the probed addresses.
	IsRelayed bool
	// IsInconclusive means that the probe failed in a name lookup or after the handshake, so a process may be running.
	IsInconclusive bool
}

// SignProof answers a challenge. A process that yields to any that a relay peer finds answers a relayed challenge
// as if in standby, so that the other one does not yield too.
func (d *Detector) SignProof(challenge uint64, isRelayed bool) *Proof {
	proof, domain := &Proof{Challenge: challenge, Nonce: d.config.Nonce}, activeProofDomain
	if d.isStandby || (isRelayed && d.yieldsToRelayedDuplicate()) {
		domain = standbyProofDomain
	}
	proof.Signature = chain.Signature(ed25519.Sign(d.config.Key, proof.buildSigningBytes(d.config.Rules, d.self, domain)))
	return proof
}

// IsActive reports whether an active process of validator has signed p.
func (p *Proof) IsActive(rules addresstable.Rules, validator chain.ValidatorID) bool {
	return p.verifySignature(rules, validator, activeProofDomain)
}

func (d *Detector) verifyProof(domain string, proof *Proof) bool {
	return proof.verifySignature(d.config.Rules, d.self, domain)
}

func (p *Proof) verifySignature(rules addresstable.Rules, validator chain.ValidatorID, domain string) bool {
	return ed25519.Verify(validator[:], p.buildSigningBytes(rules, validator, domain), p.Signature[:])
}

func (p *Proof) buildSigningBytes(rules addresstable.Rules, validator chain.ValidatorID, domain string) []byte {
	return rules.SigningBytes(domain, validator, append(binary.BigEndian.AppendUint64(nil, p.Challenge), p.Nonce[:]...))
}
