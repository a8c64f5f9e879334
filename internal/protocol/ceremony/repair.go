package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// minFetchCount is how many members are at first asked for large messages, since up to a third do not answer.
	minFetchCount = 3
	// maxRetryBytes bounds the replies to all further requests of a stage, which are duplicates if the first were only slow.
	// The periodic syncs continue after it.
	maxRetryBytes = 32 << 20
	// decisionFanout is the number of peers to which a member forwards a decision. Each of those forwards it in turn.
	decisionFanout = 12
)

// valueFetcher requests what this member lacks of a value from the members that proposed or prevoted it, which hold all of
// it. A periodic sync would find the same messages, but not within a round. It asks f+1 members, because f of a
// value's voters may only pretend to hold it: at once as far as their replies together are small, and otherwise after a hop.
type valueFetcher struct {
	sources map[chain.Hash]*valueSources
	// leaderlessValues holds the values that were prevoted in round 0. Their voters require their entries of every later
	// proposer.
	leaderlessValues []chain.Hash
	requestCounts    map[chain.Hash]int
	retryBytes       int
	wake             timing.Deadline
}

type valueSources struct {
	// holders starts with the askedCount members that were asked, who have askedWeight.
	holders     []int
	askedCount  int
	askedWeight committee.Weight
	// retryAt is one hop after the first requests, or 0 before them.
	retryAt    time.Duration
	isRetrying bool
	// conflictSource is the last proposer of requestConflicts.
	conflictSource int
	// isChecked means that no request is due before retryAt or a new holder.
	isChecked                 bool
	hasProposal, isLeaderless bool
}

// addHolder takes a proposal or a prevote.
func (f *valueFetcher) addHolder(message *Message, isLeaderless bool) {
	if f.sources == nil {
		f.sources = map[chain.Hash]*valueSources{}
		f.requestCounts = map[chain.Hash]int{}
	}
	sources := f.sources[message.Subject]
	if sources == nil {
		sources = &valueSources{}
		f.sources[message.Subject] = sources
	}
	if isLeaderless && !sources.isLeaderless {
		sources.isLeaderless = true
		f.leaderlessValues = append(f.leaderlessValues, message.Subject)
	}
	if message.Kind == KindProposal && !sources.hasProposal {
		// The earlier requests were for the value itself, and the next are for its entries.
		sources.hasProposal = true
		sources.askedCount = 0
		sources.askedWeight = 0
		sources.retryAt = 0
	}
	sources.isChecked = false
	if !slices.Contains(sources.holders, message.Author) {
		sources.holders = append(sources.holders, message.Author)
	}
}

// sendRequests waits while items are arriving from their authors.
func (f *valueFetcher) sendRequests(s *stageState, syncer *transcriptsync.Syncer) {
	now := s.peers.clock.Monotonic
	f.wake.Stop()
	if s.isComplete() || len(f.sources) == 0 {
		return
	}
	if !s.items.isReady && now < s.items.quietAt {
		f.wake.ArmBy(s.items.quietAt)
		return
	}
	proposer := s.agreement.GetProposer()
	isBlocked := s.agreement.IsBlocked(now)
	for _, value := range s.agreement.ListCandidateValues() {
		f.requestValue(value, s, syncer)
		// A sync takes two hops, so after an objection it starts before the prevote is due.
		if proposer != 0 && s.items.isReady && s.values.isValid(value) && s.objectsTo(value) {
			isBlocked = true
			f.requestConflicts(value, proposer, s, syncer)
		}
	}
	for _, value := range f.leaderlessValues {
		f.requestValue(value, s, syncer)
	}
	if isBlocked {
		// Only the proposer is sure to hold the proofs of the value, and the prevote quorum that justifies it.
		syncer.QueueUrgentPass(proposer)
	}
}

// requestConflicts asks for the second dealings that would justify a value's omissions, which takes one hop. Without a
// link to the proposer it asks the relays. Those that lack them object too, and forward the proposer's answer.
func (f *valueFetcher) requestConflicts(value chain.Hash, proposer int, s *stageState, syncer *transcriptsync.Syncer) {
	sources := f.sources[value]
	if s.stage != StageDealings || sources.conflictSource == proposer {
		return
	}
	sources.conflictSource = proposer
	var keys []chain.Hash
	for _, dealing := range s.listOmittedEntries(s.values.resolve(value)) {
		keys = append(keys, computeConflictKey(dealing.Hash))
	}
	holders := []int{proposer}
	if !s.peers.isConnected(proposer) {
		holders = s.peers.listRelays()
	}
	for _, holder := range holders {
		syncer.FetchFrom(holder, keys)
	}
}

func (f *valueFetcher) requestValue(value chain.Hash, s *stageState, syncer *transcriptsync.Syncer) {
	sources := f.sources[value]
	if sources == nil || s.values.isValid(value) {
		return
	}
	now := s.peers.clock.Monotonic
	if sources.retryAt == 0 {
		sources.retryAt = now + s.peers.getHopTime()
	}
	f.wake.ArmByNext(now, sources.retryAt)
	if !sources.isRetrying && now >= sources.retryAt {
		sources.isRetrying = true
		sources.isChecked = false
	}
	if sources.isChecked || sources.hasAskedEnough(s) {
		return
	}
	sources.isChecked = true
	keys := s.values.listMissingKeys(value)
	replySize := min(len(keys)*s.session.DealingSize(), maxFetchReplySize)
	isFirstAttempt := func(key chain.Hash) bool {
		return f.requestCounts[key] < max(minFetchCount, maxFetchReplySize/replySize)
	}
	for !sources.hasAskedEnough(s) && len(keys) > 0 {
		isRetry := !slices.ContainsFunc(keys, isFirstAttempt)
		if isRetry && (!sources.isRetrying || f.retryBytes >= maxRetryBytes) {
			return
		}
		holder := sources.takeHolder(s)
		if holder == 0 {
			return
		}
		if isRetry {
			f.retryBytes += replySize
		}
		for _, key := range keys {
			f.requestCounts[key]++
		}
		if sources.hasProposal || sources.isLeaderless {
			syncer.FetchFrom(holder, keys)
		} else {
			// Only the values of a leaderless round have keys.
			syncer.QueueUrgentPass(holder)
		}
	}
}

func (v *valueSources) hasAskedEnough(s *stageState) bool {
	return v.askedCount >= minFetchCount && v.askedWeight > s.committee.GetFaultLimit()
}

// takeHolder returns the responsive holder that comes first in the secret peer order and was not asked yet, or 0.
func (v *valueSources) takeHolder(s *stageState) int {
	remaining := v.holders[v.askedCount:]
	slices.SortFunc(remaining, s.peers.compareOrder)
	index := slices.IndexFunc(remaining, func(member int) bool {
		return member != s.self && s.peers.isResponsive(member) && !s.transcript.hasViolation(member)
	})
	if index < 0 {
		return 0
	}
	remaining[0], remaining[index] = remaining[index], remaining[0]
	v.askedCount++
	v.askedWeight += s.committee.GetWeight(remaining[0])
	return remaining[0]
}

// quorumForwarder passes on the quorums that this member has acted on. Malicious members can complete a quorum at one
// member alone, and the others would lose rounds until a sync found it.
type quorumForwarder struct {
	forwardedJustification agreement.Ballot
	// isInformed marks the members that were sent the decision, by their index in the uniform peer order.
	isInformed [decisionFanout]bool
}

// forwardJustification sends a prevote quorum of an earlier round, once, to the members that have not precommitted it. The
// next proposer then proposes a value that this member can vote for, and the voters accept this member's proposal.
func (f *quorumForwarder) forwardJustification(s *stageState, outbox *outbox) {
	ballot, isNeeded := s.agreement.GetJustification()
	if !isNeeded || ballot == f.forwardedJustification {
		return
	}
	f.forwardedJustification = ballot
	recipients := s.selectMembers(func(member int) bool {
		return s.peers.isConnected(member) && !s.transcript.hasStatement(KindPrecommit, s.stage, ballot.Round, member)
	})
	outbox.sendMessages(recipients, s.transcript.byTopic[topic{KindPrevote, s.stage, ballot.Round, ballot.Value}])
}

// forwardDecision sends the precommit quorum, once, to some members that ask for a later round, in which this one would
// not vote.
func (f *quorumForwarder) forwardDecision(s *stageState, outbox *outbox) {
	ballot, isDecided := s.agreement.GetDecision()
	if !isDecided {
		return
	}
	for index, member := range s.peers.uniformOrder[:min(decisionFanout, s.memberCount)] {
		if !f.isInformed[index] && s.agreement.GetRequestedRound(member) > ballot.Round && s.peers.isConnected(member) {
			f.isInformed[index] = true
			outbox.sendMessages([]int{member}, s.transcript.byTopic[topic{KindPrecommit, s.stage, ballot.Round, ballot.Value}])
		}
	}
}
