package gossip

import (
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

// committer batches writes: one commit is in flight at a time, and a pause follows it.
type committer struct {
	*environment
	durable    *addresstable.Table
	staged     map[chain.ValidatorID]*addresstable.Entry
	stagedOwn  *addresstable.Entry
	deletesOwn bool
	inFlight   *Commit
	startedAt  time.Duration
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
	c.stagedOwn, c.deletesOwn = entry, false
	c.stageRecord(entry)
}

func (c *committer) stageOwnDeletion() {
	c.deletesOwn = true
	c.scheduleCommit()
}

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
	case c.stagedOwn != nil || c.deletesOwn || c.staged[c.self] != nil:
		// The push of an own record waits for its commit, and a contested one decides whether a restart is in standby.
		c.deadline.ArmBy(c.now)
	case len(c.staged) == 0:
	case c.isBusy:
		c.deadline.ArmBy(c.busyPauseEnd)
	default:
		c.deadline.ArmBy(c.pauseEnd)
	}
}

func (c *committer) startCommit() {
	c.inFlight = &Commit{Entries: slices.Collect(maps.Values(c.staged)), Own: c.stagedOwn, DeletesOwn: c.deletesOwn}
	addresstable.SortEntries(c.inFlight.Entries)
	c.staged, c.stagedOwn, c.deletesOwn, c.startedAt = nil, nil, false, c.now
	c.output.Commit = c.inFlight
}

// finishCommit makes the commit in flight visible, and returns it.
func (c *committer) finishCommit() *Commit {
	commit := c.inFlight
	c.inFlight = nil
	c.pauseEnd, c.busyPauseEnd = c.now+min(max(c.now-c.startedAt, minCommitPause), maxCommitPause), c.now+busyCommitPause
	for _, entry := range commit.Entries {
		if c.durable.Put(entry) {
			c.output.Visible = append(c.output.Visible, entry)
		}
	}
	c.scheduleCommit()
	return commit
}
