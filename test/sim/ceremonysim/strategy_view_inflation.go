package ceremonysim

import "github.com/tuvara-chain/tuvara/internal/protocol/ceremony"

// inflatedView would give the longest timeout.
const inflatedView = 1 << 20

// viewInflation requests a distant view, so that a single honest request makes all members change views.
var viewInflation = strategy{"view_inflation", func(a attack) {
	a.At(ceremonyStart, func() {
		for _, stage := range stages {
			a.broadcastMessages(a.forgeMessage(ceremony.Message{Kind: ceremony.KindViewChange, Stage: stage, View: inflatedView}))
		}
	})
}}
