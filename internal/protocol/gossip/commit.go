package gossip

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// committer batches writes: one commit is in flight at a time, and a pause follows it.
type committer struct {
	self          chain.ValidatorID
	clock         *stepClock
	durable       *addresstable.Table
	staged        map[chain.ValidatorID]*addresstable.Entry
	stagedOwn     *addresstable.Entry
	deletesOwn    bool
	stagedHistory *standby.History
	inFlight      *Commit
	// started is inFlight during the step that started it.
	started   *Commit
	startedAt time.Duration
	// The pause ends at busyPauseEnd while the node is busy, and at pauseEnd otherwise.
	pauseEnd, busyPauseEnd time.Duration
	isBusy                 bool
	deadline               timing.Deadline
}

func (c *committer) stageRecord(entry *addresstable.Entry) {
	if entry.Supersedes(c.durable.Get(entry.Validator)) && entry.Supersedes(c.staged[entry.Validator]) {
		if c.staged == nil {
			c.staged = map[chain.ValidatorID]*addresstable.Entry{}
		}
		c.staged[entry.Validator] = entry
	}
	c.scheduleCommit()
}

func (c *committer) stageOwnRecord(entry *addresstable.Entry) {
	c.stagedOwn = entry
	c.deletesOwn = false
	c.stageRecord(entry)
}

func (c *committer) stageOwnDeletion() {
	c.deletesOwn = true
	c.scheduleCommit()
}

func (c *committer) stageHistory(history *standby.History) {
	c.stagedHistory = history
	c.scheduleCommit()
}

func (c *committer) setRegistry(registry addresstable.Registry) { c.durable.SetRegistry(registry) }

func (c *committer) setBusy(isBusy bool) {
	c.isBusy = isBusy
	c.scheduleCommit()
}

// skipPause makes the next commit start as if the node were idle.
func (c *committer) skipPause() {
	c.busyPauseEnd = c.pauseEnd
	c.scheduleCommit()
}

func (c *committer) scheduleCommit() {
	switch {
	case c.inFlight != nil:
	case c.stagedOwn != nil || c.deletesOwn || c.stagedHistory != nil || c.staged[c.self] != nil:
		// The push of an own record waits for its commit, and a contested one decides whether a restart is in standby.
		c.deadline.ArmBy(c.clock.now)
	case len(c.staged) == 0:
	case c.isBusy:
		c.deadline.ArmBy(c.busyPauseEnd)
	default:
		c.deadline.ArmBy(c.pauseEnd)
	}
}

func (c *committer) startCommit() {
	c.inFlight = &Commit{Entries: slices.Collect(maps.Values(c.staged)), Own: c.stagedOwn, DeletesOwn: c.deletesOwn, History: takeValue(&c.stagedHistory)}
	addresstable.SortEntries(c.inFlight.Entries)
	c.staged = nil
	c.stagedOwn = nil
	c.deletesOwn = false
	c.started = c.inFlight
	c.startedAt = c.clock.now
}

func (c *committer) takeCommit() *Commit { return takeValue(&c.started) }

// finishCommit makes the commit in flight visible. It returns its Own, and the entries that were new.
func (c *committer) finishCommit() (own *addresstable.Entry, visible []*addresstable.Entry) {
	commit, now := takeValue(&c.inFlight), c.clock.now
	c.pauseEnd = now + min(max(now-c.startedAt, minCommitPause), maxCommitPause)
	c.busyPauseEnd = now + busyCommitPause
	for _, entry := range commit.Entries {
		isNew := c.durable.Put(entry)
		if isNew {
			visible = append(visible, entry)
		}
	}
	c.scheduleCommit()
	return commit.Own, visible
}
