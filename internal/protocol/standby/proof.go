package standby

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/tuvara-chain/tuvara/chain"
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

// SignProof answers a challenge. A process whose record is contested yields to any that a relay peer finds, so it answers
// a relayed challenge as if in standby, and the other one does not yield too.
func (d *Detector) SignProof(challenge uint64, isRelayed bool) *Proof {
	proof, domain := &Proof{Challenge: challenge, Nonce: d.config.Nonce}, activeProofDomain
	if d.isStandby || (isRelayed && d.isContested()) {
		domain = standbyProofDomain
	}
	proof.Signature = chain.Signature(ed25519.Sign(d.config.Key, d.buildSigningBytes(domain, proof)))
	return proof
}

func (d *Detector) verifyProof(domain string, proof *Proof) bool {
	return ed25519.Verify(d.self[:], d.buildSigningBytes(domain, proof), proof.Signature[:])
}

func (d *Detector) buildSigningBytes(domain string, proof *Proof) []byte {
	return d.config.Rules.SigningBytes(domain, d.self, append(binary.BigEndian.AppendUint64(nil, proof.Challenge), proof.Nonce[:]...))
}
