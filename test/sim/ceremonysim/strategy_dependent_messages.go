package ceremonysim

import (
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// dependentMessages fills every inventory with messages that are useless without a dealing whose hash sorts after
// them, so a sync that always starts at the lowest hashes never ends. The victim gets another set than the other
// members. The attackers send nothing else, so every quorum needs the victim.
var dependentMessages = strategy{"dependent_messages", func(a attack) {
	silence.install(attack{a.attacker, strategyPathPrefix + silence.name})
	others, victims := a.forgeFillerDealings(0), a.forgeFillerDealings(1)
	a.At(ceremonyStart.Add(-500*time.Millisecond), func() {
		a.sendMessages([]int{a.getVictim()}, victims()...)
		a.sendMessages(slices.DeleteFunc(a.drawMembers(a.memberCount), func(member int) bool { return member == a.getVictim() }), others()...)
	})
}}

// forgeFillerDealings adds as many malformed dealings to a shared set as do not get their author blocked. The result
// returns the dealings of all attackers in that set, with this member's complaint and reveal for each.
func (a attack) forgeFillerDealings(setIndex int) (buildBatch func() []*ceremony.Message) {
	for count := 0; count < maxSurplusCount-1; {
		candidate := ceremony.Message{Kind: ceremony.KindDealing, Author: a.member, Body: a.drawBytes(8)}
		a.setDealingDigest(&candidate)
		if a.computeHash(&candidate)[0] == math.MaxUint8 {
			a.fillerDealings[setIndex] = append(a.fillerDealings[setIndex], a.forgeInvalidDealing(candidate.Body))
			count++
		}
	}
	return func() []*ceremony.Message {
		var batch []*ceremony.Message
		for _, dealing := range a.fillerDealings[setIndex] {
			batch = append(batch, dealing,
				a.forgeMessage(ceremony.Message{Kind: ceremony.KindComplaint, Subject: dealing.Hash, Body: []byte{1}}),
				a.forgeMessage(ceremony.Message{Kind: ceremony.KindReveal, Subject: dealing.Hash, Body: make([]byte, a.weights[a.member]*len(dkg.Share{}))}))
		}
		return batch[:min(len(batch), ceremony.MaxBatchLength)]
	}
}
