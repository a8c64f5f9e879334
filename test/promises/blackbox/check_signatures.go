package blackbox

import (
	"fmt"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

type beaconRound struct {
	Round                 int
	Randomness, Signature reference.HexBytes
}

type beaconInfo struct {
	PublicKey       reference.HexBytes `json:"public_key"`
	GenesisTime     int64              `json:"genesis_time"`
	Period          int
	Hash, GroupHash reference.HexBytes
	SchemeID        string
	Metadata        struct{ BeaconID string }
}

func (c *checker) getGroupKey(epoch int) []byte {
	if !c.hasKey(epoch) {
		return nil
	}
	return c.commitments[epoch][0]
}

func encodeSigningMessage(request string) []byte {
	return reference.EncodeUserMessage(decodeJSON[struct{ Message reference.HexBytes }](request).Message)
}

// checkPartialSignatures combines every t partial signatures on one message.
func (c *checker) checkPartialSignatures() {
	pending := map[string]map[int][]byte{}
	forEachSuccess(c, "POST {epoch}/sign", func(r reply, partial reference.IndexedSignature) {
		a, message, key := c.announcements[r.epoch], encodeSigningMessage(r.Request), r.Path+r.Request
		c.assert(oneOutcome, c.hasKey(r.epoch), r.Entry, "a partial signature in an epoch without a key")
		if pending[key] == nil {
			pending[key] = map[int][]byte{}
		}
		pending[key][partial.ShareIndex] = partial.Signature
		if len(pending[key]) == a.GetThreshold() {
			c.assert(partialSignature, reference.VerifySignature(c.getGroupKey(r.epoch), message, combineSignatures(pending[key])), r.Entry, "t partial signatures do not combine")
			delete(pending[key], partial.ShareIndex)
			c.assert(partialSignature, !reference.VerifySignature(c.getGroupKey(r.epoch), message, combineSignatures(pending[key])), r.Entry, "t-1 partial signatures combine")
			delete(pending, key)
		}
	})
}

func (c *checker) checkBeaconInfo() {
	forEachSuccess(c, "GET {epoch}/beacon/info", func(r reply, info beaconInfo) {
		a := c.announcements[r.epoch]
		expected := beaconInfo{PublicKey: c.getGroupKey(r.epoch), GenesisTime: a.EpochStart.Unix(), Period: int(beaconPeriod.Seconds()),
			GroupHash: a.ComputeCeremonyID(chainID), SchemeID: "pedersen-bls-unchained"}
		expected.Metadata.BeaconID = fmt.Sprintf("%s-%d", chainID, r.epoch)
		expected.Hash = reference.HashParts(reference.EncodeUint32(expected.Period), reference.EncodeUint64(expected.GenesisTime), expected.PublicKey,
			expected.GroupHash, []byte(expected.Metadata.BeaconID))
		c.assert(validBeacon, !a.IsChainPaced() && encodeJSON(info) == encodeJSON(expected), r.Entry, "expected "+encodeJSON(expected))
	})
}
