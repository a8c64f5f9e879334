package ceremony

import (
	"encoding/binary"
	"slices"

	"github.com/tuvara-chain/tuvara/dkg"
)

const (
	// accusationSize is the size of one dealer index in a report.
	accusationSize = 2
	// skipReserveDivisor reserves a part of the complaint window for the round change past proposers whose reports
	// missed it, so that slow members delay the others by less than the window in total.
	skipReserveDivisor = 10
)

// recovery collects the valid revealed shares of one qualified dealing that cheated this member.
type recovery struct {
	shares map[int]dkg.Share
	// checkedCount is the number of the dealing's reveals that were checked, in transcript order.
	checkedCount int
}

func (c *Ceremony) newReportRound() *broadcastRound {
	return c.newBroadcastRound(broadcastRound{
		stage:       StageReports,
		itemKind:    KindReport,
		window:      c.config.ComplaintWindow - c.config.ComplaintWindow/skipReserveDivisor,
		isValidItem: c.isValidReport,
		isAwaited:   func(member int) bool { return c.isResponsive(member) && c.session.HasValidKey(member) },
	})
}

func (c *Ceremony) complain() {
	if !c.canSign(KindComplaint) {
		return
	}
	for _, result := range c.verification.unsignedComplaints {
		complaint := Message{Kind: KindComplaint, Subject: result.DealingHash, Body: result.Complaint}
		if c.transcript.proofs[result.DealingHash] == nil {
			complaint.verdict = verdictValid
		}
		c.sign(complaint)
	}
	c.verification.unsignedComplaints = nil
}

// report accuses only the dealers that cheated this member, so even an empty disk reproduces the same report.
func (c *Ceremony) report() {
	if _, isDecided := c.reports.agreement.Decision(); isDecided || !c.isVerified() || c.hasSigned(KindReport) {
		return
	}
	var body []byte
	for _, dealing := range c.dealings.decidedItems {
		if len(c.verification.results[dealing.Hash].Complaint) > 0 {
			body = binary.BigEndian.AppendUint16(body, uint16(dealing.Author))
		}
	}
	c.sign(Message{Kind: KindReport, Subject: c.dealings.decision, Body: body})
}

func decodeAccusations(body []byte) []int {
	dealers := make([]int, len(body)/accusationSize)
	for index := range dealers {
		dealers[index] = int(binary.BigEndian.Uint16(body[index*accusationSize:]))
	}
	return dealers
}

func (c *Ceremony) isValidAccusationList(body []byte) bool {
	if len(body)%accusationSize != 0 || len(body) > accusationSize*c.memberCount() {
		return false
	}
	previous := 0
	for _, dealer := range decodeAccusations(body) {
		if dealer <= previous || dealer > c.memberCount() {
			return false
		}
		previous = dealer
	}
	return true
}

// isValidReport requires the first decision as the subject, and a proof against each accused dealer's agreed dealing.
func (c *Ceremony) isValidReport(report *Message) bool {
	agreed := c.dealings.decidedItems
	if agreed == nil || report.Subject != c.dealings.decision {
		return false
	}
	for _, dealer := range decodeAccusations(report.Body) {
		index, isAgreed := slices.BinarySearchFunc(agreed, dealer, func(dealing *Message, dealer int) int {
			return dealing.Author - dealer
		})
		if !isAgreed || c.transcript.proofs[agreed[index].Hash] == nil {
			return false
		}
	}
	return true
}

// revealShares publishes this member's share of each qualified dealing that is proven faulty. Its dealer is
// malicious, so the adversary already knows these shares.
func (c *Ceremony) revealShares() {
	if len(c.transcript.proofs) == 0 {
		return
	}
	c.hasUnsignedReveal = false
	for _, dealing := range c.listQualifiedDealings() {
		result, isVerified := c.verification.results[dealing.Hash]
		if c.transcript.proofs[dealing.Hash] != nil && isVerified && len(result.Complaint) == 0 {
			reveal := Message{Kind: KindReveal, Author: c.self, Subject: dealing.Hash, Body: result.Share[:]}
			c.sign(reveal)
			c.hasUnsignedReveal = c.hasUnsignedReveal || len(c.transcript.bySlot[reveal.slot()]) == 0
		}
	}
}

// collectRevealedShares returns t valid shares of a dealing, or nil while there are fewer.
func (c *Ceremony) collectRevealedShares(dealing *Message) map[int]dkg.Share {
	state := c.verification.recoveries[dealing.Hash]
	if state == nil {
		state = &recovery{shares: map[int]dkg.Share{}}
		c.verification.recoveries[dealing.Hash] = state
	}
	reveals := c.transcript.byTopic[topic{kind: KindReveal, subject: dealing.Hash}]
	for len(state.shares) < c.config.Announcement.Threshold {
		if state.checkedCount == len(reveals) {
			return nil
		}
		reveal := reveals[state.checkedCount]
		state.checkedCount++
		if share := dkg.Share(reveal.Body); c.session.VerifyShare(dealing.Body, reveal.Author, share) == nil {
			state.shares[reveal.Author] = share
		}
	}
	return state.shares
}
