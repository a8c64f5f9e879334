package ceremony

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
)

// deriveGroupKey computes the qualified set and the public polynomial from the two decisions.
func (c *Ceremony) deriveGroupKey() {
	summary := c.summary
	isDerived := len(summary.Qualified)+len(summary.Disqualified) > 0
	if isDerived || c.dealings.decidedItems == nil || c.reports.decidedItems == nil {
		return
	}
	c.classifyDealers()
	c.isSummaryDirty = true
	var dealings [][]byte
	for _, dealing := range c.listQualifiedDealings() {
		dealings = append(dealings, dealing.Body)
	}
	commitments, err := c.session.AggregateCommitments(dealings)
	if err != nil {
		c.keyError = fmt.Errorf("the agreed dealings give no key, so more than f members are malicious: %w", err)
		return
	}
	for _, commitment := range commitments {
		summary.Commitments = append(summary.Commitments, commitment[:])
	}
	transcriptHash := sha256.Sum256(slices.Concat(
		[]byte("tuvara/transcript/v1\x00"), c.id[:], c.dealings.decision[:], c.reports.decision[:]))
	digest := chain.ResultDigest(c.listCommitments(), transcriptHash)
	summary.TranscriptHash, summary.ResultDigest = transcriptHash[:], digest[:]
}

func (c *Ceremony) classifyDealers() {
	isAgreed, isAccused := map[int]bool{}, map[int]bool{}
	for _, dealing := range c.dealings.decidedItems {
		isAgreed[dealing.Author] = true
	}
	for _, report := range c.reports.decidedItems {
		for _, dealer := range decodeAccusations(report.Body) {
			isAccused[dealer] = true
		}
	}
	for dealer := 1; dealer <= c.memberCount(); dealer++ {
		switch {
		case !isAgreed[dealer]:
			c.summary.Absent = append(c.summary.Absent, uint32(dealer))
		case isAccused[dealer]:
			c.summary.Disqualified = append(c.summary.Disqualified, uint32(dealer))
		default:
			c.summary.Qualified = append(c.summary.Qualified, uint32(dealer))
		}
	}
}

func (c *Ceremony) listQualifiedDealings() []*Message {
	return slices.DeleteFunc(slices.Clone(c.dealings.decidedItems), func(dealing *Message) bool {
		_, isQualified := slices.BinarySearch(c.summary.Qualified, uint32(dealing.Author))
		return !isQualified
	})
}

func (c *Ceremony) listCommitments() []chain.Point {
	points := make([]chain.Point, len(c.summary.Commitments))
	for index, commitment := range c.summary.Commitments {
		copy(points[index][:], commitment)
	}
	return points
}

// deriveShare stores this member's share once every qualified dealing's part is verified or recoverable.
func (c *Ceremony) deriveShare() {
	if c.summary.Share != nil || c.summary.ResultDigest == nil || c.keyError != nil || !c.isVerified() {
		return
	}
	qualified := c.listQualifiedDealings()
	if slices.ContainsFunc(qualified, func(dealing *Message) bool {
		return len(c.verification.results[dealing.Hash].Complaint) > 0 && c.collectRevealedShares(dealing) == nil
	}) {
		return
	}
	share, err := c.computeShare(qualified)
	if err != nil {
		c.keyError = fmt.Errorf("compute the share: %w", err)
		return
	}
	publicShare := share.PublicShare()
	c.summary.Share, c.summary.PublicShare = share[:], publicShare[:]
	c.isSummaryDirty, c.output.MustSync = true, true
}

func (c *Ceremony) computeShare(qualified []*Message) (dkg.Share, error) {
	parts := make([]dkg.Share, len(qualified))
	for index, dealing := range qualified {
		result := c.verification.results[dealing.Hash]
		parts[index] = result.Share
		if len(result.Complaint) > 0 {
			var err error
			if parts[index], err = c.session.RecoverShare(c.self, c.collectRevealedShares(dealing)); err != nil {
				return dkg.Share{}, err
			}
		}
	}
	polynomial, err := dkg.ParsePolynomial(c.listCommitments())
	if err != nil {
		return dkg.Share{}, err
	}
	share := dkg.SumShares(parts)
	if share.PublicShare() != polynomial.PublicShare(c.self) {
		return dkg.Share{}, errors.New("it does not match the public polynomial")
	}
	return share, nil
}

// Share returns this member's secret share if it belongs to the certified key.
func (c *Ceremony) Share() (dkg.Share, bool) {
	if c.success == nil || len(c.summary.Share) != len(dkg.Share{}) || !bytes.Equal(c.summary.ResultDigest, c.successDigest[:]) {
		return dkg.Share{}, false
	}
	return dkg.Share(c.summary.Share), true
}

// NeedsShare reports whether the epoch has a key and this member can still obtain its missing share.
func (c *Ceremony) NeedsShare() bool {
	return c.self != 0 && c.success != nil && c.summary.Share == nil && c.keyError == nil
}
