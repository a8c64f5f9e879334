package ceremonysim

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// maxBurnWithParts is short enough for a member with one worker to accept parts.
const maxBurnWithParts = 9 * time.Millisecond

// planParts gives some runs of version 3 a short burn, and members that get only parts, or not even those, for a while. A committee of this size
// requests none by itself.
func (s *simulation) planParts(unstableTime time.Duration) {
	if s.protocolVersion < chain.ProtocolVersion3 || !s.DrawBool(0.3) {
		return
	}
	for _, n := range s.nodes {
		n.burn = s.DrawDuration(0, maxBurnWithParts)
	}
	for _, member := range s.drawMembers(s.drawMember()) {
		s.getNode(member).receivePartsUntil(drawElement(s.Scheduler, s.DrawDuration(0, shortTimeout), unstableTime))
		s.getNode(member).losesParts = s.DrawBool(0.3)
	}
}

// receivePartsUntil takes the time from ceremony_start.
func (n *node) receivePartsUntil(end time.Duration) {
	n.traceEvent("member %d receives only parts for %v", n.member, end)
	n.partsEnd = ceremonyStart.Add(end)
}

// cutToParts replaces the whole dealings of a packet by the recipient's parts, and drops its remainders.
func (p *participant) cutToParts(incoming packet) packet {
	isCut := func(message *ceremony.Message) bool {
		return message.Kind == ceremony.KindDealing && message.Author != p.member
	}
	if !p.Now().Before(p.partsEnd) || !slices.ContainsFunc(incoming.messages, isCut) {
		return incoming
	}
	var messages []*ceremony.Message
	for _, message := range incoming.messages {
		switch {
		case isCut(message) && p.losesParts:
		case !isCut(message) || message.Form == ceremony.FormPart:
			messages = append(messages, message)
		case message.Form == ceremony.FormWhole && len(message.Body) == p.session.DealingSize():
			messages = append(messages, p.cutPart(message, p.member))
		}
	}
	cut := p.buildPacket(messages, incoming.frame.GetBatch().GetFetchId())
	cut.frame.GetBatch().UnansweredCount = incoming.frame.GetBatch().GetUnansweredCount()
	return cut
}

func (c *committee) cutPart(dealing *ceremony.Message, recipient int) *ceremony.Message {
	cut, part := *dealing, dkgtest.ExtractPart(c.session, dealing.Author, dealing.Body, recipient)
	cut.Form = ceremony.FormPart
	cut.Body = slices.Concat(part.PackHeader(), part.Opening())
	return &cut
}

func (c *committee) cutRemainder(dealing *ceremony.Message) *ceremony.Message {
	cut := *dealing
	cut.Form = ceremony.FormRemainder
	cut.Body = dealing.Body[c.session.HeaderSize():]
	return &cut
}

// countParts returns the number of dealings of which the disk holds only a part.
func (p *participant) countParts() int {
	isPart := map[chain.Signature]bool{}
	for _, record := range p.disk.Snapshot() {
		if message := p.decodeRecord(record); message != nil && message.Kind == ceremony.KindDealing {
			isPart[message.Signature] = message.Form == ceremony.FormPart
		}
	}
	maps.DeleteFunc(isPart, func(_ chain.Signature, isPart bool) bool { return !isPart })
	return len(isPart)
}
