package ceremony

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
)

// meanProposerCount is the expected number of winning ranks in a lottery view, which has one rank per unit of weight. With
// f of the weight faulty, fewer than one view in 2,000 has no honest winner.
const meanProposerCount = 12

// ProposerOrder returns the positions in the order in which they propose in the scheduled views of a stage.
func ProposerOrder(ceremonyID chain.Hash, stage Stage, memberCount int) []int {
	order := make([]int, memberCount)
	ranks := make([]chain.Hash, memberCount+1)
	for index := range order {
		order[index] = index + 1
		input := slices.Concat([]byte("tuvara/proposer-order/v1\x00"), ceremonyID[:], []byte{byte(stage)})
		ranks[index+1] = sha256.Sum256(binary.BigEndian.AppendUint32(input, uint32(index+1)))
	}
	slices.SortFunc(order, func(a, b int) int { return transcriptsync.CompareHashes(ranks[a], ranks[b]) })
	return order
}

// isWinningTicket reports whether a ticket lets its holder propose in a lottery view.
func (p *parameters) isWinningTicket(ticket dkg.Ticket, holder int) bool {
	return p.rankTicket(ticket, holder)/meanProposerCount <= math.MaxUint64/uint64(p.committee.GetTotalWeight())
}

// rankTicket gives a member the lowest rank with the probability of its part of the total weight.
func (p *parameters) rankTicket(ticket dkg.Ticket, holder int) uint64 {
	return ticket.ComputeWeightedRank(int(p.committee.GetWeight(holder)))
}

// lottery draws this member's tickets.
type lottery struct {
	*parameters
	// secret is nil if the announcement lists another encryption key, with which no ticket would be valid.
	secret *dkg.EncryptionSecret
}

func newLottery(parameters *parameters, key Key) *lottery {
	l := &lottery{parameters: parameters}
	if l.self != 0 && l.announcement.Members[l.self-1] == key.Validator() {
		l.secret = key.EncryptionSecret()
	}
	return l
}

// drawTicket returns nil unless the view has a lottery and this member's ticket wins.
func (l *lottery) drawTicket(stage Stage, view uint32) []byte {
	if l.secret == nil || l.describeAgreement().ClassifyView(view) != agreement.LotteryView {
		return nil
	}
	ticket := l.session.DrawTicket(l.self, int(stage), int(view), l.secret)
	if !l.isWinningTicket(ticket, l.self) {
		return nil
	}
	return ticket[:]
}
