package addressvote

import (
	"net/netip"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// requiredLead is the number by which the votes for an IP must exceed all other draws, unanswered ones included.
	// A draw hits a malicious validator with probability 1/3 at most, whatever is reachable. So the lead of a wrong IP
	// is a random walk that ever reaches requiredLead with probability 2^-requiredLead at most.
	requiredLead = 20
	// A poll draws batchSize validators at a time, and maxDrawCount in all.
	batchSize    = 32
	maxDrawCount = 256
)

// poll counts the reports of one address family.
type poll struct {
	id     uint64
	isIPv6 bool
	// undrawn holds the validators that may still be drawn, in random order.
	undrawn []chain.ValidatorID
	drawn   map[chain.ValidatorID]bool
	// faultLimit is the highest number of malicious validators in the registry.
	faultLimit int
	// reports has an entry for each validator that was asked. It is the zero value without an answer.
	reports      map[chain.ValidatorID]netip.Addr
	pendingCount int
	lastBatchAt  time.Duration
}

// findLeader returns the IP with the most reports among the voters, that count, and the count of their answers.
func (p *poll) findLeader(isVoter func(chain.ValidatorID) bool) (leader netip.Addr, voteCount, answerCount int) {
	counts := map[netip.Addr]int{}
	for voter, ip := range p.reports {
		if ip.IsValid() && isVoter(voter) {
			counts[ip]++
			answerCount++
		}
	}
	for ip, count := range counts {
		if count > voteCount || (count == voteCount && ip.Less(leader)) {
			leader, voteCount = ip, count
		}
	}
	return leader, voteCount, answerCount
}

// findWinner returns the IP that the malicious validators alone cannot have elected, and that has most of the answers
// however the pending ones turn out.
func (p *poll) findWinner() (netip.Addr, bool) {
	leader, voteCount, answerCount := p.findLeader(func(voter chain.ValidatorID) bool { return p.drawn[voter] })
	return leader, 2*voteCount-len(p.drawn) >= requiredLead || (voteCount > p.faultLimit && 2*voteCount > answerCount+p.pendingCount)
}
