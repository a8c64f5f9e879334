package addressvote

import (
	"net/netip"
	"slices"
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
	// answerTimeout ends a poll after its last batch.
	answerTimeout = 3 * time.Second
)

// Query asks one validator, on a connection of its own, which source IP it observes.
type Query struct {
	Search uint64
	Peer   chain.ValidatorID
	IsIPv6 bool
}

// poll counts the reports of one address family.
type poll struct {
	host Host
	// query has no Peer.
	query     Query
	seeds     []chain.ValidatorID
	asksSeeds bool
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

func startPoll(config Config, query Query, asksSeeds bool) *poll {
	validators := config.Host.ListValidators()
	p := &poll{
		host: config.Host, query: query, seeds: config.Seeds, asksSeeds: asksSeeds, faultLimit: (len(validators) - 1) / 3,
		drawn: map[chain.ValidatorID]bool{}, reports: map[chain.ValidatorID]netip.Addr{},
	}
	for _, rank := range config.Random.Perm(len(validators)) {
		if validators[rank] != config.Self && len(p.undrawn) < maxDrawCount {
			p.undrawn = append(p.undrawn, validators[rank])
		}
	}
	if asksSeeds {
		for _, seed := range p.seeds {
			p.askValidator(seed)
		}
	}
	return p
}

func (p *poll) askValidator(peer chain.ValidatorID) {
	query := p.query
	query.Peer = peer
	if _, isAsked := p.reports[peer]; !isAsked && p.host.CanQuery(query) {
		p.host.StartQuery(query)
		p.reports[peer] = netip.Addr{}
		p.pendingCount++
	}
}

func (p *poll) addAnswer(peer chain.ValidatorID, ip netip.Addr) {
	p.pendingCount--
	p.reports[peer] = ip
}

// sendQueries draws the next batch of an undecided poll, and further ones while none of their validators can be asked.
func (p *poll) sendQueries(now time.Duration) {
	if _, hasWinner := p.findWinner(now); hasWinner {
		return
	}
	for isDue := true; isDue && len(p.undrawn) > 0; isDue = p.pendingCount == 0 {
		batch := p.undrawn[:min(len(p.undrawn), batchSize)]
		p.undrawn = p.undrawn[len(batch):]
		for _, peer := range batch {
			p.drawn[peer] = true
			p.askValidator(peer)
		}
		p.lastBatchAt = now
	}
}

func (p *poll) isExhausted(now time.Duration) bool {
	return len(p.undrawn) == 0 && (p.pendingCount == 0 || now-p.lastBatchAt >= answerTimeout)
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
func (p *poll) findWinner(now time.Duration) (netip.Addr, bool) {
	pendingCount := p.pendingCount
	if p.isExhausted(now) {
		pendingCount = 0
	}
	leader, voteCount, answerCount := p.findLeader(func(voter chain.ValidatorID) bool { return p.drawn[voter] })
	return leader, 2*voteCount-len(p.drawn) >= requiredLead || (voteCount > p.faultLimit && 2*voteCount > answerCount+pendingCount)
}

// findSeedMajority returns the IP that most seeds report, or most of all answers if this node is the only seed. A new
// network has no winner, because no validator has a record yet. The seeds may all be malicious.
func (p *poll) findSeedMajority(now time.Duration) (netip.Addr, bool) {
	leader, voteCount, answerCount := p.findLeader(func(voter chain.ValidatorID) bool { return len(p.seeds) == 0 || slices.Contains(p.seeds, voter) })
	return leader, p.asksSeeds && p.isExhausted(now) && 2*voteCount > answerCount
}
