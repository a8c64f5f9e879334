package ceremonysim

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/test/sim"
)

// keyFault selects the encryption key that member 1 registers. It is part of the announcement, so it belongs to the
// committee and not to an attacker.
type keyFault int

const (
	ownKey keyFault = iota
	// copiedKey is the key of the last member.
	copiedKey
	// firstInvalidKey and the values after it select from dkgtest.ListInvalidEncryptionKeys.
	firstInvalidKey
)

func drawInvalidKey(scheduler *sim.Scheduler) keyFault {
	return firstInvalidKey + keyFault(scheduler.Rand.IntN(len(dkgtest.ListInvalidEncryptionKeys())))
}

func (f keyFault) applyTo(members []chain.Validator) {
	if f == copiedKey {
		members[0].EncryptionKey = members[len(members)-1].EncryptionKey
	} else if f >= firstInvalidKey {
		members[0].EncryptionKey = dkgtest.ListInvalidEncryptionKeys()[f-firstInvalidKey]
	}
}

func (f keyFault) getName() string {
	if f == copiedKey {
		return "copied_encryption_key"
	}
	return "invalid_encryption_key"
}

func (c *committee) hasFaultyKey(member int) bool { return member == 1 && c.keyFault != ownKey }
