package mesh

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// dialScheduler decides when each needed peer without a connection is dialed.
//
// A dial with a trigger starts at once: the peer is new, has a new address, or another lost peer answers again. A retry
// waits for the peer's backoff. But many lost peers probably have one cause, so one of them tells as much as all: the
// node then ignores the backoffs and retries one peer per ProbeInterval. In any partition all sides but one are in that
// state, so a heal is noticed within that interval.
type dialScheduler struct {
	budget                  *rate.Limiter
	nextProbeAt, lastHealAt time.Time
	// dialTime is the median of recentDialTimes, the durations of the last successful dials.
	dialTime        time.Duration
	recentDialTimes []time.Duration
	lastSampleAt    time.Time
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

// getProbeInterval lets a node that reaches any peer try every lost one within maxProbeCycle.
func (c peerCounts) getProbeInterval() time.Duration {
	if c.connected == 0 {
		return ProbeInterval
	}
	return min(ProbeInterval, maxProbeCycle/time.Duration(c.lost))
}

func (s *dialScheduler) recordDialTime(now time.Time, duration time.Duration) {
	const sampleCount = 9
	s.lastSampleAt = now
	s.recentDialTimes = append(s.recentDialTimes[max(0, len(s.recentDialTimes)+1-sampleCount):], min(duration, maxDialTime))
	s.dialTime = slices.Sorted(slices.Values(s.recentDialTimes))[(len(s.recentDialTimes)-1)/2]
}

// selectDials returns the peers to dial now, and when to ask again or zero.
func (s *dialScheduler) selectDials(now time.Time, peers []*peerState) (due []*peerState, wakeAt time.Time) {
	// The samples of a past overload must not delay later fallback dials.
	if now.Sub(s.lastSampleAt) > MaxBackoff && s.dialTime > initialDialTime {
		s.dialTime, s.recentDialTimes = initialDialTime, nil
	}
	due, wakeAt = s.listDuePeers(now, peers)
	if len(due) == 0 {
		return nil, wakeAt
	}
	slotTime := minDialSlotTime + 4*s.dialTime
	slotCount, slotFreedAt := MaxConcurrentDials, now.Add(slotTime)
	for _, peer := range peers {
		if !peer.isDialing {
			continue
		}
		if freedAt := peer.lastDialAt.Add(slotTime); freedAt.After(now) {
			slotCount, slotFreedAt = slotCount-1, selectEarlier(slotFreedAt, freedAt)
		}
	}
	tokenCount := int(s.budget.TokensAt(now))
	if count := max(0, min(slotCount, tokenCount)); count < len(due) {
		if tokenCount < slotCount {
			slotFreedAt = now.Add(time.Second / DialsPerSecond)
		}
		slices.SortStableFunc(due, func(a, b *peerState) int { return a.lastDialAt.Compare(b.lastDialAt) })
		due, wakeAt = due[:count], selectEarlier(wakeAt, slotFreedAt)
	}
	s.budget.AllowN(now, len(due))
	return due, wakeAt
}

func (s *dialScheduler) listDuePeers(now time.Time, peers []*peerState) (due []*peerState, wakeAt time.Time) {
	counts := countPeers(peers)
	isCutOff := 3*counts.lost > counts.total
	isProbing := isCutOff || counts.lost > maxRetriedPeers
	var probed *peerState
	for _, peer := range peers {
		if !peer.isNeeded() || peer.connection != nil || peer.isDialing && !peer.hasNewAddress {
			continue
		}
		dialAt := peer.triggerAt
		if !isProbing || !peer.isLost && (!isCutOff || peer.isUnstable()) {
			dialAt = selectEarlier(dialAt, peer.retryAt)
		} else if !peer.retryAt.IsZero() && (probed == nil || peer.isProbedBefore(probed)) {
			probed = peer
		}
		if !peer.dialsFirst && !dialAt.IsZero() {
			// The backoff plus the fallback delay could exceed the limit of G8.
			latest := peer.lastDialAt.Add(maxProbeCycle)
			isCapped := peer.isLost && dialAt.Before(latest)
			dialAt = s.getFallbackTime(dialAt, counts)
			if isCapped {
				dialAt = selectEarlier(dialAt, latest)
			}
		}
		if dialAt.IsZero() || dialAt.After(now) {
			wakeAt = selectEarlier(wakeAt, dialAt)
		} else {
			due = append(due, peer)
		}
	}
	if probed == nil {
		return due, wakeAt
	}
	probeAt := selectLater(s.nextProbeAt, probed.lastDialAt.Add(ProbeInterval))
	if !probeAt.After(now) {
		s.nextProbeAt = now.Add(counts.getProbeInterval())
		probeAt = s.nextProbeAt
		if !slices.Contains(due, probed) {
			due = append(due, probed)
		}
	}
	return due, selectEarlier(wakeAt, probeAt)
}

// getFallbackTime returns when the end that is not preferred starts a dial that the preferred end would start at
// dialAt. The fallback reaches a peer that has backed off, or that cannot connect to this node. It is wasted if the peer
// is only slow or has not started yet. This node's own preferred dials are a sample of that, so the delay grows with
// their duration and with the share of them that has not succeeded.
func (s *dialScheduler) getFallbackTime(dialAt time.Time, counts peerCounts) time.Time {
	failedShare := float64(counts.unconnected) / float64(max(1, counts.preferred))
	delay := minFallbackDelay + 2*s.dialTime + time.Duration(failedShare*failedShare*float64(FallbackDelay))
	return dialAt.Add(delay)
}
