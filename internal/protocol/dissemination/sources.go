package dissemination

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// A source's claims stop counting at maxCrediblePenalty: after one timeout, or three refusals in a row.
	maxCrediblePenalty = 3

	// A rank is an expected latency, and the lowest goes first. explorationRank puts an untried source behind the usual ones.
	explorationRank = 200 * time.Millisecond
	// An untried source's connection is cold, so it needs firstBatchRoundTripCount round trips for firstBatchSize.
	firstBatchRoundTripCount = 3
	// loadRank is added for each whole transcript that a source has served.
	loadRank = 20 * time.Millisecond
	// The time since a source's last status counts divided by silenceDivisor, because the source may have stopped.
	silenceDivisor = 4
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
	// abandonedSize is the size of the earlier requests that the source may still answer.
	abandonedSize int
	retryAt       time.Duration
	// penalty grows with each failed request, and is 0 after a delivery.
	penalty int
	// lastLatency and lastSize describe the last request, if it was delivered.
	lastLatency time.Duration
	lastSize    int
	// roundTrip stands for lastLatency while the source is untried.
	roundTrip time.Duration
	// reportedLoad is the number of dealings that the peer says it has served.
	reportedLoad uint32
	hasPushed    bool
	wantedHashes hashQueue
}

func (s *sourceState) isCredible() bool { return s.penalty < maxCrediblePenalty }

func (s *sourceState) isWaiting() bool {
	return s.step == sourceRequested || s.step == sourceBackingOff
}

// request names its dealings either by their dealers or by their hashes.
type request struct {
	id      uint64
	dealers []int
	hashes  []chain.Hash
	form    Form
	sentAt  time.Duration
	size    int
	// isAccepted means that the source has shown that it is running, or cannot show it.
	isAccepted bool
	// isFreed means that the request no longer holds its part of the window, and that other sources may be asked.
	isFreed bool
}

// candidateList holds the sources that may have something to request.
type candidateList struct {
	*missingTable
	sources []*peer
	// latencies holds those of the last deliveries.
	latencies sampleRing
}

func (l *candidateList) getMedianLatency() time.Duration {
	return l.latencies.getRanked(sampleCount / 2)
}

// add takes a source that may have become able to take a request.
func (l *candidateList) add(p *peer) {
	if p.step == sourceIdle && !p.held.isSubsetOf(l.excluded) {
		p.step = sourceCandidate
		l.sources = append(l.sources, p)
	}
}

func (l *candidateList) remove(p *peer) {
	if p.step == sourceCandidate {
		l.sources = removeElement(l.sources, p)
		p.step = sourceIdle
	}
}

// takeBest returns nil if no source has anything to request. It ranks them anew, because a stored rank would favour the sources
// that have stopped: theirs would date from before this member's latencies rose.
func (l *candidateList) takeBest() (best *peer) {
	medianLatency := l.getMedianLatency()
	var bestRank time.Duration
	l.sources = slices.DeleteFunc(l.sources, func(p *peer) bool {
		switch rank := l.computeRank(p, medianLatency); {
		case best != nil && rank >= bestRank:
		case p.held.isSubsetOf(l.excluded):
			p.step = sourceIdle
		default:
			best, bestRank = p, rank
		}
		return p.step == sourceIdle
	})
	if best != nil {
		l.remove(best)
	}
	return best
}

// computeRank prefers the sources that answered fastest, so the load moves to near members with spare capacity, on warm connections.
func (l *candidateList) computeRank(p *peer, medianLatency time.Duration) time.Duration {
	memberCount := time.Duration(len(l.PeerOrder))
	rank := time.Duration(p.penalty)*responseTimeout + time.Duration(p.reportedLoad)*loadRank/memberCount
	rank += (l.now - p.delay.updatedAt) / silenceDivisor
	if p.lastSize > 0 {
		return rank + p.lastLatency
	}
	if l.phase != fetchingWholes {
		// Only a member that lags may prefer its neighbours. The others must carry the dealings between the regions.
		rank += firstBatchRoundTripCount * p.roundTrip
	}
	// The secret order keeps all members from choosing the same source.
	return rank + 2*medianLatency + explorationRank + explorationRank/2*time.Duration(l.orderIndexes[p.member])/memberCount
}
