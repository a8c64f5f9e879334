package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// stageState emulates one use of a broadcast channel: it collects one signed item from members of enough weight, then agrees on
// a value. Its stageRules say what the items and the entries of a value are.
type stageState struct {
	*parameters
	stage      Stage
	rules      stageRules
	transcript *transcript
	peers      *peerTable

	items     *itemCollector
	values    *valueTable
	agreement *agreement.Agreement
	lottery   *lottery
	fetcher   valueFetcher
	forwarder quorumForwarder

	// requiredEntries is the value of what this member held at its first prevote. It is nil until this process has prevoted.
	requiredEntries []*Message
	// leaderlessValue is what this member prevoted in a leaderless view 0. It restores requiredEntries after a restart.
	leaderlessValue chain.Hash
	// decidedEntries is nil until the agreement has decided and this member holds every entry of the decision.
	decidedEntries []*Message
	decision       chain.Hash
	// lastDecidedAuthor is the lowest-ranked author of decidedEntries with threshold dealers, and otherwise 0.
	lastDecidedAuthor int
}

func newStageState(stage Stage, rules stageRules, window time.Duration, transcript *transcript, peers *peerTable, lottery *lottery) *stageState {
	config := peers.describeAgreement()
	config.Proposers = ProposerOrder(peers.id, stage, peers.memberCount)
	values := newValueTable(stage, rules, transcript)
	if peers.getRequiredEntryWeight(stage) == 0 {
		// The usual value is empty. A member that has yet to prevote it would otherwise fetch it from its voters.
		values.addEntries(nil)
	}
	return &stageState{
		parameters: peers.parameters, stage: stage, rules: rules, transcript: transcript, peers: peers, lottery: lottery,
		items:     newItemCollector(rules, window, transcript, peers),
		values:    values,
		agreement: agreement.New(config),
	}
}

// observeMessage takes every message after it has entered the transcript.
func (s *stageState) observeMessage(message *Message) {
	if message.Kind == s.stage.getItemKind() {
		s.items.offerItem(message)
	}
	statement, isStatement := message.toStatement()
	if !isStatement || message.Stage != s.stage {
		return
	}
	switch message.Kind {
	case KindProposal:
		body, ticket := s.splitProposal(message)
		if ticket != nil {
			statement.Rank = s.rankTicket(*ticket, message.Author)
		}
		s.values.addValue(message.Subject, body)
		s.fetcher.addHolder(s, message)
	case KindViewChange:
		s.forwarder.addLeaver(message.Author)
	case KindPrevote:
		if message.Author == s.self && message.View == 0 && s.isLeaderless(message) {
			s.leaderlessValue = message.Subject
		}
		s.fetcher.addHolder(s, message)
	}
	s.agreement.Observe(statement)
}

// collectHeldItems runs after an event that can make held items valid.
func (s *stageState) collectHeldItems() {
	for _, item := range s.transcript.byGroup[messageGroup{kind: s.stage.getItemKind()}] {
		s.items.offerItem(item)
	}
}

// signStatements passes each message that the agreement needs now to sign, until that refuses one.
func (s *stageState) signStatements(sign func(Message) bool) {
	conditions := agreement.Conditions{
		Now:             s.peers.clock.Monotonic,
		IsReady:         s.items.isReady,
		MayPrevoteEarly: !s.items.isReady && s.rules.mayPrevoteEarly(),
		Hop:             s.peers.getHopTimes(),
		BuildValue:      s.buildValue,
		IsValid:         s.values.isValid,
		ObjectsTo:       s.objectsTo,
		IsSuspected:     s.isSuspected,
		IsSilent:        s.peers.isSilent,
		WinsLottery:     func(view uint32) bool { return s.lottery.drawTicket(s.stage, view) != nil },
	}
	for {
		statement, isDue := s.agreement.Next(conditions)
		if !isDue {
			return
		}
		message := s.buildMessage(kindsByStep[statement.Step], statement.Ballot)
		if message.Kind == KindPrevote {
			s.requiredEntries = s.listRequiredEntries()
		}
		if message.Kind == KindPrevote && s.isLeaderless(&message) && s.transcript.byKey[computeValueKey(s.stage, message.Subject)] == nil {
			// The value reaches the disk with the vote, so that every voter can serve it.
			sign(s.buildMessage(KindProposal, statement.Ballot))
		}
		if !sign(message) {
			return
		}
		if message.Kind == KindPrevote && message.View == 0 && s.stage == StageDealings && s.hasDealingDigests() {
			s.peers.outbox.prevotedDealers = s.encodeAuthors(message.Subject)
		}
		if message.Kind == KindViewChange && !s.isLeaderless(&message) {
			// A split says nothing about the links, and a sample amid the dealings would measure their queues.
			s.peers.measureRoundTrip()
		}
	}
}

// encodeAuthors takes a value that this member has prevoted. Only its own can have placeholders.
func (s *stageState) encodeAuthors(value chain.Hash) []byte {
	entries := s.values.resolve(value)
	if entries == nil {
		entries = slices.DeleteFunc(s.listHeldEntries(), func(entry *Message) bool { return !s.values.containsEntry(value, entry.Hash) })
	}
	authors := s.committee.NewSet()
	for _, entry := range entries {
		authors.Add(entry.Author)
	}
	return authors.Encode()
}

func (s *stageState) buildMessage(kind Kind, ballot agreement.Ballot) Message {
	message := Message{Kind: kind, Stage: s.stage, View: ballot.View, Subject: ballot.Value}
	if kind == KindProposal {
		message.Body = slices.Concat(s.values.getBody(ballot.Value), s.lottery.drawTicket(s.stage, ballot.View))
	}
	return message
}

func (s *stageState) buildValue() chain.Hash {
	return s.values.addEntries(s.rules.selectValue(s.listHeldEntries(), s.agreement.GetView()))
}

func (s *stageState) listHeldEntries() []*Message {
	return s.rules.listEntries(s.items)
}

func (s *stageState) listRequiredEntries() []*Message {
	if s.requiredEntries != nil {
		return s.requiredEntries
	}
	if prevoted := s.values.resolve(s.leaderlessValue); prevoted != nil {
		return prevoted
	}
	return s.rules.selectValue(s.listHeldEntries(), 0)
}

// objectsTo reports whether a value omits what this member held at its first prevote. Any quorum contains one of f+1
// honest members, so what that many held is in the decision. Later arrivals are not required, or faulty members could
// fail every view with a new one.
func (s *stageState) objectsTo(value chain.Hash) bool {
	entries := s.values.resolve(value)
	omitted := s.listOmittedEntries(entries)
	return len(omitted) > 0 && !s.rules.permitsOmission(omitted, entries, s.agreement.GetView())
}

// listOmittedEntries returns the required entries that are not among those of a value.
func (s *stageState) listOmittedEntries(entries []*Message) []*Message {
	var omitted []*Message
	remaining := entries
	for _, entry := range s.rules.selectRequired(s.listRequiredEntries(), entries) {
		for len(remaining) > 0 && remaining[0].Author < entry.Author {
			remaining = remaining[1:]
		}
		if len(remaining) == 0 || remaining[0].Hash != entry.Hash {
			omitted = append(omitted, entry)
		}
	}
	return omitted
}

func (s *stageState) isSuspected(member int) bool {
	return s.items.isMissing(member) || s.transcript.hasViolation(member) || s.peers.clock.Monotonic >= s.peers.computeSuspicionTime(member)
}

// updateDecision sets decidedEntries as soon as it can.
func (s *stageState) updateDecision() {
	if ballot, isDecided := s.agreement.GetDecision(); isDecided {
		s.decision = ballot.Value
		s.decidedEntries = s.values.resolve(ballot.Value)
		s.lastDecidedAuthor = s.dealers.findLastAuthor(s.decidedEntries)
	}
}

func (s *stageState) isComplete() bool {
	return s.decidedEntries != nil
}

func (s *stageState) hasVotedInDecidingView(member int) bool {
	ballot, _ := s.agreement.GetDecision()
	return s.transcript.hasStatement(KindPrevote, s.stage, ballot.View, member) || s.transcript.hasStatement(KindPrecommit, s.stage, ballot.View, member)
}

func (s *stageState) findDecidedEntry(author int) *Message {
	index, isFound := slices.BinarySearchFunc(s.decidedEntries, author, compareAuthor)
	if !isFound {
		return nil
	}
	return s.decidedEntries[index]
}

func (s *stageState) isDecidedEntry(message *Message) bool {
	return s.findDecidedEntry(message.Author) == message
}

// isCandidateEntry reports whether a hash belongs to a value that is decided or may be voted for. A value that also
// names another item of author is invalid, so one proposal admits at most one item of a blocked member. author is 0 if
// it is unknown.
func (s *stageState) isCandidateEntry(hash chain.Hash, author int) bool {
	return slices.ContainsFunc(s.agreement.ListCandidateValues(), func(value chain.Hash) bool {
		isSecondItem := func(item *Message) bool { return item.Hash != hash && s.values.containsEntry(value, item.Hash) }
		return s.values.containsEntry(value, hash) && !slices.ContainsFunc(s.transcript.listByAuthor(s.stage.getItemKind(), author), isSecondItem)
	})
}

func (s *stageState) addDeadlines(wake *timing.Deadline) {
	if s.isComplete() {
		return
	}
	now := s.peers.clock.Monotonic
	wake.ArmByNext(now, s.fetcher.wake.GetTime())
	if !s.items.isReady {
		wake.ArmByNext(now, s.items.wakeAt)
		return
	}
	s.agreement.AddDeadlines(now, wake)
	if proposer := s.agreement.GetProposer(); proposer != 0 {
		wake.ArmByNext(now, s.peers.computeSuspicionTime(proposer))
	}
}
