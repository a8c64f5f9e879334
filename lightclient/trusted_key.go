package lightclient

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
)

// TrustedKey is the epoch from which a light client starts. Its text form is EPOCH:GROUP_KEY[:CEREMONY_ID].
type TrustedKey struct {
	Epoch    uint64
	GroupKey chain.Point
	// CeremonyID is zero if it is unknown. See [Verifier.VerifyMessage].
	CeremonyID chain.Hash
}

// ParseTrustedKey decodes the text form, and checks that the group key is a valid public key.
func ParseTrustedKey(text string) (TrustedKey, error) {
	fields := strings.Split(strings.TrimSpace(text), ":")
	if len(fields) != 2 && len(fields) != 3 {
		return TrustedKey{}, fmt.Errorf("trusted key is %.200q, expected EPOCH:GROUP_KEY or EPOCH:GROUP_KEY:CEREMONY_ID", text)
	}
	var key TrustedKey
	var err error
	key.Epoch, err = strconv.ParseUint(fields[0], 10, 64)
	if err == nil {
		err = key.GroupKey.UnmarshalText([]byte(fields[1]))
	}
	if err == nil {
		_, err = beacon.ParsePublicKey(key.GroupKey)
	}
	if err == nil && len(fields) == 3 {
		err = key.CeremonyID.UnmarshalText([]byte(fields[2]))
	}
	if err != nil {
		return TrustedKey{}, fmt.Errorf("trusted key: %w", err)
	}
	return key, nil
}

// String returns the text form.
func (k TrustedKey) String() string {
	if k.CeremonyID == (chain.Hash{}) {
		return fmt.Sprintf("%d:%s", k.Epoch, k.GroupKey)
	}
	return fmt.Sprintf("%d:%s:%s", k.Epoch, k.GroupKey, k.CeremonyID)
}
