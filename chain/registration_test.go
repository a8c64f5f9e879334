package chain_test

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// canForgeSignature tries R = O and S = 0, which verify when the order of id divides the message's challenge.
func canForgeSignature(id chain.ValidatorID) bool {
	signature := chain.Signature{1}
	for message := range byte(100) {
		if ed25519.Verify(id[:], []byte{message}, signature[:]) {
			return true
		}
	}
	return false
}

func TestValidateRejectsEveryEncodingOfASmallOrderID(t *testing.T) {
	for _, text := range []string{
		strings.Repeat("00", 32), "01" + strings.Repeat("00", 31),
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"ec" + strings.Repeat("ff", 30) + "7f", "ed" + strings.Repeat("ff", 30) + "7f", "ee" + strings.Repeat("ff", 30) + "7f",
	} {
		id, err := chain.ParseValidatorID(text)
		require.NoError(t, err)
		for _, signBit := range []byte{0, 0x80} {
			id[31] |= signBit
			if err := id.Validate(); err == nil || !canForgeSignature(id) {
				t.Errorf("id %s: Validate returned %v and canForgeSignature %t", id, err, canForgeSignature(id))
			}
		}
	}
	for _, validator := range buildValidators(500) {
		require.NoError(t, validator.ID.Validate())
	}
}
