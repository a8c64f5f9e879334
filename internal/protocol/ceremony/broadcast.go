package ceremony

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
)

// broadcastRound emulates one use of a broadcast channel: it collects one signed item from at least q members, then
// agrees on the set.
type broadcastRound struct {
	stage    Stage
	itemKind Kind
	window   time.Duration
	// isValidItem may change from false to true as messages arrive, but never back.
	isValidItem func(item *Message) bool
	// isAwaited reports whether a member's missing item delays readiness until the window ends.
	isAwaited func(member int) bool
	agreement *agreement.Agreement

	// items holds each member's first valid item.
	items map[int]*Message
	// areItemsStale is set when an item arrives, or a proof or decision that can make one valid.
	areItemsStale bool
	hasQuorum     bool
	windowEnd     time.Duration
	isReady       bool

	// values maps the hash of a proposed value to its item hashes.
	values map[chain.Hash][]chain.Hash
	// decidedItems is nil until the agreement has decided and this member holds every item of the decision.
	decidedItems []*Message
	decision     chain.Hash

	forwardedLock lockDelivery
	timeoutCount  int
}

// lockDelivery identifies a lock and the rounds whose proposers were sent its prevote quorum.
type lockDelivery struct {
	lock   agreement.Ballot
	rounds [2]uint32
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
	slices.SortFunc(order, func(a, b int) int { return compareHashes(ranks[a], ranks[b]) })
	return order
}

func (c *Ceremony) newBroadcastRound(round broadcastRound) *broadcastRound {
	round.items, round.values = map[int]*Message{}, map[chain.Hash][]chain.Hash{}
	round.agreement = agreement.New(agreement.Config{
		Self:       c.self,
		FaultLimit: c.config.Announcement.FaultLimit(),
		Quorum:     c.config.Announcement.Quorum(),
		Proposers:  ProposerOrder(c.id, round.stage, c.memberCount()),
	})
	return &round
}

func (c *Ceremony) selectBroadcastRound(stage Stage) *broadcastRound {
	if stage == StageDealings {
		return c.dealings
	}
	return c.reports
}

func (r *broadcastRound) addValue(value chain.Hash, body []byte) {
	if r.values[value] == nil {
		r.values[value] = splitHashes(body)
	}
}

func (c *Ceremony) advanceBroadcast(round *broadcastRound) {
	if round.decidedItems != nil {
		return
	}
	c.updateReadiness(round)
	if c.canSign(KindPrevote) {
		c.vote(round)
		c.forwardLock(round)
		if count := round.agreement.TimeoutCount(); count > round.timeoutCount {
			round.timeoutCount = count
			c.checkLiveness()
		}
	}
	if decision, ok := round.agreement.Decision(); ok {
		round.decision, round.decidedItems = decision, c.resolveValue(round, decision)
		c.reports.areItemsStale = true
	}
}

func (c *Ceremony) collectItems(round *broadcastRound) map[int]*Message {
	if !round.areItemsStale {
		return round.items
	}
	round.areItemsStale = false
	for member := 1; member <= c.memberCount(); member++ {
		if round.items[member] == nil {
			candidates := c.transcript.listByAuthor(round.itemKind, member)
			if index := slices.IndexFunc(candidates, round.isValidItem); index >= 0 {
				round.items[member] = candidates[index]
			}
		}
	}
	return round.items
}

func (c *Ceremony) updateReadiness(round *broadcastRound) {
	if len(c.collectItems(round)) < c.config.Announcement.Quorum() || round.isReady {
		return
	}
	if !round.hasQuorum {
		round.hasQuorum, round.windowEnd = true, c.elapsed+round.window
	}
	round.isReady = c.elapsed >= round.windowEnd || len(c.listAwaitedMembers(round)) == 0
}

func (c *Ceremony) listAwaitedMembers(round *broadcastRound) []int {
	return c.selectMembers(func(member int) bool {
		return round.items[member] == nil && (!round.hasQuorum || round.isAwaited(member))
	})
}

func (c *Ceremony) vote(round *broadcastRound) {
	conditions := agreement.Conditions{
		Now:         c.elapsed,
		IsReady:     round.isReady,
		Latency:     c.commitLatency + c.delivery.quorumLatency,
		BuildValue:  func() chain.Hash { return c.buildValue(round) },
		IsValid:     func(value chain.Hash) bool { return c.isValidValue(round, value) },
		IsSuspected: func(member int) bool { return round.items[member] == nil || !c.isResponsive(member) },
	}
	for {
		statement, ok := round.agreement.Next(conditions)
		if !ok {
			return
		}
		message := Message{Kind: kindsByStep[statement.Step], Stage: round.stage, Round: statement.Round, Subject: statement.Value}
		if message.Kind == KindProposal {
			message.Body = joinHashes(round.values[statement.Value])
		}
		if !c.sign(message) {
			return
		}
	}
}

func (c *Ceremony) buildValue(round *broadcastRound) chain.Hash {
	var body []byte
	for member := 1; member <= c.memberCount(); member++ {
		if item := round.items[member]; item != nil {
			body = append(body, item.Hash[:]...)
		}
	}
	value := chain.Hash(sha256.Sum256(body))
	round.addValue(value, body)
	return value
}

// resolveValue returns a value's items, or nil unless this member holds them all and their authors ascend.
func (c *Ceremony) resolveValue(round *broadcastRound, value chain.Hash) []*Message {
	var items []*Message
	previousAuthor := 0
	for _, hash := range round.values[value] {
		item := c.transcript.find(round.itemKind, hash)
		if item == nil || item.Author <= previousAuthor {
			return nil
		}
		items, previousAuthor = append(items, item), item.Author
	}
	return items
}

func (c *Ceremony) isValidValue(round *broadcastRound, value chain.Hash) bool {
	items := c.resolveValue(round, value)
	return items != nil && !slices.ContainsFunc(items, func(item *Message) bool { return !round.isValidItem(item) })
}

// isCandidateItem reports whether a hash belongs to a value that is decided or may be voted for. A value that also
// names another of authorItems is invalid, so one proposal admits at most one item of a muted member.
func (c *Ceremony) isCandidateItem(hash chain.Hash, authorItems []*Message) bool {
	for _, round := range []*broadcastRound{c.dealings, c.reports} {
		for _, value := range round.agreement.CandidateValues() {
			hashes := round.values[value]
			isSecondItem := func(item *Message) bool { return item.Hash != hash && slices.Contains(hashes, item.Hash) }
			if slices.Contains(hashes, hash) && !slices.ContainsFunc(authorItems, isSecondItem) {
				return true
			}
		}
	}
	return false
}

// forwardLock sends the prevote quorum behind this member's lock to each new proposer, which then proposes a value
// that this member can vote for.
func (c *Ceremony) forwardLock(round *broadcastRound) {
	lock, isLocked := round.agreement.Lock()
	delivery := lockDelivery{lock, [2]uint32{round.agreement.Round(), round.agreement.RequestedRound()}}
	if !isLocked || delivery == round.forwardedLock {
		return
	}
	round.forwardedLock = delivery
	for _, number := range slices.Compact(delivery.rounds[:]) {
		if proposer := round.agreement.Proposer(number); number > lock.Round && c.delivery.peers[proposer].isConnected {
			c.sendMessages([]int{proposer}, slices.Concat(
				c.transcript.byTopic[topic{KindPrevote, round.stage, lock.Round, lock.Value}],
				c.transcript.byTopic[topic{KindProposal, round.stage, lock.Round, lock.Value}]), 0)
		}
	}
}
