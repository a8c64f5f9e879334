package ceremonysim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// strategy is one malicious behaviour. Its path is reached when an honest member receives a message that it forged,
// or when it withholds something.
type strategy struct {
	name    string
	install func(a attack)
}

// strategyGroups are drawn with equal probability. A group holds the variants of one kind of attack.
var strategyGroups = [][]strategy{
	{badShareForOne, badShareForMany}, {badShareForSlow}, listMalformedDealings(), listFalseComplaints(),
	{torsionCommitments, rogueKey, copiedEphemeralKey}, {twoDealings, alternatingDealings}, {withheldDealing}, listReplays(),
	{equivocatingProposer}, {censoringProposer}, {earlyProposer, wastefulProposer}, {silentProposer, lateProposer},
	{doubleVotes}, {eagerVotes},
	{confirmationAndAbort, abortAfterConfirmation, withheldOutcome},
	{withheldVotes, selectiveDelivery, silence}, {invalidReveals, viewInflation}, {flood, paddedProposal}, {blockedAuthor, distinctViolations},
	{withheldFetchReplies, falseInventories, falseSummaries, falseHeldPrevotes}, {withheldProposalItems}, {dependentMessages}, lastingFloods, {lyingClock}, falseSources,
}

// version3Groups need weights, threshold dealers or parts to differ from the others.
var version3Groups = [][]strategy{
	{cancellingErrors}, {silentDealer, lateDealer}, {unaskedDealing, lightProposer}, {mismatchedBody, wrongCuts},
	{partsOnlyDealer, partsOnlyCheater, decoyPart}, {falseDealerBitmaps, uselessLeaderlessVotes},
}

var strategies = slices.Concat(slices.Concat(strategyGroups, version3Groups)...)

func (s *simulation) drawStrategy() strategy {
	if s.protocolVersion >= chain.ProtocolVersion3 && s.DrawBool(0.3) {
		return drawElement(s.Scheduler, drawElement(s.Scheduler, version3Groups...)...)
	}
	return drawElement(s.Scheduler, drawElement(s.Scheduler, strategyGroups...)...)
}

// attacker stands between a malicious member's state machine and the network.
type attacker struct {
	*node
	// dealing, if not nil, is what the state machine finds on its disk as its own dealing.
	dealing *ceremony.Message
	// secondDealing caches the result of forgeSecondDealing.
	secondDealing *ceremony.Message
	// floodedViewCount is the number of view changes that floods have signed.
	floodedViewCount uint32
	// clockError is added to the time of day that the member tells its peers.
	clockError time.Duration
	// messageRewriters return a replacement for one of the member's own messages, or nil to drop it.
	messageRewriters []func(recipient int, message *ceremony.Message) *ceremony.Message
	// frameRewriters do the same for whole frames.
	frameRewriters []func(frame *wire.CeremonyFrame) *wire.CeremonyFrame
	// packetInterceptors run last. One that returns true has taken the packet, which is then not sent.
	packetInterceptors []func(recipient int, outgoing packet) (isTaken bool)
}

// attack is one strategy of one attacker.
type attack struct {
	*attacker
	path string
}

// makeMalicious must be called before the run starts.
func (n *node) makeMalicious(selected ...strategy) {
	n.attacker, n.ledger.byzantine[n.member] = &attacker{node: n}, true
	for _, strategy := range selected {
		n.attacker.addStrategy(strategy)
	}
	n.At(ceremonyStart, func() {
		if n.attacker.dealing != nil {
			n.attacker.publishMessages(n.attacker.dealing)
		}
	})
}

func (a *attacker) addStrategy(added strategy) {
	a.traceEvent("member %d uses strategy %s", a.member, added.name)
	added.install(attack{a, strategyPathPrefix + added.name})
}

func (e *epoch) isForged(message *ceremony.Message) bool {
	return e.forgedPaths[message.Signature] != ""
}

func (a *attacker) interceptPacket(recipient int, outgoing packet) {
	var messages []*ceremony.Message
	for _, message := range outgoing.messages {
		for _, rewrite := range a.messageRewriters {
			if message != nil && message.Author == a.member {
				message = rewrite(recipient, message)
			}
		}
		if message != nil {
			messages = append(messages, message)
		}
	}
	if !slices.Equal(messages, outgoing.messages) {
		outgoing = a.buildPacket(messages, outgoing.frame.GetBatch().GetFetchId())
	}
	for _, rewrite := range a.frameRewriters {
		if outgoing.frame = rewrite(outgoing.frame); outgoing.frame == nil {
			return
		}
	}
	for _, intercept := range a.packetInterceptors {
		isTaken := intercept(recipient, outgoing)
		if isTaken {
			return
		}
	}
	a.process.sendPacket(recipient, outgoing)
}

// forgeMessage signs a message that the state machine would not sign.
func (a attack) forgeMessage(message ceremony.Message) *ceremony.Message {
	message.Author = a.member
	if message.Kind == ceremony.KindDealing {
		a.setDealingDigest(&message)
	}
	message.Sign(a.ceremonyID, a.keys[a.member])
	if known := a.ledger.bySignature[message.Signature]; known != nil {
		return known
	}
	a.recordMessage(&message)
	a.forgedPaths[message.Signature] = a.path
	for _, hook := range a.forgeHooks {
		hook(&message)
	}
	return &message
}

// setDealingDigest does nothing before version 3. From then on a body of another size is no dealing, so it is resized first.
func (c *committee) setDealingDigest(dealing *ceremony.Message) {
	if c.announcement.ProtocolVersion >= chain.ProtocolVersion3 {
		body := make([]byte, c.session.DealingSize())
		copy(body, dealing.Body)
		dealing.Body = body
		dealing.Subject = chain.Hash(mustSucceed(c.session.ParseDealing(dealing.Author, body)).Digest())
	}
}

// forgeInvalidDealing also permits the member's disqualification.
func (a attack) forgeInvalidDealing(body []byte) *ceremony.Message {
	a.ledger.faultyDealers[a.member] = true
	return a.forgeMessage(ceremony.Message{Kind: ceremony.KindDealing, Body: body})
}

// computeDealing returns a member's honest dealing. Using another member's models an attacker that deals last.
func (c *committee) computeDealing(member int) []byte {
	return slices.Clone(c.dealingBodies.getOrCompute(member, func() []byte { return c.session.Deal(member, c.keys[member].DealingSeed()) }))
}

func (a attack) sendMessages(recipients []int, messages ...*ceremony.Message) {
	outgoing := a.buildPacket(messages, 0)
	for _, recipient := range recipients {
		a.process.sendPacket(recipient, outgoing)
	}
}

func (a attack) broadcastMessages(messages ...*ceremony.Message) {
	a.sendMessages(a.drawMembers(a.memberCount), messages...)
}

// publishMessages sends to all members as the state machine would, so the member's other strategies apply.
func (a *attacker) publishMessages(messages ...*ceremony.Message) {
	outgoing := a.buildPacket(messages, 0)
	for recipient := 1; recipient <= a.memberCount; recipient++ {
		a.interceptPacket(recipient, outgoing)
	}
}

// sendToSubset sends to a random set of members, at once or within a few timeouts.
func (a attack) sendToSubset(messages ...*ceremony.Message) {
	delay := a.DrawDuration(0, drawElement(a.Scheduler, 0, time.Second, 8*time.Second))
	a.After(delay, func() { a.sendMessages(a.drawMembers(a.drawMember()), messages...) })
}

// rewriteKind applies rewrite to the member's own messages of one kind, also in fetch replies.
func (a attack) rewriteKind(kind ceremony.Kind, rewrite func(recipient int, message *ceremony.Message) *ceremony.Message) {
	a.messageRewriters = append(a.messageRewriters, func(recipient int, message *ceremony.Message) *ceremony.Message {
		if message.Kind != kind {
			return message
		}
		return rewrite(recipient, message)
	})
}

// withholdKind sends the member's own messages of one kind only to the given recipients.
func (a attack) withholdKind(kind ceremony.Kind, recipients ...int) {
	a.rewriteKind(kind, func(recipient int, message *ceremony.Message) *ceremony.Message {
		if slices.Contains(recipients, recipient) {
			return message
		}
		a.markReached(a.path)
		return nil
	})
}

// observeKind calls react when any state machine first sends a message of one kind: the attacker sees every link.
func (a attack) observeKind(kind ceremony.Kind, react func(message *ceremony.Message)) {
	a.sendHooks = append(a.sendHooks, func(_ *node, message *ceremony.Message) {
		if message.Kind == kind && !a.isForged(message) {
			react(message)
		}
	})
}
