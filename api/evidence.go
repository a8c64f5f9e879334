package api

import (
	"fmt"

	"github.com/tuvara-chain/tuvara/chain"
)

// MarshalBinary returns the input of verifier.VerifyEvidence. It omits Kind, Offender and the hashes, which the
// verifier derives from the messages.
func (e Evidence) MarshalBinary() ([]byte, error) {
	var evidence chain.Evidence
	if len(e.Messages) != len(evidence) {
		return nil, fmt.Errorf("evidence has %d messages, expected %d", len(e.Messages), len(evidence))
	}
	for index, message := range e.Messages {
		kind, err := chain.ParseMessageKind(message.Kind)
		if err != nil {
			return nil, fmt.Errorf("messages[%d]: %w", index, err)
		}
		evidence[index] = chain.SignedMessage{
			Kind: kind, Author: message.Author, Stage: message.Stage, Round: message.Round,
			Subject: message.Subject, Body: message.Body, Signature: message.Signature,
		}
	}
	return evidence.MarshalBinary()
}
