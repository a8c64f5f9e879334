package gossip

import (
	"maps"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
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

type recordState struct {
	fetcher      fetcher
	limits       map[chain.ValidatorID]*changeLimit
	waiting      []*changeLimit // the limits with a deferred record
	releaseTimer timer
}

func (m *Machine) receiveRecords(l *link, message *Message) error {
	fetchArrival := arrivalRepair
	if len(message.Fetched) > maxPushedRepairs {
		fetchArrival = arrivalCatchUp
	}
	if err := m.verifyNewRecords(l, message.Pushed, arrivalPush); err != nil {
		return err
	}
	return m.verifyNewRecords(l, message.Fetched, fetchArrival)
}

func (m *Machine) verifyNewRecords(l *link, entries []*addresstable.Entry, arrival arrival) error {
	for _, entry := range entries {
		if !m.isNewRecord(entry) {
			continue
		}
		if err := m.verify(entry); err != nil {
			return err
		}
		m.observeDelivery(l, arrival)
		m.admitChange(change{entry: entry, source: l.id, arrival: arrival})
	}
	return nil
}

func (m *Machine) isNewRecord(entry *addresstable.Entry) bool {
	_, isRegistered := m.table.Registry().Rank(entry.Validator)
	return isRegistered && entry.Supersedes(m.getHighestRecord(entry.Validator))
}

// getHighestRecord returns the highest verified record of id, even if it is deferred, or nil.
func (m *Machine) getHighestRecord(id chain.ValidatorID) *addresstable.Entry {
	if limit := m.records.limits[id]; limit != nil && limit.deferred.entry != nil {
		return limit.deferred.entry
	}
	return m.table.Get(id)
}

// admitChange applies c, or defers it if its validator exceeds the rate limit. Deferring before the table, rather than
// before the push, keeps announcements and anti-entropy from carrying a flood past the first hop.
func (m *Machine) admitChange(c change) {
	r, id := &m.records, c.entry.Validator
	if m.table.Get(id) == nil {
		m.applyChange(c)
		return
	}
	limit := r.limits[id]
	if limit == nil {
		limit = &changeLimit{}
		r.limits[id] = limit
	}
	if limit.deferred.entry == nil {
		if limit.bucket.take(m.now, changeInterval, changeBurst) {
			m.applyChange(c)
			return
		}
		r.waiting = append(r.waiting, limit)
		r.releaseTimer.armBy(m.now.Add(changeInterval))
	}
	limit.deferred = c
}

func (m *Machine) releaseDeferredRecords() {
	r := &m.records
	for _, limit := range r.waiting {
		if limit.bucket.take(m.now, changeInterval, changeBurst) {
			m.applyChange(limit.deferred)
			limit.deferred = change{}
		}
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(limit *changeLimit) bool { return limit.deferred.entry == nil })
	if len(r.waiting) > 0 {
		r.releaseTimer.armBy(m.now.Add(changeInterval))
	}
}

func (m *Machine) pruneChangeLimits() {
	maps.DeleteFunc(m.records.limits, func(_ chain.ValidatorID, limit *changeLimit) bool {
		return limit.deferred.entry == nil && limit.bucket.fullAt.Before(m.now)
	})
}

func (m *Machine) applyChange(c change) {
	if !m.table.Put(c.entry) {
		return
	}
	m.output.Received = append(m.output.Received, c.entry)
	m.stageRecord(c.entry)
	m.spreadChange(c)
	m.resumeDialing()
	if c.entry.Validator == m.self {
		m.identity.timer.armBy(m.now)
	}
}
