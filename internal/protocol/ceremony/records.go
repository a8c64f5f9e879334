package ceremony

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Record keys are part of the storage format.
const (
	// TranscriptPrefix starts the keys of the records that may be pruned, all together.
	TranscriptPrefix = "t"
	// ResultPrefix starts the keys of the records that an archived ceremony needs.
	ResultPrefix = "r"

	// ProgressKey holds the summary of a member without a certificate, which changes with every verification. It is stored with
	// the transcript, so that a vote needs one sync, but an archived ceremony needs it too.
	ProgressKey = ResultPrefix + "p"
	// DealingPrefix is followed by a dealing's hash and its record without the body. The value is
	// the body, which is therefore stored without a copy, and need not be read with the rest.
	DealingPrefix = messagePrefix + "d"

	messagePrefix      = TranscriptPrefix + "m"
	verificationPrefix = TranscriptPrefix + "v"
	certificatePrefix  = ResultPrefix + "c"
	evidencePrefix     = ResultPrefix + "e"
	summaryKey         = ResultPrefix + "s"
)

// Record is one stored value of a ceremony. It replaces an earlier record with the same key. The caller must not modify
// the Value of an output's record.
type Record struct {
	Key   string
	Value []byte
}

// IsInTranscript reports whether the record belongs in the transcript's file.
func (r Record) IsInTranscript() bool {
	return strings.HasPrefix(r.Key, TranscriptPrefix) || r.Key == ProgressKey
}

// IsCertificate reports whether the record holds a certificate.
func (r Record) IsCertificate() bool { return strings.HasPrefix(r.Key, certificatePrefix) }

// storedState is what the records of earlier outputs hold.
type storedState struct {
	evidenceCount int
	// summaryKey is that of the newest summary.
	summaryKey string
	// participantsAt is the monotonic time from which new participants alone cause another summary.
	participantsAt time.Duration
}

// participantsInterval keeps the late third of the confirmations from storing the summary, with its commitments, once each.
const participantsInterval = 100 * time.Millisecond

// storeChanges adds the records of new evidence and of a changed summary to the output.
func (c *Ceremony) storeChanges() {
	// The messages of a proof of misbehaviour are copied to records that are never pruned.
	for _, item := range c.transcript.evidence[c.stored.evidenceCount:] {
		if slices.ContainsFunc(item.messages, (*Message).isEvicted) {
			break
		}
		for _, message := range item.messages {
			c.outbox.storeMessage(evidencePrefix, message)
		}
		c.stored.evidenceCount++
	}

	// A reader that finds a certificate does not look for ProgressKey.
	isMisplaced := c.Certificate() != nil && c.stored.summaryKey == ProgressKey
	hasOnlyParticipants := !c.outcome.isDirty
	if !c.outcome.takeChange(c.State() != api.StateRunning && c.clock.Monotonic >= c.stored.participantsAt) && !isMisplaced {
		return
	}
	if hasOnlyParticipants {
		c.stored.participantsAt = c.clock.Monotonic + participantsInterval
	}
	c.outcome.summary.Revision++
	record := c.EncodeSummary()
	if c.isParticipant() && c.Certificate() == nil {
		record.Key = ProgressKey
	}
	c.stored.summaryKey = record.Key
	c.outbox.storeRecord(record.Key, record.Value)
}

func (o *outbox) storeRecord(key string, value []byte) {
	o.output.Records = append(o.output.Records, Record{Key: key, Value: value})
}

// storeMessage lets a view change replace its author's previous one.
func (o *outbox) storeMessage(prefix string, message *Message) {
	stored := &wire.StoredMessage{Message: message.toWire(), Verdict: uint32(message.verdict)}
	if prefix == messagePrefix && message.Kind == KindDealing && len(message.Body) > 0 {
		stored.Message.Body = nil
		message.bodyKey = DealingPrefix + string(message.Hash[:]) + string(wire.Marshal(stored))
		o.storeRecord(message.bodyKey, message.Body)
		return
	}
	key := binary.BigEndian.AppendUint16(append([]byte(prefix), byte(message.Kind), byte(message.Stage)), uint16(message.Author))
	if message.Kind != KindViewChange {
		key = append(key, message.Hash[:]...)
	}
	o.storeRecord(string(key), wire.Marshal(stored))
}

// EncodeSummary returns the current summary record. It has no side effect.
func (c *Ceremony) EncodeSummary() Record {
	return Record{Key: summaryKey, Value: wire.Marshal(c.outcome.summary)}
}

func (o *outbox) storeResult(result VerifyResult) {
	o.storeRecord(verificationPrefix+string(result.DealingHash[:]), wire.Marshal(&wire.StoredVerification{
		Dealer: uint32(result.Dealer), DealingHash: result.DealingHash[:], Share: joinShares(result.Shares), Complaint: result.Complaint,
	}))
}

// BuildCertificateKey returns the key of the record that holds the binary form of a certificate.
func BuildCertificateKey(outcome chain.Outcome) string { return certificatePrefix + string(outcome) }

func (o *outbox) storeCertificate(certificate *chain.Certificate) {
	data, err := certificate.MarshalBinary()
	if err != nil {
		panic(fmt.Errorf("encode a valid certificate: %w", err))
	}
	o.storeRecord(BuildCertificateKey(certificate.Outcome), data)
	o.output.MustSync = true
}

// storedMessage is a message and the key of its record.
type storedMessage struct {
	*Message
	key string
}

// restore replays stored records. Signatures were checked before they were stored, and the store detects corruption.
func (c *Ceremony) restore(records []Record) error {
	var messages []storedMessage
	var results []VerifyResult
	var certificates []*chain.Certificate
	for _, record := range records {
		var err error
		switch {
		case strings.HasPrefix(record.Key, messagePrefix), strings.HasPrefix(record.Key, evidencePrefix):
			var message *Message
			message, err = c.parameters.decodeStoredMessage(record)
			messages = append(messages, storedMessage{message, record.Key})
		case strings.HasPrefix(record.Key, verificationPrefix):
			var result VerifyResult
			result, err = c.parameters.decodeStoredResult(record.Value)
			results = append(results, result)
		case strings.HasPrefix(record.Key, certificatePrefix):
			var certificate *chain.Certificate
			certificate, err = c.parameters.decodeStoredCertificate(record.Value)
			certificates = append(certificates, certificate)
		case record.Key == summaryKey, record.Key == ProgressKey:
			err = c.restoreSummary(record)
		default:
			return fmt.Errorf("record key %q is unknown", record.Key)
		}
		if err != nil {
			return fmt.Errorf("record %q: %w", record.Key, err)
		}
	}
	c.restoreResults(results, messages)
	c.restoreMessages(messages)
	for _, certificate := range certificates {
		c.adoptCertificate(certificate)
	}
	return nil
}

// restoreResults omits those whose dealing was lost to damage. That dealing is fetched and verified again.
func (c *Ceremony) restoreResults(results []VerifyResult, messages []storedMessage) {
	isStored := map[chain.Hash]bool{}
	for _, stored := range messages {
		isStored[stored.Hash] = true
	}
	for _, result := range results {
		if isStored[result.DealingHash] {
			c.verification.addResult(result)
		}
	}
}

// restoreMessages starts each kind with the messages of the stored evidence, so that the limits keep those. A whole
// dealing precedes its part.
func (c *Ceremony) restoreMessages(messages []storedMessage) {
	priorities := map[chain.Hash]int{}
	for _, stored := range messages {
		if strings.HasPrefix(stored.key, evidencePrefix) {
			priorities[stored.Hash] = 1
		}
	}
	slices.SortFunc(messages, func(a, b storedMessage) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), priorities[b.Hash]-priorities[a.Hash], compareMessages(a.Message, b.Message), cmp.Compare(a.Form, b.Form))
	})
	var lastAdopted chain.Hash
	for _, stored := range messages {
		switch {
		case stored.Hash == lastAdopted:
		case stored.Kind == KindProposal && len(c.transcript.listVariants(stored.Message)) > maxViolations:
			// An old database can hold any number of variants.
		case stored.verdict != verdictUnchecked && c.transcript.find(KindDealing, stored.Subject) == nil:
			// The complaint's dealing was lost to damage.
		default:
			c.adopt(stored.Message)
			lastAdopted = stored.Hash
			if stored.isEvicted() {
				c.residency.evict(stored.Message)
			}
		}
	}
	// A crash can fall between a message's record and its copy as evidence.
	for _, item := range c.transcript.evidence {
		if slices.ContainsFunc(item.messages, func(message *Message) bool { return priorities[message.Hash] == 0 }) {
			break
		}
		c.stored.evidenceCount++
	}
}

func (p *parameters) decodeStoredMessage(record Record) (*Message, error) {
	data := record.Value
	dealingKey, hasSeparateBody := strings.CutPrefix(record.Key, DealingPrefix)
	if hasSeparateBody {
		data = []byte(dealingKey[min(len(dealingKey), hashSize):])
	}
	var stored wire.StoredMessage
	if err := proto.Unmarshal(data, &stored); err != nil {
		return nil, err
	}
	message, err := decodeMessage(stored.GetMessage())
	if err != nil {
		return nil, err
	}
	message.verdict = complaintVerdict(stored.GetVerdict())
	if hasSeparateBody {
		message.Body, message.bodyKey = record.Value, record.Key
	}
	if message.isEvicted() {
		copy(message.Hash[:], dealingKey)
		if message.Kind != KindDealing || !p.isMember(message.Author) {
			return nil, fmt.Errorf("the key holds a %s of member %d, expected a member's dealing", message.Kind, message.Author)
		}
		return message, nil
	}
	if err := p.validateFormat(message); err != nil {
		return nil, err
	}
	if err := p.authenticateBody(message); err != nil {
		return nil, err
	}
	message.Hash = sha256.Sum256(p.buildSigningBytes(message))
	return message, nil
}

func (p *parameters) decodeStoredResult(data []byte) (VerifyResult, error) {
	var stored wire.StoredVerification
	if err := proto.Unmarshal(data, &stored); err != nil {
		return VerifyResult{}, err
	}
	hasComplaint := len(stored.GetComplaint()) > 0
	if len(stored.GetDealingHash()) != hashSize || (!hasComplaint && !p.hasOwnShareCount(stored.GetShare())) {
		return VerifyResult{}, fmt.Errorf("dealing_hash has %d bytes and share has %d, expected 32, and 32 for each share",
			len(stored.GetDealingHash()), len(stored.GetShare()))
	}
	result := VerifyResult{Dealer: int(stored.GetDealer()), DealingHash: chain.Hash(stored.GetDealingHash()), Complaint: stored.GetComplaint()}
	if !hasComplaint {
		result.Shares = splitShares(stored.GetShare())
	}
	return result, nil
}

// hasOwnShareCount reports whether data has the size of this member's joined shares.
func (p *parameters) hasOwnShareCount(data []byte) bool {
	return p.self != 0 && len(data) == shareSize*int(p.committee.GetWeight(p.self))
}

func (p *parameters) decodeStoredCertificate(data []byte) (*chain.Certificate, error) {
	certificate := &chain.Certificate{}
	if err := certificate.UnmarshalBinary(data); err != nil {
		return nil, err
	}
	for _, signature := range certificate.Signatures {
		if totalWeight := int(p.committee.GetTotalWeight()); signature.ShareIndex > totalWeight {
			return nil, fmt.Errorf("signer is %d, expected 1 to %d", signature.ShareIndex, totalWeight)
		}
	}
	return certificate, nil
}

// restoreSummary keeps the highest revision.
func (c *Ceremony) restoreSummary(record Record) error {
	o, summary := c.outcome, &wire.StoredSummary{}
	if err := proto.Unmarshal(record.Value, summary); err != nil {
		return err
	}
	for _, dealer := range slices.Concat(summary.Absent, summary.Qualified, summary.Disqualified) {
		if !o.isMember(int(dealer)) {
			return fmt.Errorf("dealer is %d, expected 1 to %d", dealer, o.memberCount)
		}
	}
	hasKey := len(summary.ResultDigest) == hashSize && len(summary.TranscriptHash) == hashSize && len(summary.Commitments) > 0
	if !hasKey && (summary.ResultDigest != nil || summary.Share != nil) {
		return fmt.Errorf("result_digest %x, transcript_hash %x and %d commitments do not form a key",
			summary.ResultDigest, summary.TranscriptHash, len(summary.Commitments))
	}
	if summary.Revision >= o.summary.Revision {
		o.summary = summary
		o.isDirty = false
		c.stored.summaryKey = record.Key
	}
	return nil
}
