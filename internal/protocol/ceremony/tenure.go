package ceremony

import (
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// votingRole says whether this data directory signs the messages that could conflict with another directory's: proposals,
// votes, view changes, the confirmation and the abort.
type votingRole uint8

const (
	// roleUndecided lasts until the lookup of the own address record, or the sync of a first directory, has finished.
	roleUndecided votingRole = iota
	roleVoter
	roleNonVoter
)

func (g *signingGuard) readTenure() standby.Tenure {
	if g.getTenure == nil {
		return standby.TenureActive
	}
	return g.getTenure(g.announcement.AnnouncementTime())
}

// getRole lets one directory vote: the one that was active at the announcement or, if there was none, the first.
func (g *signingGuard) getRole() votingRole {
	switch tenure := g.readTenure(); {
	case tenure == standby.TenureActive:
		return roleVoter
	case tenure == standby.TenureLater || g.outcome.summary.Precedence == wire.Precedence_PRECEDENCE_LATER:
		return roleNonVoter
	case tenure == standby.TenureFirst && g.outcome.summary.Precedence == wire.Precedence_PRECEDENCE_FIRST:
		return roleVoter
	default:
		return roleUndecided
	}
}

// updatePrecedence ends the check of a first directory once it forms a quorum with the members that it has synced with.
// Any quorum that has heard an earlier directory overlaps that one, and each member's inventory has come with the earliest
// address record that it has held, which readTenure reflects. No timeout applies, because silence proves nothing.
func (g *signingGuard) updatePrecedence() {
	if !g.isStandby && g.getSyncedWeight() >= g.committee.GetQuorum() && g.readTenure() == standby.TenureFirst {
		g.setPrecedence(wire.Precedence_PRECEDENCE_FIRST)
	}
}

// setPrecedence stores the first verdict for good. After a restart, another directory's stored message would look like an
// own one, and that of a later spare like an earlier directory's.
func (g *signingGuard) setPrecedence(precedence wire.Precedence) {
	if g.outcome.summary.Precedence == wire.Precedence_PRECEDENCE_UNKNOWN {
		g.outcome.summary.Precedence = precedence
		g.outcome.isDirty = true
	}
}

// IsVoting reports whether the ceremony is announced and has not ended, and this process votes in it, at the latest once it
// has left standby and synced. From the announcement on no other directory can take over the vote.
func (c *Ceremony) IsVoting() bool {
	isAnnounced := !c.clock.Wall.Before(c.parameters.announcement.AnnouncementTime()) || c.guard.isStarted()
	isRunning := c.Certificate() == nil && isAnnounced && !c.guard.isExpired()
	return isRunning && c.isParticipant() && c.guard.readTenure() != standby.TenureUnknown && c.guard.getRole() != roleNonVoter
}

// IsNonVoter reports whether this member withholds its votes. An undecided directory counts only once it could otherwise vote.
func (c *Ceremony) IsNonVoter() bool {
	if !c.isParticipant() || c.Certificate() != nil {
		return false
	}
	role := c.guard.getRole()
	return role == roleNonVoter || (role == roleUndecided && c.guard.isStarted() && !c.guard.isCatchingUp())
}
