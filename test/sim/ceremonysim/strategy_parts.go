package ceremonysim

import (
	"slices"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// partsOnlyDealer gives each member its part and nobody the whole, and prevotes a value with that dealing. If it were agreed, no
// late member could get its share.
var partsOnlyDealer = strategy{"parts_only_dealer", func(a attack) {
	a.rewriteKind(ceremony.KindDealing, func(recipient int, dealing *ceremony.Message) *ceremony.Message {
		if recipient == a.member || dealing.Form == ceremony.FormRemainder {
			return nil
		}
		a.markReached(a.path)
		if dealing.Form == ceremony.FormPart {
			return dealing
		}
		part := mustSucceed(a.session.ParseDealing(a.member, dealing.Body)).ExtractPart(recipient)
		cut := *dealing
		cut.Form = ceremony.FormPart
		cut.Body = slices.Concat(part.PackHeader(), part.Opening())
		return &cut
	})
}}
