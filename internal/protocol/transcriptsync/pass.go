package transcriptsync

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// claimTimeout, plus latenciesPerClaim latencies, is how long a peer may hold up the messages requested from it.
	claimTimeout      = 500 * time.Millisecond
	latenciesPerClaim = 2
	// requestTimeout, plus latenciesPerRequest latencies, is how long a request waits for its reply.
	requestTimeout      = 2 * time.Second
	latenciesPerRequest = 4
	// A request is repeated after one timeout, and after twice as long each time. The peer counts as silent from retry
	// silentRetryCount on, and its pass is abandoned after maxRetryCount.
	silentRetryCount = 2
	maxRetryCount    = 4
	// fetchLength is small enough to spread a whole transcript over many peers.
	fetchLength = 64
	// requiredFetchLength applies to FetchFrom, which has only one peer to ask.
	requiredFetchLength = 256
)

type pass struct {
	// cursor is the position after the current page.
	cursor     []byte
	isLastPage bool
	// missing holds the hashes of the current page that were not requested yet.
	missing []chain.Hash
	// isBlocked means that other peers held the claims on all of missing. It is scanned again when the first is released,
	// so that no peer can make each of its replies cost a scan of every page.
	isBlocked bool
	// hasRefusal means that a fetched message was not admitted. It may have preceded a message that it depends on, so the
	// pass is repeated, once.
	hasRefusal, isRepetition bool
}

type request struct {
	id uint64
	// hashes is nil in a request for a page.
	hashes []chain.Hash
	sentAt time.Duration
	// claimDeadline is 0 once the request holds no claims.
	claimDeadline time.Duration
	retryAt       time.Duration
	retryCount    int
	// isRenewed limits the retries that the peer's requests cause to one, or two slow peers would trigger each other forever.
	isRenewed bool
}

// AnswerInventoryRequest sends a page of the inventory. It returns the number of hashes that it had to sort or encode,
// and whether the two inventories differ.
func (s *Syncer) AnswerInventoryRequest(member int, request *wire.InventoryRequest) (hashCount int, isDifferent bool, err error) {
	hashCount = s.inventory.update()
	reply, isDifferent, err := s.inventory.buildReply(request)
	if err != nil {
		return hashCount, false, err
	}
	s.config.Send(member, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Inventory{Inventory: reply}})
	if own := s.peers[member].request; own != nil && own.hashes == nil && own.retryCount > 0 && !own.isRenewed {
		// The peer has probably just learned of the ceremony, and dropped the earlier requests.
		own.retryAt = s.now
		own.retryCount = 0
		own.isRenewed = true
	}
	return hashCount + len(reply.GetHashes())/hashSize, isDifferent, nil
}

// HandleInventory takes a page from a member.
func (s *Syncer) HandleInventory(member int, page *wire.Inventory) error {
	if err := ValidateHashes("inventory", page.GetHashes(), s.inventory.pageLength); err != nil {
		return err
	}
	if size := len(page.GetNextCursor()); size != 0 && size != cursorSize {
		return fmt.Errorf("inventory has a next_cursor of %d bytes, expected 0 or %d", size, cursorSize)
	}
	p := &s.peers[member]
	if p.request == nil || p.request.hashes != nil || page.GetId() != p.request.id {
		return nil
	}
	s.finishRequest(p)
	hashes := SplitHashes(page.GetHashes())
	p.pass.missing = slices.DeleteFunc(hashes, func(hash chain.Hash) bool { return !s.config.IsMissing(hash) })
	p.pass.cursor = bytes.Clone(page.GetNextCursor())
	p.pass.isLastPage = len(p.pass.cursor) == 0
	s.sendRequests()
	return nil
}

// HandleBatch takes a batch from a member after its messages were offered to the transcript.
func (s *Syncer) HandleBatch(member int, batch *wire.MessageBatch) {
	p := &s.peers[member]
	if p.request == nil || p.request.hashes == nil || p.request.id != batch.GetFetchId() {
		return
	}
	hashes := p.request.hashes
	s.finishRequest(p)
	if p.pass != nil {
		answeredCount := max(1, len(hashes)-int(min(batch.GetUnansweredCount(), fetchLength)))
		p.pass.hasRefusal = p.pass.hasRefusal || slices.ContainsFunc(hashes[:answeredCount], s.config.IsMissing)
		p.pass.missing = slices.Insert(p.pass.missing, 0, hashes[answeredCount:]...)
	}
	s.sendRequests()
}

// sendRequests gives each idle peer its next request. In a fixed order, two peers that withhold their replies could pass
// a message between them forever, so the peers that have held claims for the shortest time go first.
func (s *Syncer) sendRequests() {
	s.hasWork = false
	slices.SortStableFunc(s.active, func(a, b *peer) int { return cmp.Compare(a.totalFetchTime, b.totalFetchTime) })
	s.active = slices.DeleteFunc(s.active, func(p *peer) bool {
		if p.request == nil {
			s.continuePeer(p)
		}
		p.isActive = p.request != nil || p.pass != nil
		return !p.isActive
	})
}

func (s *Syncer) continuePeer(p *peer) {
	hashes := s.takeHashes(&p.required, requiredFetchLength, nil)
	if hashes != nil {
		s.startRequest(p, hashes)
		return
	}
	if p.pass == nil || (p.pass.isBlocked && s.claims[p.pass.missing[0]]) {
		return
	}
	p.pass.isBlocked = false
	switch hashes := s.takeHashes(&p.pass.missing, fetchLength, s.claims); {
	case hashes != nil:
		s.startRequest(p, hashes)
	case len(p.pass.missing) > 0:
		p.pass.isBlocked = true
	case !p.pass.isLastPage:
		s.startRequest(p, nil)
	case p.pass.hasRefusal && !p.pass.isRepetition:
		p.pass = &pass{isRepetition: true}
		s.startRequest(p, nil)
	default:
		p.pass = nil
		s.synced.Add(p.member)
		s.startCredit += 2
	}
}

// takeHashes removes up to limit missing hashes from list and returns them. It leaves those in excluded, and drops those
// that are no longer missing.
func (s *Syncer) takeHashes(list *[]chain.Hash, limit int, excluded map[chain.Hash]bool) []chain.Hash {
	var taken []chain.Hash
	*list = slices.DeleteFunc(*list, func(hash chain.Hash) bool {
		if len(taken) == limit {
			return false
		}
		if !s.config.IsMissing(hash) {
			return true
		}
		if !excluded[hash] {
			taken = append(taken, hash)
		}
		return !excluded[hash]
	})
	return taken
}

func (s *Syncer) computeTimeout() time.Duration {
	return requestTimeout + latenciesPerRequest*s.latency
}

func (s *Syncer) startRequest(p *peer, hashes []chain.Hash) {
	s.lastRequestID++
	p.request = &request{id: s.lastRequestID, hashes: hashes, sentAt: s.now, retryAt: s.now + s.computeTimeout()}
	if hashes != nil {
		// The other peers get over one timeout in which to deliver the messages before this one is asked again.
		p.request.retryAt += s.computeTimeout()
		p.request.claimDeadline = s.now + claimTimeout + latenciesPerClaim*s.latency
	}
	for _, hash := range hashes {
		s.claims[hash] = true
	}
	s.sendRequest(p)
}

func (s *Syncer) sendRequest(p *peer) {
	frame := &wire.CeremonyFrame{}
	if hashes := p.request.hashes; hashes != nil {
		frame.Payload = &wire.CeremonyFrame_FetchRequest{FetchRequest: &wire.FetchRequest{Id: p.request.id, Hashes: JoinHashes(hashes)}}
	} else {
		s.inventory.update()
		request := &wire.InventoryRequest{
			Id: p.request.id, GroupDigests: s.inventory.joinDigests(), Cursor: p.pass.cursor, NeedsShare: s.config.NeedsShare(),
		}
		frame.Payload = &wire.CeremonyFrame_InventoryRequest{InventoryRequest: request}
	}
	s.config.Send(p.member, frame)
}

// checkRequest handles an overdue request. A retry keeps the id, so the reply to any attempt completes the request.
func (s *Syncer) checkRequest(p *peer) {
	request := p.request
	if request == nil {
		return
	}
	if s.now >= request.claimDeadline {
		s.releaseClaims(p)
	}
	switch {
	case s.now < request.retryAt:
	case request.hashes != nil && !slices.ContainsFunc(request.hashes, s.config.IsMissing):
		s.finishRequest(p)
	case request.retryCount == maxRetryCount:
		s.SetConnection(p.member, p.isConnected)
	default:
		request.retryCount++
		request.retryAt = s.now + timing.ComputeBackoff(s.computeTimeout(), math.MaxInt64, request.retryCount)
		s.sendRequest(p)
	}
}

func (s *Syncer) finishRequest(p *peer) {
	if p.request != nil {
		s.releaseClaims(p)
		p.request = nil
		s.hasWork = true
	}
}

func (s *Syncer) releaseClaims(p *peer) {
	if p.request.claimDeadline == 0 {
		return
	}
	for _, hash := range p.request.hashes {
		delete(s.claims, hash)
	}
	p.totalFetchTime += s.now - p.request.sentAt
	p.request.claimDeadline = 0
	s.hasWork = true
}
