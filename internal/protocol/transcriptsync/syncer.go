// Package transcriptsync repairs the messages that a ceremony's member has missed. It knows messages only by their
// hashes, and has no I/O or clock.
//
// A pass with a peer reads that peer's inventory page by page, and fetches the missing messages of a page before it
// asks for the next.
//
// Invariants:
//   - A pass with an honest peer requests every missing message that the peer listed, and ends, whatever the transcript
//     admits. So a limit can delay a repair, but never prevents it.
//   - At most one request per peer is outstanding, and its retries back off. A message is fetched from one peer at a
//     time, so the work does not grow when replies are slow.
//   - The memory per peer is one page, and each hash of FetchFrom once.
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
	// queuedPassBurst passes of the queue start in each queuedPassInterval, and each finished pass starts two more. So a
	// member with an empty transcript reads a few whole inventories, and then only compares digests with the other peers.
	queuedPassBurst    = 8
	queuedPassInterval = 500 * time.Millisecond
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
	// GroupCount is the number of groups. A message can be admitted once the earlier groups are complete.
	GroupCount int
	// ListHashes returns a new slice with the hashes that this member advertises in a group.
	ListHashes func(group int) []chain.Hash
	// IsMissing reports whether a message is worth fetching.
	IsMissing func(chain.Hash) bool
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
	// queued peers wait for a pass to start. active peers have a pass, a request or required hashes.
	queued, active []*peer
	// synced holds the peers with which a pass that began after the last Restart has finished.
	synced *committee.Set
	// claims holds the hashes in fetches that are not overdue.
	claims        map[chain.Hash]bool
	lastRequestID uint64
	// hasWork is set when an active peer may be able to send its next request.
	hasWork bool

	startCredit   int
	creditResetAt time.Duration

	rate                                       Rate
	orderIndex, selectionCount                 int
	lastPeriodAt, lastProgressAt, backoffStart time.Duration
}

type peer struct {
	member             int
	isConnected        bool
	isQueued, isActive bool
	nextPassAt         time.Duration
	pass               *pass
	request            *request
	// required holds hashes to fetch from this peer even if another one was asked for them.
	required []chain.Hash
	// totalFetchTime is how long fetches from this peer have held their claims. Peers with less are asked first.
	totalFetchTime time.Duration
}

// New returns a Syncer without connections.
func New(config Config) *Syncer {
	memberCount := len(config.PeerOrder)
	s := &Syncer{
		config:    config,
		inventory: newInventory(config.GroupCount, ComputePageLength(memberCount), config.ListHashes),
		peers:     make([]peer, memberCount+1),
		synced:    config.Committee.NewSet(),
		claims:    map[chain.Hash]bool{},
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
	s.finishRequest(p)
	p.isConnected = isConnected
	p.pass = nil
	p.required = nil
}

// InvalidateGroup reports that the result of ListHashes may have changed.
func (s *Syncer) InvalidateGroup(group int) {
	s.inventory.invalidateGroup(group)
}

// QueuePass asks for a pass with a connected member.
func (s *Syncer) QueuePass(member int) {
	if p := &s.peers[member]; p.isConnected && !p.isQueued {
		p.isQueued = true
		s.queued = append(s.queued, p)
	}
}

// FetchFrom requests messages from a connected member that is known to hold them, whoever else was asked for them.
func (s *Syncer) FetchFrom(member int, hashes []chain.Hash) {
	if p := &s.peers[member]; p.isConnected {
		queued := slices.SortedFunc(slices.Values(p.required), CompareHashes)
		for _, hash := range hashes {
			if _, isQueued := slices.BinarySearchFunc(queued, hash, CompareHashes); !isQueued {
				p.required = append(p.required, hash)
			}
		}
		s.activatePeer(p)
		s.sendRequests()
	}
}

// Restart discounts all passes so far, also the running ones, and queues one with each connected member.
func (s *Syncer) Restart() {
	s.synced = s.config.Committee.NewSet()
	for _, member := range s.config.PeerOrder {
		s.SetConnection(member, s.peers[member].isConnected)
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
	isPending := func(p *peer) bool {
		isSilent := p.request != nil && p.request.retryCount >= silentRetryCount
		return p.isConnected && !s.IsSynced(p.member) && !isSilent && (p.isQueued || p.pass != nil)
	}
	return slices.ContainsFunc(s.queued, isPending) || slices.ContainsFunc(s.active, isPending)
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
	for _, p := range s.active {
		s.checkRequest(p)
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
	if len(s.queued) > 0 {
		wake.ArmByNext(s.now, s.creditResetAt)
	}
	for _, p := range s.active {
		if p.request != nil {
			wake.ArmByNext(s.now, p.request.claimDeadline, p.request.retryAt)
		}
	}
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

func (s *Syncer) startQueuedPasses() {
	if len(s.queued) > 0 && s.now >= s.creditResetAt {
		s.startCredit = queuedPassBurst
		s.creditResetAt = s.now + queuedPassInterval
	}
	s.queued = slices.DeleteFunc(s.queued, func(p *peer) bool {
		if p.isConnected && p.pass == nil {
			if s.startCredit == 0 || s.now < p.nextPassAt {
				return false
			}
			s.startCredit--
			s.startPass(p)
		}
		p.isQueued = false
		return true
	})
}

func (s *Syncer) startPass(p *peer) {
	if p.pass == nil {
		p.pass = &pass{}
		p.nextPassAt = s.now + minPassInterval
	}
	s.activatePeer(p)
}

func (s *Syncer) activatePeer(p *peer) {
	if !p.isActive {
		p.isActive = true
		s.active = append(s.active, p)
	}
	s.hasWork = true
}
