package ceremonysim

import (
	"encoding/binary"

	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// listFalseComplaints returns a strategy for each way to complain about a valid dealing. The member's report accuses
// that dealer too.
func listFalseComplaints() []strategy {
	var variants []strategy
	for _, complaintFault := range dkgtest.ListComplaintFaults() {
		variants = append(variants, strategy{"false_complaint/" + string(complaintFault), func(a attack) {
			a.accuseDealer(a.drawMember(), complaintFault)
		}})
	}
	return variants
}

func (a attack) accuseDealer(dealer int, complaintFault dkgtest.ComplaintFault) {
	a.observeKind(ceremony.KindDealing, func(dealing *ceremony.Message) {
		if dealing.Author == dealer {
			// No proof is possible without the secret of the announced encryption key.
			proof := []byte{layout.KindMalformedDealing}
			if !a.hasFaultyKey(a.member) {
				proof = dkgtest.MakeFalseComplaint(a.session, dealer, dealing.Body, a.member, a.keys[a.member].EncryptionSecret(), complaintFault)
			}
			a.broadcastMessages(dealing, a.forgeMessage(ceremony.Message{Kind: ceremony.KindComplaint, Subject: dealing.Hash, Body: proof}))
		}
	})
	a.rewriteKind(ceremony.KindReport, func(_ int, report *ceremony.Message) *ceremony.Message {
		accusation := binary.BigEndian.AppendUint16(nil, uint16(dealer))
		return a.forgeMessage(ceremony.Message{Kind: ceremony.KindReport, Subject: report.Subject, Body: accusation})
	})
}
