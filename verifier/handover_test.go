package verifier_test

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/chaintest/proofs"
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

// A node that stored such a handover would serve lists that no client can decode.
func TestHandoverWithInvalidPeriodIsRefused(t *testing.T) {
	const signer proofs.Chain = "test"
	for period, isValid := range map[time.Duration]bool{time.Second: true, -1: true, 0: false, 1: false, -time.Second: false} {
		handover := signer.SignHandover(1, 2)
		handover.BeaconPeriod = chain.BeaconPeriod(period)
		handover.Signature = signer.Sign(1, handover.SigningBytes())
		if err := handover.Verify(signer.GetKey(1).GroupKey); (err == nil) != isValid {
			t.Errorf("with beacon_period %s the error is %v, expected a valid handover: %t", period, err, isValid)
		}
	}
}
