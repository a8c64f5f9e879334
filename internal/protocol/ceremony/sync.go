package ceremony

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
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
// a muted member's proposal on votes and its item on a proposal, a complaint on its dealing, and a reveal on a complaint.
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
	order := make([]int, c.memberCount)
	for index := range order {
		order[index] = index + 1
	}
	// The order is secret, so that malicious members cannot tell which member will relay a message to which.
	seed := c.config.Key.DealingSeed()
	random := rand.New(rand.NewChaCha8(sha256.Sum256(slices.Concat([]byte("tuvara/sync-order/v1\x00"), c.id[:], seed[:]))))
	random.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
	return transcriptsync.New(transcriptsync.Config{
		PeerOrder:  order,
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
	isFinished := c.Certificate() != nil && !c.NeedsShare() && !c.hasUnsignedReveal
	isBurning := c.dealings.decidedItems != nil && len(c.verification.inFlight) > 0 && !c.isCatchingUp()
	switch {
	case c.isStandby || (isFinished && c.isRetired):
		return noSync
	case isFinished || isBurning || !c.isStarted():
		return backgroundSync
	case c.isExpired():
		return lateSync
	default:
		return urgentSync
	}
}

func (c *Ceremony) advanceSync() {
	if c.isStandby {
		return
	}
	rate := c.selectSyncRate()
	c.sync.Advance(rate)
	for _, round := range []*broadcastRound{c.dealings, c.reports} {
		if member, hashes := round.selectRepair(c.sync.GetPeriodCount()); member != 0 && rate != noSync {
			c.sync.FetchFrom(member, hashes)
		}
	}
}
