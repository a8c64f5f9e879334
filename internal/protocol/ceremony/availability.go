package ceremony

import (
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/dissemination"
)

// availability decides for which dealings this member may vote. Late members get their shares from the agreed dealings, so
// a member that is not faulty must hold the whole of each. That is this member, or one of the first f+1 that prevoted a value
// with the dealing: none of those can have relied on f+1 earlier prevotes. So a member on a thin link votes with its parts.
//
// It need not even wait for those, once it knows that the value omits no dealer which it awaits. A value lists only hashes, so
// each prevote of view 0 comes with a bitmap of its dealers. The bitmap is true if f+1 members have sent it.
type availability struct {
	*parameters
	bodies *dissemination.Exchange
	// isVouched holds the hashes of the entries of the values that f+1 members have prevoted.
	isVouched map[chain.Hash]bool
	// unreadValues holds those values until their lists arrive. supportedCount includes the others.
	unreadValues   []chain.Hash
	supportedCount int

	// claimants holds the members whose bitmaps are counted in claimWeights.
	claimants    *committee.Set
	claimWeights map[dealerClaim]committee.Weight
	// unreadClaims holds the true claims until the lists of their values arrive.
	unreadClaims []dealerClaim
}

// dealerClaim says whose dealings a value lists.
type dealerClaim struct {
	value  chain.Hash
	bitmap string
}

func newAvailability(parameters *parameters, bodies *dissemination.Exchange) *availability {
	return &availability{
		parameters: parameters, bodies: bodies, isVouched: map[chain.Hash]bool{},
		claimants: parameters.committee.NewSet(), claimWeights: map[dealerClaim]committee.Weight{},
	}
}

func (a *availability) isAvailable(dealing *Message) bool {
	return a.isWhole(dealing) || a.isVouched[dealing.Hash]
}

// deferRemainder leaves the rest of a dealing for after the key, if this member can vote without it.
func (a *availability) deferRemainder(dealing *Message) {
	if dealing.Form == FormPart && a.isVouched[dealing.Hash] {
		a.bodies.DeferRemainder(dealing.Author)
	}
}

// addClaim takes the bitmap that came with a member's batch, after that batch.
func (a *availability) addClaim(dealings *stageState, sender int, bitmap []byte) error {
	if len(bitmap) == 0 {
		return nil
	}
	if size := (a.memberCount + 7) / 8; len(bitmap) != size {
		return fmt.Errorf("prevoted_dealers has %d bytes, expected %d", len(bitmap), size)
	}
	prevotes := dealings.transcript.bySlot[slot{topic{kind: KindPrevote, stage: StageDealings}, sender}]
	// A longer burn hides the download, and should be spent only on dealings of which the member has seen every version.
	if !a.acceptsParts || len(prevotes) == 0 || !a.claimants.Add(sender) {
		return nil
	}
	claim := dealerClaim{prevotes[0].Subject, string(bitmap)}
	wasTrue := a.claimWeights[claim] > a.committee.GetFaultLimit()
	a.claimWeights[claim] += a.committee.GetWeight(sender)
	if !wasTrue && a.claimWeights[claim] > a.committee.GetFaultLimit() {
		a.unreadClaims = append(a.unreadClaims, claim)
	}
	return nil
}

// offerVouchedDealings runs before the first stage advances.
func (a *availability) offerVouchedDealings(dealings *stageState) {
	if !a.hasDealingDigests() || dealings.isComplete() {
		return
	}
	supported := dealings.agreement.ListSupportedValues()
	a.unreadValues = append(a.unreadValues, supported[a.supportedCount:]...)
	a.supportedCount = len(supported)
	a.unreadValues = slices.DeleteFunc(a.unreadValues, func(value chain.Hash) bool { return a.readValue(dealings, value) })
	a.unreadClaims = slices.DeleteFunc(a.unreadClaims, func(claim dealerClaim) bool { return a.readClaim(dealings, claim) })
}

// readValue offers the entries that this member holds, and reports whether it knows the value's list.
func (a *availability) readValue(dealings *stageState, value chain.Hash) bool {
	if !dealings.values.hasValue(value) {
		return false
	}
	for hash := range slices.Chunk(dealings.values.getBody(value), hashSize) {
		a.isVouched[chain.Hash(hash)] = true
		if dealing := dealings.transcript.find(KindDealing, chain.Hash(hash)); dealing != nil {
			dealings.items.offerItem(dealing)
			a.deferRemainder(dealing)
		}
	}
	return true
}

// readClaim offers the other entries as placeholders, and reports the same.
func (a *availability) readClaim(dealings *stageState, claim dealerClaim) bool {
	if !dealings.values.hasValue(claim.value) {
		return false
	}
	hashes := dealings.values.getBody(claim.value)
	dealers := slices.Collect(a.committee.DecodeSet([]byte(claim.bitmap)).All())
	// The lengths differ only if more than f members are malicious.
	if len(dealers)*hashSize == len(hashes) {
		for index, dealer := range dealers {
			dealings.items.addPlaceholder(&Message{Kind: KindDealing, Author: dealer, Hash: chain.Hash(hashes[index*hashSize:])})
		}
	}
	return true
}
