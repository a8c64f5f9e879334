package dissemination

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// A failed request pauses its source for minBackoff, which doubles with each further unit of penalty.
	minBackoff = 200 * time.Millisecond
	maxBackoff = 30 * time.Second
	// A source's claims stop counting at maxCrediblePenalty: after one timeout, or three refusals in a row.
	refusalPenalty, timeoutPenalty, maxCrediblePenalty = 1, 3, 3

	// The expected latencies of the sources that have delivered nothing. Dealers go first, because a new dealing has no other holder.
	untriedDealerLatency = 600 * time.Millisecond
	untriedLatency       = 700 * time.Millisecond

	// overBudgetTimeoutFactor lengthens the timeouts once they have caused too many duplicates.
	overBudgetTimeoutFactor = 4
)

// sourceStep is what this member does with a peer as a source of dealings.
type sourceStep uint8

const (
	// sourceIdle means that the peer had nothing to request when it was last checked.
	sourceIdle sourceStep = iota
	sourceCandidate
	sourceRequested
	sourceBackingOff
)

// sourceState is the part of a peer that the downloader owns.
type sourceState struct {
	step sourceStep
	// request stays set after its timeout, so that a late reply still counts.
	request *request
	retryAt time.Duration
	// penalty grows with each failed request, and is 0 after a delivery.
	penalty int
	// lastLatency and lastCount describe the last delivery.
	lastLatency time.Duration
	lastCount   int
	// rank orders the candidates.
	rank                time.Duration
	hasAcknowledgedPush bool
	wantedHashes        hashQueue
}

func (s *sourceState) isCredible() bool { return s.penalty < maxCrediblePenalty }

// request names its dealings either by their dealers or by their hashes.
type request struct {
	id      uint64
	dealers []int
	hashes  []chain.Hash
	sentAt  time.Duration
	// isAccepted means that the source has shown that it is running, or cannot show it.
	isAccepted bool
}

// downloader requests the missing dealings under one window. Each source has at most one request, and the sources that
// answered fastest get the next ones. So the load moves to near members with spare capacity, on warm connections.
type downloader struct {
	*missingTable
	window window
	hashes hashTable
	// candidates is sorted with the best source last.
	candidates []*peer
	// waiting holds the sources in sourceRequested and sourceBackingOff.
	waiting []*peer
	timer   timing.Deadline
	// dealerRequestCount is the number of requests by dealer in flight.
	dealerRequestCount int
	lastRequestID      uint64
	progressAt         time.Duration
}

func (d *downloader) handleHoldings(p *peer, claimed dealerSet, hasPendingPush bool) {
	if p.held == nil {
		p.held = newDealerSet(len(d.PeerOrder))
	}
	if claimed.contains(p.member) && !hasPendingPush {
		d.stopAwaitingPush(p.member)
	}
	for dealer := range claimed.iterateDifference(d.held) {
		if !p.held.contains(dealer) {
			d.awaitPush(dealer)
			if p.isCredible() {
				d.addClaim(dealer, 1)
			}
		}
	}
	p.held.addAll(claimed)
	if p.request != nil {
		p.request.isAccepted = true
	}
	d.addCandidate(p)
}

// addCandidate puts the source with the latest status first among equals, because it was running a moment ago.
func (d *downloader) addCandidate(p *peer) {
	if p.step == sourceCandidate {
		d.candidates = removeElement(d.candidates, p)
		p.step = sourceIdle
	}
	if p.step != sourceIdle || p.held.isSubsetOf(d.excluded) {
		return
	}
	switch {
	case p.lastCount > 0:
		p.rank = p.lastLatency
	case p.holds(p.member) && !d.excluded.contains(p.member):
		p.rank = untriedDealerLatency
	default:
		p.rank = untriedLatency
	}
	p.rank += time.Duration(p.penalty) * untriedLatency
	p.step = sourceCandidate
	index, _ := slices.BinarySearchFunc(d.candidates, p.rank-1, func(other *peer, rank time.Duration) int { return cmp.Compare(rank, other.rank) })
	d.candidates = slices.Insert(d.candidates, index, p)
}

func (d *downloader) removeSource(p *peer) {
	switch p.step {
	case sourceCandidate:
		d.candidates = removeElement(d.candidates, p)
	case sourceRequested:
		d.releaseRequest(p.request, 0)
	case sourceIdle, sourceBackingOff:
	}
	d.waiting = removeElement(d.waiting, p)
	d.hashes.removeHolder(p)
	d.setPenalty(p, maxCrediblePenalty)
	if d.dealings[p.member].push == pushAwaited {
		d.stopAwaitingPush(p.member)
	}
}

func (d *downloader) setPenalty(p *peer, penalty int) {
	wasCredible := p.isCredible()
	p.penalty = penalty
	switch {
	case wasCredible && !p.isCredible():
		d.addClaims(p, -1)
	case !wasCredible && p.isCredible():
		d.addClaims(p, 1)
	}
}

func (d *downloader) handleBatch(p *peer, batch Batch) {
	d.newSize += batch.NewCount * d.DealingSize
	if batch.NewCount > 0 {
		d.progressAt = d.now
	}
	if batch.FetchID < firstRequestID {
		d.handlePush(p, batch)
		return
	}
	d.duplicateSize += (batch.DealingCount - batch.NewCount) * d.DealingSize
	answered := p.request
	if answered == nil || answered.id != batch.FetchID {
		return
	}
	deliveredCount := len(answered.dealers) + len(answered.hashes) - d.countMissing(answered)
	deliveredCount = min(deliveredCount, batch.DealingCount)
	if deliveredCount > 0 {
		d.recordDelivery(p, deliveredCount)
	}
	if p.step == sourceRequested {
		d.releaseRequest(answered, 0)
	}
	p.request = nil
	if answered.hashes != nil {
		// A source that lacks a hash has not failed. Any answer covers the first one, so the queue shrinks.
		p.wantedHashes.removeAll(answered.hashes[:max(1, len(answered.hashes)-batch.UnansweredCount)])
		d.hashes.hasWork = true
	}
	if answered.hashes == nil && deliveredCount == 0 {
		// If all sources are busy, fewer requests get the same bytes.
		d.window.resize(-d.DealingSize / 2)
		d.startBackoff(p, refusalPenalty)
	} else if p.step == sourceRequested || p.step == sourceBackingOff {
		d.resumeSource(p)
	}
}

func (d *downloader) handlePush(p *peer, batch Batch) {
	if batch.NewCount > 0 && d.pushTimer.IsArmed() {
		d.restartPushTimer()
	}
	if batch.DealingCount > 0 && p.held != nil && !p.hasAcknowledgedPush {
		p.hasAcknowledgedPush = true
		d.queueStatus(p).IsAcknowledgement = true
	}
}

func (d *downloader) countMissing(sent *request) (count int) {
	for _, dealer := range sent.dealers {
		if !d.held.contains(dealer) {
			count++
		}
	}
	for _, hash := range sent.hashes {
		if d.IsMissing(hash) {
			count++
		}
	}
	return count
}

func (d *downloader) recordDelivery(p *peer, count int) {
	p.lastLatency = d.now - p.request.sentAt
	p.lastCount = count
	d.setPenalty(p, 0)
	d.window.latencies.add(p.lastLatency)
	if p.step == sourceRequested {
		d.window.adjust(count*d.DealingSize, p.lastLatency)
	}
	if p.request.dealers != nil {
		d.queueStatus(p).IsAcknowledgement = true
	}
}

func (d *downloader) getSize(sent *request) int {
	return (len(sent.dealers) + len(sent.hashes)) * d.DealingSize
}

// releaseRequest returns a request's part of the window, and lets other sources be asked for its dealings.
func (d *downloader) releaseRequest(sent *request, timeoutCount int) {
	d.window.usedSize -= d.getSize(sent)
	if sent.dealers != nil {
		d.dealerRequestCount--
	}
	d.addAttempts(sent, attempts{activeCount: -1, timeoutCount: timeoutCount})
	d.hashes.hasWork = true
}

func (d *downloader) addAttempts(sent *request, change attempts) {
	for _, dealer := range sent.dealers {
		d.dealings[dealer].add(change)
		d.updateExclusion(dealer)
	}
	d.hashes.addAttempts(sent.hashes, change)
}

func (d *downloader) startBackoff(p *peer, penalty int) {
	if p.step != sourceRequested {
		return
	}
	d.setPenalty(p, p.penalty+penalty)
	p.step = sourceBackingOff
	p.lastCount = 0
	p.retryAt = d.now + timing.ComputeBackoff(minBackoff+d.localLatency, maxBackoff, p.penalty-1)
	d.timer.ArmBy(p.retryAt)
}

func (d *downloader) resumeSource(p *peer) {
	d.waiting = removeElement(d.waiting, p)
	p.step = sourceIdle
	d.addCandidate(p)
	d.hashes.hasWork = true
}

// computeDeadline returns when a waiting source's request times out, or its backoff ends.
func (d *downloader) computeDeadline(p *peer) time.Duration {
	if p.step == sourceBackingOff {
		return p.retryAt
	}
	expectedSize := 0
	if p.request.isAccepted {
		expectedSize = d.getSize(p.request)
	}
	timeout := d.window.computeTimeout(expectedSize) + 2*d.localLatency
	if !d.hasDuplicateBudget() {
		timeout *= overBudgetTimeoutFactor
	}
	return p.request.sentAt + timeout
}

func (d *downloader) expireRequests() {
	d.timer.Stop()
	for _, p := range slices.Clone(d.waiting) {
		switch deadline := d.computeDeadline(p); {
		case d.now < deadline:
			d.timer.ArmBy(deadline)
		case p.step == sourceRequested:
			d.releaseRequest(p.request, 1)
			d.startBackoff(p, timeoutPenalty)
		default:
			d.resumeSource(p)
		}
	}
}

func (d *downloader) advance(isActive bool) {
	d.expirePushes()
	if d.timer.IsDue(d.now) {
		d.expireRequests()
	}
	if isActive {
		d.requestByDealer()
	}
	d.requestByHash()
}

func (d *downloader) requestByDealer() {
	if d.hasNewlyRequestable && d.window.hasRoom() {
		d.hasNewlyRequestable = false
		for _, member := range d.PeerOrder {
			if p := d.peers[member]; p.step == sourceIdle {
				d.addCandidate(p)
			}
		}
	}
	for len(d.candidates) > 0 && d.window.hasRoom() {
		p := d.candidates[len(d.candidates)-1]
		d.candidates = d.candidates[:len(d.candidates)-1]
		p.step = sourceIdle
		if dealers := d.selectDealers(p); len(dealers) > 0 {
			d.startRequest(p, &request{dealers: dealers})
		}
	}
}

// selectDealers prefers the dealings with the fewest known holders, so that each soon has many. Ties differ between members.
func (d *downloader) selectDealers(p *peer) []int {
	limit := min(max(2*p.lastCount, d.countPerBatch(firstBatchSize)), d.countPerBatch(d.window.size/8))
	compareRarity := func(a, b int) int {
		return cmp.Or(cmp.Compare(d.dealings[a].claimCount, d.dealings[b].claimCount), cmp.Compare(d.orderIndexes[a], d.orderIndexes[b]))
	}
	var dealers []int
	for dealer := range p.held.iterateDifference(d.excluded) {
		if len(dealers) < limit || compareRarity(dealer, dealers[limit-1]) < 0 {
			index, _ := slices.BinarySearchFunc(dealers, dealer, compareRarity)
			dealers = slices.Insert(dealers[:min(len(dealers), limit-1)], index, dealer)
		}
	}
	return dealers
}

// requestByHash uses what the requests by dealer leave of the window. While those are in flight a hash may name one of their
// dealings, so it then makes one request at a time, within the budget for duplicates.
func (d *downloader) requestByHash() {
	if !d.hashes.hasWork || !d.window.hasRoom() || (d.dealerRequestCount > 0 && !d.hasDuplicateBudget()) {
		return
	}
	d.hashes.hasWork = false
	for _, p := range d.hashes.listHolders(d.IsMissing) {
		if !d.window.hasRoom() || (d.dealerRequestCount > 0 && d.hashes.activeCount > 0) {
			return
		}
		if p.step == sourceRequested || p.step == sourceBackingOff {
			continue
		}
		canRequest := func(hash chain.Hash) bool { return d.canRequest(d.hashes.attempts[hash]) && d.IsMissing(hash) }
		if hashes := p.wantedHashes.selectFirst(d.countPerBatch(d.window.size/4), canRequest); len(hashes) > 0 {
			d.candidates = removeElement(d.candidates, p)
			d.startRequest(p, &request{hashes: hashes, isAccepted: true})
		}
	}
}

func (d *downloader) startRequest(p *peer, next *request) {
	d.lastRequestID++
	next.id = firstRequestID + d.lastRequestID
	next.sentAt = d.now
	p.request = next
	p.step = sourceRequested
	d.waiting = append(d.waiting, p)
	d.window.usedSize += d.getSize(next)
	d.addAttempts(next, attempts{activeCount: 1})
	d.timer.ArmBy(d.computeDeadline(p))
	if next.hashes != nil {
		fetch := &wire.FetchRequest{Id: next.id}
		for _, hash := range next.hashes {
			fetch.Hashes = append(fetch.Hashes, hash[:]...)
		}
		d.queueFrame(p, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_FetchRequest{FetchRequest: fetch}})
		return
	}
	d.dealerRequestCount++
	status := d.queueStatus(p)
	status.RequestId = next.id
	for _, dealer := range next.dealers {
		status.RequestedDealers = append(status.RequestedDealers, uint32(dealer))
	}
}

func (d *downloader) addDeadlines(wake *timing.Deadline) {
	if len(d.waiting) > 0 {
		wake.Merge(d.timer)
	}
	if d.heldCount < len(d.PeerOrder) {
		wake.Merge(d.pushTimer)
	}
}
