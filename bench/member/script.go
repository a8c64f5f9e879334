package main

import (
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/dissemination"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// scriptedCeremony is what the peers of one ceremony share.
type scriptedCeremony struct {
	id    chain.Hash
	start time.Time
	// member is the position of the real member.
	member, memberCount, dealingSize int
	// onVote may be nil. It gets each message that the member signs apart from its dealing, and returns whether peers copy it.
	onVote     func(ceremony.Message) bool
	deliveries deliveryLog
}

// script is one peer's part in one ceremony. It signs whatever the real member signs, checks nothing, and has an empty
// inventory. It exchanges dealings by the real protocol, but only its own for the member's, which is the average load.
type script struct {
	*peer
	*scriptedCeremony
	position int
	// dealing is nil if the peer is no dealer.
	dealing *ceremony.Message
	// A silent peer sends nothing after its dealing.
	isSilent bool

	mutex               sync.Mutex
	exchange            *dissemination.Exchange
	timer               *time.Timer
	hasSynced, hasDealt bool
}

// processStart is the origin of the peers' monotonic clock.
var processStart = time.Now()

func (s *script) begin() {
	order := make([]int, s.memberCount)
	for index := range order {
		order[index] = index + 1
	}
	// An executable from before DealingStatus gets a push.
	s.exchange = dissemination.New(dissemination.Config{
		Self: s.position, PeerOrder: order, DealingSize: s.dealingSize, MayHaveLegacyPeers: true,
		IsMissing: func(chain.Hash) bool { return false }, IsBacklogged: func(int) bool { return false },
	})
	s.timer = time.AfterFunc(time.Hour, func() { s.handleEvent(func() {}) })
	if s.dealing == nil {
		return
	}
	s.signMessages(s.dealing)
	time.AfterFunc(time.Until(s.start), func() {
		s.handleEvent(func() {
			s.exchange.AddDealing(s.position)
			s.exchange.Publish()
		})
	})
}

// handleEvent calls event with the mutex held, and sends what the exchange has due.
func (s *script) handleEvent(event func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isSilent && s.hasDealt {
		return
	}
	s.exchange.SetTime(time.Since(processStart))
	event()
	output := s.exchange.Advance(true)
	for _, frame := range output.Frames {
		s.sendFrame(frame.Frame)
	}
	for _, transfer := range output.Transfers {
		batch := &wire.MessageBatch{}
		if slices.Contains(transfer.Dealers, s.position) {
			batch, s.hasDealt = ceremony.EncodeBatch([]*ceremony.Message{s.dealing}), true
		}
		batch.FetchId = transfer.FetchID
		s.sendBatch(batch)
	}
	var wake timing.Deadline
	if s.exchange.AddDeadlines(&wake); wake.IsArmed() {
		s.timer.Reset(wake.GetTime() - time.Since(processStart))
	}
}

func (s *script) handleConnection() {
	s.handleEvent(func() { s.exchange.SetConnection(s.member, true) })
}

func (s *script) handleFrame(frame *wire.CeremonyFrame) (err error) {
	s.handleEvent(func() {
		switch payload := frame.GetPayload().(type) {
		case *wire.CeremonyFrame_LivenessCheck:
			if !payload.LivenessCheck.GetIsReply() {
				payload.LivenessCheck.IsReply = true
				s.sendFrame(frame)
			}
		case *wire.CeremonyFrame_InventoryRequest:
			inventory := &wire.Inventory{Id: payload.InventoryRequest.GetId(), IsSummary: payload.InventoryRequest.GetWantsSummary()}
			s.sendFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Inventory{Inventory: inventory}})
			if !s.hasSynced {
				s.hasSynced = true
				s.sendFrame(frame)
			}
		case *wire.CeremonyFrame_DealingStatus:
			hideOtherDealers(payload.DealingStatus.GetHeldDealers(), s.member, s.position)
			err = s.exchange.HandleStatus(s.member, payload.DealingStatus)
		case *wire.CeremonyFrame_Batch:
			err = s.handleBatch(payload.Batch)
		}
	})
	return err
}

// hideOtherDealers clears the bits of bitmap other than those of the given positions.
func hideOtherDealers(bitmap []byte, positions ...int) {
	for index := range bitmap {
		var mask byte
		for _, position := range positions {
			if (position-1)/8 == index {
				mask |= 1 << ((position - 1) % 8)
			}
		}
		bitmap[index] &= mask
	}
}

func (s *script) handleBatch(batch *wire.MessageBatch) error {
	messages, err := ceremony.DecodeBatch(batch)
	var votes []*ceremony.Message
	dealingCount := 0
	for _, message := range messages {
		if message.Kind == ceremony.KindDealing {
			dealingCount++
			s.deliveries.recordDelivery()
			s.exchange.AddDealing(message.Author)
		} else if message.Author == s.member && (s.onVote == nil || s.onVote(*message)) {
			votes = append(votes, message)
		}
	}
	s.exchange.HandleBatch(s.member, dissemination.Batch{FetchID: batch.GetFetchId(), DealingCount: dealingCount})
	s.sendVotes(votes...)
	return err
}

func (s *script) sendVotes(votes ...*ceremony.Message) {
	if len(votes) > 0 {
		s.signMessages(votes...)
		s.sendBatch(ceremony.EncodeBatch(votes))
	}
}

// signMessages makes this peer their author.
func (s *script) signMessages(messages ...*ceremony.Message) {
	for _, message := range messages {
		message.Author = s.position
		message.Sign(s.id, s.key)
	}
}

func (s *script) sendBatch(batch *wire.MessageBatch) {
	s.sendFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Batch{Batch: batch}})
}

func (s *script) sendFrame(frame *wire.CeremonyFrame) {
	frame.CeremonyId = s.id[:]
	s.sendPayload(wire.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: frame}}))
}
