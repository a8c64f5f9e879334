package gossip

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// filler fetches a large table without stamps. A node is filling while it lacks more than a window of records and its
// table keeps growing. Stamps would then tell it on every link what its registry already does: which keys to request.
//
// Each link makes passes over the blocks of the registry. It requests the missing records of one block together with a
// ping, whose pong ends the reply. Links only change each other's order of blocks, so a pass fetches all that an honest
// peer held at its start, whatever the other peers do.
type filler struct {
	clock  *stepClock
	random *rand.Rand
	table  tableReader
	links  *linkSet
	// growthCount is the number of first records since expiresAt was set.
	growthCount int
	expiresAt   time.Duration
	deadline    timing.Deadline
}

// fillState is the filler's state of one link.
type fillState struct {
	// blocks holds the indexes that the current pass has not requested.
	blocks         []int
	requestedBlock int
	// The counts of the keys in the outstanding request, and of the first records that arrived after it.
	requestedCount, gainedCount int
	nextRequestAt               time.Duration
}

func (f *filler) isFilling() bool {
	return f.table.CountMissing() > fetchWindowSize && f.clock.now < f.expiresAt+LagFactor*f.clock.lag
}

func (f *filler) restartTimeout() {
	f.growthCount = 0
	f.expiresAt = f.clock.now + tableGrowthTimeout
}

// handleLinkOpened makes a node with an almost empty table start filling at its first link.
func (f *filler) handleLinkOpened() {
	if len(f.links.open) == 1 && f.table.Len() < minTableGrowth {
		f.restartTimeout()
	}
}

// observeChange counts only a validator's first record, so malicious validators can cause little growth.
func (f *filler) observeChange(c change) {
	if !c.isFirst {
		return
	}
	if l := f.links.findLink(c.source); l != nil {
		l.gainedCount++
	}
	f.growthCount++
	if f.growthCount == minTableGrowth {
		f.restartTimeout()
	}
}

// handlePong pauses the link for each key that was requested in vain, beyond a few per gained record.
func (f *filler) handlePong(l *link) {
	if l.requestedCount > 0 {
		l.nextRequestAt = f.clock.now + time.Duration(l.requestedCount-keysPerGainedRecord*l.gainedCount)*unansweredKeyPause
		l.requestedCount = 0
	}
}

func (f *filler) sendRequests() {
	f.deadline.Stop()
	if !f.isFilling() {
		return
	}
	for _, l := range f.links.open {
		switch {
		case !l.hasReceived:
		case l.nextRequestAt > f.clock.now:
			f.deadline.ArmBy(l.nextRequestAt)
		default:
			f.advancePass(l)
		}
	}
}

// advancePass requires a missing record. It prefers a block that is outstanding on no other link.
func (f *filler) advancePass(l *link) {
	for l.requestedCount == 0 {
		if len(l.blocks) == 0 {
			l.blocks = f.random.Perm(1 + len(f.table.Registry())/fetchWindowSize)
		}
		index := max(0, slices.IndexFunc(l.blocks, f.isUnrequested))
		block := l.blocks[index]
		l.blocks = slices.Delete(l.blocks, index, index+1)
		f.postponeBlock(block)
		f.requestBlock(l, block)
	}
}

// postponeBlock moves block to the end of each pass that has not requested it.
func (f *filler) postponeBlock(block int) {
	for _, l := range f.links.open {
		if index := slices.Index(l.blocks, block); index >= 0 {
			l.blocks = append(slices.Delete(l.blocks, index, index+1), block)
		}
	}
}

func (f *filler) requestBlock(l *link, block int) {
	registry := f.table.Registry()
	l.requestedBlock = block
	l.gainedCount = 0
	for rank := block * fetchWindowSize; rank < min(len(registry), (block+1)*fetchWindowSize); rank++ {
		if f.table.GetByRank(rank) == nil {
			message := f.links.composeMessage(l)
			message.Requests = append(message.Requests, addresstable.Key(registry[rank]))
			message.Ping = true
			l.requestedCount++
		}
	}
}

func (f *filler) isUnrequested(block int) bool {
	return !f.links.hasLink(func(l *link) bool { return l.requestedCount > 0 && l.requestedBlock == block })
}
