package transcriptsync

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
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

	// MaxFetchLength is the largest number of messages in the reply to a fetch.
	MaxFetchLength = 1024
	// A fetch has at most keyLimit keys, which leaves room in the reply for authors with several messages. A hash may stand for
	// a large message, so only passHashLimit are hashes, or requiredHashLimit for FetchFrom, which has only one peer to ask.
	keyLimit          = 768
	passHashLimit     = 64
	requiredHashLimit = 256
)

type request struct {
	id uint64
	// keys is nil in a request for an inventory. Those by hash come first.
	keys   []key
	sentAt time.Duration
	// claimDeadline is 0 once the request holds no claims.
	claimDeadline time.Duration
	retryAt       time.Duration
	retryCount    int
	// isRenewed limits the retries that the peer's requests cause to one, or two slow peers would trigger each other forever.
	isRenewed bool
}

// DecodeFetch returns the hashes that a request names, and those of its authors' messages as far as they fit into the reply.
// It also returns the work that this took, in hashes.
func (s *Syncer) DecodeFetch(request *wire.FetchRequest) (named, byAuthor []chain.Hash, workCount int, err error) {
	if err := validateHashes("fetch request", request.GetHashes(), MaxFetchLength); err != nil {
		return nil, nil, 0, err
	}
	if err := s.inventory.validateAuthorSets("fetch request", request.GetAuthorSets(), keyLimit); err != nil {
		return nil, nil, 0, err
	}
	s.inventory.takeWorkCount()
	named = SplitHashes(request.GetHashes())
	limit := MaxFetchLength - len(named)
	for _, set := range request.GetAuthorSets() {
		if len(byAuthor) >= limit {
			break
		}
		subgroup := s.inventory.findSubgroup(set)
		for author := range s.inventory.decodeAuthors(set).All() {
			byAuthor = subgroup.appendHashes(byAuthor, author)
		}
	}
	return named, byAuthor[:min(len(byAuthor), limit)], s.inventory.takeWorkCount(), nil
}

// HandleBatch takes a batch from a member after its messages were offered to the transcript. It returns the work that
// this took, in hashes.
func (s *Syncer) HandleBatch(member int, batch *wire.MessageBatch) (workCount int) {
	p := &s.peers[member]
	if p.request == nil || p.request.keys == nil || p.request.id != batch.GetFetchId() {
		return 0
	}
	s.inventory.takeWorkCount()
	hashKeys := p.request.keys[:countHashKeys(p.request.keys)]
	s.finishRequest(p)
	if p.pass != nil && len(hashKeys) > 0 {
		answeredCount := max(1, len(hashKeys)-int(min(batch.GetUnansweredCount(), passHashLimit)))
		p.pass.hasRefusal = p.pass.hasRefusal || slices.ContainsFunc(hashKeys[:answeredCount], s.isMissing)
		p.pass.missing = slices.Insert(p.pass.missing, 0, hashKeys[answeredCount:]...)
	}
	s.sendRequests()
	return s.inventory.takeWorkCount()
}

func countHashKeys(keys []key) int {
	if index := slices.IndexFunc(keys, func(sought key) bool { return sought.author != 0 }); index >= 0 {
		return index
	}
	return len(keys)
}

// sendRequests gives each ready peer its next request. In a fixed order, two peers that withhold their replies could pass
// a message between them forever, so the peers that have held claims for the shortest time go first.
func (s *Syncer) sendRequests() {
	s.hasWork = false
	slices.SortStableFunc(s.ready, func(a, b *peer) int { return cmp.Compare(a.totalFetchTime, b.totalFetchTime) })
	s.ready = slices.DeleteFunc(s.ready, func(p *peer) bool {
		if p.request == nil {
			s.continuePeer(p)
		}
		p.isReady = p.request == nil && p.pass != nil
		return !p.isReady
	})
}

func (s *Syncer) continuePeer(p *peer) {
	if keys := s.takeKeys(&p.required, requiredHashLimit, nil); keys != nil {
		s.startRequest(p, keys)
	} else if p.pass != nil {
		s.continuePass(p)
	}
}

// takeKeys removes the missing keys for one fetch from list and returns them. It leaves those in excluded, and drops those
// that are no longer missing.
func (s *Syncer) takeKeys(list *[]key, hashLimit int, excluded map[key]bool) []key {
	var taken []key
	*list = slices.DeleteFunc(*list, func(sought key) bool {
		if len(taken) == keyLimit || (sought.author == 0 && len(taken) >= hashLimit) || excluded[sought] {
			return false
		}
		if s.isMissing(sought) {
			taken = append(taken, sought)
		}
		return true
	})
	return taken
}

func (s *Syncer) computeTimeout() time.Duration {
	return requestTimeout + latenciesPerRequest*s.latency
}

func (s *Syncer) startRequest(p *peer, keys []key) {
	s.lastRequestID++
	p.request = &request{id: s.lastRequestID, keys: keys, sentAt: s.now, retryAt: s.now + s.computeTimeout()}
	if keys != nil {
		// The other peers get over one timeout in which to deliver the messages before this one is asked again.
		p.request.retryAt += s.computeTimeout()
		p.request.claimDeadline = s.now + claimTimeout + latenciesPerClaim*s.latency
	}
	for _, claimed := range keys {
		s.claims[claimed] = true
	}
	s.requestCount++
	s.armCheck(p.request)
	s.sendRequest(p)
}

func (s *Syncer) armCheck(request *request) {
	s.nextCheck.ArmBy(request.retryAt)
	if request.claimDeadline != 0 {
		s.nextCheck.ArmBy(request.claimDeadline)
	}
}

func (s *Syncer) sendRequest(p *peer) {
	frame := &wire.CeremonyFrame{}
	if p.request.keys != nil {
		frame.Payload = &wire.CeremonyFrame_FetchRequest{FetchRequest: s.buildFetchRequest(p.request)}
	} else {
		frame.Payload = &wire.CeremonyFrame_InventoryRequest{InventoryRequest: s.buildInventoryRequest(p)}
	}
	s.config.Send(p.member, frame)
}

func (s *Syncer) buildFetchRequest(request *request) *wire.FetchRequest {
	encoded := &wire.FetchRequest{Id: request.id}
	var authors *committee.Set
	for index, sought := range request.keys {
		if sought.author == 0 {
			encoded.Hashes = append(encoded.Hashes, sought.hash[:]...)
			continue
		}
		if authors == nil {
			authors = s.config.Committee.NewSet()
		}
		authors.Add(sought.author)
		if index == len(request.keys)-1 || request.keys[index+1].subgroup != sought.subgroup {
			encoded.AuthorSets = append(encoded.AuthorSets, encodeAuthorSet(sought.subgroup, authors))
			authors = nil
		}
	}
	return encoded
}

// renewRequest repeats an overdue request to a peer that has sent one itself. It has probably just learned of the ceremony,
// and dropped the earlier ones.
func (s *Syncer) renewRequest(p *peer) {
	if own := p.request; own != nil && own.keys == nil && own.retryCount > 0 && !own.isRenewed {
		own.retryAt = s.now + 2*s.computeTimeout()
		own.retryCount = 1
		own.isRenewed = true
		s.armCheck(own)
		s.sendRequest(p)
	}
}

// checkRequests handles the overdue requests, and finds the next deadline.
func (s *Syncer) checkRequests() {
	s.nextCheck.Stop()
	for member := range s.peers {
		p := &s.peers[member]
		if p.request != nil {
			s.checkRequest(p)
		}
		if p.request != nil {
			s.armCheck(p.request)
		}
	}
}

// checkRequest keeps the id in a retry, so the reply to any attempt completes the request.
func (s *Syncer) checkRequest(p *peer) {
	request := p.request
	if s.now >= request.claimDeadline {
		s.dropClaims(p)
	}
	switch {
	case s.now < request.retryAt:
	case request.keys != nil && !slices.ContainsFunc(request.keys, s.isMissing):
		s.finishRequest(p)
	case request.retryCount == maxRetryCount:
		s.resetPeer(p)
	default:
		request.retryCount++
		request.retryAt = s.now + timing.ComputeBackoff(s.computeTimeout(), math.MaxInt64, request.retryCount)
		s.repeatRequest(p)
	}
}

// repeatRequest skips a retry without credit, except the last. If many replies are overdue, they are late and not lost.
func (s *Syncer) repeatRequest(p *peer) {
	if s.retryCredit > 0 || p.request.retryCount == maxRetryCount {
		s.retryCredit = max(0, s.retryCredit-1)
		s.sendRequest(p)
	}
}

func (s *Syncer) finishRequest(p *peer) {
	if p.request == nil {
		return
	}
	s.dropClaims(p)
	p.request = nil
	s.requestCount--
	if s.requestCount == 0 {
		s.nextCheck.Stop()
	}
	s.markReady(p)
}

func (s *Syncer) dropClaims(p *peer) {
	if p.request.claimDeadline == 0 {
		return
	}
	for _, claimed := range p.request.keys {
		delete(s.claims, claimed)
	}
	p.totalFetchTime += s.now - p.request.sentAt
	p.request.claimDeadline = 0
	s.hasWork = true
}
