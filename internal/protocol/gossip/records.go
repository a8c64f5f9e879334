package gossip

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// tableReader is the other parts' view of the recordFilter's table.
type tableReader interface {
	Registry() addresstable.Registry
	Len() int
	CountMissing() int
	Get(chain.ValidatorID) *addresstable.Entry
	GetByRank(rank int) *addresstable.Entry
	List(addresstable.KeyRange) []*addresstable.Entry
	Lacks(addresstable.Stamp) bool
	ComputeDigest(addresstable.KeyRange) addresstable.Digest
	Reconcile(addresstable.Digest) ([]addresstable.Stamp, []addresstable.Digest)
}

// splitPrivateRecords separates the other validators' stored records that rules forbid, which peers do not accept, from
// those that the node spreads. It omits the records below a forbidden one.
func splitPrivateRecords(stored []*addresstable.Entry, self chain.ValidatorID, rules addresstable.Rules) (spread []*addresstable.Entry, private *addresstable.Table) {
	private = addresstable.NewTable(nil, nil)
	for _, entry := range stored {
		if entry.Validator != self && !rules.AllowsAddresses(entry) {
			private.Put(entry)
		}
	}
	return slices.DeleteFunc(slices.Clone(stored), func(entry *addresstable.Entry) bool { return !entry.Supersedes(private.Get(entry.Validator)) }), private
}

// drawRecord returns the first eligible record from a random rank in [start, end), cyclically, or nil.
func drawRecord(table tableReader, random *rand.Rand, start, end int, isEligible func(*addresstable.Entry) bool) *addresstable.Entry {
	if start >= end {
		return nil
	}
	offset := random.IntN(end - start)
	for step := range end - start {
		if entry := table.GetByRank(start + (offset+step)%(end-start)); entry != nil && isEligible(entry) {
			return entry
		}
	}
	return nil
}

// arrival is the way in which a record reached the node.
type arrival uint8

const (
	arrivalPush    arrival = iota
	arrivalRepair          // fetched with a few others
	arrivalCatchUp         // fetched in bulk
)

// change is a verified record that superseded the known one.
type change struct {
	entry   *addresstable.Entry
	source  LinkID // 0 if the node signed the record
	arrival arrival
	// isFirst means that the table had no record of the validator.
	isFirst bool
}

// changeLimit is the rate limit of one validator.
type changeLimit struct {
	bucket tokenBucket
	// deferred is the newest record that waits for a token; its entry is nil if none waits.
	deferred change
}

// recordFilter adds a received record to the table if it is new, valid and within its validator's rate limit.
type recordFilter struct {
	clock *stepClock
	// table holds the newest verified records.
	table *addresstable.Table
	self  chain.ValidatorID
	// private is the result of splitPrivateRecords.
	private  *addresstable.Table
	replaced ReplacedRecords
	tree     *pushTree
	verify   func(*addresstable.Entry) error
	onChange func(change)

	limits        map[chain.ValidatorID]*changeLimit
	waiting       []*changeLimit // the limits with a deferred record
	flushDeadline timing.Deadline
}

func (f *recordFilter) setRegistry(registry addresstable.Registry) { f.table.SetRegistry(registry) }

func (f *recordFilter) receiveRecords(l *link, message *Message) error {
	fetchArrival := arrivalRepair
	if len(message.Fetched) > maxPushedRepairs {
		fetchArrival = arrivalCatchUp
	}
	if err := f.verifyNewRecords(l, message.Pushed, arrivalPush); err != nil {
		return err
	}
	return f.verifyNewRecords(l, message.Fetched, fetchArrival)
}

func (f *recordFilter) verifyNewRecords(l *link, entries []*addresstable.Entry, arrival arrival) error {
	for _, entry := range entries {
		if !f.table.Registry().Contains(entry.Validator) || !entry.Supersedes(f.getHighestRecord(entry.Validator)) {
			continue
		}
		if err := f.verify(entry); err != nil {
			l.cost += signatureCost
			if !errors.Is(err, addresstable.ErrPrivateRecord) {
				return err
			}
			if entry.Validator != f.self { // The node must supersede its own.
				continue
			}
		}
		f.tree.observeDelivery(l, arrival)
		f.admitChange(change{entry: entry, source: l.ID, arrival: arrival})
		// Only deferred records cost, so that propagating those of malicious validators exhausts no honest peer's budget.
		if f.table.Get(entry.Validator) != entry {
			l.cost += signatureCost
		}
	}
	return nil
}

// getHighestRecord returns the highest verified record of id, even if it is deferred, or nil.
func (f *recordFilter) getHighestRecord(id chain.ValidatorID) *addresstable.Entry {
	if limit := f.limits[id]; limit != nil && limit.deferred.entry != nil {
		return limit.deferred.entry
	}
	return cmp.Or(f.table.Get(id), f.private.Get(id))
}

// sendPrivateRecord shows a peer its own highest record if nobody spreads that. A peer on a restored disk then
// supersedes it.
func (f *recordFilter) sendPrivateRecord(links *linkSet, l *link) {
	if entry := f.private.Get(l.Peer); entry != nil && f.table.Get(l.Peer) == nil {
		message := links.composeMessage(l)
		message.Fetched = append(message.Fetched, entry)
	}
}

// admitChange applies c, or defers it if its validator exceeds the rate limit. Deferring before the table, rather than
// before the push, keeps announcements and anti-entropy from carrying a flood past the first hop.
func (f *recordFilter) admitChange(c change) {
	id := c.entry.Validator
	if f.table.Get(id) == nil {
		c.isFirst = true
		f.applyChange(c)
		return
	}
	limit := f.limits[id]
	if limit == nil {
		limit = &changeLimit{}
		f.limits[id] = limit
	}
	if limit.deferred.entry == nil {
		if limit.bucket.hasToken(f.clock.now, changeInterval, changeBurst) {
			limit.bucket.takeToken(f.clock.now, changeInterval)
			f.applyChange(c)
			return
		}
		f.waiting = append(f.waiting, limit)
		f.flushDeadline.ArmBy(f.clock.now + changeInterval)
	}
	limit.deferred = c
}

func (f *recordFilter) flushDeferredRecords() {
	for _, limit := range f.waiting {
		if limit.bucket.hasToken(f.clock.now, changeInterval, changeBurst) {
			limit.bucket.takeToken(f.clock.now, changeInterval)
			f.applyChange(limit.deferred)
			limit.deferred = change{}
		}
	}
	f.waiting = slices.DeleteFunc(f.waiting, func(limit *changeLimit) bool { return limit.deferred.entry == nil })
	if len(f.waiting) > 0 {
		f.flushDeadline.ArmBy(f.clock.now + changeInterval)
	}
}

func (f *recordFilter) pruneChangeLimits() {
	maps.DeleteFunc(f.limits, func(_ chain.ValidatorID, limit *changeLimit) bool {
		return limit.deferred.entry == nil && limit.bucket.isFull(f.clock.now)
	})
}

func (f *recordFilter) applyChange(c change) {
	id := c.entry.Validator
	earliest := f.getEarliestRecord(id)
	isNew := f.table.Put(c.entry)
	if isNew {
		if earliest != nil && id != f.self {
			f.replaced[id] = earliest
		}
		f.onChange(c)
	}
}
