package ceremonysim

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// triggerTable runs actions when the honest members reach a step of the protocol.
type triggerTable struct {
	isReached map[trigger]bool
	waiting   map[trigger][]func()
}

// trigger is the first honest message of a class, or of a view of a stage.
type trigger struct {
	name string
	view int
}

func (s *simulation) newTriggerTable() *triggerTable {
	table := &triggerTable{map[trigger]bool{{name: "send"}: true}, map[trigger][]func(){}}
	s.sendHooks = append(s.sendHooks, func(author *node, message *ceremony.Message) {
		if !author.isHonest() {
			return
		}
		table.markReached(trigger{name: classifyMessage(message)})
		for view := range min(int(message.View), s.maxFaultyCount) + 1 {
			table.markReached(trigger{formatStaged("view", message.Stage), view})
		}
	})
	return table
}

func (t *triggerTable) markReached(reached trigger) {
	t.isReached[reached] = true
	for _, action := range t.waiting[reached] {
		action()
	}
	delete(t.waiting, reached)
}

func (t *triggerTable) runAfter(awaited trigger, action func()) {
	if t.isReached[awaited] {
		action()
	} else {
		t.waiting[awaited] = append(t.waiting[awaited], action)
	}
}

// delayRule holds back one class of one member's messages or frames.
type delayRule struct {
	attack
	class      string
	recipients []int
	triggers   *triggerTable
	// delay starts at after, and is multiplied by growth for each earlier delivery to the same recipient.
	after          trigger
	delay          time.Duration
	growth         float64
	deliveryCounts map[int]int
}

func (s *planSetup) installRules() {
	triggers := s.newTriggerTable()
	for _, class := range messageClasses {
		if name := class + ".conflict"; !s.plan.isDefault(name) {
			s.addStrategy(name, strategy{name, func(a attack) { a.equivocateTo(class, s.selectRecipients(name)) }})
		}
	}
	for _, class := range slices.Concat(messageClasses, listFrameClasses()) {
		if !s.plan.isDefault(class + ".delay") {
			s.addStrategy(class, strategy{class + ".delay", func(a attack) { s.installDelayRule(a, class, triggers) }})
		}
	}
}

// selectRecipients includes the accomplices only in "all", or they would relay a message that nobody should get.
func (s *planSetup) selectRecipients(name string) []int {
	if s.plan.getValue(name) == "all" {
		return slices.Concat(s.honest, s.faulty)
	}
	return s.selectSubset(s.honest, s.plan.getValue(name))
}

func (s *planSetup) installDelayRule(a attack, class string, triggers *triggerTable) {
	rule := &delayRule{
		attack: a, class: class, recipients: s.selectRecipients(class + ".to"), triggers: triggers,
		after: trigger{name: s.plan.getValue(class + ".after")}, delay: s.plan.getDuration(class + ".delay"),
		growth: s.plan.getNumber(class + ".growth"), deliveryCounts: map[int]int{},
	}
	if rule.after.name == "view/1" || rule.after.name == "view/2" {
		// Each sender disturbs another view.
		rule.after.view = slices.Index(s.selectSenders(class), a.member)
	}
	if slices.Contains(messageClasses, class) {
		rule.interceptMessages()
	} else {
		rule.interceptFrames()
	}
}

func (r *delayRule) scheduleDelivery(recipient int, deliver func()) {
	delay := float64(r.delay) * math.Pow(r.growth, float64(r.deliveryCounts[recipient]))
	r.deliveryCounts[recipient]++
	if delay < float64(fullTimeout) {
		r.triggers.runAfter(r.after, func() {
			r.After(time.Duration(delay), func() { r.process.runAction(deliver) })
		})
	}
}

// interceptMessages also removes a message from fetch replies until its delivery.
func (r *delayRule) interceptMessages() {
	type delivery struct {
		signature chain.Signature
		recipient int
	}
	states := map[delivery]bool{}
	r.messageRewriters = append(r.messageRewriters, func(recipient int, message *ceremony.Message) *ceremony.Message {
		if classifyMessage(message) != r.class || !slices.Contains(r.recipients, recipient) {
			return message
		}
		key := delivery{message.Signature, recipient}
		isDelivered, isScheduled := states[key]
		if isDelivered {
			return message
		}
		if !isScheduled {
			states[key] = false
			r.scheduleDelivery(recipient, func() {
				states[key] = true
				r.sendMessages([]int{recipient}, message)
			})
		}
		return nil
	})
}

func (r *delayRule) interceptFrames() {
	r.packetInterceptors = append(r.packetInterceptors, func(recipient int, outgoing packet) bool {
		isTaken := classifyFrame(outgoing.frame) == r.class && slices.Contains(r.recipients, recipient)
		if isTaken {
			r.scheduleDelivery(recipient, func() { r.process.sendPacket(recipient, outgoing) })
		}
		return isTaken
	})
}

// equivocateTo gives the recipients another message in place of each one of a class.
func (a attack) equivocateTo(class string, recipients []int) {
	conflicts := map[slot]*ceremony.Message{}
	a.messageRewriters = append(a.messageRewriters, func(recipient int, message *ceremony.Message) *ceremony.Message {
		if classifyMessage(message) != class || !slices.Contains(recipients, recipient) {
			return message
		}
		if conflicts[getSlot(message)] == nil {
			conflicts[getSlot(message)] = a.forgeConflict(*message)
		}
		return conflicts[getSlot(message)]
	})
}

// forgeConflict returns another message for the same slot, which is valid if the member can make it so.
func (a attack) forgeConflict(message ceremony.Message) *ceremony.Message {
	switch message.Kind {
	case ceremony.KindDealing:
		return a.forgeSecondDealing()
	case ceremony.KindProposal:
		return a.forgeOtherProposal(&message)
	case ceremony.KindReport:
		if len(message.Body) == 0 {
			message.Body = binary.BigEndian.AppendUint16(nil, uint16(a.member))
		} else {
			message.Body = nil
		}
	case ceremony.KindComplaint, ceremony.KindReveal:
		message.Body = a.drawBytes(len(message.Body))
	case ceremony.KindViewChange:
		message.View++
	default:
		message.Subject = a.drawHash()
	}
	return a.forgeMessage(message)
}
