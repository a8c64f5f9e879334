package ceremonysim

import (
	"bytes"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// invalidReveals answers each complaint with a wrong share, before honest members reveal theirs.
var invalidReveals = strategy{"invalid_reveals", func(a attack) {
	badShareForSlow.install(attack{a.attacker, strategyPathPrefix + badShareForSlow.name})
	isAnswered := map[chain.Hash]bool{}
	a.observeKind(ceremony.KindComplaint, func(complaint *ceremony.Message) {
		if !isAnswered[complaint.Subject] {
			isAnswered[complaint.Subject] = true
			share := dkg.Share{31: 1}
			a.broadcastMessages(complaint, a.forgeMessage(ceremony.Message{Kind: ceremony.KindReveal, Subject: complaint.Subject, Body: bytes.Repeat(share[:], a.weights[a.member])}))
		}
	})
}}
