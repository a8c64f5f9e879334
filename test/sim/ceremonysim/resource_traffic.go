package ceremonysim

import (
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// traffic is what all members have sent of one kind of frame.
type traffic struct{ frameCount, byteCount int }

// countTraffic names a batch by whether it is its sender's own, fetched or forwarded, and by its first message.
func (p *process) countTraffic(outgoing packet, size int) {
	frame := outgoing.frame.ProtoReflect()
	kind := string(frame.WhichOneof(frame.Descriptor().Oneofs().ByName("payload")).Name())
	if len(outgoing.messages) > 0 {
		switch first := outgoing.messages[0]; {
		case first.Kind == ceremony.KindDealing:
			kind = "dealings"
		case outgoing.frame.GetBatch().GetFetchId() != 0:
			kind = "fetched_" + first.Kind.String()
		case first.Author != p.member || len(outgoing.messages) > 2:
			kind = "forwarded_" + first.Kind.String()
		default:
			kind = "own"
		}
	}
	if p.trafficByKind == nil {
		p.trafficByKind = map[string]traffic{}
	}
	old := p.trafficByKind[kind]
	p.trafficByKind[kind] = traffic{old.frameCount + 1, old.byteCount + size}
}
