package ceremony

import (
	"crypto/ed25519"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/signature"
)

// signatureChecker holds the tables of the members' keys until the ceremony fails or evicts its bodies: a slow member has
// the certificate before most other messages. A member signs about seven, and the tables are computed as members connect, which
// is normally before ceremony_start.
type signatureChecker struct {
	keys map[chain.ValidatorID]*signature.Key
}

func (s *signatureChecker) verifySignature(publicKey ed25519.PublicKey, message, signed []byte) bool {
	if key := s.keys[chain.ValidatorID(publicKey)]; key != nil {
		return key.Verify(message, chain.Signature(signed))
	}
	return ed25519.Verify(publicKey, message, signed)
}

func (c *Ceremony) prepareSignatureChecks(member int) {
	id := c.parameters.getMemberID(member)
	if c.config.VerifySignature != nil || c.Certificate() != nil || c.signatures.keys[id] != nil {
		return
	}
	if c.signatures.keys == nil {
		c.signatures.keys = map[chain.ValidatorID]*signature.Key{}
	}
	c.signatures.keys[id] = signature.NewKey(id)
}
