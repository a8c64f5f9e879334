package gossip

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

// fetcher requests each announced item from one peer. If the item is still lacking after fetchTimeout, it requests it
// from all other peers that announced it, so that a peer cannot censor an item by announcing and withholding it.
type fetcher struct {
	*environment
	isLacking func(addresstable.Stamp) bool
	request   func(l *link, key uint64)

	byKey    map[uint64]*fetch
	queue    []*fetch // by deadline
	deadline timing.Deadline
}

type offer struct {
	link  *link
	stamp addresstable.Stamp
}

type fetch struct {
	requested    offer
	alternatives []offer // at most one per open link
	deadline     time.Duration
}

func (f *fetcher) handleOffer(l *link, stamp addresstable.Stamp) {
	if !f.isLacking(stamp) {
		return
	}
	pending := f.byKey[stamp.Key]
	if pending != nil && !pending.requested.link.isClosed && f.isLacking(pending.requested.stamp) {
		pending.alternatives = slices.DeleteFunc(pending.alternatives, func(o offer) bool { return o.link == l || o.link.isClosed })
		pending.alternatives = append(pending.alternatives, offer{link: l, stamp: stamp})
		return
	}
	if pending == nil {
		if f.byKey == nil {
			f.byKey = map[uint64]*fetch{}
		}
		pending = &fetch{deadline: f.now + fetchTimeout + 2*f.lag}
		f.byKey[stamp.Key], f.queue = pending, append(f.queue, pending)
		f.deadline.ArmBy(pending.deadline)
	}
	pending.requested = offer{link: l, stamp: stamp}
	f.request(l, stamp.Key)
}

func (f *fetcher) retryExpired() {
	for ; len(f.queue) > 0; f.queue = f.queue[1:] {
		oldest := f.queue[0]
		if oldest.deadline > f.now {
			f.deadline.ArmBy(oldest.deadline)
			return
		}
		delete(f.byKey, oldest.requested.stamp.Key)
		for _, alternative := range oldest.alternatives {
			if !alternative.link.isClosed && f.isLacking(alternative.stamp) {
				f.request(alternative.link, alternative.stamp.Key)
			}
		}
	}
	f.byKey, f.queue = nil, nil // releases the memory of a catch-up
}
