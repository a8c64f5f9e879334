package ceremonysim

import (
	"reflect"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// bodySharingInterval bounds the memory of the copies that members decode meanwhile.
const bodySharingInterval = 200 * time.Millisecond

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
	var shareBodies func()
	shareBodies = func() {
		for _, n := range s.nodes {
			if p := n.process.findParticipant(s.epoch); p != nil {
				s.sharedDealing.replaceBodies(p.machine)
			}
		}
		s.After(bodySharingInterval, shareBodies)
	}
	shareBodies()
}

// replaceBodies uses reflection, so that the product needs no method for it. The content of each body stays the same.
func (d *sharedDealing) replaceBodies(machine *ceremony.Ceremony) {
	messages := reflect.ValueOf(machine).Elem().FieldByName("transcript").Elem().FieldByName("byKey")
	for iterator := messages.MapRange(); iterator.Next(); {
		if message := (*ceremony.Message)(iterator.Value().UnsafePointer()); message.Kind == ceremony.KindDealing {
			message.Body = d.body
		}
	}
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
		result.Share, result.Complaint = p.session.VerifyDealing(1, p.sharedDealing.body, p.member, p.keys[p.member].EncryptionSecret())
		return result
	})
	result.Dealer, result.DealingHash = job.Dealer, job.DealingHash
	return result
}
