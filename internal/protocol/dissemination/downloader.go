package dissemination

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// A failed request pauses its source for minBackoff, which doubles with each further unit of penalty.
	minBackoff = 200 * time.Millisecond
	// hedgeDelay is the time without a new dealing after which each tick hedges a request, or a missing push is requested.
	hedgeDelay = 100 * time.Millisecond
	// The timeouts double each time that the duplicates use up their budget, up to maxTimeoutDoublingCount times.
	maxTimeoutDoublingCount = 3
	// slowByteTime is the time of a byte at 1 Mbit/s.
	slowByteTime = 8 * time.Microsecond
	// No request lasts longer than maxTimeoutStretch timeouts, even if its source trickles other dealings so that this member is never idle.
	maxTimeoutStretch = 4
	// A request by dealer takes at most the window divided by minRequestCount, which keeps bursts short. It has room for two parts.
	minRequestCount = 8
	// This member lags if laggingDeliveryCount sources in a row are far ahead, and by at least minLagCount dealings. A single
	// one may lie.
	laggingDeliveryCount, minLagCount = 4, 16
)

// downloader requests the missing dealings under one window. Each source has at most one request.
type downloader struct {
	*missingTable
	window     window
	candidates candidateList
	hashes     hashTable
	// waiting holds the sources in sourceRequested and sourceBackingOff, in the order of their requests.
	waiting []*peer
	timer   timing.Deadline
	// dealerRequestCount is the number of requests by dealer in flight.
	dealerRequestCount int
	lastRequestID      uint64
	// progressAt is when the last new dealing arrived, and checkedAt when the requests were last checked.
	progressAt, checkedAt time.Duration
	// lastDeliveredSentAt is when the latest of the delivered requests was sent.
	lastDeliveredSentAt time.Duration
	// laggingCount is the number of deliveries in a row from sources that were far ahead.
	laggingCount int
	// admittedCount is the number of dealings that the current event has added.
	admittedCount int
}

func newDownloader(table *peerTable) downloader {
	memberCount := len(table.PeerOrder)
	missing := &missingTable{peerTable: table, dealings: make([]missingDealing, memberCount+1), excluded: newDealerSet(memberCount)}
	return downloader{
		missingTable: missing, window: newWindow(table.DealingSize), candidates: candidateList{missingTable: missing},
		hashes: hashTable{attempts: map[chain.Hash]attempts{}},
	}
}

func (d *downloader) handleStatus(p *peer, claimed dealerSet, status *wire.DealingStatus) {
	if claimed.contains(p.member) && !status.GetHasPendingPush() {
		d.stopAwaitingPush(p.member)
	}
	d.addHoldings(p, claimed)
	p.reportedLoad = status.GetServedCount()
	if p.lastSize == 0 && d.GetRoundTrip != nil {
		p.roundTrip = d.GetRoundTrip(p.member)
	}
	if p.request != nil {
		p.request.isAccepted = true
	}
	d.candidates.add(p)
}

func (d *downloader) removeSource(p *peer) {
	if p.step == sourceRequested {
		d.freeRequest(p.request, 0)
	}
	d.candidates.remove(p)
	d.waiting = removeElement(d.waiting, p)
	d.hashes.removeHolder(p)
	d.setPenalty(p, maxCrediblePenalty)
	if d.dealings[p.member].push == pushAwaited {
		d.stopAwaitingPush(p.member)
	}
}

func (d *downloader) handleBatch(p *peer, batch Batch) {
	if d.admittedCount > 0 {
		d.newSize += d.admittedCount * d.DealingSize
		d.progressAt = d.now
	}
	switch {
	case p.request != nil && p.request.id == batch.FetchID:
		d.handleReply(p, batch)
	case batch.FetchID >= firstRequestID:
		size := min((batch.DealingCount-d.admittedCount)*d.DealingSize, p.abandonedSize)
		p.abandonedSize -= size
		d.duplicateSize += size
	case batch.FetchID == 0 && batch.DealingCount > 0 && !p.hasPushed:
		d.handlePush(p)
	}
}

func (d *downloader) handlePush(p *peer) {
	p.hasPushed = true
	d.lastPushAt = d.now
	if d.admittedCount == 0 {
		d.duplicateSize += d.DealingSize
	}
	if d.window.getQueueDelay() > targetQueueDelay {
		d.window.adjust(d.DealingSize, 0)
	}
	if p.held != nil {
		d.queueStatus(p).IsAcknowledgement = true
	}
}

func (d *downloader) handleReply(p *peer, batch Batch) {
	answered := p.request
	d.duplicateSize += min((batch.DealingCount-d.admittedCount)*d.getBodySize(answered.form), answered.size)
	deliveredCount := min(d.countObtained(answered), batch.DealingCount)
	if deliveredCount > 0 {
		d.recordDelivery(p, deliveredCount*d.getBodySize(answered.form))
	}
	if p.step == sourceRequested {
		d.freeRequest(answered, 0)
	}
	p.request = nil
	if answered.hashes != nil {
		// A source that lacks a hash has not failed. Any answer covers the first one, so the queue shrinks.
		p.wantedHashes.removeAll(answered.hashes[:max(1, len(answered.hashes)-batch.UnansweredCount)])
	}
	switch {
	case answered.hashes != nil || deliveredCount > 0:
		d.resumeSource(p)
	case p.step == sourceRequested:
		// If all sources are busy, fewer requests get the same bytes.
		d.window.resize(-d.DealingSize / 2)
		d.startBackoff(p, p.penalty+1)
	}
}

// countObtained returns how many of a request's dealings this member no longer lacks.
func (d *downloader) countObtained(sent *request) (count int) {
	for _, dealer := range sent.dealers {
		if d.held.contains(dealer) || (sent.form == FormPart && d.dealings[dealer].hasPart) {
			count++
		}
	}
	for _, hash := range sent.hashes {
		if !d.IsMissing(hash) {
			count++
		}
	}
	return count
}

func (d *downloader) recordDelivery(p *peer, size int) {
	p.lastLatency = d.now - p.request.sentAt
	p.lastSize = size
	d.lastDeliveredSentAt = max(d.lastDeliveredSentAt, p.request.sentAt)
	d.setPenalty(p, 0)
	d.candidates.latencies.add(p.lastLatency)
	if p.step == sourceRequested {
		d.window.isBackground = p.request.form == FormRemainder && d.hasPauseEnded
		d.window.adjust(size, p.lastLatency)
	}
	if p.request.dealers != nil {
		d.queueStatus(p).IsAcknowledgement = true
		d.updatePhase(p)
	}
}

// updatePhase turns to parts when this member's link is full, and its sources hold over twice as many dealings. Those then vote
// long before it has every body, and it can follow them. A shortage that slows all members changes nothing.
func (d *downloader) updatePhase(source *peer) {
	if d.phase != fetchingWholes || !d.AcceptsParts || d.isPushCommittee() {
		return
	}
	d.laggingCount++
	if !d.window.isCongested() || source.held.countDifference(d.held) < d.heldCount+minLagCount {
		d.laggingCount = 0
	}
	if d.laggingCount == laggingDeliveryCount {
		d.setPhase(fetchingParts)
	}
}

// freeRequest returns a request's part of the window, and lets other sources be asked for its dealings.
func (d *downloader) freeRequest(sent *request, lateCount int) {
	if sent.isFreed {
		return
	}
	sent.isFreed = true
	d.window.usedSize -= sent.size
	if sent.dealers != nil {
		d.dealerRequestCount--
	}
	d.addAttempts(sent, attempts{activeCount: -1, lateCount: lateCount})
}

func (d *downloader) addAttempts(sent *request, change attempts) {
	for _, dealer := range sent.dealers {
		d.dealings[dealer].add(change)
		d.updateExclusion(dealer)
	}
	d.hashes.addAttempts(sent.hashes, change)
}

// startBackoff at most doubles the pause of a source that keeps failing, so that outlasts the failure by at most its duration.
func (d *downloader) startBackoff(p *peer, penalty int) {
	d.setPenalty(p, penalty)
	p.step = sourceBackingOff
	p.lastSize = 0
	p.retryAt = d.now + timing.ComputeBackoff(minBackoff, transcriptInterval, p.penalty-1)
	d.timer.ArmBy(p.retryAt)
}

func (d *downloader) resumeSource(p *peer) {
	if p.isWaiting() {
		d.waiting = removeElement(d.waiting, p)
		p.step = sourceIdle
	}
	d.candidates.add(p)
	d.hashes.hasWork = true
}

// extendTimeout makes this member wait longer once it has mistaken late dealings for lost ones. Only a whole dealing shows
// progress, so one that exceeds the first window needs further time.
func (d *downloader) extendTimeout(timeout time.Duration) time.Duration {
	timeout += time.Duration(max(0, d.DealingSize-initialWindowSize)) * slowByteTime
	return timeout << min(d.countSpentBudgets(), maxTimeoutDoublingCount)
}

// hasTimedOut reports whether a later request has overtaken a request by the timeout, or no dealing at all has arrived for that
// long. A shortage at this end delays all replies alike, so it neither causes a timeout nor postpones one.
func (d *downloader) hasTimedOut(sent *request, readUntil time.Duration) bool {
	timeout := responseTimeout
	if sent.isAccepted {
		timeout = computeTransferTimeout(sent.size)
	}
	return max(d.lastDeliveredSentAt-sent.sentAt, d.computeIdleTime(sent, readUntil), (readUntil-sent.sentAt)/maxTimeoutStretch) >= d.extendTimeout(timeout)
}

func (d *downloader) computeIdleTime(sent *request, readUntil time.Duration) time.Duration {
	return readUntil - max(sent.sentAt, d.progressAt)
}

// computeReadTime returns the time until which this member has read its input. Later replies may be in its link's queue or,
// after a stall, in its sockets.
func (d *downloader) computeReadTime() time.Duration {
	if d.stall.end > d.checkedAt {
		return d.checkedAt - 2*d.window.getQueueDelay()
	}
	return d.now - 2*d.window.getQueueDelay()
}

func (d *downloader) checkWaitingSources() {
	readUntil := d.computeReadTime()
	d.checkedAt = d.now
	d.timer.Stop()
	for _, p := range slices.Clone(d.waiting) {
		switch {
		case p.step == sourceBackingOff && d.now < p.retryAt:
			d.timer.ArmBy(p.retryAt)
		case p.step == sourceBackingOff:
			d.resumeSource(p)
		case d.hasTimedOut(p.request, readUntil):
			d.freeRequest(p.request, 1)
			d.startBackoff(p, max(p.penalty+1, maxCrediblePenalty))
		default:
			d.timer.ArmBy(d.computeNextTick())
		}
	}
	d.hedgeOldestRequest(readUntil)
}

// hedgeOldestRequest lets an idle member ask other sources for the dealings of one request. Their reply overtakes the other
// requests, which then time out.
func (d *downloader) hedgeOldestRequest(readUntil time.Duration) {
	for _, p := range d.waiting {
		if p.step == sourceRequested && !p.request.isFreed {
			if d.computeIdleTime(p.request, readUntil) >= d.extendTimeout(hedgeDelay)+d.getExtraTime()/2 {
				d.freeRequest(p.request, 1)
			}
			return
		}
	}
}

func (d *downloader) advance(isActive bool) {
	if d.pushTimer.IsDue(d.now) {
		d.expirePushes()
	}
	if d.pauseEnd.IsDue(d.now) {
		d.window.restart()
		d.resumeRemainders()
	}
	if d.timer.IsDue(d.now) {
		d.checkWaitingSources()
	}
	if isActive {
		d.requestByDealer()
	}
	if isActive && d.phase == fetchingParts && d.partCount > 0 && d.window.hasRoom() {
		// No source offers a further part.
		d.setPhase(fetchingRemainders)
		d.requestByDealer()
	}
	d.requestByHash()
}

func (d *downloader) requestByDealer() {
	if d.hasNewlyRequestable && d.window.hasRoom() {
		d.hasNewlyRequestable = false
		for _, member := range d.PeerOrder {
			d.candidates.add(d.peers[member])
		}
	}
	for d.window.hasRoom() {
		p := d.candidates.takeBest()
		if p == nil {
			return
		}
		size := min(max(2*p.lastSize, firstBatchSize), max(d.window.size/minRequestCount, d.DealingSize+d.PartSize))
		if dealers := d.selectDealers(p, size); dealers != nil {
			d.startRequest(p, &request{dealers: dealers, form: d.selectForm(dealers[0])})
		}
	}
}

// canRequestByHash permits what the requests by dealer leave of the window. While those are in flight a hash may name one of
// their dealings, so it then permits one request at a time, within the budget for duplicates.
func (d *downloader) canRequestByHash() bool {
	return d.window.hasRoom() && (d.dealerRequestCount == 0 || (d.hashes.activeCount == 0 && d.countSpentBudgets() == 0))
}

func (d *downloader) requestByHash() {
	if !d.hashes.hasWork || !d.canRequestByHash() {
		return
	}
	canRequest := func(hash chain.Hash) bool { return d.canRequest(d.hashes.attempts[hash]) && d.IsMissing(hash) }
	for _, p := range d.hashes.listHolders(d.IsMissing) {
		if !d.canRequestByHash() {
			return
		}
		if p.isWaiting() {
			continue
		}
		if hashes := p.wantedHashes.selectFirst(d.countPerBatch(d.window.size/2, FormWhole), canRequest); hashes != nil {
			d.candidates.remove(p)
			d.startRequest(p, &request{hashes: hashes, isAccepted: true})
		}
	}
	d.hashes.hasWork = false
}

func (d *downloader) startRequest(p *peer, next *request) {
	d.lastRequestID++
	next.id = firstRequestID + d.lastRequestID
	next.sentAt = d.now
	next.size = (len(next.dealers) + len(next.hashes)) * d.getBodySize(next.form)
	if p.request != nil {
		p.abandonedSize += p.request.size
	}
	p.request = next
	p.step = sourceRequested
	d.waiting = append(d.waiting, p)
	d.window.usedSize += next.size
	d.addAttempts(next, attempts{activeCount: 1})
	d.timer.ArmBy(d.computeNextTick())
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
	status.RequestedForm = uint32(next.form)
	for _, dealer := range next.dealers {
		status.RequestedDealers = append(status.RequestedDealers, uint32(dealer))
	}
}

func (d *downloader) addDeadlines(wake *timing.Deadline) {
	if len(d.waiting) > 0 {
		wake.Merge(d.timer)
	}
	wake.Merge(d.pauseEnd)
	if d.heldCount < len(d.PeerOrder) {
		wake.Merge(d.pushTimer)
	}
}

func (d *downloader) describe() string {
	if d.obtainableCount == 0 && len(d.waiting) == 0 {
		return ""
	}
	var requestedCount, requestCount, unansweredCount int
	for _, p := range d.waiting {
		if p.step == sourceRequested {
			requestedCount += len(p.request.dealers) + len(p.request.hashes)
			requestCount++
			if !p.request.isAccepted {
				unansweredCount++
			}
		}
	}
	return fmt.Sprintf("%d whole, %d offered (%d held as parts), %d requested from %d sources (%d silent), %d sources paused; "+
		"window %d of %d kB, queue %d ms, latency %d ms, timeout %d ms, duplicates %d kB",
		d.heldCount, d.obtainableCount, d.partCount, requestedCount, requestCount, unansweredCount, len(d.waiting)-requestCount,
		d.window.usedSize/1000, d.window.size/1000, d.window.getQueueDelay().Milliseconds(), d.candidates.getMedianLatency().Milliseconds(),
		d.extendTimeout(responseTimeout).Milliseconds(), d.duplicateSize/1000)
}
