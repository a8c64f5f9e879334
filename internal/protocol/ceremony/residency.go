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
// The caller decides when to release them. While they are released, it holds back each frame that NeedsBodies selects, and
// reads them back for such a frame, and whenever CanReleaseBodies turns false. Until then the ceremony starts no job, stores no
// evidence and sends no dealing.
type residency struct {
	// released holds the dealings without a Body, by the key of their record.
	released map[string]*Message
	// transfers wait for those bodies.
	transfers []dissemination.Transfer
}

func (m *Message) isReleased() bool { return m.bodyKey != "" && m.Body == nil }

// EstimateMissingBodySize returns the bytes of the dealings that this member still expects, from the start until the outcome.
func (c *Ceremony) EstimateMissingBodySize() int {
	if !c.isParticipant() || c.Certificate() != nil || !c.guard.isStarted() || c.guard.isExpired() {
		return 0
	}
	missingCount := c.CountPrimaryDealers() - len(c.transcript.byGroup[messageGroup{kind: KindDealing}])
	return max(0, missingCount) * c.parameters.session.DealingSize()
}

// HasReleasedBodies reports whether RestoreBodies has anything to do. Transcript and Evidence then lack the dealings' bodies.
func (c *Ceremony) HasReleasedBodies() bool { return len(c.residency.released) > 0 }

// HasEvidence reports whether Evidence has any item, which may need a dealing's body.
func (c *Ceremony) HasEvidence() bool { return len(c.transcript.evidence) > 0 }

// CanReleaseBodies reports whether the ceremony has no use for the dealings' bodies.
func (c *Ceremony) CanReleaseBodies() bool {
	return c.State() == api.StateSucceeded && !c.HasEvidence() && len(c.residency.transfers) == 0
}

// CanOmitBodies predicts CanReleaseBodies from the records with ResultPrefix. New then accepts a nil Value for the records
// with DealingPrefix, and starts with those bodies released.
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

// ReleaseBodies requires CanReleaseBodies. It keeps the bodies that an earlier release has stored inside their messages.
func (c *Ceremony) ReleaseBodies() {
	c.signatures = signatureChecker{}
	for _, message := range c.transcript.byKey {
		if message.bodyKey != "" {
			c.residency.release(message)
		}
	}
}

func (r *residency) release(dealing *Message) {
	if r.released == nil {
		r.released = map[string]*Message{}
	}
	r.released[dealing.bodyKey] = dealing
	dealing.Body = nil
}

// RestoreBodies takes the records with DealingPrefix. It changes nothing if one is missing. The caller then calls HandleTimer.
func (c *Ceremony) RestoreBodies(records []Record) error {
	released := c.residency.released
	found := slices.DeleteFunc(slices.Clone(records), func(record Record) bool { return released[record.Key] == nil })
	if len(found) < len(released) {
		return fmt.Errorf("the transcript has %d of %d dealings", len(found), len(released))
	}
	for _, record := range found {
		released[record.Key].Body = record.Value
	}
	c.residency.released = nil
	return nil
}

// NeedsBodies reports whether HandleFrame would read a body that is released.
func (c *Ceremony) NeedsBodies(frame *wire.CeremonyFrame) bool {
	if !c.HasReleasedBodies() {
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

// takeReadyTransfers adds due to the waiting transfers, and returns all of them unless the bodies are released. Beyond one
// per member it drops them, and their recipients ask again.
func (c *Ceremony) takeReadyTransfers(due []dissemination.Transfer) []dissemination.Transfer {
	waiting := slices.Concat(c.residency.transfers, due)
	if c.HasReleasedBodies() {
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
