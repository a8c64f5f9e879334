package timing

import (
	"slices"
	"time"
)

// RedialTime is the time in which a process connects to every peer that it can reach.
const RedialTime = 20 * time.Second

// claimResolution is the least jump of the supported time, and the least interval, between two pending claims.
const claimResolution = time.Second

// maxRequiredMinority is below the number of gossip peers that a node dials.
const maxRequiredMinority = 4

// ComputeOffsetRange returns the range of the true offset according to peerOffsets, each a peer's wall clock minus the
// local one. A majority of them, and more than faultLimit, is at lowest or above; likewise at highest or below. So
// faultLimit peers cannot move either end past an honest clock. isKnown is false without that many offsets.
func ComputeOffsetRange(peerOffsets []time.Duration, faultLimit int) (lowest, highest time.Duration, isKnown bool) {
	requiredCount := max(faultLimit, len(peerOffsets)/2) + 1
	if len(peerOffsets) < requiredCount {
		return 0, 0, false
	}
	sorted := slices.Sorted(slices.Values(peerOffsets))
	return sorted[len(sorted)-requiredCount], sorted[requiredCount-1], true
}

// ConfirmedClock decides which time of day has certainly passed, for steps that must not come early.
//
// That time has passed on the local clock and on the median of the connected clocks. After a start or a partition the
// first connections may all be malicious, so it is also limited by a proven time, which advances with the monotonic
// clock. The proven time jumps at once if more peers say so than can be faulty. If fewer say so, it jumps after
// [RedialTime], in which honest peers connect and outvote them. The zero value has proven nothing.
type ConfirmedClock struct {
	proven Instant
	// claims holds the times that too few peers support, each as of the moment at which they began to, oldest first.
	claims []Instant
}

// Update returns the latest time that has certainly passed, or the zero time. Each of peerOffsets is a connected peer's
// wall clock minus now.Wall. The result can rise without an event, so a caller that waits for it must poll.
func (c *ConfirmedClock) Update(now Instant, peerOffsets []time.Duration, faultLimit int) time.Time {
	return c.updateWithMinimum(now, peerOffsets, faultLimit, min(faultLimit/2+1, maxRequiredMinority))
}

// UpdateForSigning is Update, but the wait ends with any number of peers. Malicious members can always connect in numbers, so
// a minimum would only guard against a few honest clocks with the same error, and those cannot complete a round.
func (c *ConfirmedClock) UpdateForSigning(now Instant, peerOffsets []time.Duration, faultLimit int) time.Time {
	return c.updateWithMinimum(now, peerOffsets, faultLimit, 1)
}

func (c *ConfirmedClock) updateWithMinimum(now Instant, peerOffsets []time.Duration, faultLimit, minPeerCount int) time.Time {
	supported := computeSupportedWall(now, peerOffsets)
	c.updateClaim(now, supported, len(peerOffsets) >= minPeerCount)
	if lowest, highest, isKnown := ComputeOffsetRange(peerOffsets, faultLimit); isKnown {
		offset := c.proven.ConvertToWall(now.Monotonic).Sub(now.Wall)
		c.proven = Instant{Wall: now.Wall.Add(min(max(offset, lowest), highest)), Monotonic: now.Monotonic}
	}
	return c.limitToProven(now, supported, len(peerOffsets))
}

// GetProvenWall is Update for peers that can only hold the time back, because they prove nothing.
func (c *ConfirmedClock) GetProvenWall(now Instant, peerOffsets []time.Duration) time.Time {
	return c.limitToProven(now, computeSupportedWall(now, peerOffsets), len(peerOffsets))
}

func computeSupportedWall(now Instant, peerOffsets []time.Duration) time.Time {
	return selectEarlier(now.Wall, now.ComputeMedianWall(peerOffsets))
}

func (c *ConfirmedClock) limitToProven(now Instant, supported time.Time, peerCount int) time.Time {
	if peerCount == 0 || c.proven.Wall.IsZero() {
		return time.Time{}
	}
	return selectEarlier(supported, c.proven.ConvertToWall(now.Monotonic))
}

// updateClaim proves the time that has been supported throughout the last RedialTime. A forward jump starts its own claim,
// so that it does not first wait for the pending one.
func (c *ConfirmedClock) updateClaim(now Instant, supported time.Time, hasEnoughPeers bool) {
	if !hasEnoughPeers {
		c.claims = nil
		return
	}
	current := Instant{Wall: supported, Monotonic: now.Monotonic}
	pending, startsClaim := c.claims[:0], true
	for _, claim := range c.claims {
		claim.Wall = selectEarlier(claim.Wall, current.ConvertToWall(claim.Monotonic))
		if age := now.Monotonic - claim.Monotonic; age < RedialTime {
			pending = append(pending, claim)
			startsClaim = min(age, supported.Sub(claim.ConvertToWall(now.Monotonic))) >= claimResolution
		} else if claim.Wall.After(c.proven.ConvertToWall(claim.Monotonic)) {
			c.proven = claim
		}
	}
	if startsClaim {
		pending = append(pending, current)
	}
	c.claims = pending
}

func selectEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}
