package ceremony

import (
	"crypto/sha256"
	"fmt"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
)

const (
	// maxRound keeps round arithmetic far from overflow. No ceremony lasts long enough to reach it.
	maxRound = 1 << 24
	// dealingSizeSlack lets a dealing with a few extra commitments be proven faulty. A larger one is dropped.
	dealingSizeSlack = 1024
)

// committee holds what the announcement fixes. It is immutable, and shared by all parts of a ceremony.
type committee struct {
	announcement *chain.Announcement
	id           chain.Hash
	session      *dkg.Session
	// self is 0 on a node that is not a member.
	self                            int
	memberCount, quorum, faultLimit int
	// majority is the number of aborts in a failure certificate that this node assembles.
	majority int
}

func newCommittee(config Config) (*committee, error) {
	announcement := config.Announcement
	c := &committee{
		announcement: announcement, id: announcement.CeremonyID(config.ChainID), self: announcement.ShareIndex(config.Key.Validator().ID),
		memberCount: len(announcement.Members), quorum: announcement.Quorum(), faultLimit: announcement.FaultLimit(),
		majority: len(announcement.Members)/2 + 1,
	}
	encryptionKeys := make([][48]byte, c.memberCount)
	for index, member := range announcement.Members {
		encryptionKeys[index] = member.EncryptionKey
	}
	var err error
	c.session, err = dkg.NewSession(c.id, announcement.Threshold, encryptionKeys)
	return c, err
}

func (c *committee) isMember(shareIndex int) bool {
	return shareIndex >= 1 && shareIndex <= c.memberCount
}

func (c *committee) getMemberID(member int) chain.ValidatorID {
	return c.announcement.Members[member-1].ID
}

// selectMembers returns the ascending share indexes that satisfy a condition.
func (c *committee) selectMembers(condition func(member int) bool) []int {
	var members []int
	for member := 1; member <= c.memberCount; member++ {
		if condition(member) {
			members = append(members, member)
		}
	}
	return members
}

func (c *committee) buildSigningBytes(message *Message) []byte {
	return message.SigningBytes(c.id, c.getMemberID(message.Author))
}

// validateFormat checks everything about a message that needs no other message and no cryptography.
func (c *committee) validateFormat(message *Message) error {
	if !message.Kind.IsValid() {
		return fmt.Errorf("message kind %d is unknown", message.Kind)
	}
	if !c.isMember(message.Author) {
		return fmt.Errorf("%s has author %d, expected 1 to %d", message.Kind, message.Author, c.memberCount)
	}
	_, isStatement := message.toStatement()
	hasStage := message.Stage == StageDealings || message.Stage == StageReports
	if (isStatement && (!hasStage || message.Round > maxRound)) || (!isStatement && (message.Stage != 0 || message.Round != 0)) {
		return fmt.Errorf("%s of member %d has invalid stage %d or round %d", message.Kind, message.Author, message.Stage, message.Round)
	}
	takesSubject := message.Kind != KindDealing && message.Kind != KindRoundChange && message.Kind != KindAbort
	if !takesSubject && message.Subject != (chain.Hash{}) {
		return fmt.Errorf("%s of member %d has subject %s, expected none", message.Kind, message.Author, message.Subject)
	}
	if !c.isValidBody(message) {
		return fmt.Errorf("%s of member %d has a malformed body of %d bytes", message.Kind, message.Author, len(message.Body))
	}
	return nil
}

func (c *committee) isValidBody(message *Message) bool {
	size := len(message.Body)
	switch message.Kind {
	case KindDealing:
		return size <= c.computeMaxBodySize()
	case KindComplaint:
		return size <= dkg.MaxComplaintSize
	case KindReveal:
		return size == len(dkg.Share{})
	case KindReport:
		return c.isValidAccusationList(message.Body)
	case KindProposal:
		return c.isValidProposalBody(message)
	default:
		return size == 0
	}
}

// describeAgreement returns the configuration of both agreements, without their proposer orders.
func (c *committee) describeAgreement() agreement.Config {
	return agreement.Config{Self: c.self, FaultLimit: c.faultLimit, Quorum: c.quorum, HasLottery: c.isVersion2()}
}

func (c *committee) isVersion2() bool {
	return c.announcement.ProtocolVersion == chain.ProtocolVersion2
}

// isLeaderless reports whether a proposal or vote belongs to a leaderless round.
func (c *committee) isLeaderless(statement *Message) bool {
	return c.describeAgreement().ClassifyRound(statement.Round) == agreement.LeaderlessRound
}

// isStoredValue selects the proposals of a leaderless round, which are sent only to members that fetch them.
func (c *committee) isStoredValue(message *Message) bool {
	return message.Kind == KindProposal && c.isLeaderless(message)
}

// splitProposal returns the hashes of a well-formed proposal's entries, and in a lottery round the ticket that follows them.
func (c *committee) splitProposal(proposal *Message) ([]byte, *dkg.Ticket) {
	if c.describeAgreement().ClassifyRound(proposal.Round) != agreement.LotteryRound {
		return proposal.Body, nil
	}
	size := len(proposal.Body) - dkg.TicketSize
	return proposal.Body[:size], (*dkg.Ticket)(proposal.Body[size:])
}

func (c *committee) isValidProposalBody(proposal *Message) bool {
	if c.describeAgreement().ClassifyRound(proposal.Round) == agreement.LotteryRound && len(proposal.Body) < dkg.TicketSize {
		return false
	}
	minCount := c.quorum
	if c.isVersion2() && proposal.Stage == StageReports {
		minCount = 0
	}
	hashes, ticket := c.splitProposal(proposal)
	count := len(hashes) / hashSize
	return len(hashes)%hashSize == 0 && count >= minCount && count <= c.memberCount && proposal.Subject == sha256.Sum256(hashes) &&
		(ticket == nil || IsWinningTicket(*ticket, c.memberCount))
}

func (c *committee) computeMaxBodySize() int {
	return c.session.DealingSize() + dealingSizeSlack
}

func (c *committee) isValidAccusationList(body []byte) bool {
	if len(body)%accusationSize != 0 || len(body) > accusationSize*c.memberCount {
		return false
	}
	previous := 0
	for _, dealer := range decodeAccusations(body) {
		if dealer <= previous || dealer > c.memberCount {
			return false
		}
		previous = dealer
	}
	return true
}
