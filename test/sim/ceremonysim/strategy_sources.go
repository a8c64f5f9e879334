package ceremonysim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// falseSources attract the requests for dealings. Their own dealings are sent as usual.
var falseSources = []strategy{
	{"silent_source", func(a attack) { a.poseAsSource(func(int, packet) {}) }},
	{"slow_source", func(a attack) {
		a.poseAsSource(func(recipient int, reply packet) {
			a.After(a.DrawDuration(300*time.Millisecond, 3*time.Second), func() { a.process.sendPacket(recipient, reply) })
		})
	}},
	{"lying_source", func(a attack) {
		a.poseAsSource(func(recipient int, reply packet) {
			changed := *reply.messages[0]
			changed.Body = a.drawBytes(len(changed.Body))
			a.process.sendPacket(recipient, a.buildPacket([]*ceremony.Message{&changed}, reply.frame.GetBatch().GetFetchId()))
		})
	}},
	{"greedy_recipient", func(a attack) {
		a.rewriteStatus(func(status *wire.DealingStatus) {
			if status.GetRequestId() == 0 {
				status.RequestId = 1
				status.RequestedDealers = []uint32{uint32(a.drawMember()), uint32(a.drawMember())}
			}
			status.HeldDealers = nil
			status.IsAcknowledgement = false
			status.QueueDelay = proto.Uint32(a.Rand.Uint32())
			status.SentAt = a.Rand.Uint64()
		})
	}},
}

func (a attack) rewriteStatus(rewrite func(*wire.DealingStatus)) {
	a.frameRewriters = append(a.frameRewriters, func(frame *wire.CeremonyFrame) *wire.CeremonyFrame {
		if frame.GetDealingStatus() == nil {
			return frame
		}
		a.markReached(a.path)
		frame = proto.CloneOf(frame)
		rewrite(frame.GetDealingStatus())
		return frame
	})
}

// poseAsSource claims every dealing, and passes each batch with another member's dealing to answer instead of sending it.
func (a attack) poseAsSource(answer func(recipient int, reply packet)) {
	allDealers := make([]byte, (a.memberCount+7)/8)
	for index := range a.memberCount {
		allDealers[index/8] |= 1 << (index % 8)
	}
	a.rewriteStatus(func(status *wire.DealingStatus) {
		status.HeldDealers = allDealers
		status.ServedCount = 0
	})
	a.packetInterceptors = append(a.packetInterceptors, func(recipient int, outgoing packet) bool {
		isForwarded := slices.ContainsFunc(outgoing.messages, func(message *ceremony.Message) bool {
			return message.Kind == ceremony.KindDealing && message.Author != a.member
		})
		if isForwarded {
			answer(recipient, outgoing)
		}
		return isForwarded
	})
}
