package ceremonyrunner

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// HandleUnknownFrame takes a frame of a ceremony whose announcement this node lacks.
func (r *Runtime) HandleUnknownFrame(peer chain.ValidatorID, frame *wire.CeremonyFrame) {
	r.markReading(peer)
	reply := ceremony.AnswerWithoutAnnouncement(frame)
	if reply == nil || r.config.IsBacklogged(peer) {
		return
	}
	payload := wire.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: reply}})
	r.config.Send(peer, transport.PriorityControl, payload)
}

func (r *Runtime) markReading(peer chain.ValidatorID) {
	if _, isMarked := r.readingPeers.Load(peer); !isMarked {
		r.readingPeers.Store(peer, struct{}{})
	}
}

// reportsMissingAnnouncement reports whether a peer would call HandleUnknownFrame for this node's frames. A node leaves a
// connection unread while it shares no epoch with the other end, and sends no ceremony frame on it.
func (r *Runtime) reportsMissingAnnouncement(peer chain.ValidatorID) bool {
	_, isReading := r.readingPeers.Load(peer)
	return isReading
}
