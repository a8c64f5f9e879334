package dissemination

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// A source's claims stop counting at maxCrediblePenalty: after one timeout, or three refusals in a row.
	refusalPenalty, timeoutPenalty, maxCrediblePenalty = 1, 3, 3

	// A rank is an expected latency, and the lowest goes first. explorationRank puts an untried source behind the usual ones,
	// and penaltyRank one that has failed behind those.
	explorationRank = 100 * time.Millisecond
	penaltyRank     = time.Second
	// loadRank is added for each whole transcript that a source has served.
	loadRank = 20 * time.Millisecond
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
	// reportedLoad is the number of dealings that the peer says it has served.
	reportedLoad uint32
	rank         time.Duration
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
	// size is that of the dealings, and reservedSize the part of the window that the request still holds.
	size, reservedSize int
	// isAccepted means that the source has shown that it is running, or cannot show it.
	isAccepted bool
	// isHedged means that a second source may be asked.
	isHedged bool
}

// candidateList holds the sources that may have something to request. Those that answered fastest go first, so the load moves
// to near members with spare capacity, on warm connections.
type candidateList struct {
	*missingTable
	// sorted has the best source last.
	sorted []*peer
}

// update ranks a source again, unless it is waiting.
func (l *candidateList) update(p *peer, medianLatency time.Duration) {
	l.remove(p)
	if p.step != sourceIdle || p.held.isSubsetOf(l.excluded) {
		return
	}
	p.rank = l.computeRank(p, medianLatency)
	p.step = sourceCandidate
	index, _ := slices.BinarySearchFunc(l.sorted, p.rank, func(other *peer, rank time.Duration) int { return cmp.Compare(rank, other.rank) })
	l.sorted = slices.Insert(l.sorted, index, p)
}

func (l *candidateList) computeRank(p *peer, medianLatency time.Duration) time.Duration {
	memberCount := time.Duration(len(l.PeerOrder))
	rank := time.Duration(p.penalty)*penaltyRank + time.Duration(p.reportedLoad)*loadRank/memberCount
	if p.lastSize > 0 {
		return rank + p.lastLatency
	}
	if !p.holds(p.member) || l.excluded.contains(p.member) {
		// Dealers go first, because a new dealing has no other holder.
		rank += explorationRank
	}
	// The secret order keeps all members from choosing the same source.
	return rank + 2*medianLatency + explorationRank + explorationRank*time.Duration(l.orderIndexes[p.member])/memberCount
}

func (l *candidateList) remove(p *peer) {
	if p.step == sourceCandidate {
		l.sorted = removeElement(l.sorted, p)
		p.step = sourceIdle
	}
}

// takeBest returns nil if there is no candidate.
func (l *candidateList) takeBest() *peer {
	if len(l.sorted) == 0 {
		return nil
	}
	best := l.sorted[len(l.sorted)-1]
	l.sorted = l.sorted[:len(l.sorted)-1]
	best.step = sourceIdle
	return best
}
