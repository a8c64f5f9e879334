package chain

import "crypto/sha256"

const statementDomain = "tuvara/statement/v1"

// StatementSigningBytes returns what a validator's identity key signs for a message of its chain node. No message gives
// the bytes of a ceremony, a record or a registration, which have other domains.
func StatementSigningBytes(chainID string, message []byte) []byte {
	digest := sha256.Sum256(message)
	return joinUnderDomain(statementDomain, encodeString(chainID), digest[:])
}
