package ceremonysim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// planSplit may add a schedule that divides the committee at a critical step, and reports whether it did.
func (s *simulation) planSplit() bool {
	switch {
	case s.timeout == shortTimeout && s.DrawBool(0.5):
		s.splitOutcome()
	case s.DrawBool(0.35):
		s.splitVotes()
	default:
		return false
	}
	s.timing.dealingWindow, s.timing.complaintWindow = time.Second, time.Second
	return true
}

// splitVotes is the schedule that tests locks. In the views of a stage up to the first one with a precommit, and
// sometimes in the next two, votes reach only a few members, so those lock or decide alone. One item arrives late, so
// later proposers build another value.
func (s *simulation) splitVotes() {
	stage, lastView := s.drawStage(), uint32(math.MaxUint32)
	s.getNode(s.drawMember()).delayItem(stage)
	failedLotteryCount := drawElement[uint32](s.Scheduler, 0, 0, 1, 2)
	s.sendHooks = append(s.sendHooks, func(_ *node, message *ceremony.Message) {
		if message.Kind == ceremony.KindPrecommit && message.Stage == stage {
			lastView = min(lastView, message.View+failedLotteryCount)
		}
	})
	recipientCounts := map[ceremony.Kind][]int{ceremony.KindPrevote: {1, 1, s.maxFaultyCount, s.memberCount - s.maxFaultyCount}, ceremony.KindPrecommit: {0, 1}}
	recipients := map[statement][]int{}
	s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
		counts, isVote := recipientCounts[message.Kind]
		if !isVote || message.Stage != stage || message.View > lastView {
			return false
		}
		step := statement{kind: message.Kind, view: message.View}
		if recipients[step] == nil {
			recipients[step] = s.drawMembers(drawElement(s.Scheduler, counts...))
		}
		return !slices.Contains(recipients[step], recipient)
	})
}

// delayItem holds back the node's item until a member precommits in the stage.
func (n *node) delayItem(stage ceremony.Stage) {
	var item *ceremony.Message
	isDelivered := false
	n.dropRules = append(n.dropRules, func(_ int, message *ceremony.Message) bool {
		if isDelivered || message.Kind != getItemKind(stage) || message.Author != n.member {
			return false
		}
		// A message replayed from another ceremony is not in the ledger.
		item = cmp.Or(item, n.ledger.bySignature[message.Signature])
		return true
	})
	n.sendHooks = append(n.sendHooks, func(_ *node, message *ceremony.Message) {
		if item != nil && !isDelivered && message.Kind == ceremony.KindPrecommit && message.Stage == stage {
			isDelivered = true
			outgoing := n.buildPacket([]*ceremony.Message{item}, 0)
			for recipient := 1; recipient <= n.memberCount; recipient++ {
				n.process.sendPacket(recipient, outgoing)
			}
		}
	})
}

func getItemKind(stage ceremony.Stage) ceremony.Kind {
	if stage == ceremony.StageDealings {
		return ceremony.KindDealing
	}
	return ceremony.KindReport
}

// splitOutcome is the schedule that tests the deadline. Up to a majority verifies too slowly to confirm, and
// confirmations reach only some members, so both confirmations and aborts exist. A clock may step back after an abort.
func (s *simulation) splitOutcome() {
	added := drawElement(s.Scheduler, confirmationAndAbort, confirmationAndAbort, withheldOutcome)
	for _, n := range s.nodes {
		n.burn = 0
		if !n.isHonest() {
			n.attacker.addStrategy(added)
		}
	}
	slowMembers := s.drawMembers(1 + s.Rand.IntN(s.memberCount/2+1))
	for _, member := range slowMembers {
		s.getNode(member).burn = 3 * shortTimeout / time.Duration(s.countToReach(s.dealerOrder, s.getEntryWeight(ceremony.StageDealings)))
	}
	s.sendHooks = append(s.sendHooks, func(author *node, message *ceremony.Message) {
		if message.Kind == ceremony.KindAbort && !s.isStable && s.DrawBool(0.5) {
			author.stepClock(-maxUnstableTime)
		}
	})
	s.dropRules = append(s.dropRules, func(recipient int, message *ceremony.Message) bool {
		return message.Kind == ceremony.KindConfirmation && slices.Contains(slowMembers, recipient)
	})
}
