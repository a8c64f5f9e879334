package ceremony

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// availability decides for which dealings this member may vote. Late members get their shares from the agreed dealings, so
// a member that is not faulty must hold the whole of each. That is this member, or one of the first f+1 that prevoted a value
// with the dealing: none of those can have relied on f+1 earlier prevotes. So a member on a thin link votes with its parts.
type availability struct {
	*parameters
	// countSources returns the number of peers that offer a dealer's missing dealing.
	countSources func(dealer int) int
	// isVouched holds the hashes of the entries of the values that f+1 members have prevoted.
	isVouched map[chain.Hash]bool
	// unreadValues holds those values until their lists arrive. supportedCount includes the others.
	unreadValues   []chain.Hash
	supportedCount int
}

func newAvailability(parameters *parameters, countSources func(int) int) *availability {
	return &availability{parameters: parameters, countSources: countSources, isVouched: map[chain.Hash]bool{}}
}

func (a *availability) isAvailable(dealing *Message) bool {
	return a.isWhole(dealing) || a.isVouched[dealing.Hash]
}

// readSupportedValues runs before the first stage advances.
func (a *availability) readSupportedValues(dealings *stageState) {
	if !a.hasDealingDigests() || dealings.isComplete() {
		return
	}
	supported := dealings.agreement.ListSupportedValues()
	a.unreadValues = append(a.unreadValues, supported[a.supportedCount:]...)
	a.supportedCount = len(supported)
	a.unreadValues = slices.DeleteFunc(a.unreadValues, func(value chain.Hash) bool {
		if !dealings.values.hasValue(value) {
			return false
		}
		for hash := range slices.Chunk(dealings.values.getBody(value), hashSize) {
			a.isVouched[chain.Hash(hash)] = true
			if dealing := dealings.transcript.find(KindDealing, chain.Hash(hash)); dealing != nil {
				dealings.items.offerItem(dealing)
			}
		}
		return true
	})
}
