package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// maxFetchReplySize bounds what a slow reader can pin in its send queue.
const maxFetchReplySize = maxBatchBodySize

// messageGroup is a part of the transcript that has its own digest in a sync.
type messageGroup struct {
	kind  Kind
	stage Stage
}

// syncGroups is part of the wire format. A message depends only on earlier groups and its own: a vote on view changes,
// a blocked member's proposal on votes and its item on a proposal, a complaint on its dealing, and a reveal on a complaint.
var syncGroups = [...]messageGroup{
	{KindConfirmation, 0}, {KindAbort, 0},
	{KindViewChange, StageDealings}, {KindPrevote, StageDealings}, {KindPrecommit, StageDealings}, {KindProposal, StageDealings},
	{KindViewChange, StageReports}, {KindPrevote, StageReports}, {KindPrecommit, StageReports}, {KindProposal, StageReports},
	{KindDealing, 0}, {KindReport, 0}, {KindComplaint, 0}, {KindReveal, 0},
}

func (m *Message) getGroup() messageGroup {
	return messageGroup{m.Kind, m.Stage}
}

// Connections are reliable and each new one starts with a pass, so the periodic passes find only what a missing link
// or a faulty author kept from this member.
var (
	noSync = transcriptsync.Rate{}
	// backgroundSync applies while nothing that this member has to do depends on another message.
	backgroundSync = transcriptsync.Rate{MinInterval: 30 * time.Second, MaxInterval: 30 * time.Second, PeerCount: 1}
	// lateSync applies while it lacks a certificate or its share after the deadline, which can last for hours.
	lateSync = transcriptsync.Rate{MinInterval: 2 * time.Second, MaxInterval: 30 * time.Second, PeerCount: 1}
	// urgentSync relays a vote well within a view's timeout.
	urgentSync = transcriptsync.Rate{MinInterval: 500 * time.Millisecond, MaxInterval: 4 * time.Second, PeerCount: 2}
)

func (c *Ceremony) newSyncer() *transcriptsync.Syncer {
	return transcriptsync.New(transcriptsync.Config{
		Committee:   c.parameters.committee,
		PeerOrder:   c.peers.uniformOrder,
		DrawPeer:    c.peers.drawByWeight,
		GroupCount:  len(syncGroups),
		ListEntries: func(group int) []transcriptsync.Entry { return c.admission.listAdvertised(syncGroups[group]) },
		SelectNeed:  func(group int) transcriptsync.Need { return c.selectNeed(syncGroups[group]) },
		IsMissing:   c.admission.isMissing,
		LacksAuthor: func(subgroup transcriptsync.Subgroup, author int) bool {
			return c.admission.lacksAuthor(syncGroups[subgroup.Group], subgroup.View, author)
		},
		NeedsMorePeers: c.needsMorePeers,
		IsCatchingUp:   func() bool { return c.guard.isCatchingUp() },
		NeedsShare:     c.NeedsShare,
		Send: func(member int, frame *wire.CeremonyFrame) {
			isPage := frame.GetInventory() != nil && !frame.GetInventory().GetIsSummary()
			// A request reveals no signature, so it need not wait for a commit.
			c.outbox.send(Envelope{Recipients: []int{member}, Frame: frame, IsBulk: isPage, IsImmediate: isRequest(frame)})
		},
	})
}

// selectNeed leaves out what a quorum has made useless. This member holds that quorum, so it can still pass it on.
func (c *Ceremony) selectNeed(group messageGroup) transcriptsync.Need {
	need, isUseless := transcriptsync.NeedMessages, false
	switch group.kind {
	case KindViewChange, KindPrevote, KindPrecommit:
		_, isUseless = c.admission.selectStage(group.stage).agreement.GetDecision()
		if group.kind == KindViewChange {
			need = transcriptsync.NeedAuthors
		}
	case KindProposal:
		isUseless = c.admission.selectStage(group.stage).isComplete()
	case KindReport:
		isUseless = c.outcome.success != nil && c.reports.isComplete()
	case KindConfirmation:
		// Beside an abort, a further confirmation can be evidence.
		isUseless = c.outcome.success != nil && len(c.transcript.byGroup[messageGroup{kind: KindAbort}]) == 0
	case KindDealing:
		// The exchange moves each dealer's first dealing. But it pauses a source that has failed, for longer than a view, and
		// repeats no offer that a peer has dropped.
		areArriving := !c.dealings.items.isReady && c.clock.Monotonic < c.dealings.items.quietAt+failureTimeout
		isUseless = c.dealings.isComplete() || areArriving || c.bodies.CountObtainable() > 0
	case KindComplaint, KindReveal:
		need = transcriptsync.NeedHashes
	}
	if isUseless {
		return transcriptsync.NeedConflicts
	}
	return need
}

// needsMorePeers holds while a rule counts the synced members. A catch-up and the permission to abort need f+1. An abort, a
// first directory's vote and the record of the progress at the end need more.
func (c *Ceremony) needsMorePeers() bool {
	if c.hasEndedWithoutKey() && !c.HasProgressAtEnd() {
		return true
	}
	return !c.isFinished() && (!c.sync.GetSynced().ExceedsFaultLimit() || c.guard.abortCheck.step != abortNotDue || c.guard.getRole() == roleUndecided)
}

// isFinished reports whether this member has nothing left to obtain or sign.
func (c *Ceremony) isFinished() bool {
	return c.Certificate() != nil && !c.isObtainingShare() && !c.publisher.hasUnsignedReveal
}

// invalidateSyncGroups takes a message that has entered the transcript.
func (c *Ceremony) invalidateSyncGroups(message *Message) {
	isVote := message.Kind == KindPrevote || message.Kind == KindPrecommit
	for index, group := range syncGroups {
		// A vote can make a stored value worth advertising, and any message can change which of a blocked member's are necessary.
		if group == message.getGroup() || (isVote && group == messageGroup{KindProposal, message.Stage}) || c.transcript.blockedCount > 0 {
			c.sync.InvalidateGroup(index)
		}
	}
}

func (c *Ceremony) answerInventoryRequest(sender int, request *wire.InventoryRequest) (time.Duration, error) {
	workCount, err := c.sync.AnswerInventoryRequest(sender, request)
	if err == nil && request.GetNeedsShare() && c.outcome.summary.Share != nil {
		// The sender may have a late complaint.
		c.sync.QueueUrgentPass(sender)
	}
	return time.Duration(workCount) * hashCost, err
}

// answerFetch truncates a large reply, and reports how many of the request's hashes it left unanswered.
func (c *Ceremony) answerFetch(sender int, request *wire.FetchRequest) (time.Duration, error) {
	named, byAuthor, workCount, err := c.sync.DecodeFetch(request)
	if err != nil {
		return 0, err
	}
	var messages []*Message
	hashes := slices.Concat(named, byAuthor)
	for size := 0; len(hashes) > 0; hashes = hashes[1:] {
		message := c.transcript.findByKey(hashes[0])
		if message == nil {
			continue
		}
		size += len(message.Body)
		if size > maxFetchReplySize {
			break
		}
		messages = append(messages, message)
	}
	batch := c.outbox.sendBatch([]int{sender}, messages)
	batch.FetchId = request.GetId()
	batch.UnansweredCount = uint32(max(0, len(hashes)-len(byAuthor)))
	return time.Duration(workCount)*hashCost + time.Duration(len(messages))*messageCost, nil
}

func (c *Ceremony) selectSyncRate() transcriptsync.Rate {
	isFinished := c.isFinished()
	isBurning := c.dealings.isComplete() && len(c.verification.inFlight) > 0 && !c.guard.isCatchingUp()
	switch {
	case c.guard.isStandby || (isFinished && (c.isRetired || c.isShareDeferred)):
		return noSync
	case isFinished || isBurning || !c.guard.isStarted():
		return backgroundSync
	case c.guard.isExpired():
		return lateSync
	default:
		return urgentSync
	}
}

func (c *Ceremony) advanceSync() {
	if c.guard.isStandby {
		return
	}
	rate := c.selectSyncRate()
	c.sync.Advance(rate)
	if rate != noSync && !c.guard.isCatchingUp() {
		c.quorums.sendRequests(c.sync)
		c.dealings.fetcher.sendRequests(c.dealings, fetchChannels{c.sync, c.bodies})
		c.reports.fetcher.sendRequests(c.reports, fetchChannels{c.sync, c.bodies})
	}
	if c.Certificate() == nil {
		c.relays.sendRequests()
	}
	c.relays.forwardMessages()
}
