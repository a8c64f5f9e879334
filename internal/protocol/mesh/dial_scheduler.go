package mesh

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// dialScheduler decides when each needed peer without a connection is dialed.
//
// A dial with a trigger starts at once: the peer is new, has a new address, or another lost peer answers again. A retry
// waits for the peer's backoff. But many lost peers probably have one cause, so one of them tells as much as all: the
// node then ignores the backoffs and retries one peer per ProbeInterval. In any partition all sides but one are in that
// state, so a heal is noticed within that interval.
type dialScheduler struct {
	budget                  *rate.Limiter
	nextProbeAt, lastHealAt time.Duration
	hasGossipLink           bool
	// dialTime is the median of recentDialTimes, the durations of the last successful dials.
	dialTime        time.Duration
	recentDialTimes []time.Duration
	lastSampleAt    time.Duration
}

// peerCounts summarizes the expected peers.
type peerCounts struct {
	total, lost, connected int
	// These count the peers of which this node is the preferred dialer.
	preferred, unconnected int
}

func countPeers(peers []*peerState) (counts peerCounts) {
	for _, peer := range peers {
		if !peer.isExpected {
			continue
		}
		counts.total++
		if peer.isLost {
			counts.lost++
		}
		if peer.connection != nil {
			counts.connected++
		}
		if !peer.dialsFirst {
			continue
		}
		counts.preferred++
		if peer.connection == nil {
			counts.unconnected++
		}
	}
	return counts
}

func (c peerCounts) isIsolated(hasGossipLink bool) bool { return c.connected == 0 && !hasGossipLink }

// getProbeDeadline returns the time by which an isolated node retries peer, also beside its regular probes. Two such nodes
// may reach only each other, and G8 needs just one of them to dial. So the other end has the time of a full cycle of probes.
func (c peerCounts) getProbeDeadline(peer *peerState) time.Duration {
	cycle := isolatedProbeCycle
	if !peer.dialsFirst {
		cycle = max(cycle, time.Duration(c.total)*ProbeInterval)
	}
	if peer.isLost {
		return peer.lastDialAt + cycle
	}
	return peer.retryAt.GetTime() + cycle - MinBackoff
}

// getProbeInterval lets a node that reaches any validator try every lost peer within maxProbeCycle.
func (c peerCounts) getProbeInterval(hasGossipLink bool) time.Duration {
	if c.isIsolated(hasGossipLink) {
		return ProbeInterval
	}
	return min(ProbeInterval, maxProbeCycle/time.Duration(c.lost))
}

func (s *dialScheduler) recordDialTime(now time.Duration, duration time.Duration) {
	const sampleCount = 9
	s.lastSampleAt = now
	s.recentDialTimes = append(s.recentDialTimes[max(0, len(s.recentDialTimes)+1-sampleCount):], min(duration, maxDialTime))
	s.dialTime = slices.Sorted(slices.Values(s.recentDialTimes))[(len(s.recentDialTimes)-1)/2]
}

// resizeBudget keeps the number of used tokens.
func (s *dialScheduler) resizeBudget(now time.Duration, peerCount int) {
	capacity := DialBurst + dialsPerFurtherPeer*max(0, peerCount-DialBurst)
	if capacity == s.budget.Burst() {
		return
	}
	budgetTime := time.Unix(0, 0).Add(now)
	usedCount := s.budget.Burst() - int(s.budget.TokensAt(budgetTime))
	s.budget = rate.NewLimiter(DialsPerSecond, capacity)
	s.budget.AllowN(budgetTime, min(usedCount, capacity))
}

func (s *dialScheduler) refundToken(now time.Duration) { s.budget.AllowN(time.Unix(0, 0).Add(now), -1) }

// selectDials returns the peers to dial now, and when to ask again.
func (s *dialScheduler) selectDials(now time.Duration, peers []*peerState) (due []*peerState, wakeAt timing.Deadline) {
	// The samples of a past overload must not delay later fallback dials.
	if now-s.lastSampleAt > MaxBackoff && s.dialTime > initialDialTime {
		s.dialTime = initialDialTime
		s.recentDialTimes = nil
	}
	due, wakeAt = s.listDuePeers(now, peers)
	if len(due) == 0 {
		return nil, wakeAt
	}
	slotTime := minDialSlotTime + 4*s.dialTime
	slotCount, slotFreedAt := MaxConcurrentDials, now+slotTime
	for _, peer := range peers {
		if !peer.isDialing {
			continue
		}
		if freedAt := peer.lastDialAt + slotTime; freedAt > now {
			slotCount--
			slotFreedAt = min(slotFreedAt, freedAt)
		}
	}
	budgetTime := time.Unix(0, 0).Add(now)
	tokenCount := int(s.budget.TokensAt(budgetTime))
	if count := max(0, min(slotCount, tokenCount)); count < len(due) {
		if tokenCount < slotCount {
			slotFreedAt = now + time.Second/DialsPerSecond
		}
		slices.SortStableFunc(due, func(a, b *peerState) int { return cmp.Compare(a.lastDialAt, b.lastDialAt) })
		due = due[:count]
		wakeAt.ArmBy(slotFreedAt)
	}
	s.budget.AllowN(budgetTime, len(due))
	return due, wakeAt
}

func (s *dialScheduler) listDuePeers(now time.Duration, peers []*peerState) (due []*peerState, wakeAt timing.Deadline) {
	counts := countPeers(peers)
	isCutOff := 3*counts.lost > counts.total
	isProbing := isCutOff || counts.lost > maxRetriedPeers
	isIsolated := isCutOff && counts.isIsolated(s.hasGossipLink)
	getProbeRank := func(peer *peerState) time.Duration {
		if isIsolated {
			return counts.getProbeDeadline(peer)
		}
		return peer.lastDialAt
	}
	var probed *peerState
	for _, peer := range peers {
		if !peer.isNeeded() || peer.connection != nil || peer.isDialing && !peer.hasNewAddress {
			continue
		}
		dialAt := peer.triggerAt
		if !isProbing || !peer.isLost && (!isCutOff || peer.isUnstable()) {
			dialAt.Merge(peer.retryAt)
		} else if peer.retryAt.IsArmed() && (probed == nil || peer.isProbedBefore(probed, getProbeRank)) {
			probed = peer
		}
		if !peer.dialsFirst && dialAt.IsArmed() {
			// The backoff plus the fallback delay could exceed the limit of G8.
			latest := peer.lastDialAt + maxProbeCycle
			isCapped := peer.isLost && dialAt.GetTime() < latest
			dialAt = timing.NewDeadline(s.getFallbackTime(dialAt.GetTime(), counts))
			if isCapped {
				dialAt.ArmBy(latest)
			}
		}
		if isCutOff && peer.isExpected && peer.retryAt.IsArmed() { // also after the isolation, whose end reorders the probes
			dialAt.ArmBy(counts.getProbeDeadline(peer))
		}
		if dialAt.IsDue(now) {
			due = append(due, peer)
		} else {
			wakeAt.Merge(dialAt)
		}
	}
	if probed == nil {
		return due, wakeAt
	}
	probeAt := max(s.nextProbeAt, probed.lastDialAt+ProbeInterval)
	if probeAt <= now {
		s.nextProbeAt = now + counts.getProbeInterval(s.hasGossipLink)
		probeAt = s.nextProbeAt
		if !slices.Contains(due, probed) {
			due = append(due, probed)
		}
	}
	wakeAt.ArmBy(probeAt)
	return due, wakeAt
}

// getFallbackTime returns when the end that is not preferred starts a dial that the preferred end would start at
// dialAt. The fallback reaches a peer that has backed off, or that cannot connect to this node. It is wasted if the peer
// is only slow or has not started yet. This node's own preferred dials are a sample of that, so the delay grows with
// their duration and with the share of them that has not succeeded.
func (s *dialScheduler) getFallbackTime(dialAt time.Duration, counts peerCounts) time.Duration {
	failedShare := float64(counts.unconnected) / float64(max(1, counts.preferred))
	delay := minFallbackDelay + 2*s.dialTime + time.Duration(failedShare*failedShare*float64(FallbackDelay))
	return dialAt + delay
}
