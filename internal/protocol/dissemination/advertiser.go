package dissemination

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

// A member advertises to offerFanout peers in each offerInterval. Telling all peers of each dealing would take n^3 frames.
const (
	offerFanout   = 4
	offerInterval = 40 * time.Millisecond
)

// advertiser tells the peers, in turn, of the dealings that they may lack. It stops when each of them has been told of all.
type advertiser struct {
	*peerTable
	// ungreeted holds the peers that wait for this member's first status.
	ungreeted  []*peer
	orderIndex int
	nextOffer  timing.Deadline
}

func (a *advertiser) scheduleOffers() { a.nextOffer.ArmBy(a.computeNextTick(offerInterval)) }

func (a *advertiser) sendGreetings() {
	for _, p := range a.ungreeted {
		if p.isConnected {
			a.queueStatus(p).IsGreeting = true
		}
		if a.heldCount > 0 {
			// The peer's greeting crosses this one. After a restart, answers would take the CPU from the dealings.
			p.nextGreetingAt = a.now + minGreetingInterval
		}
	}
	a.ungreeted = nil
}

// answerGreeting allows for a peer that dropped this member's greeting, because it lacked the announcement then.
func (a *advertiser) answerGreeting(p *peer) {
	if a.now >= p.nextGreetingAt {
		p.nextGreetingAt = a.now + minGreetingInterval
		a.queueStatus(p)
	} else if p.held == nil {
		p.advertisedCount = 0
	}
}

// sendOffers skips its turn while the upload is busy, so that the members with spare capacity get the requests.
func (a *advertiser) sendOffers(isUploadBusy bool) {
	if !a.nextOffer.IsDue(a.now) {
		return
	}
	a.nextOffer = timing.NewDeadline(a.computeNextTick(offerInterval))
	if isUploadBusy {
		return
	}
	offerCount := 0
	for range a.PeerOrder {
		a.orderIndex = (a.orderIndex + 1) % len(a.PeerOrder)
		if p := a.peers[a.PeerOrder[a.orderIndex]]; p.held != nil && p.advertisedCount < a.heldCount && !a.held.isSubsetOf(p.held) {
			a.queueStatus(p)
			offerCount++
		}
		if offerCount == offerFanout {
			return
		}
	}
	a.nextOffer.Stop()
}
