package ceremonysim

import (
	"reflect"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// sharedDealing lets a run with 1,000 honest members fit one machine. All of them deal member 1's dealing, so a run needs n real
// checks instead of n squared, and one copy of the body. Its key and shares are real, but it tests no proof of a dealing.
type sharedDealing struct {
	body []byte
	// records holds one copy of each large stored value.
	records map[string][]byte
}

// shareDealing must precede the first event.
func (s *simulation) shareDealing() {
	s.sharedDealing = &sharedDealing{body: s.computeDealing(1), records: map[string][]byte{}}
}

// replaceBodies lets a state machine's copies of the given dealings be collected. Their content stays the same. It uses
// reflection, so that the product needs no method for it.
func (p *participant) replaceBodies(messages []*ceremony.Message) {
	for _, message := range messages {
		if p.sharedDealing == nil || message.Kind != ceremony.KindDealing {
			continue
		}
		messagesByHash := reflect.ValueOf(p.machine).Elem().FieldByName("transcript").Elem().FieldByName("byKey")
		if held := messagesByHash.MapIndex(reflect.ValueOf(p.ledger.bySignature[message.Signature].Hash)); held.IsValid() {
			p.sharedDealing.replaceBody((*ceremony.Message)(held.UnsafePointer()))
		}
	}
}

func (d *sharedDealing) replaceBody(message *ceremony.Message) {
	if message.Kind == ceremony.KindDealing && message.Form == ceremony.FormWhole {
		message.Body = d.body
	}
}

// compactPacket drops the encoded form of a frame with dealings while it is in transit. expandPacket restores it.
func (d *sharedDealing) compactPacket(decoded packet) packet {
	if d == nil || len(decoded.frame.GetBatch().GetMessages()) < len(d.body) {
		return decoded
	}
	for _, message := range decoded.messages {
		d.replaceBody(message)
	}
	decoded.omittedSize = len(decoded.frame.GetBatch().GetMessages())
	decoded.frame.GetBatch().Messages = nil
	return decoded
}

func expandPacket(compact packet) packet {
	if compact.omittedSize == 0 {
		return compact
	}
	frame := proto.CloneOf(compact.frame)
	frame.GetBatch().Messages = ceremony.EncodeBatch(compact.messages).GetMessages()
	return packet{frame: frame, messages: compact.messages}
}

func (d *sharedDealing) replaceValues(records []store.Record) {
	for index, record := range records {
		if d == nil || len(record.Value) < len(d.body) {
			continue
		}
		if d.records[string(record.Value)] == nil {
			d.records[string(record.Value)] = record.Value
		}
		records[index].Value = d.records[string(record.Value)]
	}
}

func (p *participant) getDealingBody() []byte {
	if p.sharedDealing != nil {
		return p.sharedDealing.body
	}
	return p.computeDealing(p.member)
}

func (p *participant) checkSharedDealing(job ceremony.VerifyJob) ceremony.VerifyResult {
	result := p.results.getOrCompute(resultKey{recipient: p.member}, func() (result ceremony.VerifyResult) {
		verdict := dkgtest.VerifyDealing(p.session, 1, p.sharedDealing.body, p.member, p.keys[p.member].EncryptionSecret())
		result.Shares, result.Complaint = verdict.Shares, verdict.Complaint
		return result
	})
	result.Dealer, result.DealingHash = job.Dealer, job.DealingHash
	return result
}
