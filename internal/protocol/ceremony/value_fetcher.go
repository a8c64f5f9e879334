package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/protocol/agreement"
	"github.com/tuvara-chain/tuvara/internal/protocol/dissemination"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// A value's holders are asked in waves, one hop apart. The first wave has as many as answer with firstWaveSize bytes
	// together, and each further one waveGrowth times as many, up to maxWaveSize bytes.
	firstWaveSize = 32 << 10
	maxWaveSize   = 256 << 10
	waveGrowth    = 4
	// firstDealingWaveLength applies to dealings instead. The exchange asks one of those holders at a time.
	firstDealingWaveLength = 8
	// The lists of dealings that at most f members have prevoted may cost firstWaveSize and this part of the dealings' size.
	// Each member can have a list of its own. They only end a split view early, because the dealings spread without them.
	listBudgetDivisor = 32
	// smallMessageSize is about the size of a report or a complaint.
	smallMessageSize = 512
)

// valueFetcher requests what this member lacks of a value from the members that proposed or prevoted it. A periodic sync would
// find the same messages, but not within a view. It ends up asking the weight f+1, because f of a value's voters may only
// pretend to hold it.
type valueFetcher struct {
	sources map[chain.Hash]*valueSources
	// open holds the values of leaderless views that may need a request. Their voters require their entries of every later proposer.
	open []*valueSources
	// unsupportedSize is the size of the requested lists of dealings that at most f members had prevoted.
	unsupportedSize int
	wake            timing.Deadline
}

type valueSources struct {
	value     chain.Hash
	holders   []int
	holderSet *committee.Set
	// conflictSource and entrySource are the last proposers of requestConflicts and requestProposedEntries.
	conflictSource, entrySource int
	isLeaderless, isOpen        bool
	attempt                     fetchAttempt
}

// fetchAttempt asks a value's holders for its list, or once that has arrived, for its entries.
type fetchAttempt struct {
	isForEntries bool
	// The first askedCount holders were asked, and have askedWeight. checkedCount is the number of holders at the last search.
	askedCount, checkedCount int
	askedWeight              committee.Weight
	// The current wave may ask waveLength holders, of which remainingCount are left. The next may start at waveEnd.
	waveLength, remainingCount int
	waveEnd                    time.Duration
}

// fetchChannels carry the requests: bodies those for dealings, and sync the others.
type fetchChannels struct {
	sync   *transcriptsync.Syncer
	bodies *dissemination.Exchange
}

// addHolder takes a proposal or a prevote.
func (f *valueFetcher) addHolder(s *stageState, message *Message) {
	if f.sources == nil {
		f.sources = map[chain.Hash]*valueSources{}
	}
	sources := f.sources[message.Subject]
	if sources == nil {
		sources = &valueSources{value: message.Subject, holderSet: s.committee.NewSet(s.self)}
		f.sources[message.Subject] = sources
	}
	if sources.holderSet.Add(message.Author) {
		sources.holders = append(sources.holders, message.Author)
	}
	sources.isLeaderless = sources.isLeaderless || s.isLeaderless(message)
	if sources.isLeaderless && !sources.isOpen {
		sources.isOpen = true
		f.open = append(f.open, sources)
	}
}

// sendRequests waits while items are arriving from their authors, except for the lists by which a member follows f+1 others.
func (f *valueFetcher) sendRequests(s *stageState, channels fetchChannels) {
	now := s.peers.clock.Monotonic
	f.wake.Stop()
	if s.isComplete() || len(f.sources) == 0 {
		return
	}
	if s.items.isCollecting() && now < s.items.quietAt {
		f.wake.ArmBy(s.items.quietAt)
		for _, value := range s.agreement.ListSupportedValues() {
			if !s.values.hasValue(value) {
				f.requestValue(f.sources[value], s, channels)
			}
		}
		return
	}
	proposer := s.agreement.GetProposer()
	isBlocked := s.agreement.IsBlocked(now)
	for _, value := range s.agreement.ListCandidateValues() {
		f.requestProposedEntries(value, proposer, s, channels.sync)
		f.requestValue(f.sources[value], s, channels)
		// A sync takes two hops, so after an objection it starts before the prevote is due.
		if proposer != 0 && s.items.isReady && s.values.isValid(value) && s.objectsTo(value) {
			isBlocked = true
			f.requestConflicts(value, proposer, s, channels.sync)
		}
	}
	f.open = slices.DeleteFunc(f.open, func(sources *valueSources) bool {
		sources.isOpen = f.requestValue(sources, s, channels)
		return !sources.isOpen
	})
	if isBlocked {
		// Only the proposer is sure to hold the proofs of the value, and the prevote quorum that justifies it.
		channels.sync.QueueUrgentPass(proposer)
	}
}

// requestProposedEntries asks a lottery's winner, whoever else was asked. The other holders may all be silent, and the view
// leaves one hop for this fetch. One reply bounds the duplicates.
func (f *valueFetcher) requestProposedEntries(value chain.Hash, proposer int, s *stageState, syncer *transcriptsync.Syncer) {
	sources := f.sources[value]
	isLottery := s.describeAgreement().ClassifyView(s.agreement.GetView()) == agreement.LotteryView
	if isLottery && proposer != 0 && sources != nil && sources.entrySource != proposer && s.values.hasValue(value) {
		sources.entrySource = proposer
		syncer.FetchFrom(proposer, s.listMissingKeys(value))
	}
}

// requestConflicts asks for the second dealings that would justify a value's omissions, which takes one hop. Without a
// link to the proposer it asks the relays. Those that lack them object too, and forward the proposer's answer.
func (f *valueFetcher) requestConflicts(value chain.Hash, proposer int, s *stageState, syncer *transcriptsync.Syncer) {
	sources := f.sources[value]
	if s.stage != StageDealings || sources == nil || sources.conflictSource == proposer {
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

// requestValue asks the holders that the current wave has room for. It reports whether others are left for a later one.
func (f *valueFetcher) requestValue(sources *valueSources, s *stageState, channels fetchChannels) (hasFurtherWave bool) {
	if sources == nil || s.values.isValid(sources.value) {
		return false
	}
	attempt, now := &sources.attempt, s.peers.clock.Monotonic
	if !attempt.isForEntries && s.values.hasValue(sources.value) {
		*attempt = fetchAttempt{isForEntries: true}
	}
	if attempt.askedCount == len(sources.holders) || attempt.askedWeight > s.committee.GetFaultLimit() {
		return false
	}
	isForDealings := attempt.isForEntries && s.stage == StageDealings
	isOptional := !attempt.isForEntries && s.stage == StageDealings && sources.isLeaderless && !s.agreement.IsSupported(sources.value)
	if isOptional && f.unsupportedSize >= firstWaveSize+s.minEntryCounts[s.stage]*s.session.DealingSize()/listBudgetDivisor {
		return false
	}
	waveEnd := attempt.waveEnd
	if isForDealings && attempt.waveLength > 0 {
		// While dealings arrive, the missing ones are late, and further holders would not make them earlier.
		waveEnd = max(waveEnd, channels.bodies.GetProgressTime()+s.peers.getHopTime())
	}
	if now < waveEnd && (attempt.remainingCount == 0 || attempt.checkedCount == len(sources.holders)) {
		f.wake.ArmBy(waveEnd)
		return true
	}
	keys := s.listMissingKeys(sources.value)
	replySize := s.estimateReplySize(attempt.isForEntries, len(keys))
	if now >= waveEnd {
		attempt.startWave(now+s.peers.getHopTime(), replySize)
	}
	attempt.checkedCount = len(sources.holders)
	if len(keys) == 0 {
		return false
	}
	for attempt.remainingCount > 0 && attempt.askedWeight <= s.committee.GetFaultLimit() {
		switch holder := sources.takeHolder(s); {
		case holder == 0:
			return false
		case isForDealings:
			channels.bodies.WantHashes(holder, keys)
		case attempt.isForEntries || sources.isLeaderless:
			channels.sync.FetchFrom(holder, keys)
		default:
			// Only the values of a leaderless view have keys.
			channels.sync.QueueUrgentPass(holder)
		}
		if isOptional {
			f.unsupportedSize += replySize
		}
	}
	f.wake.ArmByNext(now, attempt.waveEnd)
	return true
}

// startWave takes the size of one holder's reply, or 0 if the exchange of dealings limits the replies.
func (a *fetchAttempt) startWave(end time.Duration, replySize int) {
	firstLength, maxLength := firstDealingWaveLength, chain.MaxCommitteeSize
	if replySize > 0 {
		firstLength, maxLength = max(1, firstWaveSize/replySize), max(1, maxWaveSize/replySize)
	}
	a.waveLength = min(max(firstLength, waveGrowth*a.waveLength), maxLength)
	a.remainingCount = a.waveLength
	a.waveEnd = end
}

// takeHolder returns the responsive holder that comes first in the secret peer order and was not asked yet, or 0.
func (v *valueSources) takeHolder(s *stageState) int {
	remaining, best := v.holders[v.attempt.askedCount:], -1
	for index, member := range remaining {
		if (best < 0 || s.peers.compareOrder(member, remaining[best]) < 0) && s.peers.isResponsive(member) && !s.transcript.hasViolation(member) {
			best = index
		}
	}
	if best < 0 {
		return 0
	}
	remaining[0], remaining[best] = remaining[best], remaining[0]
	v.attempt.askedCount++
	v.attempt.askedWeight += s.committee.GetWeight(remaining[0])
	v.attempt.remainingCount--
	return remaining[0]
}

// listMissingKeys returns what to fetch for a value: its list, or else its missing entries or their proofs.
func (s *stageState) listMissingKeys(value chain.Hash) []chain.Hash {
	if !s.values.hasValue(value) {
		return []chain.Hash{computeValueKey(s.stage, value)}
	}
	keys := transcriptsync.SplitHashes(s.values.getBody(value))
	if s.rules.getEntryKind() != s.stage.getItemKind() {
		// These entries are agreed dealings, which the first stage fetches.
		for index, dealing := range keys {
			keys[index] = computeProofKey(dealing)
		}
	}
	return slices.DeleteFunc(keys, func(key chain.Hash) bool { return !s.transcript.lacksKey(key) })
}

// estimateReplySize returns 0 for dealings.
func (s *stageState) estimateReplySize(isForEntries bool, keyCount int) int {
	switch {
	case isForEntries && s.stage == StageDealings:
		return 0
	case isForEntries:
		return keyCount * smallMessageSize
	default:
		return max(smallMessageSize, s.minEntryCounts[s.stage]*hashSize)
	}
}
