package ceremonysim

import "github.com/tuvara-chain/tuvara/internal/protocol/ceremony"

// inflatedRound would give the longest timeout.
const inflatedRound = 1 << 20

// roundInflation requests a distant round, so that a single honest request makes all members change rounds.
var roundInflation = strategy{"round_inflation", func(a attack) {
	a.At(ceremonyStart, func() {
		for _, stage := range stages {
			a.broadcastMessages(a.forgeMessage(ceremony.Message{Kind: ceremony.KindRoundChange, Stage: stage, Round: inflatedRound}))
		}
	})
}}
