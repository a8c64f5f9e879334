package beacon

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// successionWaitTime is the time in which a member that has just started connects to most others.
	successionWaitTime = 3 * time.Second
	// successionInterval is the time between two requests while a limit holds. A cancellation can remove the successor.
	successionInterval = 4 * time.Second
	// maxUnansweredCount requests outlast a reconnection. After them a member's statement expires.
	maxUnansweredCount = 5
)

// successionCheck keeps members whose chain nodes are behind from continuing an epoch that has ended. A member that knows
// of no successor signs no round that f+1 other members state to be after the end. Without such statements it signs, as
// it must in a partition. It asks on each new connection, and is told when another member learns the end.
type successionCheck struct {
	isRunning bool
	// wasIdle means that the epoch was loaded before the check could run, so this member has not just returned.
	wasIdle bool
	// isWaiting holds until waitEnd after a start without the recent rounds.
	isWaiting bool
	waitEnd   timing.Deadline
	// statements holds the last round according to each member that has last stated one.
	statements    map[chain.ValidatorID]*endStatement
	lastRound     uint64
	nextRequestAt time.Duration
}

type endStatement struct {
	lastRound       uint64
	unansweredCount int
}

func (c *successionCheck) allowsRound(round uint64) bool {
	return !c.isRunning || (!c.isWaiting && round <= c.lastRound)
}

func (f *endFinder) advanceSuccession(e *epochState) {
	c, now := &e.succession, f.now.Monotonic
	if !e.IsActive || !e.isMember || e.IsChainPaced() || slices.ContainsFunc(f.listLaterEpochs(e), explainsAnyEnd) {
		if c.isRunning {
			f.sendLastRound(e, f.peers.listMembers(e, true)...)
		}
		*c = successionCheck{wasIdle: true}
		return
	}
	if !c.isRunning {
		f.startSuccession(e)
	}
	c.isWaiting = c.waitEnd.IsArmed() && !c.waitEnd.IsDue(now)
	if c.isWaiting {
		f.outbox.WakeAt.Merge(c.waitEnd)
	}
	f.updateLimit(e)
	if c.lastRound == math.MaxUint64 {
		return
	}
	if now >= c.nextRequestAt {
		maps.DeleteFunc(c.statements, func(_ chain.ValidatorID, statement *endStatement) bool {
			statement.unansweredCount++
			return statement.unansweredCount > maxUnansweredCount
		})
		f.askMembers(e)
		c.nextRequestAt = now + successionInterval
	}
	f.outbox.WakeAt.ArmBy(c.nextRequestAt)
}

func (f *endFinder) startSuccession(e *epochState) {
	wasIdle := e.succession.wasIdle
	e.succession = successionCheck{isRunning: true, statements: map[chain.ValidatorID]*endStatement{}, lastRound: math.MaxUint64}
	if wasIdle {
		return
	}
	if e.IsLoadedAtStart && e.getDueRound(f.now.Wall) > e.Rounds.GetHighest()+1 {
		e.succession.waitEnd.ArmBy(f.now.Monotonic + successionWaitTime)
	}
	f.askMembers(e)
}

func (f *endFinder) askMembers(e *epochState) {
	f.requestLastRound(e, slices.Concat(f.peers.listVersion3Routes(), f.peers.listMembers(e, true))...)
}

func (f *endFinder) listLaterEpochs(e *epochState) []*epochState {
	return f.rounds.epochs[slices.Index(f.rounds.epochs, e)+1:]
}

// explainsAnyEnd reports whether later is a successor, or a cancelled one that has started at a time which no node knows.
func explainsAnyEnd(later *epochState) bool {
	return !later.IsCancelled || (later.IsChainPaced() && later.Rounds.GetHighest() > 0)
}

func (f *endFinder) recordSuccession(e *epochState, peer chain.ValidatorID, lastRound uint64) {
	if e.succession.isRunning && e.Announcement.ShareIndex(peer) != 0 {
		e.succession.statements[peer] = &endStatement{lastRound: lastRound}
		f.updateLimit(e)
	}
}

// updateLimit ignores the statements of members that only lack a cancellation.
func (f *endFinder) updateLimit(e *epochState) {
	c, cancelled := &e.succession, f.listLaterEpochs(e)
	var lastRounds []uint64
	for _, statement := range c.statements {
		isOutdated := slices.ContainsFunc(cancelled, func(later *epochState) bool { return statement.lastRound == e.countRoundsBefore(later.Start) })
		if !isOutdated {
			lastRounds = append(lastRounds, statement.lastRound)
		}
	}
	slices.Sort(lastRounds)
	c.lastRound = math.MaxUint64
	if faultLimit := e.Announcement.FaultLimit(); len(lastRounds) > faultLimit {
		c.lastRound = lastRounds[faultLimit]
	}
}
