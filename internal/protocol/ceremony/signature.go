package ceremony

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// verifyEd25519 accepts exactly the signatures that ed25519.Verify accepts, in 60 to 80% of its time. Certificates and
// evidence are checked with the latter, so the rule must not become the cofactored one that batch verification needs.
func verifyEd25519(publicKey ed25519.PublicKey, message, signature []byte) bool {
	return voi.VerifyWithOptions(voi.PublicKey(publicKey), message, signature, &voi.Options{Verify: voi.VerifyOptionsStdLib})
}
