package ceremony

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/dkg/sessions"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
)

const (
	// maxView keeps view arithmetic far from overflow. No ceremony lasts long enough to reach it.
	maxView = 1 << 24
	// dealingSizeSlack lets a dealing with a few extra commitments be proven faulty, before version 3. A larger one is dropped.
	dealingSizeSlack = 1024
	// minBurnsPerWorker is the number of consecutive burns with which screening puts a complaint well ahead of the reports.
	minBurnsPerWorker = 8
)

// parameters holds what the announcement fixes. It is immutable, and shared by all parts of a ceremony.
type parameters struct {
	announcement *chain.Announcement
	id           chain.Hash
	session      *dkg.Session
	committee    *committee.Committee
	dealers      *dealerRanking
	// self is this member's position, or 0 on a node that is not a member.
	self int
	// memberCount sizes tables and costs. Decisions count weight, through committee.
	memberCount int
	// minEntryCounts holds, by stage, the fewest entries with which a value can be valid.
	minEntryCounts map[Stage]int
	// maxFaultyCount is the size of the largest set of members that may be faulty.
	maxFaultyCount int
	// acceptsParts means that this member may fetch its part of a dealing before the rest.
	acceptsParts bool
	// awaitsReports means that this member waits for more than q reports, so that a slower member's complaint can disqualify.
	// Version 3 does so only after a few long burns, where a complaint leaves with its author's report. After many, screening has
	// put it ahead, and after short ones the first agreement has. See journal/reports-without-wait.md.
	awaitsReports bool
}

func newParameters(config Config) (*parameters, error) {
	announcement := config.Announcement
	p := &parameters{
		announcement: announcement, id: announcement.CeremonyID(config.ChainID), self: announcement.Position(config.Key.Validator().ID),
		committee: committee.FromAnnouncement(announcement), memberCount: len(announcement.Members),
	}
	p.dealers = newDealerRanking(announcement, p.id, p.committee)
	p.minEntryCounts = map[Stage]int{}
	for _, stage := range []Stage{StageDealings, StageReports} {
		p.minEntryCounts[stage] = countFewestMembers(p.committee, p.getRequiredEntryWeight(stage))
	}
	p.maxFaultyCount = agreement.CountMaxFaulty(p.committee)
	p.acceptsParts = p.hasDealingDigests() && config.Burn < maxBurnWithParts*time.Duration(max(1, config.JobLimit))
	hasFewLongBurns := !p.acceptsParts && p.dealers.primaryCount < minBurnsPerWorker*max(1, config.JobLimit)
	p.awaitsReports = hasFewLongBurns || announcement.ProtocolVersion < chain.ProtocolVersion3
	var err error
	p.session, err = sessions.New(announcement, p.id)
	return p, err
}

// countFewestMembers returns the size of the smallest set of members that reaches weight.
func countFewestMembers(members *committee.Committee, weight committee.Weight) int {
	heaviestFirst := slices.SortedFunc(members.SelectMembers(func(int) bool { return true }).All(), func(a, b int) int {
		return cmp.Compare(members.GetWeight(b), members.GetWeight(a))
	})
	count := 0
	for ; weight > 0; count++ {
		weight -= members.GetWeight(heaviestFirst[count])
	}
	return count
}

// sumAuthorWeights returns the weight of the authors of messages, which must all differ.
func (p *parameters) sumAuthorWeights(messages []*Message) (weight committee.Weight) {
	for _, message := range messages {
		weight += p.committee.GetWeight(message.Author)
	}
	return weight
}

// getRequiredEntryWeight returns the least weight of the authors of a value's entries. It is 0 where those are the faulty dealings.
func (p *parameters) getRequiredEntryWeight(stage Stage) committee.Weight {
	switch {
	case stage == StageDealings:
		return p.dealers.getRequiredWeight()
	case p.isVersion1():
		return p.committee.GetQuorum()
	default:
		return 0
	}
}

func (p *parameters) isMember(member int) bool {
	return p.committee.IsMember(member)
}

// getShareIndex returns the first share, by which certificates and the API name a member. It is 0 for the position 0.
func (p *parameters) getShareIndex(member int) int {
	if member == 0 {
		return 0
	}
	first, _ := p.committee.GetShares(member)
	return int(first)
}

// getHolder is the inverse of getShareIndex, for a share index of a valid certificate.
func (p *parameters) getHolder(shareIndex int) int {
	member, _ := p.committee.FindHolder(committee.ShareIndex(shareIndex))
	return member
}

func (p *parameters) getMemberID(member int) chain.ValidatorID {
	return p.announcement.Members[member-1].ID
}

// selectMembers returns the ascending positions that satisfy a condition.
func (p *parameters) selectMembers(condition func(member int) bool) []int {
	var members []int
	for member := 1; member <= p.memberCount; member++ {
		if condition(member) {
			members = append(members, member)
		}
	}
	return members
}

func (p *parameters) buildSigningBytes(message *Message) []byte {
	return message.SigningBytes(p.id, p.getMemberID(message.Author))
}

// validateFormat checks everything about a message that needs no other message and no cryptography.
func (p *parameters) validateFormat(message *Message) error {
	if !message.Kind.IsValid() {
		return fmt.Errorf("message kind %d is unknown", message.Kind)
	}
	if !p.isMember(message.Author) {
		return fmt.Errorf("%s has author %d, expected 1 to %d", message.Kind, message.Author, p.memberCount)
	}
	_, isStatement := message.toStatement()
	hasStage := message.Stage == StageDealings || message.Stage == StageReports
	if (isStatement && (!hasStage || message.View > maxView)) || (!isStatement && (message.Stage != 0 || message.View != 0)) {
		return fmt.Errorf("%s of member %d has invalid stage %d or view %d", message.Kind, message.Author, message.Stage, message.View)
	}
	isSignedByDigest := message.Kind == KindDealing && p.hasDealingDigests()
	if isSignedByDigest && message.Subject == (chain.Hash{}) {
		return fmt.Errorf("dealing of member %d has no subject, expected its digest", message.Author)
	}
	takesSubject := (message.Kind != KindDealing || isSignedByDigest) && message.Kind != KindViewChange && message.Kind != KindAbort
	if !takesSubject && message.Subject != (chain.Hash{}) {
		return fmt.Errorf("%s of member %d has subject %s, expected none", message.Kind, message.Author, message.Subject)
	}
	if !p.isValidBody(message) {
		return fmt.Errorf("%s of member %d has a malformed body of %d bytes", message.Kind, message.Author, len(message.Body))
	}
	return nil
}

func (p *parameters) isValidBody(message *Message) bool {
	if message.Form != FormWhole {
		return p.isValidCutBody(message)
	}
	size := len(message.Body)
	switch message.Kind {
	case KindDealing:
		return size == p.session.DealingSize() || (size <= p.computeMaxBodySize() && !p.hasDealingDigests())
	case KindComplaint:
		return size <= p.session.ComplaintSize(message.Author)
	case KindReveal:
		return size == shareSize*int(p.committee.GetWeight(message.Author))
	case KindReport:
		return p.isValidAccusationList(message.Body)
	case KindProposal:
		return p.isValidProposalBody(message)
	default:
		return size == 0
	}
}

// describeAgreement returns the configuration of both agreements, without their proposer orders.
func (p *parameters) describeAgreement() agreement.Config {
	config := agreement.Config{Self: p.self, Committee: p.committee, MaxFaultyCount: p.maxFaultyCount, HasLottery: !p.isVersion1()}
	if p.announcement.ProtocolVersion >= chain.ProtocolVersion3 {
		// A proposal has 32 bytes per dealing, which a member on a thin link cannot send to all in time.
		config.LastLeaderlessView = 1
	}
	return config
}

func (p *parameters) isVersion1() bool {
	return p.announcement.ProtocolVersion < chain.ProtocolVersion2
}

// hasDealingDigests reports whether a dealer signs its dealing's digest, as the subject, instead of the body.
func (p *parameters) hasDealingDigests() bool {
	return p.announcement.ProtocolVersion >= chain.ProtocolVersion3
}

// computeDealingSubject returns the subject of a dealing whose body has passed validateFormat or comes from Session.Deal.
func (p *parameters) computeDealingSubject(dealer int, body []byte) chain.Hash {
	if !p.hasDealingDigests() {
		return chain.Hash{}
	}
	digest, err := p.session.ComputeDigest(dealer, body)
	if err != nil {
		panic(fmt.Errorf("parse a dealing of the right size: %w", err))
	}
	return chain.Hash(digest)
}

// isLeaderless reports whether a proposal or vote belongs to a leaderless view.
func (p *parameters) isLeaderless(statement *Message) bool {
	return p.describeAgreement().ClassifyView(statement.View) == agreement.LeaderlessView
}

// isStoredValue selects the proposals of a leaderless view, which are sent only to members that fetch them.
func (p *parameters) isStoredValue(message *Message) bool {
	return message.Kind == KindProposal && p.isLeaderless(message)
}

// splitProposal returns the hashes of a well-formed proposal's entries, and in a lottery view the ticket that follows them.
func (p *parameters) splitProposal(proposal *Message) ([]byte, *dkg.Ticket) {
	if p.describeAgreement().ClassifyView(proposal.View) != agreement.LotteryView {
		return proposal.Body, nil
	}
	size := len(proposal.Body) - dkg.TicketSize
	return proposal.Body[:size], (*dkg.Ticket)(proposal.Body[size:])
}

func (p *parameters) isValidProposalBody(proposal *Message) bool {
	if p.describeAgreement().ClassifyView(proposal.View) == agreement.LotteryView && len(proposal.Body) < dkg.TicketSize {
		return false
	}
	// The entries' weight is known only once they have arrived.
	minCount := p.minEntryCounts[proposal.Stage]
	hashes, ticket := p.splitProposal(proposal)
	count := len(hashes) / hashSize
	return len(hashes)%hashSize == 0 && count >= minCount && count <= p.memberCount && proposal.Subject == sha256.Sum256(hashes) &&
		(ticket == nil || p.isWinningTicket(*ticket, proposal.Author))
}

func (p *parameters) computeMaxBodySize() int {
	return p.session.DealingSize() + dealingSizeSlack
}

func (p *parameters) isValidAccusationList(body []byte) bool {
	if len(body)%accusationSize != 0 || len(body) > accusationSize*p.memberCount {
		return false
	}
	previous := 0
	for _, dealer := range decodeAccusations(body) {
		if dealer <= previous || dealer > p.memberCount {
			return false
		}
		previous = dealer
	}
	return true
}
