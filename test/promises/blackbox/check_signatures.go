package blackbox

import (
	"fmt"
)

type beaconRound struct {
	Round                 int
	Randomness, Signature hexBytes
}

type beaconInfo struct {
	PublicKey       hexBytes `json:"public_key"`
	GenesisTime     int64    `json:"genesis_time"`
	Period          int
	Hash, GroupHash hexBytes
	SchemeID        string
	Metadata        struct{ BeaconID string }
}

func (c *checker) getGroupKey(epoch int) []byte { return c.getPublicShare(epoch, 0) }

func (c *checker) getPublicShare(epoch, index int) []byte {
	return c.publicShares.getOrCompute([2]int{epoch, index}, func() []byte { return evaluateCommitments(c.commitments[epoch], index) })
}

func encodeSigningMessage(request string) []byte {
	return append([]byte("tuvara/sign/v1:"), hashParts(decodeJSON[struct{ Message hexBytes }](request).Message)...)
}

// checkPartialSignatures verifies each under its member's public share, and combines every t on one message.
func (c *checker) checkPartialSignatures() {
	pending := map[string]map[int][]byte{}
	forEachSuccess(c, "POST {epoch}/sign", func(r reply, partial indexedSignature) {
		a, message, key := c.announcements[r.epoch], encodeSigningMessage(r.Request), r.Path+r.Request
		index := a.getShareIndex(c.keys[r.Node].ID)
		isValid := verifySignature(c.getPublicShare(r.epoch, index), message, partial.Signature)
		if !c.assert(partialSignature, index > 0 && partial.ShareIndex == index && isValid, r.Entry, "invalid partial signature") {
			return
		}
		if pending[key] == nil {
			pending[key] = map[int][]byte{}
		}
		if pending[key][index] = partial.Signature; len(pending[key]) == a.getThreshold() {
			c.assert(partialSignature, verifySignature(c.getGroupKey(r.epoch), message, combineSignatures(pending[key])), r.Entry, "t partial signatures do not combine")
			delete(pending[key], index)
			c.assert(partialSignature, !verifySignature(c.getGroupKey(r.epoch), message, combineSignatures(pending[key])), r.Entry, "t-1 partial signatures combine")
			delete(pending, key)
		}
	})
}

func (c *checker) checkBeaconInfo() {
	forEachSuccess(c, "GET {epoch}/beacon/info", func(r reply, info beaconInfo) {
		a := c.announcements[r.epoch]
		expected := beaconInfo{PublicKey: c.getGroupKey(r.epoch), GenesisTime: a.EpochStart.Unix(), Period: int(beaconPeriod.Seconds()),
			GroupHash: a.computeCeremonyID(), SchemeID: "pedersen-bls-unchained"}
		expected.Metadata.BeaconID = fmt.Sprintf("%s-%d", chainID, r.epoch)
		expected.Hash = hashParts(encodeUint32(expected.Period), encodeUint64(expected.GenesisTime), expected.PublicKey,
			expected.GroupHash, []byte(expected.Metadata.BeaconID))
		c.assert(validBeacon, !a.isChainPaced() && encodeJSON(info) == encodeJSON(expected), r.Entry, "expected "+encodeJSON(expected))
	})
}
