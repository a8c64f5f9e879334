// Package transcriptsync repairs the messages that a ceremony's member has missed, at a cost in proportion to what it lacks.
// It knows messages only by their group, view, author and hash, and has no I/O or clock.
//
// A pass with a peer starts with its summary: for each group and view, a bitmap of the authors and a digest of their
// messages. The member fetches the messages of the authors that it lacks, and then compares the digests. One differs only
// if an author has signed two messages, or the transcript has refused one. The member then reads that group's hashes page
// by page, and fetches the missing messages of a page before it asks for the next. A peer of 32be1b4 sends only pages.
//
// Invariants:
//   - A pass with an honest peer requests every missing message that the peer held and this member needs or has signed,
//     and ends, whatever the transcript admits. So a limit can delay a repair, but never prevents it.
//   - At most one request per peer is outstanding, and its retries back off. A message is fetched from one peer at a
//     time, so the work does not grow when replies are slow.
//   - The memory per peer is one summary or page, and each key of FetchFrom and FetchAuthorsFrom once.
package transcriptsync

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// Queued passes and retries each take credit, of which a member gets backgroundCredit in each creditInterval, up to creditBurst.
	// So one new connection gets its pass at once, and a thousand cost a few requests a second, however late the replies are.
	creditInterval   = 500 * time.Millisecond
	backgroundCredit = 2
	creditBurst      = 8
	// While the member needs more synced peers, each finished pass starts another, or two below passWindow outstanding
	// requests. So it fetches from the first few peers, and only compares digests with the rest.
	passWindow = 64
	// A member that is catching up cannot vote. Each of its passes starts catchUpGrowth others, in a window of a third of the members.
	catchUpGrowth = 4
	// minPassInterval limits the passes that a peer can cause by reconnecting or by its requests.
	minPassInterval = time.Second
	// backoffDivisor makes the interval of the periodic passes this part of the time since ResetBackoff.
	backoffDivisor = 8
)

// Config connects a Syncer to a transcript. Members are identified by positions, from 1.
type Config struct {
	Committee *committee.Committee
	// PeerOrder is a permutation of all members, which should differ between them to spread the load.
	PeerOrder []int
	// DrawPeer returns a member with a probability in proportion to its weight. Every second periodic pass uses it, so
	// that many light, faulty members cannot take nearly all passes. It is nil if PeerOrder is already in that proportion.
	DrawPeer func() int
	// GroupCount is the number of groups, at most 32. A message can be admitted once the earlier groups are complete.
	GroupCount int
	// ListEntries returns a new slice with what this member advertises in a group, sorted by view, author and hash.
	ListEntries func(group int) []Entry
	SelectNeed  func(group int) Need
	// IsMissing reports whether a message is worth fetching, and LacksAuthor whether an author's messages in a subgroup are.
	IsMissing   func(chain.Hash) bool
	LacksAuthor func(subgroup Subgroup, author int) bool
	// NeedsMorePeers reports whether a rule waits for GetSynced to grow.
	NeedsMorePeers func() bool
	// IsCatchingUp reports whether that rule keeps this member from voting.
	IsCatchingUp func() bool
	// NeedsShare returns the value of InventoryRequest.needs_share.
	NeedsShare func() bool
	Send       func(member int, frame *wire.CeremonyFrame)
}

// Rate describes the periodic passes. The zero value disables them.
type Rate struct {
	MinInterval, MaxInterval time.Duration
	PeerCount                int
}

// Syncer is not safe for concurrent use. The caller calls SetTime before each event, and Advance after it.
type Syncer struct {
	config    Config
	inventory inventory
	now       time.Duration
	latency   time.Duration

	// peers is indexed by position.
	peers []peer
	// queued peers wait for credit to start a pass, and urgent ones only for minPassInterval.
	queued, urgent []*peer
	// ready peers have no request, but may have something to ask. hasWork means that one of them may be able to.
	ready   []*peer
	hasWork bool
	// synced holds the peers with which a pass that began after the last Restart has finished.
	synced *committee.Set

	// claims holds the keys in fetches that are not overdue.
	claims        map[key]bool
	lastRequestID uint64
	requestCount  int
	// nextCheck is no later than the first deadline of an outstanding request.
	nextCheck timing.Deadline

	passCredit, retryCredit int
	nextCreditAt            time.Duration

	rate                                       Rate
	orderIndex, selectionCount                 int
	lastPeriodAt, lastProgressAt, backoffStart time.Duration
}

type peer struct {
	member      int
	isConnected bool
	// lacksSummaries means that the process on the current connection has shown itself to be 32be1b4.
	lacksSummaries bool
	// These say which lists of the Syncer hold the peer.
	isQueued, isUrgent, isReady bool
	nextPassAt                  time.Duration
	pass                        *pass
	request                     *request
	// required holds the keys to fetch from this peer even if another one was asked for them. Those by hash come first.
	required []key
	// totalFetchTime is how long fetches from this peer have held their claims. Peers with less are asked first.
	totalFetchTime time.Duration
}

// New returns a Syncer without connections.
func New(config Config) *Syncer {
	s := &Syncer{
		config:      config,
		inventory:   newInventory(config),
		peers:       make([]peer, len(config.PeerOrder)+1),
		synced:      config.Committee.NewSet(),
		claims:      map[key]bool{},
		passCredit:  creditBurst,
		retryCredit: creditBurst,
	}
	for member := range s.peers {
		s.peers[member].member = member
	}
	return s
}

// SetTime sets the monotonic time, and the measured latency by which timeouts and intervals grow.
func (s *Syncer) SetTime(now, latency time.Duration) {
	s.now = now
	s.latency = latency
}

// SetConnection reports that a connection opened or was replaced, or that it closed.
func (s *Syncer) SetConnection(member int, isConnected bool) {
	p := &s.peers[member]
	s.resetPeer(p)
	p.isConnected = isConnected
	p.lacksSummaries = false
}

func (s *Syncer) resetPeer(p *peer) {
	s.finishRequest(p)
	p.pass = nil
	p.required = nil
}

// InvalidateGroup reports that the result of ListEntries may have changed.
func (s *Syncer) InvalidateGroup(group int) {
	s.inventory.invalidateGroup(group)
}

// QueuePass asks for a pass with a connected member, within the budget for all such passes.
func (s *Syncer) QueuePass(member int) {
	if p := &s.peers[member]; p.isConnected && !p.isQueued {
		p.isQueued = true
		s.queued = append(s.queued, p)
	}
}

// QueueUrgentPass asks for a pass with a connected member that is known to hold something which this one needs.
func (s *Syncer) QueueUrgentPass(member int) {
	if p := &s.peers[member]; p.isConnected && !p.isUrgent {
		p.isUrgent = true
		s.urgent = append(s.urgent, p)
	}
}

// FetchFrom requests messages from a connected member that is known to hold them, whoever else was asked for them.
func (s *Syncer) FetchFrom(member int, hashes []chain.Hash) {
	keys := make([]key, len(hashes))
	for index, hash := range hashes {
		keys[index] = key{hash: hash}
	}
	s.requireKeys(&s.peers[member], keys)
}

// FetchAuthorsFrom requests the messages of some authors from a connected member in one round trip, whoever else was asked
// for them. The member may hold none, and one of 32be1b4 sends none.
func (s *Syncer) FetchAuthorsFrom(member int, subgroup Subgroup, authors []int) {
	keys := make([]key, len(authors))
	for index, author := range authors {
		keys[index] = key{subgroup: subgroup, author: author}
	}
	s.requireKeys(&s.peers[member], keys)
}

func (s *Syncer) requireKeys(p *peer, keys []key) {
	if !p.isConnected {
		return
	}
	isRequired := map[key]bool{}
	for _, required := range p.required {
		isRequired[required] = true
	}
	keys = slices.DeleteFunc(keys, func(added key) bool { return isRequired[added] })
	hashCount := countHashKeys(keys)
	p.required = slices.Insert(p.required, countHashKeys(p.required), keys[:hashCount]...)
	p.required = append(p.required, keys[hashCount:]...)
	s.markReady(p)
	s.sendRequests()
}

// Restart discounts all passes so far, also the running ones, and queues one with each connected member.
func (s *Syncer) Restart() {
	s.synced = s.config.Committee.NewSet()
	s.passCredit = creditBurst
	for _, member := range s.config.PeerOrder {
		s.resetPeer(&s.peers[member])
		s.peers[member].nextPassAt = 0
		s.QueuePass(member)
	}
}

// GetSynced returns the members for which IsSynced holds. The caller must not modify the set.
func (s *Syncer) GetSynced() *committee.Set {
	return s.synced
}

// IsSynced reports whether a whole pass with a member has run since the last Restart.
func (s *Syncer) IsSynced(member int) bool {
	return s.synced.Contains(member)
}

// HasPendingPeer reports whether a connected member that is not synced has yet to be asked, or is still answering.
func (s *Syncer) HasPendingPeer() bool {
	for member := range s.peers {
		p := &s.peers[member]
		isSilent := p.request != nil && p.request.retryCount >= silentRetryCount
		if p.isConnected && !s.IsSynced(member) && !isSilent && (p.isQueued || p.isUrgent || p.pass != nil) {
			return true
		}
	}
	return false
}

// ResetBackoff returns the periodic passes to their shortest interval.
func (s *Syncer) ResetBackoff() {
	if s.now-s.lastPeriodAt > 2*s.rate.MinInterval+s.latency {
		s.lastPeriodAt = s.now
	}
	s.backoffStart = s.now
}

// ReportProgress says that messages are arriving unasked. A pass would fetch those in flight again, so the next periodic
// passes wait for up to one more interval.
func (s *Syncer) ReportProgress() {
	s.lastProgressAt = s.now
}

// Advance starts the passes and sends the requests that are due.
func (s *Syncer) Advance(rate Rate) {
	if s.rate.PeerCount == 0 && rate.PeerCount > 0 {
		// Connections that opened without periodic passes got no pass.
		for _, member := range s.config.PeerOrder {
			if p := &s.peers[member]; !s.IsSynced(p.member) && p.pass == nil {
				s.QueuePass(member)
			}
		}
	}
	if rate != s.rate {
		s.rate = rate
		s.lastPeriodAt = s.now
		s.backoffStart = s.now
	}
	s.addCredit()
	if s.nextCheck.IsDue(s.now) {
		s.checkRequests()
	}
	if rate.PeerCount > 0 && s.now >= s.computePeriodEnd() {
		s.startPeriodicPasses()
	}
	for s.startQueuedPasses(); s.hasWork; s.startQueuedPasses() {
		s.sendRequests()
	}
}

// AddDeadlines adds the times at which Advance has work without another event.
func (s *Syncer) AddDeadlines(wake *timing.Deadline) {
	if s.rate.PeerCount > 0 {
		wake.ArmByNext(s.now, s.computePeriodEnd())
	}
	if len(s.queued)+len(s.urgent) > 0 {
		wake.ArmByNext(s.now, s.nextCreditAt)
	}
	wake.ArmByNext(s.now, s.nextCheck.GetTime())
}

func (s *Syncer) computePeriodEnd() time.Duration {
	backoff := (s.lastPeriodAt - s.backoffStart) / backoffDivisor
	interval := min(max(backoff, s.rate.MinInterval), s.rate.MaxInterval) + s.latency/2
	return min(max(s.lastPeriodAt, s.lastProgressAt), s.lastPeriodAt+interval) + interval
}

func (s *Syncer) startPeriodicPasses() {
	s.lastPeriodAt = s.now
	attemptCount, startedCount := len(s.config.PeerOrder), 0
	if s.config.DrawPeer != nil {
		attemptCount *= 2
	}
	for attempt := 0; attempt < attemptCount && startedCount < s.rate.PeerCount; attempt++ {
		if p := &s.peers[s.selectPeriodicPeer()]; p.isConnected && p.pass == nil {
			s.startPass(p)
			startedCount++
		}
	}
}

func (s *Syncer) selectPeriodicPeer() int {
	s.selectionCount++
	if s.config.DrawPeer != nil && s.selectionCount%2 == 0 {
		return s.config.DrawPeer()
	}
	s.orderIndex = (s.orderIndex + 1) % len(s.config.PeerOrder)
	return s.config.PeerOrder[s.orderIndex]
}

func (s *Syncer) addCredit() {
	if s.now < s.nextCreditAt {
		return
	}
	intervalCount := 1 + int(min((s.now-s.nextCreditAt)/creditInterval, creditBurst))
	s.retryCredit = min(creditBurst, s.retryCredit+intervalCount*backgroundCredit)
	// The credit of finished passes may exceed creditBurst for as long as it is needed.
	if s.passCredit < creditBurst || !s.config.NeedsMorePeers() {
		s.passCredit = min(creditBurst, s.passCredit+intervalCount*backgroundCredit)
	}
	s.passCredit = min(s.passCredit, passWindow)
	s.nextCreditAt = s.now + creditInterval
}

func (s *Syncer) startQueuedPasses() {
	s.urgent = slices.DeleteFunc(s.urgent, func(p *peer) bool {
		p.isUrgent = s.isPassPremature(p)
		if !p.isUrgent {
			s.startPass(p)
		}
		return !p.isUrgent
	})
	for index := 0; index < len(s.queued) && s.passCredit > 0; {
		p := s.queued[index]
		if s.isPassPremature(p) {
			index++
			continue
		}
		p.isQueued = false
		s.queued = slices.Delete(s.queued, index, index+1)
		if p.isConnected && p.pass == nil {
			s.passCredit--
			s.startPass(p)
		}
	}
}

func (s *Syncer) isPassPremature(p *peer) bool {
	return p.isConnected && p.pass == nil && s.now < p.nextPassAt
}

// startPass does nothing if the peer has one, or no connection.
func (s *Syncer) startPass(p *peer) {
	if p.isConnected && p.pass == nil {
		p.pass = &pass{}
		p.nextPassAt = s.now + minPassInterval
		s.markReady(p)
	}
}

func (s *Syncer) finishPass(p *peer) {
	p.pass = nil
	s.synced.Add(p.member)
	switch {
	case !s.config.NeedsMorePeers():
	case s.config.IsCatchingUp() && s.requestCount+s.passCredit < len(s.config.PeerOrder)/3:
		s.passCredit += catchUpGrowth
	case s.requestCount < passWindow:
		s.passCredit += 2
	default:
		s.passCredit++
	}
}

func (s *Syncer) markReady(p *peer) {
	if !p.isReady {
		p.isReady = true
		s.ready = append(s.ready, p)
	}
	s.hasWork = true
}
