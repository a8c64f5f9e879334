package dissemination

import "github.com/tuvara-chain/tuvara/internal/timing"

// A member advertises to offerFanout peers in each tickInterval. Telling all peers of each dealing would take n^3 frames.
const (
	offerFanout = 2
	// A dealer tells announcementFanout peers at once. If it told all, they would fetch the dealings one by one.
	announcementFanout = 32
)

// advertiser tells the peers, in turn, of the dealings that they may lack. It stops when each of them has been told of all, or the
// dealings are agreed.
type advertiser struct {
	*peerTable
	// ungreeted holds the peers that wait for this member's first status.
	ungreeted  []*peer
	orderIndex int
	nextOffer  timing.Deadline
	isStopped  bool
}

func (a *advertiser) scheduleOffers() {
	if !a.isStopped {
		a.nextOffer.ArmBy(a.computeNextTick())
	}
}

func (a *advertiser) sendGreetings() {
	for _, p := range a.ungreeted {
		if p.isConnected {
			a.queueStatus(p).IsGreeting = true
		}
		if a.heldCount > 0 {
			// The peer's greeting crosses this one. After a restart, answers would take the CPU from the dealings.
			p.nextGreetingAt = a.now + minUnaskedInterval
		}
	}
	a.ungreeted = nil
}

// answerGreeting allows for a peer that dropped this member's greeting, because it lacked the announcement then.
func (a *advertiser) answerGreeting(p *peer) {
	if a.now >= p.nextGreetingAt {
		p.nextGreetingAt = a.now + minUnaskedInterval
		a.queueStatus(p)
	} else if p.held == nil {
		p.advertisedCount = 0
	}
}

func (a *advertiser) hasOffer(p *peer) bool {
	return p.held != nil && p.advertisedCount < a.heldCount && !a.held.isSubsetOf(p.held)
}

// answerOffer keeps a peer that lags from depending on the offers that have stopped.
func (a *advertiser) answerOffer(p *peer) {
	if a.isStopped && a.hasOffer(p) {
		a.queueStatus(p)
	}
}

// sendOffers skips its turn while the upload is busy, so that the members with spare capacity get the requests.
func (a *advertiser) sendOffers(isUploadBusy bool) {
	if !a.nextOffer.IsDue(a.now) {
		return
	}
	a.nextOffer = timing.NewDeadline(a.computeNextTick())
	if isUploadBusy {
		return
	}
	offerCount := 0
	for range a.PeerOrder {
		a.orderIndex = (a.orderIndex + 1) % len(a.PeerOrder)
		if p := a.peers[a.PeerOrder[a.orderIndex]]; a.hasOffer(p) {
			a.queueStatus(p)
			offerCount++
		}
		if offerCount == offerFanout {
			return
		}
	}
	a.nextOffer.Stop()
}
