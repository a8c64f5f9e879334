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
	victims := ceremony.ProposerOrder(a.ceremonyID, ceremony.StageReports, a.memberCount)[1 : 1+a.faultLimit]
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
	a.dealing = a.forgeInvalidDealing(dkgtest.CorruptShares(a.session, a.computeDealing(a.member), victims...))
}
