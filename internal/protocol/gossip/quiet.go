package gossip

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// quietMode decides whether a busy node may be quiet: it then forwards nothing, runs no anti-entropy, and asks its parent
// for one batch of records per tick. That is safe only while the tree delivers, which the node verifies: the parent's
// next batch must hold every record that came from another peer.
type quietMode struct {
	clock *stepClock
	links *linkSet
	// unconfirmed holds, by key, the arrival times of the records that the parent has not sent yet.
	unconfirmed    map[uint64]time.Duration
	suspendedUntil time.Duration
}

func (q *quietMode) hasIdlePeers() bool {
	return q.links.countLinks((*link).canServeQuietNode) >= minIdleLinks
}

func (q *quietMode) isAllowed() bool {
	parent := q.links.findParent()
	return parent != nil && parent.canServeQuietNode() && q.clock.now >= q.suspendedUntil && q.hasIdlePeers()
}

func (q *quietMode) observeChange(c change) {
	key := addresstable.Key(c.entry.Validator)
	if parent := q.links.findParent(); parent == nil || !parent.localStatus.IsQuiet {
		clear(q.unconfirmed)
	} else if _, isListed := q.unconfirmed[key]; !isListed && c.source != 0 && c.source != parent.ID {
		q.unconfirmed[key] = q.clock.now
	}
}

func (q *quietMode) confirmRecords(fromParent *Message) {
	for _, entry := range fromParent.Pushed {
		delete(q.unconfirmed, addresstable.Key(entry.Validator))
	}
	for _, stamp := range fromParent.Stamps {
		delete(q.unconfirmed, stamp.Key)
	}
}

// hasOmittedRecord reports, after a batch, whether the parent has omitted a record.
func (q *quietMode) hasOmittedRecord() bool {
	for _, arrivedAt := range q.unconfirmed {
		if q.clock.now-arrivedAt > parentObservationTime {
			return true
		}
	}
	return false
}

func (q *quietMode) suspend() {
	clear(q.unconfirmed)
	q.suspendedUntil = q.clock.now + quietSuspension
}
