package ceremony

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/dissemination"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// residency says which dealings have their bodies only on disk. They are nearly all of a ceremony's memory, and a member that
// has its share needs them only for a late member or a late complaint.
//
// The caller decides when to evict them. While they are evicted, it holds back each frame that NeedsBodies selects, and
// reads them back for such a frame, and whenever CanEvictBodies turns false. Until then the ceremony starts no job, stores no
// evidence and sends no dealing.
type residency struct {
	// evicted holds the dealings without a Body, by the key of their record.
	evicted map[string]*Message
	// transfers wait for those bodies.
	transfers []dissemination.Transfer
}

func (m *Message) isEvicted() bool { return m.bodyKey != "" && m.Body == nil }

// EstimateMissingBodySize returns the bytes of the dealings that this member still expects, from the start until the outcome.
func (c *Ceremony) EstimateMissingBodySize() int {
	if !c.isParticipant() || c.Certificate() != nil || !c.guard.isStarted() || c.guard.isExpired() {
		return 0
	}
	missingCount := c.CountPrimaryDealers() - len(c.transcript.byGroup[messageGroup{kind: KindDealing}])
	return max(0, missingCount) * c.parameters.session.DealingSize()
}

// HasEvictedBodies reports whether RestoreBodies has anything to do. Transcript and Evidence then lack the dealings' bodies.
func (c *Ceremony) HasEvictedBodies() bool { return len(c.residency.evicted) > 0 }

// HasEvidence reports whether Evidence has any item, which may need a dealing's body.
func (c *Ceremony) HasEvidence() bool { return len(c.transcript.evidence) > 0 }

// CanEvictBodies reports whether the ceremony has no use for the dealings' bodies.
func (c *Ceremony) CanEvictBodies() bool {
	return c.State() == api.StateSucceeded && !c.HasEvidence() && len(c.residency.transfers) == 0
}

// CanOmitBodies predicts CanEvictBodies from the records with ResultPrefix. New then accepts a nil Value for the records
// with DealingPrefix, and starts with those bodies evicted.
func CanOmitBodies(results []Record) bool {
	var summary wire.StoredSummary
	for _, record := range results {
		if strings.HasPrefix(record.Key, evidencePrefix) || (record.Key == summaryKey && proto.Unmarshal(record.Value, &summary) != nil) {
			return false
		}
	}
	isSuccess := func(record Record) bool { return record.Key == BuildCertificateKey(chain.OutcomeSuccess) }
	return summary.Share != nil && slices.ContainsFunc(results, isSuccess)
}

// EvictBodies requires CanEvictBodies. It keeps the bodies that an earlier release has stored inside their messages.
func (c *Ceremony) EvictBodies() {
	c.signatures = signatureChecker{}
	for _, message := range c.transcript.byKey {
		if message.bodyKey != "" {
			c.residency.evict(message)
		}
	}
}

func (r *residency) evict(dealing *Message) {
	if r.evicted == nil {
		r.evicted = map[string]*Message{}
	}
	r.evicted[dealing.bodyKey] = dealing
	dealing.Body = nil
}

// RestoreBodies takes the records with DealingPrefix. It changes nothing if one is missing. The caller then calls HandleTimer.
func (c *Ceremony) RestoreBodies(records []Record) error {
	evicted := c.residency.evicted
	found := slices.DeleteFunc(slices.Clone(records), func(record Record) bool { return evicted[record.Key] == nil })
	if len(found) < len(evicted) {
		return fmt.Errorf("the transcript has %d of %d dealings", len(found), len(evicted))
	}
	for _, record := range found {
		evicted[record.Key].Body = record.Value
	}
	c.residency.evicted = nil
	return nil
}

// NeedsBodies reports whether HandleFrame would read a body that is evicted.
func (c *Ceremony) NeedsBodies(frame *wire.CeremonyFrame) bool {
	if !c.HasEvictedBodies() {
		return false
	}
	// HandleFrame reports the errors.
	switch payload := frame.GetPayload().(type) {
	case *wire.CeremonyFrame_Batch:
		messages, _ := DecodeBatch(payload.Batch)
		return slices.ContainsFunc(messages, func(message *Message) bool { return message.Kind == KindDealing || message.Kind == KindComplaint })
	case *wire.CeremonyFrame_FetchRequest:
		named, byAuthor, _, _ := c.sync.DecodeFetch(payload.FetchRequest)
		return slices.ContainsFunc(slices.Concat(named, byAuthor), func(key chain.Hash) bool {
			message := c.transcript.findByKey(key)
			return message != nil && message.Kind == KindDealing
		})
	default:
		return false
	}
}

// takeReadyTransfers adds due to the waiting transfers, and returns all of them unless the bodies are evicted. Beyond one
// per member it drops them, and their recipients ask again.
func (c *Ceremony) takeReadyTransfers(due []dissemination.Transfer) []dissemination.Transfer {
	waiting := slices.Concat(c.residency.transfers, due)
	if c.HasEvictedBodies() {
		c.residency.transfers = waiting[:min(len(waiting), c.parameters.memberCount)]
		return nil
	}
	c.residency.transfers = nil
	return waiting
}

// detachBodies copies the bodies that the transcript has kept of a batch of batchSize bytes, unless they are most of it. They
// share its memory, so a sender could otherwise make each of them hold a frame of the largest size.
func (t *transcript) detachBodies(received []*Message, batchSize int) {
	var kept []*Message
	keptSize := 0
	for _, message := range received {
		if len(message.Body) == 0 {
			continue
		}
		if held := t.byKey[t.getKey(message)]; held != nil && len(held.Body) > 0 && &held.Body[0] == &message.Body[0] {
			kept = append(kept, held)
			keptSize += len(held.Body)
		}
	}
	if keptSize < batchSize*7/8 {
		for _, held := range kept {
			held.Body = bytes.Clone(held.Body)
		}
	}
}
