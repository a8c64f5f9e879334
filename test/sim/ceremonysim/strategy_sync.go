package ceremonysim

import "github.com/tuvara-chain/tuvara/internal/wire"

// withheldFetchReplies advertises messages and never delivers them, which holds up their fetch from other members.
var withheldFetchReplies = strategy{"withheld_fetch_replies", func(a attack) {
	a.frameRewriters = append(a.frameRewriters, func(frame *wire.CeremonyFrame) *wire.CeremonyFrame {
		if frame.GetBatch().GetFetchId() == 0 {
			return frame
		}
		a.markReached(a.path)
		return nil
	})
}}

// falseInventories claims to hold nothing, which ends a catch-up sync at once, or messages that do not exist.
var falseInventories = strategy{"false_inventories", func(a attack) {
	inventory := &wire.Inventory{Hashes: a.drawBytes(hashSize * drawElement(a.Scheduler, 0, 100))}
	a.frameRewriters = append(a.frameRewriters, func(frame *wire.CeremonyFrame) *wire.CeremonyFrame {
		if frame.GetInventory() == nil {
			return frame
		}
		a.markReached(a.path)
		return &wire.CeremonyFrame{CeremonyId: frame.GetCeremonyId(), Payload: &wire.CeremonyFrame_Inventory{Inventory: inventory}}
	})
}}
