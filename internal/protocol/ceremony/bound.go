package ceremony

import (
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
)

const (
	// hopsPerViewChange covers the requests of f+1 members, and those of the members that join them.
	hopsPerViewChange = 2
	// hopsOutsideViews covers the dealings, complaints, reports, reveals and confirmations, and in each stage the prevotes
	// that start the timeout of view 0.
	hopsOutsideViews = 7
	// substitutionStepCount is the number of timeouts before every member may deal.
	substitutionStepCount = 3
)

// ComputeDelayBound returns how much later than without them, apart from m burns, faulty members can make a ceremony of
// version 2 or 3 succeed if each agreement decides by lastView. m is agreement.CountMaxFaulty, which is f if every weight is 1.
// Each agreement decides by view 2m+1. For a lastView up to m, it decides later with a probability of at most 3^(1-lastView).
// roundTrip and commitTime bound those of the honest members.
func ComputeDelayBound(announcement *chain.Announcement, network *chain.Network, roundTrip, commitTime time.Duration, lastView int) time.Duration {
	members := committee.FromAnnouncement(announcement)
	views := agreement.Config{Committee: members, MaxFaultyCount: agreement.CountMaxFaulty(members), HasLottery: true}
	hopTime := computeNetworkHopTime(len(announcement.Members), roundTrip) + commitsPerLotteryHop*commitTime
	bound := network.DealingWindow + network.ComplaintWindow + hopsOutsideViews*hopTime
	if announcement.Dealers == chain.DealersThreshold {
		// The window opens only when the substitutes have dealt.
		bound += network.DealingWindow + substitutionStepCount*(hopTime+failureTimeout) + hopTime
	}
	for view := range uint32(lastView + 1) {
		const stageCount, voteCount = 2, 2
		bound += stageCount * (views.ComputeViewTimeout(view, voteCount, hopTime) + hopsPerViewChange*hopTime)
	}
	return bound
}
