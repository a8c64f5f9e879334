package verifier_test

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/verifier"
)

func TestHandoverAndMessageHaveSpecifiedSigningBytes(t *testing.T) {
	handover := verifier.Handover{PreviousEpoch: 1, Epoch: 0x0102, CeremonyID: chain.Hash{0xc1}, GroupKey: chain.Point{0xa2},
		EpochStart: time.Unix(1, 1), BeaconPeriod: chain.ChainPaced}
	message := verifier.SignedMessage{Epoch: 1, CeremonyID: chain.Hash{0xc1}, Index: 0x0304, MessageHash: chain.Hash{0xd3}}
	ceremonyID := "c1" + strings.Repeat("00", 31)
	for _, test := range []struct {
		actual       []byte
		domain, rest string
	}{
		{handover.SigningBytes(), "tuvara/handover/v1", "0000000000000102" + ceremonyID + "a2" + strings.Repeat("00", 47) + "000000003b9aca01" + "ffffffffffffffff"},
		{message.SigningBytes(), "tuvara/message/v1", ceremonyID + "0000000000000304" + "d3" + strings.Repeat("00", 31)},
	} {
		if expected := hex.EncodeToString([]byte(test.domain)) + "00" + test.rest; hex.EncodeToString(test.actual) != expected {
			t.Errorf("%s: signing bytes are %x, expected %s", test.domain, test.actual, expected)
		}
	}
}
