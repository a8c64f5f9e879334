package ceremony

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
)

// skipReserveDivisor reserves a part of the complaint window for the round change past proposers whose reports
// missed it, so that slow members delay the others by less than the window in total.
const skipReserveDivisor = 10

// broadcastRound emulates one use of a broadcast channel: it collects one signed item from at least q members, then
// agrees on the set.
type broadcastRound struct {
	*committee
	transcript *transcript
	peers      *peerTable
	stage      Stage
	itemKind   Kind
	// dealings is the round on whose decision the items depend. It is nil in the round of the dealings.
	dealings  *broadcastRound
	agreement *agreement.Agreement

	// items holds each member's first valid item, by share index.
	items     []item
	itemCount int
	readiness readiness

	// values holds the proposed values by their hashes.
	values map[chain.Hash]*value
	// decidedItems is nil until the agreement has decided and this member holds every item of the decision.
	decidedItems []*Message
	decision     chain.Hash

	forwardedLock lockDelivery
	timeoutCount  int
	repair        repairState
}

type item struct {
	message *Message
	// isProtected means that this member objects to a value without this dealing; see isWasteful.
	isProtected bool
	// settledPeriod is the sync period from which a conflicting dealing no longer ends the protection.
	settledPeriod int
	// hasComplaint means that the missing report's author has proven a dealing faulty.
	hasComplaint bool
}

type value struct {
	hashes []chain.Hash
	// items holds the messages of the longest prefix of hashes that this member holds and whose authors ascend.
	items []*Message
	// validCount is the length of the longest prefix of items that is known to be valid.
	validCount int
	// sortedHashes is built on first use, which takes a malicious member.
	sortedHashes []chain.Hash
}

func (v *value) containsItem(hash chain.Hash) bool {
	if v.sortedHashes == nil {
		v.sortedHashes = slices.SortedFunc(slices.Values(v.hashes), transcriptsync.CompareHashes)
	}
	_, isFound := slices.BinarySearchFunc(v.sortedHashes, hash, transcriptsync.CompareHashes)
	return isFound
}

// lockDelivery identifies a lock and the rounds whose proposers were sent its prevote quorum.
type lockDelivery struct {
	lock   agreement.Ballot
	rounds [2]uint32
}

// repairState limits the requests for what this member lacks to vote or decide in one round.
type repairState struct {
	isNeeded bool
	round    uint32
	// nextPeriod is the sync period of the next request.
	nextPeriod int
}

// ProposerOrder returns the share indexes in the order in which they propose in a stage.
func ProposerOrder(ceremonyID chain.Hash, stage Stage, memberCount int) []int {
	order := make([]int, memberCount)
	ranks := make([]chain.Hash, memberCount+1)
	for index := range order {
		order[index] = index + 1
		input := slices.Concat([]byte("tuvara/proposer-order/v1\x00"), ceremonyID[:], []byte{byte(stage)})
		ranks[index+1] = sha256.Sum256(binary.BigEndian.AppendUint32(input, uint32(index+1)))
	}
	slices.SortFunc(order, func(a, b int) int { return transcriptsync.CompareHashes(ranks[a], ranks[b]) })
	return order
}

func newBroadcastRound(stage Stage, window time.Duration, transcript *transcript, peers *peerTable, dealings *broadcastRound) *broadcastRound {
	r := &broadcastRound{
		committee: peers.committee, transcript: transcript, peers: peers, stage: stage, itemKind: KindDealing, dealings: dealings,
		items: make([]item, peers.memberCount+1), readiness: readiness{window: window}, values: map[chain.Hash]*value{},
	}
	if stage == StageReports {
		r.itemKind = KindReport
	}
	r.agreement = agreement.New(agreement.Config{
		Self: r.self, FaultLimit: r.faultLimit, Quorum: r.quorum, Proposers: ProposerOrder(r.id, stage, r.memberCount),
	})
	return r
}

// observeMessage takes every message after it has entered the transcript.
func (r *broadcastRound) observeMessage(message *Message, syncPeriod int) {
	if statement, isStatement := message.toStatement(); isStatement && message.Stage == r.stage {
		r.agreement.Observe(statement)
		if message.Kind == KindProposal {
			r.addValue(message.Subject, transcriptsync.SplitHashes(message.Body))
		}
	}
	switch {
	case message.Kind == r.itemKind:
		r.observeItem(message, syncPeriod)
	case message.verdict == verdictValid && r.stage == StageReports:
		r.items[message.Author].hasComplaint = true
		r.collectReports()
	}
}

func (r *broadcastRound) observeItem(message *Message, syncPeriod int) {
	switch first := &r.items[message.Author]; {
	case first.message != nil:
		first.isProtected = first.isProtected && syncPeriod >= first.settledPeriod
	case r.isValidItem(message):
		*first = item{
			message: message, isProtected: r.stage == StageDealings && !r.readiness.isReady, settledPeriod: syncPeriod + settlementPeriodCount,
		}
		r.itemCount++
		r.readiness.recordItem(r.peers)
	}
}

// collectReports runs after a proof or the first decision, which can make held reports valid.
func (r *broadcastRound) collectReports() {
	for _, report := range r.transcript.byGroup[messageGroup{kind: KindReport}] {
		r.observeItem(report, 0)
	}
}

// isValidItem may change from false to true as messages arrive, but never back. Any dealing is a valid item. A report
// needs the first decision as its subject, and a proof against each accused dealer's agreed dealing.
func (r *broadcastRound) isValidItem(message *Message) bool {
	if r.stage == StageDealings {
		return true
	}
	return r.dealings.decidedItems != nil && message.Subject == r.dealings.decision &&
		!slices.ContainsFunc(decodeAccusations(message.Body), func(dealer int) bool {
			dealing := r.dealings.findDecidedItem(dealer)
			return dealing == nil || r.transcript.proofs[dealing.Hash] == nil
		})
}

func (r *broadcastRound) findDecidedItem(author int) *Message {
	index, isFound := slices.BinarySearchFunc(r.decidedItems, author, func(item *Message, author int) int { return item.Author - author })
	if !isFound {
		return nil
	}
	return r.decidedItems[index]
}

func (r *broadcastRound) isDecidedItem(message *Message) bool {
	return r.findDecidedItem(message.Author) == message
}

// selectStatement returns the next message of the agreement that this member must sign, if any.
func (r *broadcastRound) selectStatement(syncPeriod int) (Message, bool) {
	statement, hasStatement := r.agreement.Next(agreement.Conditions{
		Now:         r.peers.clock.Monotonic,
		IsReady:     r.readiness.isReady,
		AreAllReady: r.readiness.isReady && r.peers.clock.Monotonic >= r.readiness.quorumAt+r.readiness.window,
		Latency:     r.peers.getLatency(),
		BuildValue:  r.buildValue,
		IsValid:     r.isValidValue,
		IsWasteful:  r.isWasteful,
		IsCensoring: func(hash chain.Hash) bool { return r.lacksProtectedDealing(hash, syncPeriod) },
		IsSuspected: r.isSuspected,
	})
	if count := r.agreement.TimeoutCount(); count > r.timeoutCount {
		r.timeoutCount = count
		r.peers.checkQuorum()
	}
	message := Message{Kind: kindsByStep[statement.Step], Stage: r.stage, Round: statement.Round, Subject: statement.Value}
	if hasStatement && message.Kind == KindProposal {
		message.Body = transcriptsync.JoinHashes(r.values[statement.Value].hashes)
	}
	return message, hasStatement
}

func (r *broadcastRound) isSuspected(member int) bool {
	return r.items[member].message == nil || !r.peers.isResponsive(member) || len(r.transcript.violations[member]) > 0
}

// updateDecision reports whether it has set decidedItems.
func (r *broadcastRound) updateDecision() bool {
	if decision, isDecided := r.agreement.Decision(); isDecided {
		r.decision, r.decidedItems = decision, r.resolveValue(decision)
	}
	return r.decidedItems != nil
}

func (r *broadcastRound) addValue(hash chain.Hash, itemHashes []chain.Hash) {
	if r.values[hash] == nil {
		r.values[hash] = &value{hashes: itemHashes}
	}
}

func (r *broadcastRound) buildValue() chain.Hash {
	var itemHashes []chain.Hash
	for _, item := range r.items {
		if item.message != nil {
			itemHashes = append(itemHashes, item.message.Hash)
		}
	}
	hash := chain.Hash(sha256.Sum256(transcriptsync.JoinHashes(itemHashes)))
	r.addValue(hash, itemHashes)
	return hash
}

// resolveValue returns a value's items, or nil unless this member holds them all and their authors ascend.
func (r *broadcastRound) resolveValue(hash chain.Hash) []*Message {
	v := r.values[hash]
	if v == nil {
		return nil
	}
	for index := len(v.items); index < len(v.hashes); index++ {
		message := r.transcript.find(r.itemKind, v.hashes[index])
		if message == nil || (index > 0 && message.Author <= v.items[index-1].Author) {
			return nil
		}
		v.items = append(v.items, message)
	}
	return v.items
}

func (r *broadcastRound) isValidValue(hash chain.Hash) bool {
	if r.resolveValue(hash) == nil {
		return false
	}
	v := r.values[hash]
	for v.validCount < len(v.items) && r.isValidItem(v.items[v.validCount]) {
		v.validCount++
	}
	return v.validCount == len(v.items)
}

// isCandidateItem reports whether a hash belongs to a value that is decided or may be voted for. A value that also
// names another item of author is invalid, so one proposal admits at most one item of a muted member. author is 0 if
// it is unknown.
func (r *broadcastRound) isCandidateItem(hash chain.Hash, author int) bool {
	return slices.ContainsFunc(r.agreement.CandidateValues(), func(candidate chain.Hash) bool {
		v := r.values[candidate]
		isSecondItem := func(item *Message) bool { return item.Hash != hash && v.containsItem(item.Hash) }
		return v != nil && v.containsItem(hash) && !slices.ContainsFunc(r.transcript.listByAuthor(r.itemKind, author), isSecondItem)
	})
}

// forwardLock sends the prevote quorum behind this member's lock to each new proposer, which then proposes a value
// that this member can vote for.
func (r *broadcastRound) forwardLock(outbox *outbox) {
	lock, isLocked := r.agreement.Lock()
	delivery := lockDelivery{lock, [2]uint32{r.agreement.Round(), r.agreement.RequestedRound()}}
	if !isLocked || delivery == r.forwardedLock {
		return
	}
	r.forwardedLock = delivery
	for _, number := range slices.Compact(delivery.rounds[:]) {
		if proposer := r.agreement.Proposer(number); number > lock.Round && r.peers.isConnected(proposer) {
			outbox.sendMessages([]int{proposer}, slices.Concat(
				r.transcript.byTopic[topic{KindPrevote, r.stage, lock.Round, lock.Value}],
				r.transcript.byTopic[topic{KindProposal, r.stage, lock.Round, lock.Value}]))
		}
	}
}

// selectRepair returns a member that holds what this member lacks to vote or decide, and the missing items; or 0 if no
// request is due. The proposer holds its value's items, their proofs and the prevote quorum that justifies it. If the
// items may still come from their authors, two periodic syncs go first, or every member would fetch them from it.
func (r *broadcastRound) selectRepair(syncPeriod int) (member int, hashes []chain.Hash) {
	if r.decidedItems != nil {
		return 0, nil
	}
	incomplete := slices.DeleteFunc(r.agreement.CandidateValues(), r.isValidValue)
	if len(incomplete) == 0 && !r.agreement.IsBlocked() {
		r.repair.isNeeded = false
		return 0, nil
	}
	if round := r.agreement.Round(); !r.repair.isNeeded || r.repair.round != round {
		r.repair = repairState{isNeeded: true, round: round, nextPeriod: syncPeriod}
		if count := len(r.listMissingHashes(incomplete)); count > 0 && count <= r.memberCount-r.itemCount {
			r.repair.nextPeriod += 2
		}
	}
	if syncPeriod < r.repair.nextPeriod {
		return 0, nil
	}
	r.repair.nextPeriod = syncPeriod + 1
	hashes = r.listMissingHashes(incomplete)
	if _, isDecided := r.agreement.Decision(); isDecided {
		// The proposer may be gone. Most members that voted hold the items.
		voters := r.transcript.byGroup[messageGroup{KindPrecommit, r.stage}]
		return voters[(r.self+syncPeriod)%len(voters)].Author, hashes
	}
	return r.agreement.Proposer(r.repair.round), hashes
}

func (r *broadcastRound) listMissingHashes(values []chain.Hash) (hashes []chain.Hash) {
	for _, hash := range values {
		if v := r.values[hash]; v != nil {
			hashes = append(hashes, v.hashes[len(v.items):]...)
		}
	}
	return slices.DeleteFunc(hashes, func(hash chain.Hash) bool { return r.transcript.byHash[hash] != nil })
}

func (r *broadcastRound) addDeadlines(wake *timing.WakeTime) {
	if r.decidedItems != nil {
		return
	}
	if !r.readiness.isReady {
		wake.Add(r.readiness.nextCheckAt)
		return
	}
	if wakeAt, isSet := r.agreement.WakeAt(wake.Now); isSet {
		wake.Add(wakeAt, r.peers.computeFailureTime(r.agreement.Proposer(r.agreement.Round())))
	}
}
