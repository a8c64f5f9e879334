package ceremonysim

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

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

// falseInventories claims to hold nothing, which ends a catch-up sync at once, or enough messages that do not exist
// to fill the list of missing ones. It does so in a summary, or in a page as if it were an older release.
var falseInventories = strategy{"false_inventories", func(a attack) {
	hashes := a.drawBytes(hashSize * transcriptsync.ComputePageLength(a.memberCount) * drawElement(a.Scheduler, 0, 1))
	isSummary := a.DrawBool(0.5)
	a.rewriteInventories(func(inventory *wire.Inventory) {
		inventory.Hashes = hashes
		inventory.IsSummary = isSummary
		inventory.AuthorSets = nil
	})
}}

// falseSummaries claims every author's message in each group and the first views, or keeps the authors and falsifies the
// digests. The first holds up the fetch of messages that are yet to be signed, and both force the pages of all groups.
var falseSummaries = strategy{"false_summaries", func(a attack) {
	claimsAllAuthors := a.DrawBool(0.5)
	a.rewriteInventories(func(inventory *wire.Inventory) {
		if claimsAllAuthors {
			inventory.AuthorSets = a.buildFullAuthorSets()
		}
		for _, set := range inventory.GetAuthorSets() {
			set.Digest = a.drawBytes(8)
		}
	})
}}

// falseHeldPrevotes claims to hold no prevote, so that every locked member sends a whole quorum.
var falseHeldPrevotes = strategy{"false_held_prevotes", func(a attack) {
	a.observeKind(ceremony.KindPrecommit, func(precommit *ceremony.Message) {
		a.markReached(a.path)
		held := &wire.HeldPrevotes{Stage: uint32(precommit.Stage), View: precommit.View, Value: precommit.Subject[:]}
		a.process.sendPacket(precommit.Author, a.buildFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_HeldPrevotes{HeldPrevotes: held}}))
	})
}}

func (a attack) rewriteInventories(rewrite func(*wire.Inventory)) {
	a.frameRewriters = append(a.frameRewriters, func(frame *wire.CeremonyFrame) *wire.CeremonyFrame {
		if frame.GetInventory() == nil {
			return frame
		}
		a.markReached(a.path)
		frame = proto.CloneOf(frame)
		rewrite(frame.GetInventory())
		return frame
	})
}

// buildFullAuthorSets names every member's messages of the first views.
func (a attack) buildFullAuthorSets() (sets []*wire.AuthorSet) {
	const groupCount, viewCount = 14, 3
	authors := bytes.Repeat([]byte{0xff}, (a.memberCount+7)/8)
	for index := range uint32(groupCount * viewCount) {
		sets = append(sets, &wire.AuthorSet{Group: index / viewCount, View: index % viewCount, Authors: authors})
	}
	return sets
}

// withheldProposalItems gives each member another dealing, so that every proposal names items that the voters lack. It
// answers inventory requests only when a proposal appears, and so is the first to advertise those items.
var withheldProposalItems = strategy{"withheld_proposal_items", func(a attack) {
	a.rewriteKind(ceremony.KindDealing, func(recipient int, _ *ceremony.Message) *ceremony.Message {
		return a.forgeInvalidDealing([]byte{byte(recipient)})
	})
	requestIDs := map[int]uint64{}
	a.packetInterceptors = append(a.packetInterceptors, func(recipient int, outgoing packet) bool {
		inventory := outgoing.frame.GetInventory()
		if inventory != nil {
			requestIDs[recipient] = inventory.GetId()
		}
		return inventory != nil
	})
	a.observeKind(ceremony.KindProposal, func(proposal *ceremony.Message) {
		for recipient := 1; recipient <= a.memberCount; recipient++ {
			payload := &wire.CeremonyFrame_Inventory{Inventory: &wire.Inventory{Id: requestIDs[recipient], Hashes: a.getValue(proposal)}}
			a.process.sendPacket(recipient, a.buildFrame(&wire.CeremonyFrame{Payload: payload}))
		}
	})
}}
