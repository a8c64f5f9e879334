package ceremonysim

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

var badShareForOne = strategy{"bad_share_for_one", func(a attack) { a.corruptShares(a.drawMembers(1)) }}

var badShareForMany = strategy{"bad_share_for_many", func(a attack) {
	a.corruptShares(a.drawMembers(2 + a.Rand.IntN(a.memberCount-1)))
}}

// badShareForSlow cheats only members whose reports miss the agreed set, so the dealer stays qualified and its
// victims must recover. All attackers select the same victims, and reveal nothing.
var badShareForSlow = strategy{"bad_share_for_slow", func(a attack) {
	victims := a.selectTolerated(ceremony.ProposerOrder(a.ceremonyID, ceremony.StageReports, a.memberCount)[1:])
	for _, victim := range victims {
		a.getNode(victim).burn = 2 * maxUnstableTime / time.Duration(a.memberCount)
	}
	a.corruptShares(victims)
	a.withholdKind(ceremony.KindReveal)
}}

// newBadShareForOffline cheats members that return only after the others have succeeded.
func newBadShareForOffline(offline []*node) strategy {
	return strategy{"bad_share_for_offline", func(a attack) {
		var victims []int
		for _, n := range offline {
			victims = append(victims, n.member)
		}
		a.corruptShares(victims)
	}}
}

func (a attack) corruptShares(victims []int) {
	a.dealing = a.forgeInvalidDealing(a.corruptOneShareEach(a.computeDealing(a.member), victims))
}

// corruptOneShareEach leaves all other shares of the victims valid.
func (a attack) corruptOneShareEach(dealing []byte, victims []int) []byte {
	var shareIndexes []int
	for _, victim := range victims {
		offset := 0
		if a.weights[victim] > 1 {
			offset = a.Rand.IntN(a.weights[victim])
		}
		shareIndexes = append(shareIndexes, a.firstShares[victim]+offset)
	}
	return dkgtest.CorruptShares(a.session, dealing, shareIndexes...)
}

// cancellingErrors gives a member two invalid shares whose sum is right. A member with one share gets an error that cancels
// against the next malicious dealer's.
var cancellingErrors = strategy{"cancelling_errors", func(a attack) {
	victim, dealing := a.getVictim(), a.computeDealing(a.member)
	if a.hasFaultyKey(victim) {
		return
	}
	shares := dkgtest.VerifyDealing(a.session, a.member, dealing, victim, a.keys[victim].EncryptionSecret()).Shares
	offset := int64(1 - 2*(len(a.ledger.faultyDealers)%2))
	for index, share := range shares[:min(2, len(shares))] {
		dealing = dkgtest.OffsetShare(a.session, dealing, a.firstShares[victim]+index, share, offset)
		offset = -offset
	}
	a.dealing = a.forgeInvalidDealing(dealing)
}}
