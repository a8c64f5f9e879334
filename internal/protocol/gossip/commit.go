package gossip

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
)

// commitState batches writes: one commit is in flight at a time, and a pause follows it.
type commitState struct {
	durable   *addresstable.Table
	staged    map[chain.ValidatorID]*addresstable.Entry
	stagedOwn *OwnState
	inFlight  *Commit
	startedAt time.Time
	pauseEnd  time.Time
	timer     timer
}

func (m *Machine) stageRecord(entry *addresstable.Entry) {
	c := &m.commits
	if entry.Supersedes(c.durable.Get(entry.Validator)) && entry.Supersedes(c.staged[entry.Validator]) {
		if c.staged == nil {
			c.staged = map[chain.ValidatorID]*addresstable.Entry{}
		}
		c.staged[entry.Validator] = entry
	}
	m.scheduleCommit()
}

func (m *Machine) scheduleCommit() {
	switch c := &m.commits; {
	case c.inFlight != nil:
	case c.stagedOwn != nil: // the push waits for this commit, so it skips the pause
		c.timer.armBy(m.now)
	case len(c.staged) > 0:
		c.timer.armBy(c.pauseEnd)
	}
}

func (m *Machine) startCommit() {
	c := &m.commits
	c.inFlight = &Commit{Entries: slices.Collect(maps.Values(c.staged)), Own: c.stagedOwn}
	addresstable.SortEntries(c.inFlight.Entries)
	c.staged, c.stagedOwn, c.startedAt = nil, nil, m.now
	m.output.Commit = c.inFlight
}

// HandleCommitted reports that the last Output.Commit is synced.
func (m *Machine) HandleCommitted(now time.Time) Output {
	m.now = now
	c := &m.commits
	commit := c.inFlight
	c.inFlight = nil
	c.pauseEnd = now.Add(min(max(now.Sub(c.startedAt), minCommitPause), maxCommitPause))
	for _, entry := range commit.Entries {
		if c.durable.Put(entry) {
			m.output.Visible = append(m.output.Visible, entry)
		}
	}
	if commit.Own != nil && commit.Own.Record.Supersedes(m.getHighestRecord(m.self)) {
		m.admitChange(change{entry: commit.Own.Record})
	}
	m.scheduleCommit()
	return m.finishEvent()
}
