package gossip

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// fetcher requests the items that peers announce.
//
// Each link has a window of requests, because a peer ignores requests while its replies are queued, and so that a
// catch-up spreads over all links. An item is first requested on one link. The other links that offer it wait for at
// most one timeout, so a peer cannot censor an item by announcing and withholding it. It can stall only its own window.
type fetcher struct {
	clock     *stepClock
	isLacking func(addresstable.Stamp) bool
	request   func(l *link, key uint64)

	sources []*fetchSource
	// lastRequests holds the last request of each key that is in a window.
	lastRequests map[uint64]fetchRequest
	deadline     timing.Deadline
}

type fetchRequest struct {
	link  *link
	stamp addresstable.Stamp
}

// fetchSource holds the offers of one link. An offer moves through the queues in their order, and may skip deferred.
type fetchSource struct {
	link    *link
	offered []addresstable.Stamp
	// deferred holds the offers of items that were requested on another link.
	deferred []deferredOffer
	window   []addresstable.Stamp
	// expiresAt is when the window is given up, unless it advances before.
	expiresAt time.Duration
}

type deferredOffer struct {
	stamp addresstable.Stamp
	dueAt time.Duration
}

func (s *fetchSource) countOffers() int { return len(s.offered) + len(s.deferred) + len(s.window) }

// handleOffers must follow each message of l, also one without stamps, because its items may have advanced the window.
// itemCount is the number of items that exist.
func (f *fetcher) handleOffers(l *link, stamps []addresstable.Stamp, itemCount int) {
	source := &fetchSource{link: l}
	index := slices.IndexFunc(f.sources, func(s *fetchSource) bool { return s.link == l })
	if index >= 0 {
		source = f.sources[index]
	}
	for _, stamp := range stamps {
		if source.countOffers() < maxOffersPerItem*itemCount && f.isLacking(stamp) {
			source.offered = append(source.offered, stamp)
		}
	}
	if index < 0 && source.countOffers() > 0 {
		f.sources = append(f.sources, source)
	}
	f.advanceSource(source)
}

func (f *fetcher) removeLink(l *link) {
	if index := slices.IndexFunc(f.sources, func(s *fetchSource) bool { return s.link == l }); index >= 0 {
		f.sources = slices.Delete(f.sources, index, index+1)
		maps.DeleteFunc(f.lastRequests, func(_ uint64, request fetchRequest) bool { return request.link == l })
	}
}

func (f *fetcher) handleTimeouts() {
	for _, source := range f.sources {
		f.advanceSource(source)
	}
	f.sources = slices.DeleteFunc(f.sources, func(s *fetchSource) bool { return s.countOffers() == 0 })
	if len(f.sources) == 0 {
		f.lastRequests = nil // frees the memory of a catch-up
	}
}

func (f *fetcher) advanceSource(s *fetchSource) {
	now := f.clock.now
	timeoutAt := now + fetchTimeout + 2*f.clock.lag
	isExpired := now >= s.expiresAt
	for len(s.window) > 0 && (isExpired || !f.isLacking(s.window[0])) {
		if key := s.window[0].Key; f.lastRequests[key].link == s.link {
			delete(f.lastRequests, key)
		}
		s.window = s.window[1:]
		s.expiresAt = timeoutAt
	}
	if len(s.window) == 0 {
		s.expiresAt = timeoutAt
	}
	f.fillWindow(s, timeoutAt)
	if len(s.window) > 0 {
		f.deadline.ArmBy(s.expiresAt)
	}
	if len(s.deferred) > 0 && s.deferred[0].dueAt > now {
		f.deadline.ArmBy(s.deferred[0].dueAt)
	}
}

// fillWindow waits until half of the window is free, so that the requests of a catch-up share frames. Deferred
// offers come first, so that a stream of new ones cannot postpone a withheld item.
func (f *fetcher) fillWindow(s *fetchSource, timeoutAt time.Duration) {
	if len(s.window) > fetchWindowSize/2 {
		return
	}
	for ; len(s.deferred) > 0 && s.deferred[0].dueAt <= f.clock.now && len(s.window) < fetchWindowSize; s.deferred = s.deferred[1:] {
		f.requestIfLacking(s, s.deferred[0].stamp)
	}
	for ; len(s.offered) > 0 && len(s.window) < fetchWindowSize; s.offered = s.offered[1:] {
		stamp := s.offered[0]
		if last, isRequested := f.lastRequests[stamp.Key]; isRequested && f.isLacking(last.stamp) {
			s.deferred = append(s.deferred, deferredOffer{stamp: stamp, dueAt: timeoutAt})
		} else {
			f.requestIfLacking(s, stamp)
		}
	}
}

func (f *fetcher) requestIfLacking(s *fetchSource, stamp addresstable.Stamp) {
	if !f.isLacking(stamp) {
		return
	}
	if f.lastRequests == nil {
		f.lastRequests = map[uint64]fetchRequest{}
	}
	f.lastRequests[stamp.Key] = fetchRequest{link: s.link, stamp: stamp}
	s.window = append(s.window, stamp)
	f.request(s.link, stamp.Key)
}
