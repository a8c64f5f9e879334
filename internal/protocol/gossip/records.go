package gossip

import (
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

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
}

// changeLimit is the rate limit of one validator.
type changeLimit struct {
	bucket tokenBucket
	// deferred is the newest record that waits for a token; its entry is nil if none waits.
	deferred change
}

// recordFilter adds a received record to the table if it is new, valid and within its validator's rate limit.
type recordFilter struct {
	*environment
	tree     *pushTree
	verify   func(*addresstable.Entry) error
	onChange func(change)

	limits          map[chain.ValidatorID]*changeLimit
	waiting         []*changeLimit // the limits with a deferred record
	releaseDeadline timing.Deadline
}

func newRecordFilter(tree *pushTree, verify func(*addresstable.Entry) error, onChange func(change)) *recordFilter {
	return &recordFilter{environment: tree.environment, tree: tree, verify: verify, onChange: onChange, limits: map[chain.ValidatorID]*changeLimit{}}
}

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
			f.output.Cost += signatureCost
			return err
		}
		f.tree.observeDelivery(l, arrival)
		f.admitChange(change{entry: entry, source: l.ID, arrival: arrival})
	}
	return nil
}

// getHighestRecord returns the highest verified record of id, even if it is deferred, or nil.
func (f *recordFilter) getHighestRecord(id chain.ValidatorID) *addresstable.Entry {
	if limit := f.limits[id]; limit != nil && limit.deferred.entry != nil {
		return limit.deferred.entry
	}
	return f.table.Get(id)
}

// admitChange applies c, or defers it if its validator exceeds the rate limit. Deferring before the table, rather than
// before the push, keeps announcements and anti-entropy from carrying a flood past the first hop.
func (f *recordFilter) admitChange(c change) {
	id := c.entry.Validator
	if f.table.Get(id) == nil {
		f.applyChange(c)
		return
	}
	limit := f.limits[id]
	if limit == nil {
		limit = &changeLimit{}
		f.limits[id] = limit
	}
	if limit.deferred.entry == nil {
		if limit.bucket.takeToken(f.now, changeInterval, changeBurst) {
			f.applyChange(c)
			return
		}
		f.waiting = append(f.waiting, limit)
		f.releaseDeadline.ArmBy(f.now + changeInterval)
	}
	limit.deferred = c
	// Records within the limit are free, so that relaying those of malicious validators exhausts no honest peer's budget.
	f.output.Cost += signatureCost
}

func (f *recordFilter) releaseDeferredRecords() {
	for _, limit := range f.waiting {
		if limit.bucket.takeToken(f.now, changeInterval, changeBurst) {
			f.applyChange(limit.deferred)
			limit.deferred = change{}
		}
	}
	f.waiting = slices.DeleteFunc(f.waiting, func(limit *changeLimit) bool { return limit.deferred.entry == nil })
	if len(f.waiting) > 0 {
		f.releaseDeadline.ArmBy(f.now + changeInterval)
	}
}

func (f *recordFilter) pruneChangeLimits() {
	maps.DeleteFunc(f.limits, func(_ chain.ValidatorID, limit *changeLimit) bool {
		return limit.deferred.entry == nil && limit.bucket.isFull(f.now)
	})
}

func (f *recordFilter) applyChange(c change) {
	if f.table.Put(c.entry) {
		f.onChange(c)
	}
}
