package gossipsim

import (
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
)

type adversary struct {
	name      string
	newTamper func(*World) func(*gossip.Message)
}

var adversaries = []adversary{
	{"forward nothing", func(*World) func(*gossip.Message) { return dropPayload }},
	{"announce and withhold", newWithholder},
	{"replay old records", newReplayer},
	{"forge records", newRecordForger},
	{"forge proofs", func(*World) func(*gossip.Message) { return forgeProof }},
}

// dropPayload keeps only what holds a link open, so that the peer gets no reason to replace it.
func dropPayload(message *gossip.Message) {
	*message = gossip.Message{Status: message.Status, Pong: message.Pong, IsClosing: message.IsClosing}
}

// newWithholder announces the highest possible version of random validators and never delivers a record.
func newWithholder(w *World) func(*gossip.Message) {
	return func(message *gossip.Message) {
		isReply := len(message.Fetched)+len(message.Requests) > 0 // stamps in a reply would start an endless exchange
		dropPayload(message)
		for count := 0; count < 16 && !isReply; count++ {
			message.Stamps = append(message.Stamps, addresstable.Stamp{Key: addresstable.Key(w.IDs[w.Rand.IntN(len(w.IDs))]), Version: addresstable.MaxVersion})
		}
	}
}

func newReplayer(w *World) func(*gossip.Message) {
	var seen []*addresstable.Entry
	return func(message *gossip.Message) {
		if seen = append(append(seen, message.Pushed...), message.Fetched...); len(seen) > 0 {
			message.Pushed = append(message.Pushed, seen[w.Rand.IntN(len(seen))])
		}
	}
}

func newRecordForger(w *World) func(*gossip.Message) {
	return func(message *gossip.Message) {
		if len(message.Pushed) > 0 && w.DrawBool(0.2) {
			forged := message.Pushed[0].Record
			forged.Version++
			message.Pushed = append(message.Pushed, addresstable.NewEntry(forged))
		}
	}
}

// forgeProof claims that another process answered every probe.
func forgeProof(message *gossip.Message) {
	if proof := message.Proof; proof != nil {
		message.Proof = &standby.Proof{Challenge: proof.Challenge, Nonce: standby.Nonce{1}, Signature: proof.Signature}
	}
}
