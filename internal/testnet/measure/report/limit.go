package report

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/record"
)

// After the dealings, each agreement needs a quorum's prevotes and precommits, and its reports and confirmations follow one each.
const (
	quorumStepCount   = 6
	messageDelayCount = 1 + quorumStepCount
)

// Limit is the least time in which this hardware could give the slowest live member its key, in seconds.
type Limit struct {
	// Total is the greatest of CPU, Link and MessageDelays, after the last restart. The three can overlap completely.
	Total         Number `json:"total_s"`
	CPU           Number `json:"cpu_s"`
	Link          Number `json:"link_s"`
	MessageDelays Number `json:"message_delays_s"`
	// Explanation says how each was counted.
	Explanation []string `json:"explanation"`
}

func (c *ceremony) computeLimit() Limit {
	results := c.listResults()
	if len(results) == 0 {
		return Limit{notMeasured, notMeasured, notMeasured, notMeasured, []string{"No member reported a key, so the dealers are unknown."}}
	}
	dealerCount, threshold := results[0].DealerCount, results[0].Threshold
	// Records without TotalWeight and QuorumSize have equal weights.
	memberCount := c.run.header.Plan.CommitteeSize
	quorumSize := cmp.Or(results[0].QuorumSize, memberCount-(memberCount-1)/3)
	dealingSize := c.computeDealingSize(results[0])
	if c.run.header.Plan.ProtocolVersion >= chain.ProtocolVersion3 {
		// A member's key needs only the packed commitments and its own share.
		dealingSize = layout.DealingSize(0, 1) + curve.GetPackedSize(threshold)
	}
	var limit Limit
	c.limitCPU(&limit, dealerCount, threshold, dealingSize, quorumSize)
	c.limitLink(&limit, dealerCount*dealingSize)

	oneWay := collectQuantiles(c.live, func(n *node) Number {
		if mesh := n.getEpoch(c.Epoch).mesh.Mesh; mesh != nil {
			return Number(mesh.QuorumRoundTrip.Seconds() / 2)
		}
		return notMeasured
	})
	if len(oneWay.samples) > 0 {
		limit.MessageDelays = messageDelayCount * oneWay.samples[0]
		limit.addExplanation("Message delays, %.2f s: %d steps of %.1f ms, the least time in which a member hears from a quorum.",
			limit.MessageDelays, messageDelayCount, 1000*oneWay.samples[0])
	}
	limit.Total = max(limit.CPU, limit.Link, limit.MessageDelays)
	if restart := collectQuantiles(c.live, c.getRestartSeconds).Max; restart.isFinite() {
		limit.Total += restart
		limit.addExplanation("The greatest of these counts from the last restart, at %.2f s.", restart)
	}
	return limit
}

func (c *ceremony) computeDealingSize(result *record.Ceremony) int {
	return layout.DealingSize(result.Threshold, cmp.Or(result.TotalWeight, c.run.header.Plan.CommitteeSize))
}

func (l *Limit) addExplanation(format string, arguments ...any) {
	l.Explanation = append(l.Explanation, fmt.Sprintf(format, arguments...))
}

// limitCPU finds the core with the most work. A member must burn for each agreed dealing, hash it, check its signature, decrypt
// its share and add its commitments to the sum, and check a quorum's signatures in each further step.
func (c *ceremony) limitCPU(limit *Limit, dealerCount, threshold, dealingSize, quorumSize int) {
	type coreID struct {
		host *host
		core int
	}
	memberCounts := map[coreID]int{}
	for _, member := range c.live {
		memberCounts[coreID{member.host, member.core}]++
	}
	burn := c.run.header.Plan.Burn
	signatureCount := dealerCount + quorumStepCount*quorumSize
	var explanation string
	for _, member := range c.live {
		costs, sharingCount := member.host.unitCosts, memberCounts[coreID{member.host, member.core}]
		perDealing := burn + costs.ScalarMultiplication + time.Duration(threshold)*costs.PointAddition + time.Duration(dealingSize>>10)*costs.HashPerKiB
		perMember := time.Duration(dealerCount)*perDealing + time.Duration(signatureCount)*costs.SignatureCheck
		if seconds := Number(sharingCount) * Number(perMember.Seconds()); seconds > limit.CPU {
			limit.CPU = seconds
			explanation = fmt.Sprintf("CPU, %.2f s: %d live members on a core of %s, each with %d dealings (a burn of %s, a decryption of %s, %d point additions of %s, "+
				"and %d KiB hashed at %s each) and %d signature checks of %s.", seconds, sharingCount, member.Host, dealerCount, burn,
				costs.ScalarMultiplication, threshold, costs.PointAddition, dealingSize>>10, costs.HashPerKiB, signatureCount, costs.SignatureCheck)
		}
	}
	limit.addExplanation("%s", explanation)
}

func (c *ceremony) limitLink(limit *Limit, byteCount int) {
	rates := collectQuantiles(c.live, func(n *node) Number {
		if n.LinkMbit == 0 {
			return notMeasured
		}
		return Number(n.LinkMbit)
	})
	megabytes := Number(byteCount) / 1e6
	if len(rates.samples) == 0 {
		limit.addExplanation("Link: not counted, because no member has link_mbit. The dealings have %.2f MB.", megabytes)
		return
	}
	limit.Link = 8 * megabytes / rates.samples[0]
	limit.addExplanation("Link, %.2f s: %.2f MB of dealings at %v Mbit/s.", limit.Link, megabytes, rates.samples[0])
}
