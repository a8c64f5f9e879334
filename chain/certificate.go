package chain

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
)

// Outcome is what a certificate proves. The empty string means no certificate.
type Outcome string

// The two outcomes.
const (
	OutcomeSuccess Outcome = "success"
	OutcomeFailure Outcome = "failure"
)

// ErrEpochFailed is the result of [VerifyCertificate] for a valid failure certificate.
var ErrEpochFailed = errors.New("valid failure certificate: the epoch has no key")

// MemberSignature is one member's confirmation or abort.
type MemberSignature struct {
	ShareIndex int       `json:"share_index"`
	Signature  Signature `json:"signature"`
}

// Certificate proves an epoch's outcome to anyone who holds its announcement:
// a quorum of confirmations for success, or aborts for failure: a majority
// in version 3, and f+1 before. Signers count by weight, and a member is named by its first share.
type Certificate struct {
	Epoch      uint64
	CeremonyID Hash
	Outcome    Outcome
	// GroupKey, Commitments and TranscriptHash are zero in a failure certificate.
	GroupKey       Point
	Commitments    []Point
	TranscriptHash Hash
	// Qualified and Disqualified are the ascending share indexes of the dealers whose
	// dealings are in the key, and of those that were proven faulty. Only a success
	// certificate of version 2 or later has them.
	Qualified, Disqualified []int
	// Signatures is in strictly ascending order of share index.
	Signatures []MemberSignature
}

// VerifyCertificate checks certificate against an announcement that the caller
// trusts, and returns the epoch's group key. The error is nil only for a valid
// success certificate, and [ErrEpochFailed] for a valid failure certificate.
// Every signature must be valid, also those beyond the required count.
func VerifyCertificate(chainID string, announcement *Announcement, certificate *Certificate) (groupKey Point, err error) {
	if announcement == nil || certificate == nil {
		return Point{}, errors.New("announcement or certificate is nil")
	}
	announcement = announcement.applyDefaults()
	if err := announcement.validate(); err != nil {
		return Point{}, fmt.Errorf("invalid announcement: %w", err)
	}
	if err := certificate.verify(chainID, announcement); err != nil {
		return Point{}, fmt.Errorf("invalid certificate: %w", err)
	}
	if certificate.Outcome == OutcomeFailure {
		return Point{}, ErrEpochFailed
	}
	return certificate.GroupKey, nil
}

func (c *Certificate) verify(chainID string, announcement *Announcement) error {
	if err := c.validate(); err != nil {
		return err
	}
	if c.Epoch != announcement.Epoch {
		return fmt.Errorf("epoch is %d, expected %d as announced", c.Epoch, announcement.Epoch)
	}
	if expected := announcement.CeremonyID(chainID); c.CeremonyID != expected {
		return fmt.Errorf("ceremony_id is %s, expected %s for this announcement on chain %s", c.CeremonyID, expected, quoteValue(chainID))
	}
	if c.Outcome == OutcomeFailure {
		requiredWeight := announcement.Majority()
		if announcement.ProtocolVersion < ProtocolVersion3 {
			requiredWeight = announcement.FaultLimit() + 1
		}
		return c.verifySignatures(announcement, requiredWeight, SignedMessage{Kind: KindAbort})
	}
	if len(c.Commitments) != announcement.Threshold {
		return fmt.Errorf("commitments has %d entries, expected the threshold %d", len(c.Commitments), announcement.Threshold)
	}
	if err := c.verifyDealerLists(announcement); err != nil {
		return err
	}
	return c.verifySignatures(announcement, announcement.Quorum(), SignedMessage{Kind: KindConfirmation, Subject: c.ComputeResultDigest()})
}

func (c *Certificate) verifySignatures(announcement *Announcement, requiredWeight int, message SignedMessage) error {
	signers, err := announcement.FindPositions(c.listSigners())
	if err != nil {
		return fmt.Errorf("signatures has %w", err)
	}
	if weight := announcement.SumWeights(signers); weight < requiredWeight {
		return fmt.Errorf("signatures has %d entries of weight %d, expected at least %d for outcome %q", len(signers), weight, requiredWeight, c.Outcome)
	}
	for index, entry := range c.Signatures {
		message.Author = announcement.Members[signers[index]-1].ID
		if !ed25519.Verify(message.Author[:], message.SigningBytes(c.CeremonyID), entry.Signature[:]) {
			return fmt.Errorf("signature of share_index %d (member %s) does not verify", entry.ShareIndex, message.Author)
		}
	}
	return nil
}

// validate checks the invariants that need no announcement.
func (c *Certificate) validate() error {
	switch c.Outcome {
	case OutcomeSuccess:
		if len(c.Commitments) == 0 || len(c.Commitments) > MaxTotalWeight {
			return fmt.Errorf("commitments has %d entries, expected 1 to %d", len(c.Commitments), MaxTotalWeight)
		}
		if c.GroupKey != c.Commitments[0] {
			return fmt.Errorf("group_key %s differs from commitments[0] %s", c.GroupKey, c.Commitments[0])
		}
	case OutcomeFailure:
		if c.GroupKey != (Point{}) || len(c.Commitments) > 0 || c.TranscriptHash != (Hash{}) {
			return fmt.Errorf("outcome %q allows no group_key, commitments or transcript_hash", c.Outcome)
		}
		if c.hasDealerLists() {
			return fmt.Errorf("outcome %q allows neither qualified nor disqualified", c.Outcome)
		}
	default:
		return fmt.Errorf("outcome is %s, expected %q or %q", quoteValue(string(c.Outcome)), OutcomeSuccess, OutcomeFailure)
	}
	return cmp.Or(validateShareIndexes("signatures", c.listSigners()), c.validateDealerLists())
}

func (c *Certificate) listSigners() []int {
	signers := make([]int, len(c.Signatures))
	for index, entry := range c.Signatures {
		signers[index] = entry.ShareIndex
	}
	return signers
}

func validateShareIndexes(field string, indexes []int) error {
	previousIndex := 0
	for _, index := range indexes {
		if index < 1 || index > MaxTotalWeight {
			return fmt.Errorf("%s has share_index %d, expected 1 to %d", field, index, MaxTotalWeight)
		}
		if index <= previousIndex {
			return fmt.Errorf("%s has share_index %d after %d, expected distinct ascending indexes", field, index, previousIndex)
		}
		previousIndex = index
	}
	return nil
}
