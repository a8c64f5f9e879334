package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// messageGroup is a part of the transcript that has its own digest in a sync.
type messageGroup struct {
	kind  Kind
	stage Stage
}

// syncGroups is part of the wire format. A message depends only on earlier groups and its own: a vote on round changes,
// a blocked member's proposal on votes and its item on a proposal, a complaint on its dealing, and a reveal on a complaint.
var syncGroups = [...]messageGroup{
	{KindConfirmation, 0}, {KindAbort, 0},
	{KindRoundChange, StageDealings}, {KindPrevote, StageDealings}, {KindPrecommit, StageDealings}, {KindProposal, StageDealings},
	{KindRoundChange, StageReports}, {KindPrevote, StageReports}, {KindPrecommit, StageReports}, {KindProposal, StageReports},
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
	// urgentSync relays a vote well within a round's timeout.
	urgentSync = transcriptsync.Rate{MinInterval: 500 * time.Millisecond, MaxInterval: 4 * time.Second, PeerCount: 2}
)

func (c *Ceremony) newSyncer() *transcriptsync.Syncer {
	return transcriptsync.New(transcriptsync.Config{
		Committee:  c.parameters.committee,
		PeerOrder:  c.peers.uniformOrder,
		DrawPeer:   c.peers.drawByWeight,
		GroupCount: len(syncGroups),
		ListHashes: func(group int) []chain.Hash { return c.admission.listAdvertised(syncGroups[group]) },
		IsMissing:  c.admission.isMissing,
		NeedsShare: c.NeedsShare,
		Send: func(member int, frame *wire.CeremonyFrame) {
			// A request reveals no signature, so it need not wait for a commit.
			c.outbox.send(Envelope{Recipients: []int{member}, Frame: frame, IsBulk: !isRequest(frame), IsImmediate: isRequest(frame)})
		},
	})
}

func (c *Ceremony) selectSyncRate() transcriptsync.Rate {
	isFinished := c.Certificate() != nil && !c.isObtainingShare() && !c.publisher.hasUnsignedReveal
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
		c.dealings.fetcher.sendRequests(c.dealings, c.sync)
		c.reports.fetcher.sendRequests(c.reports, c.sync)
	}
	if c.Certificate() == nil {
		c.relays.sendRequests()
	}
}
