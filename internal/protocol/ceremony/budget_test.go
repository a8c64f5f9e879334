package ceremony

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// peerCosts holds what the transport and the ceremony charge an honest peer.
type peerCosts struct {
	// transfer is for one dealing in the costlier direction, and votes for one member's messages in both directions.
	transfer, votes, status time.Duration
}

// estimatePeerCosts takes the largest total weight and threshold. Each dealing moves as a part and a remainder, in frames of its own.
func estimatePeerCosts(t *testing.T, memberCount int) peerCosts {
	const recordSize, votesPerMember, voteSize, statusesPerTransfer = 4 << 10, 6, 200, 3
	estimateReceiveCost := func(size int) time.Duration {
		return budget.EstimateFrameCost(size) + time.Duration(1+size/recordSize)*budget.RecordCost
	}
	weights := slices.Repeat([]int{chain.MaxTotalWeight / memberCount}, memberCount)
	weights[0] += chain.MaxTotalWeight % memberCount
	f := newUnstartedFixture(t, memberCount, &chain.Announcement{
		ProtocolVersion: chain.ProtocolVersion3, Weights: weights, Threshold: chain.MaxTotalWeight - (chain.MaxTotalWeight-1)/3,
	})
	machine, err := New(f.config, nil)
	require.NoError(t, err)
	session := machine.parameters.session
	request := &wire.DealingStatus{
		HeldDealers: make([]byte, (memberCount+7)/8), SentAt: 1 << 62, RequestId: 1 << 63, RequestedDealers: []uint32{uint32(memberCount)}, RequestedForm: uint32(FormPart),
	}
	status := eventCost + estimateReceiveCost(proto.Size(&wire.CeremonyFrame{CeremonyId: machine.parameters.id[:], Payload: &wire.CeremonyFrame_DealingStatus{DealingStatus: request}}))
	partSize, remainderSize := session.HeaderSize()+session.OpeningSize(1), session.DealingSize()-session.HeaderSize()
	serving := machine.computeRequestCost(request) + budget.EstimateFrameCost(partSize) + budget.EstimateFrameCost(remainderSize)
	fetching := 2*(eventCost+decodingCost) + estimateReceiveCost(partSize) + estimateReceiveCost(remainderSize)
	return peerCosts{
		transfer: max(serving, fetching) + 2*statusesPerTransfer*status,
		votes:    votesPerMember * (eventCost + decodingCost + estimateReceiveCost(voteSize) + budget.EstimateFrameCost(voteSize)),
		status:   status,
	}
}

func TestBudgetsCoverHonestPeersAtEverySize(t *testing.T) {
	// While floods keep the reserve empty, a peer's own allowance must cover more than its even share of two dealings.
	const dealingCountInFlood, statusCountInFlood = 8, 100
	for _, memberCount := range []int{chain.MinCommitteeSize, 150, 512, chain.MaxCommitteeSize, chain.MaxWeightedCommitteeSize} {
		costs := estimatePeerCosts(t, memberCount)
		table := budget.NewTable(func() time.Duration { return 0 })
		table.SetMemberCount(memberCount - 1)
		table.Charge(chain.ValidatorID{}, budget.ConnectionCost+time.Duration(memberCount)*(costs.transfer+costs.votes))
		if delay := table.GetDelay(chain.ValidatorID{}); delay != 0 {
			t.Errorf("with %d members, the transcript's only source or recipient is delayed by %s, expected 0; costs: %v", memberCount, delay, costs)
		}
		if cost := budget.ConnectionCost + costs.votes + dealingCountInFlood*costs.transfer + statusCountInFlood*costs.status; cost > budget.PeerBurst {
			t.Errorf("with %d members, an honest peer costs %s, expected at most its allowance of %s", memberCount, cost, budget.PeerBurst)
		}
	}
}
