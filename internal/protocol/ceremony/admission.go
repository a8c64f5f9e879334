package ceremony

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// The costs of work that a peer can repeat. Admitting a message other than a view change costs only decodingCost,
// because the quotas per author bound it; so relaying the messages of malicious members costs an honest member almost nothing.
const (
	eventCost = 5 * time.Microsecond
	// hashCost covers sorting or looking up one hash, and messageCost encoding one message.
	hashCost           = 200 * time.Nanosecond
	messageCost        = 3 * time.Microsecond
	signatureCheckCost = 100 * time.Microsecond
	// memberScanCost covers one bit of a bitmap of members.
	memberScanCost = 25 * time.Nanosecond
	// storageCost covers one message's part of a commit and of the syncs that follow it.
	storageCost = 100 * time.Microsecond
	// decodingCost covers decoding, hashing, sorting and looking up one received message, and collecting its garbage.
	decodingCost = 10 * time.Microsecond
	// distantViewChangeCost is several times the work, so that a flood stays cheap on a slow or shared core. An honest
	// member signs at most a few such messages per view.
	distantViewChangeCost = time.Millisecond
	// A complaint costs complaintCheckCost, and commitmentCheckCost for each commitment of its dealing. Each further
	// share of its author adds furtherShareCost per commitment.
	complaintCheckCost  = time.Millisecond
	commitmentCheckCost = 12 * time.Microsecond
	furtherShareCost    = 100 * time.Nanosecond
)

// refusalsPerMember times the committee size bounds the entries of admission.refused that one sender can add.
const refusalsPerMember = 4

// admission decides which messages enter the transcript and which are advertised. It bounds what one author can add:
// one message per slot and maxViolations more, votes only for views that honest members have reached, one proof per
// dealing, and reveals only for agreed dealings.
type admission struct {
	*parameters
	transcript        *transcript
	dealings, reports *stageState
	verifySignature   func(publicKey ed25519.PublicKey, message, signature []byte) bool
	accept            func(*Message)
	// wantDealing asks a member for a whole dealing.
	wantDealing func(holder int, hash chain.Hash)

	// refused is a cache of the messages that are not worth fetching again. The value is the hash of a dealing whose
	// arrival would change that, or zero.
	refused map[chain.Hash]chain.Hash
	// refusalCounts holds the number of entries in refused by sender.
	refusalCounts map[int]int
	// receivedDealingCount includes the dealings that were not admitted.
	receivedDealingCount int
}

// receivedMessage keeps the signed bytes, so that a large body is hashed once.
type receivedMessage struct {
	*Message
	signingBytes []byte
}

func newAdmission(dealings, reports *stageState, verifySignature func(ed25519.PublicKey, []byte, []byte) bool, accept func(*Message)) *admission {
	return &admission{
		parameters: dealings.parameters, transcript: dealings.transcript, dealings: dealings, reports: reports,
		verifySignature: verifySignature, accept: accept, refused: map[chain.Hash]chain.Hash{}, refusalCounts: map[int]int{},
	}
}

// receiveBatch admits the useful messages of a batch, and returns its cost. An honest peer never causes an error.
func (a *admission) receiveBatch(sender int, batch *wire.MessageBatch) (time.Duration, error) {
	messages, err := DecodeBatch(batch)
	if err != nil {
		return 0, err
	}
	defer a.transcript.detachBodies(messages, len(batch.GetMessages()))
	totalCost := time.Duration(len(messages)) * decodingCost
	received := make([]receivedMessage, len(messages))
	for index, message := range messages {
		if err := a.validateFormat(message); err != nil {
			return totalCost, err
		}
		if message.Kind == KindDealing {
			a.receivedDealingCount++
		}
		received[index] = receivedMessage{message, a.buildSigningBytes(message)}
		message.Hash = sha256.Sum256(received[index].signingBytes)
	}
	slices.SortFunc(received, func(a, b receivedMessage) int { return compareMessages(a.Message, b.Message) })
	// A blocked member's false complaint ends the checks of its complaints in this batch, which bounds the time for one
	// frame. A later sync fetches a valid one.
	isFalseComplainer := map[int]bool{}
	// The second pass admits the messages that the first pass made necessary or admissible.
	for range 2 {
		for _, message := range received {
			if message.Kind == KindComplaint && isFalseComplainer[message.Author] {
				continue
			}
			cost, err := a.receiveMessage(sender, message.Message, message.signingBytes)
			totalCost += cost
			if err != nil {
				return totalCost, err
			}
			if message.verdict == verdictFalse && a.transcript.byKey[message.Hash] == nil {
				isFalseComplainer[message.Author] = true
			}
		}
	}
	return totalCost, nil
}

func (a *admission) receiveMessage(sender int, message *Message, signingBytes []byte) (time.Duration, error) {
	if held := a.transcript.byKey[a.transcript.getKey(message)]; held != nil {
		return 0, a.completeDealing(held, message)
	}
	if message.Form != FormWhole && a.isUselessCut(message) {
		if message.Form == FormRemainder {
			// Its dealer has signed two dealings, and the sender's is not the one whose part this member holds.
			a.wantDealing(sender, message.Hash)
		}
		return 0, nil
	}
	if message.Kind.IsSignedPerSubject() && a.transcript.find(KindDealing, message.Subject) == nil {
		a.markRefused(sender, message, message.Subject)
		return 0, nil
	}
	if a.isUseless(message) {
		a.markRefused(sender, message, chain.Hash{})
		return 0, nil
	}
	if !a.hasPrerequisites(message) {
		return 0, nil
	}
	author := a.getMemberID(message.Author)
	if !a.verifySignature(author[:], signingBytes, message.Signature[:]) {
		return signatureCheckCost, fmt.Errorf("%s of member %d has an invalid signature %s", message.Kind, message.Author, message.Signature)
	}
	if err := a.checkTicket(message); err != nil {
		return signatureCheckCost, err
	}
	if err := a.authenticateBody(message); err != nil {
		return signatureCheckCost, err
	}
	if message.Kind == KindComplaint {
		message.verdict = a.checkComplaint(message)
		if message.verdict == verdictFalse && a.isBlocked(message.Author) {
			a.markRefused(sender, message, chain.Hash{})
			return signatureCheckCost + a.computeComplaintCost(message.Author), nil
		}
	}
	a.accept(message)
	if message.Kind == KindViewChange {
		// Its author can replace it any number of times.
		if sender == message.Author && a.isDistantViewChange(message) {
			return distantViewChangeCost, nil
		}
		return signatureCheckCost + storageCost, nil
	}
	return 0, nil
}

func (a *admission) computeComplaintCost(author int) time.Duration {
	costPerCommitment := commitmentCheckCost + time.Duration(a.committee.GetWeight(author)-1)*furtherShareCost
	return complaintCheckCost + time.Duration(a.announcement.Threshold)*costPerCommitment
}

func (a *admission) isBlocked(member int) bool {
	return member != a.self && a.transcript.isBlocked(member)
}

// isUseless selects the messages to which only a proposal can give a use.
func (a *admission) isUseless(message *Message) bool {
	switch message.Kind {
	case KindDealing:
		return a.isBlocked(message.Author) && !a.isNecessary(message)
	case KindComplaint:
		dealing, isRefused := a.refused[message.Hash]
		return a.transcript.proofs[message.Subject] != nil || (isRefused && dealing == chain.Hash{})
	case KindProposal:
		return a.transcript.isBlocked(message.Author) && a.transcript.isVariant(message)
	case KindReveal:
		return a.dealings.isComplete() && !a.dealings.isDecidedEntry(a.transcript.byKey[message.Subject])
	default:
		return false
	}
}

// hasPrerequisites is false for a message that has arrived too early. A sync fetches it again.
func (a *admission) hasPrerequisites(message *Message) bool {
	if statement, isStatement := message.toStatement(); isStatement && !a.selectStage(message.Stage).agreement.Accepts(statement) {
		return false
	}
	if message.Kind == KindReveal && (!a.dealings.isComplete() || a.transcript.proofs[message.Subject] == nil) {
		return false
	}
	// Only the check of a complaint shows whether it is necessary.
	return !a.isBlocked(message.Author) || message.Kind == KindComplaint || a.isNecessary(message)
}

func (a *admission) selectStage(stage Stage) *stageState {
	if stage == StageDealings {
		return a.dealings
	}
	return a.reports
}

func (a *admission) checkTicket(message *Message) error {
	if message.Kind != KindProposal {
		return nil
	}
	if _, ticket := a.splitProposal(message); ticket != nil {
		return a.session.VerifyTicket(message.Author, int(message.Stage), int(message.View), *ticket)
	}
	return nil
}

// listRelayable returns what a relay forwards when it admits a message. The exchange of dealings moves each dealer's first one,
// so a relay forwards that only with a second.
func (a *admission) listRelayable(message *Message) []*Message {
	if message.Kind == KindDealing {
		switch held := a.transcript.listByAuthor(KindDealing, message.Author); {
		case len(held) < 2 || !a.isWhole(message):
			return nil
		case len(held) == 2:
			return held
		}
	}
	if a.isStoredValue(message) || a.isDistantViewChange(message) {
		return nil
	}
	return []*Message{message}
}

// isDistantViewChange selects view changes far ahead of this member. Their author can sign any number of them, and a
// subscriber would charge its relay for each.
func (a *admission) isDistantViewChange(message *Message) bool {
	if message.Kind != KindViewChange {
		return false
	}
	state := a.selectStage(message.Stage).agreement
	return message.View > max(state.GetView(), state.GetRequestedView(a.self))+1
}

func (a *admission) checkComplaint(complaint *Message) complaintVerdict {
	dealing := a.transcript.byKey[complaint.Subject]
	if a.session.VerifyComplaint(dealing.Author, a.exportBody(dealing), complaint.Author, complaint.Body) != nil {
		return verdictFalse
	}
	return verdictValid
}

// isNecessary reports whether progress can depend on a message even though its author is malicious. Every quorum
// contains f+1 honest members, so their votes identify the malicious votes that complete it. An author can sign any
// number of bodies, so each case of a kind with a body selects a bounded number of them.
func (a *admission) isNecessary(message *Message) bool {
	switch message.Kind {
	case KindDealing:
		return a.isAmongFirstItems(message) || a.dealings.isCandidateEntry(message.Hash, message.Author)
	case KindReport:
		return a.isAmongFirstItems(message) || a.reports.isCandidateEntry(message.Hash, message.Author)
	case KindComplaint:
		return message.verdict == verdictValid
	case KindReveal:
		return false
	case KindProposal:
		if a.transcript.isVariant(message) {
			return false
		}
		prevotes := a.transcript.byTopic[topic{KindPrevote, message.Stage, message.View, message.Subject}]
		if a.isLeaderless(message) && slices.ContainsFunc(prevotes, func(prevote *Message) bool { return !a.isBlocked(prevote.Author) }) {
			// This may be the only copy of the value that its voter serves.
			return true
		}
		return a.hasSupportedValue(message)
	case KindPrevote, KindPrecommit, KindConfirmation:
		return a.isSupported(message.getTopic())
	default:
		return true
	}
}

// isAmongFirstItems selects an author's first two dealings or reports. Members require its only one, so they must all learn
// whether it has none, one or more.
func (a *admission) isAmongFirstItems(item *Message) bool {
	held := a.transcript.listByAuthor(item.Kind, item.Author)
	return len(held) < 2 || slices.Contains(held[:2], item)
}

func (a *admission) isSupported(statement topic) bool {
	return a.transcript.voteWeights[statement] > a.committee.GetFaultLimit()
}

func (a *admission) hasSupportedValue(proposal *Message) bool {
	return a.isSupported(topic{KindPrevote, proposal.Stage, proposal.View, proposal.Subject}) ||
		a.isSupported(topic{KindPrecommit, proposal.Stage, proposal.View, proposal.Subject})
}

func (a *admission) markRefused(sender int, message *Message, missingDealing chain.Hash) {
	if _, isKnown := a.refused[message.Hash]; !isKnown {
		if a.refusalCounts[sender] >= refusalsPerMember*a.memberCount {
			return
		}
		a.refusalCounts[sender]++
	}
	a.refused[message.Hash] = missingDealing
}

// isMissing reports whether a sync should fetch a message.
func (a *admission) isMissing(hash chain.Hash) bool {
	if !a.transcript.lacksKey(hash) {
		return false
	}
	dealing, isRefused := a.refused[hash]
	return !isRefused || a.transcript.find(KindDealing, dealing) != nil || a.dealings.isCandidateEntry(hash, 0)
}

// lacksAuthor reports whether a sync should fetch an author's messages of a group and view, whose kind has one slot per author.
func (a *admission) lacksAuthor(group messageGroup, view uint32, author int) bool {
	if group.kind == KindViewChange {
		return view > a.selectStage(group.stage).agreement.GetRequestedView(author)
	}
	return !a.transcript.hasStatement(group.kind, group.stage, view, author)
}

// listAdvertised returns the entries of the inventory.
func (a *admission) listAdvertised(group messageGroup) []transcriptsync.Entry {
	messages := a.transcript.byGroup[group]
	entries := make([]transcriptsync.Entry, 0, len(messages))
	for _, message := range messages {
		if a.isAdvertised(message) {
			entry := transcriptsync.Entry{Hash: a.transcript.getKey(message), View: message.View, Author: message.Author, Listing: a.selectListing(message)}
			entries = append(entries, entry)
		}
	}
	return entries
}

// selectListing spreads only the stored values that may be decided, because each member can have one of its own.
func (a *admission) selectListing(message *Message) transcriptsync.Listing {
	switch {
	case !a.isStoredValue(message):
		return transcriptsync.ListedByAuthor
	case a.hasSupportedValue(message):
		return transcriptsync.ListedByHash
	default:
		return transcriptsync.ListedForAuthor
	}
}

// isAdvertised selects of a blocked member's messages one violation and what is necessary, so that honest members do not keep
// fetching each other's variants.
func (a *admission) isAdvertised(message *Message) bool {
	return a.transcript.blockedCount == 0 || !a.transcript.isBlocked(message.Author) || a.isNecessary(message) ||
		slices.Contains(a.transcript.violations[message.Author][0].messages, message)
}
