package ceremonysim

import (
	"math/bits"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// wrongCuts sends honest members' dealings as parts and remainders with a changed byte, and as other members' parts. It does
// so unasked, and in the answers to requests.
var wrongCuts = strategy{"wrong_cuts", func(a attack) {
	corrupt := func(dealing *ceremony.Message, recipient int) *ceremony.Message {
		a.markReached(a.path)
		if a.DrawBool(0.2) {
			return a.cutPart(dealing, a.drawMember())
		}
		cut := drawElement(a.Scheduler, a.cutPart(dealing, recipient), a.cutRemainder(dealing))
		cut.Body = slices.Clone(cut.Body)
		cut.Body[a.Rand.IntN(len(cut.Body))] ^= 1
		return cut
	}
	a.observeKind(ceremony.KindDealing, func(dealing *ceremony.Message) {
		for _, recipient := range a.drawMembers(a.drawMember()) {
			a.sendMessages([]int{recipient}, corrupt(dealing, recipient))
		}
	})
	a.packetInterceptors = append(a.packetInterceptors, func(recipient int, outgoing packet) bool {
		if !slices.ContainsFunc(outgoing.messages, func(message *ceremony.Message) bool {
			return message.Kind == ceremony.KindDealing && message.Author != a.member
		}) {
			return false
		}
		messages := slices.Clone(outgoing.messages)
		for index, message := range messages {
			if message.Kind == ceremony.KindDealing {
				messages[index] = corrupt(a.ledger.bySignature[message.Signature], recipient)
			}
		}
		a.process.sendPacket(recipient, a.buildPacket(messages, outgoing.frame.GetBatch().GetFetchId()))
		return true
	})
}}

// partsOnlyDealer gives each member its part and nobody the whole, and prevotes a value with that dealing. If it were agreed, no
// late member could get its share.
var partsOnlyDealer = strategy{"parts_only_dealer", func(a attack) { a.withholdRemainder(nil) }}

// partsOnlyCheater cheats some members, and gives the whole dealing to at most one, from which it can spread.
var partsOnlyCheater = strategy{"parts_only_cheater", func(a attack) {
	a.corruptShares(a.drawMembers(a.drawMember()))
	a.withholdRemainder(a.drawMembers(a.Rand.IntN(2)))
}}

func (a attack) withholdRemainder(holders []int) {
	a.rewriteKind(ceremony.KindDealing, func(recipient int, dealing *ceremony.Message) *ceremony.Message {
		if slices.Contains(holders, recipient) {
			return dealing
		}
		if recipient == a.member || dealing.Form == ceremony.FormRemainder {
			return nil
		}
		a.markReached(a.path)
		return a.cutPart(a.ledger.bySignature[dealing.Signature], recipient)
	})
}

// decoyPart gives some members a part of a second dealing before the real one. They cannot show that conflict to the others.
var decoyPart = strategy{"decoy_part", func(a attack) {
	a.At(ceremonyStart.Add(-a.DrawDuration(0, a.timing.leadTime/2)), func() {
		for _, recipient := range a.drawMembers(a.drawMember()) {
			a.sendMessages([]int{recipient}, a.cutPart(a.forgeSecondDealing(), recipient))
		}
	})
}}

// falseDealerBitmaps claims that the member's prevote lists other dealers. All attackers rotate the true bitmap alike.
var falseDealerBitmaps = strategy{"false_dealer_bitmaps", func(a attack) {
	a.frameRewriters = append(a.frameRewriters, func(frame *wire.CeremonyFrame) *wire.CeremonyFrame {
		bitmap := frame.GetBatch().GetPrevotedDealers()
		if len(bitmap) == 0 {
			return frame
		}
		a.markReached(a.path)
		changed := proto.CloneOf(frame)
		changed.GetBatch().PrevotedDealers[0] = bits.RotateLeft8(bitmap[0], 1)
		return changed
	})
}}
