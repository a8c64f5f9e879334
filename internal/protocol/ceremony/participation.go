package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// memberBitmap is a set of members. Bit i%8 of byte i/8 stands for position i+1.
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
	case c.guard.isCatchingUp() || !c.hasObservedEnd():
		return c.clock.getRedialEnd()
	default:
		return c.clock.stableSince + failureTimeout
	}
}

// recordProgressAtEnd records no messages if the transcript may lack those of healthy members.
func (c *Ceremony) recordProgressAtEnd() {
	summary := c.outcome.summary
	summary.PresentAtEnd = c.selectPresentAtEnd()
	summary.DealtAtEnd, summary.ReportedAtEnd, summary.ConfirmedAtEnd = nil, nil, nil
	if c.hasObservedEnd() || c.hasFetchedTranscript() || c.outcome.hasSyncedForAbort() {
		summary.DealtAtEnd = slices.Clone(summary.Dealt)
		summary.ReportedAtEnd = slices.Clone(summary.Reported)
		summary.ConfirmedAtEnd = slices.Clone(summary.Confirmed)
	}
	c.outcome.isDirty = true
	c.outbox.output.MustSync = true
}

// hasObservedEnd reports whether this process has taken part since before the deadline, and had caught up by then or had the time to.
func (c *Ceremony) hasObservedEnd() bool {
	observingSince := c.clock.getRedialEnd()
	if !c.guard.isCatchingUp() {
		observingSince = min(observingSince, max(c.clock.stableSince, c.guard.caughtUpAt))
	}
	return c.isParticipant() && !c.guard.isStandby && observingSince < c.clock.Monotonic &&
		c.clock.ConvertToWall(observingSince).Add(c.GetClockCorrection()).Before(c.parameters.announcement.CeremonyDeadline)
}

// hasFetchedTranscript reports whether f+1 of the members that answer are synced, and no sync with another is pending.
func (c *Ceremony) hasFetchedTranscript() bool {
	sources := c.parameters.committee.SelectMembers(func(member int) bool { return c.sync.IsSynced(member) && c.peers.isResponsive(member) })
	return sources.ExceedsFaultLimit() && !c.sync.HasPendingPeer() && c.bodies.CountObtainable() == 0 && c.selectSyncRate() != noSync
}

// hasSyncedForAbort reports whether this data directory has signed an abort, which follows a sync after the deadline.
func (o *outcome) hasSyncedForAbort() bool {
	return o.self != 0 && o.summary.MayAbort && o.hasParticipant(KindAbort, o.self)
}

// selectPresentAtEnd omits the members that did not answer or did not vote, but only if hasObservedEnd. A healthy member may
// sign no abort, so any other process omits only the members that also lack the message of the last step.
func (c *Ceremony) selectPresentAtEnd() memberBitmap {
	voters := c.selectLastVoters()
	wasPresent := func(member int) bool {
		return c.peers.isResponsive(member) && (voters == nil || voters.contains(member))
	}
	if !c.hasObservedEnd() {
		wasPresent = selectParticipants(c.outcome.summary, KindReport).contains
		if c.outcome.summary.Reported == nil {
			absent := c.parameters.dealers.listAbsent(selectParticipants(c.outcome.summary, KindDealing).contains)
			wasPresent = func(member int) bool { return !slices.Contains(absent, member) }
		}
	}
	present := memberBitmap{0} // An empty bitmap would be stored as no record.
	for member := 1; member <= c.parameters.memberCount; member++ {
		if wasPresent(member) || c.outcome.hasParticipant(KindAbort, member) {
			present.add(member)
		}
	}
	return present
}

// selectLastVoters returns the members that have prevoted in the last stage with any prevote, or nil without one.
func (c *Ceremony) selectLastVoters() (voters memberBitmap) {
	prevotes := c.transcript.byGroup[messageGroup{KindPrevote, StageReports}]
	if len(prevotes) == 0 {
		prevotes = c.transcript.byGroup[messageGroup{KindPrevote, StageDealings}]
	}
	for _, prevote := range prevotes {
		voters.add(prevote.Author)
	}
	return voters
}

// listProgressAtEnd returns nil until recordProgressAtEnd has stored it.
func (o *outcome) listProgressAtEnd() []api.MemberProgress {
	if o.summary.PresentAtEnd == nil {
		return nil
	}
	present, dealt := memberBitmap(o.summary.PresentAtEnd), memberBitmap(o.summary.DealtAtEnd)
	reported, confirmed := memberBitmap(o.summary.ReportedAtEnd), memberBitmap(o.summary.ConfirmedAtEnd)
	members := make([]api.MemberProgress, o.memberCount)
	for index := range members {
		member := index + 1
		members[index] = api.MemberProgress{
			ID: o.getMemberID(member), Connected: present.contains(member),
			Dealt: dealt.contains(member), Reported: reported.contains(member), Confirmed: confirmed.contains(member),
		}
	}
	o.setWeights(members)
	return members
}

// setWeights leaves the weights 0 before version 3, whose announcements have none.
func (p *parameters) setWeights(members []api.MemberProgress) {
	for index, weight := range p.announcement.Weights {
		members[index].Weight = weight
	}
}

// HasProgressAtEnd reports whether Status.ProgressAtEnd is set.
func (c *Ceremony) HasProgressAtEnd() bool { return c.outcome.summary.PresentAtEnd != nil }
