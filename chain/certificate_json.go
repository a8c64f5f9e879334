package chain

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/strictjson"
)

type certificateJSON struct {
	Epoch          *uint64               `json:"epoch"`
	CeremonyID     string                `json:"ceremony_id"`
	Outcome        string                `json:"outcome"`
	GroupKey       string                `json:"group_key,omitempty"`
	Commitments    []string              `json:"commitments,omitempty"`
	TranscriptHash string                `json:"transcript_hash,omitempty"`
	Qualified      []int                 `json:"qualified,omitzero"`
	Disqualified   []int                 `json:"disqualified,omitzero"`
	Signatures     []memberSignatureJSON `json:"signatures"`
}

type memberSignatureJSON struct {
	ShareIndex int    `json:"share_index"`
	Signature  string `json:"signature"`
}

// ParseCertificate decodes a certificate's JSON form and sorts its signatures and lists.
// It checks no signature: call [VerifyCertificate] on the result.
//
// It accepts the spellings that people type, on which JSON libraries disagree, so
// it must not decide consensus. Put [Certificate.MarshalBinary] into blocks.
func ParseCertificate(data []byte) (*Certificate, error) {
	document, err := strictjson.Decode[certificateJSON](data, MaxEpochBytes)
	if err != nil {
		return nil, err
	}
	if document.Epoch == nil {
		return nil, errors.New("epoch is missing")
	}
	certificate := &Certificate{Epoch: *document.Epoch, Outcome: Outcome(strings.ToLower(strings.TrimSpace(document.Outcome)))}
	if err := decodeHex("ceremony_id", document.CeremonyID, certificate.CeremonyID[:]); err != nil {
		return nil, err
	}
	hasResult := document.GroupKey != "" || len(document.Commitments) > 0 || document.TranscriptHash != ""
	if hasResult || certificate.Outcome == OutcomeSuccess {
		if err := document.parseResult(certificate); err != nil {
			return nil, err
		}
	}
	certificate.Qualified = slices.Sorted(slices.Values(document.Qualified))
	certificate.Disqualified = slices.Sorted(slices.Values(document.Disqualified))
	certificate.Signatures, err = parseSignatures(document.Signatures)
	if err != nil {
		return nil, err
	}
	if err := certificate.validate(); err != nil {
		return nil, err
	}
	return certificate, nil
}

func (d *certificateJSON) parseResult(certificate *Certificate) error {
	for index, text := range d.Commitments {
		var commitment Point
		if err := decodeHex(fmt.Sprintf("commitments[%d]", index), text, commitment[:]); err != nil {
			return err
		}
		certificate.Commitments = append(certificate.Commitments, commitment)
	}
	return cmp.Or(
		decodeHex("group_key", d.GroupKey, certificate.GroupKey[:]),
		decodeHex("transcript_hash", d.TranscriptHash, certificate.TranscriptHash[:]),
	)
}

func parseSignatures(entries []memberSignatureJSON) ([]MemberSignature, error) {
	var signatures []MemberSignature
	for index, entry := range entries {
		signature := MemberSignature{ShareIndex: entry.ShareIndex}
		if err := decodeHex("signature", entry.Signature, signature.Signature[:]); err != nil {
			return nil, fmt.Errorf("signatures[%d].%w", index, err)
		}
		signatures = append(signatures, signature)
	}
	slices.SortFunc(signatures, func(left, right MemberSignature) int { return cmp.Compare(left.ShareIndex, right.ShareIndex) })
	return signatures, nil
}

// MarshalJSON omits group_key, commitments and transcript_hash unless the outcome is success,
// and the dealers' lists unless it is a success of version 2 or later.
func (c Certificate) MarshalJSON() ([]byte, error) {
	document := certificateJSON{
		Epoch:      &c.Epoch,
		CeremonyID: c.CeremonyID.String(),
		Outcome:    string(c.Outcome),
		Signatures: make([]memberSignatureJSON, len(c.Signatures)),
	}
	if c.Outcome == OutcomeSuccess {
		document.GroupKey = c.GroupKey.String()
		document.TranscriptHash = c.TranscriptHash.String()
		for _, commitment := range c.Commitments {
			document.Commitments = append(document.Commitments, commitment.String())
		}
	}
	if c.hasDealerLists() {
		document.Qualified = append([]int{}, c.Qualified...)
		document.Disqualified = append([]int{}, c.Disqualified...)
	}
	for index, entry := range c.Signatures {
		document.Signatures[index] = memberSignatureJSON{ShareIndex: entry.ShareIndex, Signature: entry.Signature.String()}
	}
	return json.Marshal(document)
}

// UnmarshalJSON is [ParseCertificate] for encoding/json.
func (c *Certificate) UnmarshalJSON(data []byte) error { return parseInto(c, data, ParseCertificate) }
