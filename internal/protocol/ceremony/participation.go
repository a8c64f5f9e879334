package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// memberBitmap is a set of members. Bit i%8 of byte i/8 stands for share index i+1.
type memberBitmap []byte

func (b *memberBitmap) add(member int) {
	index := member - 1
	*b = append(*b, make([]byte, max(0, index/8+1-len(*b)))...)
	(*b)[index/8] |= 1 << (index % 8)
}

func (b *memberBitmap) contains(member int) bool {
	index := member - 1
	return index/8 < len(*b) && (*b)[index/8]&(1<<(index%8)) != 0
}

// selectParticipants returns the summary's bitmap of the authors of a kind, or nil if it keeps none.
func selectParticipants(summary *wire.StoredSummary, kind Kind) *memberBitmap {
	switch kind {
	case KindDealing:
		return (*memberBitmap)(&summary.Dealt)
	case KindReport:
		return (*memberBitmap)(&summary.Reported)
	case KindConfirmation:
		return (*memberBitmap)(&summary.Confirmed)
	case KindAbort:
		return (*memberBitmap)(&summary.Aborted)
	default:
		return nil
	}
}

// addParticipant records a message's author in the summary.
func (o *outcome) addParticipant(message *Message) {
	if bitmap := selectParticipants(o.summary, message.Kind); bitmap != nil && !bitmap.contains(message.Author) {
		bitmap.add(message.Author)
		o.hasNewParticipants = true
	}
}

func (o *outcome) hasParticipant(kind Kind, member int) bool {
	return selectParticipants(o.summary, kind).contains(member)
}

// updateProgressAtEnd records each member's progress once the ceremony has ended without a key, and deletes the record
// if it resumes or gets a key.
func (c *Ceremony) updateProgressAtEnd() {
	switch {
	case !c.hasEndedWithoutKey() && c.outcome.summary.PresentAtEnd != nil:
		c.outcome.summary.PresentAtEnd = nil
		c.outcome.isDirty = true
	case c.clock.Monotonic >= c.computeProgressRecordTime():
		c.recordProgressAtEnd()
	}
}

func (c *Ceremony) hasEndedWithoutKey() bool {
	state := c.State()
	return state == api.StateFailed || (state == api.StateTimedOut && c.guard.isExpired())
}

// computeProgressRecordTime gives a process that has just started or resumed the time to connect and catch up.
func (c *Ceremony) computeProgressRecordTime() time.Duration {
	switch {
	case !c.hasEndedWithoutKey() || c.outcome.summary.PresentAtEnd != nil:
		return never
	case c.guard.isCatchingUp():
		return c.clock.stableSince + timing.RedialTime
	default:
		return c.clock.stableSince + failureTimeout
	}
}

func (c *Ceremony) recordProgressAtEnd() {
	summary := c.outcome.summary
	for _, member := range c.committee.selectMembers(c.wasPresentAtEnd) {
		(*memberBitmap)(&summary.PresentAtEnd).add(member)
	}
	summary.DealtAtEnd = slices.Clone(summary.Dealt)
	summary.ReportedAtEnd = slices.Clone(summary.Reported)
	summary.ConfirmedAtEnd = slices.Clone(summary.Confirmed)
	c.outcome.isDirty = true
	c.outbox.output.MustSync = true
}

// wasPresentAtEnd uses the connections only in a process that ran at the deadline. Any other knows only who has aborted.
func (c *Ceremony) wasPresentAtEnd(member int) bool {
	if c.outcome.hasParticipant(KindAbort, member) {
		return true
	}
	runningSince := c.clock.ConvertToWall(c.clock.stableSince).Add(c.GetClockCorrection())
	if c.isParticipant() && runningSince.Before(c.committee.announcement.CeremonyDeadline) {
		return c.peers.isResponsive(member)
	}
	return c.outcome.summary.Aborted == nil
}

// listProgressAtEnd returns nil until recordProgressAtEnd has stored it.
func (o *outcome) listProgressAtEnd() []api.MemberProgress {
	if o.summary.PresentAtEnd == nil {
		return nil
	}
	members := make([]api.MemberProgress, o.memberCount)
	for index := range members {
		isIn := func(bitmap memberBitmap) bool { return bitmap.contains(index + 1) }
		members[index] = api.MemberProgress{
			ID: o.getMemberID(index + 1), Connected: isIn(o.summary.PresentAtEnd),
			Dealt: isIn(o.summary.DealtAtEnd), Reported: isIn(o.summary.ReportedAtEnd), Confirmed: isIn(o.summary.ConfirmedAtEnd),
		}
	}
	return members
}

// HasProgressAtEnd reports whether Status.ProgressAtEnd is set.
func (c *Ceremony) HasProgressAtEnd() bool { return c.outcome.summary.PresentAtEnd != nil }
