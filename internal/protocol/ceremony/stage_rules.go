package ceremony

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/committee"
)

// viewsPerWastedBurn is the number of failed views after which a member tolerates one more wasted burn per worker.
const viewsPerWastedBurn = 8

// stageRules is what differs between the stages. An item is what each member contributes, and a value is a list of
// entries by ascending author. Validity may change from false to true as messages arrive, but never back.
type stageRules interface {
	isValidItem(item *Message) bool
	// getRequiredItemWeight returns the weight of items with which a member could vote.
	getRequiredItemWeight() committee.Weight
	// findLastAuthor returns the lowest-ranked member whose item a holder of these authors' items expects, or 0 for all.
	findLastAuthor(authors *committee.Set) int
	// countSources returns the number of peers that offer a missing item.
	countSources(author int) int
	// mayPrevoteEarly reports whether this member prevotes in view 0 without items of the required weight.
	mayPrevoteEarly() bool
	// computeWaitEnd returns until when a missing item is awaited. failureAt is when its author counts as failed, and
	// lateAt is one hop after the items have reached the required weight.
	computeWaitEnd(author int, failureAt, lateAt time.Duration) time.Duration

	getEntryKind() Kind
	// listEntries returns the entries that this member holds, never nil. selectValue picks its own value from them, and in
	// view 0 what it requires of other values.
	listEntries(items *itemCollector) []*Message
	selectValue(entries []*Message, view uint32) []*Message
	isValidEntry(entry *Message) bool
	// selectRequired returns those of this member's own entries that a value with the given entries needs.
	selectRequired(own, entries []*Message) []*Message
	// permitsOmission reports whether a value is acceptable although it lacks some entries of this member's own.
	permitsOmission(omitted, entries []*Message, view uint32) bool
}

// dealingRules describe the first stage. Its items and entries are the available dealings, whatever their content.
type dealingRules struct {
	transcript   *transcript
	verification *verification
	availability *availability
}

func (r dealingRules) isValidItem(dealing *Message) bool         { return r.availability.isAvailable(dealing) }
func (dealingRules) mayPrevoteEarly() bool                       { return false }
func (dealingRules) getEntryKind() Kind                          { return KindDealing }
func (dealingRules) listEntries(items *itemCollector) []*Message { return items.listItems() }
func (r dealingRules) isValidEntry(dealing *Message) bool        { return r.isValidItem(dealing) }

func (r dealingRules) getRequiredItemWeight() committee.Weight {
	return r.transcript.dealers.getRequiredWeight()
}

func (r dealingRules) findLastAuthor(authors *committee.Set) int {
	return r.transcript.dealers.findLastDealer(authors.Contains)
}

// selectRequired lets higher-ranked dealings displace the own ones. They weigh at least as much, so that adds no entry.
func (r dealingRules) selectRequired(own, entries []*Message) []*Message {
	return r.transcript.dealers.selectAsked(own, r.transcript.dealers.findLastAuthor(entries))
}

func (r dealingRules) countSources(dealer int) int { return r.availability.bodies.CountSources(dealer) }

// computeWaitEnd awaits even a failed dealer while a peer offers its dealing, which would otherwise split view 0, and while the
// remaining burns will outlast the agreement.
func (r dealingRules) computeWaitEnd(dealer int, failureAt, _ time.Duration) time.Duration {
	if r.countSources(dealer) > 0 || r.verification.hasLongBacklog() {
		return never
	}
	return failureAt
}

// selectValue omits the dealers that have signed several dealings once a view has failed with them, unless that wastes
// burns which delay the key. Members may have burned different ones, so any choice would make some of them burn again.
func (r dealingRules) selectValue(dealings []*Message, view uint32) []*Message {
	uncontested := slices.DeleteFunc(slices.Clone(dealings), r.isContested)
	// In version 1, view 0 also fails for a proposer that is only silent.
	hasFailedWithThem := view > 1 || (view == 1 && !r.transcript.isVersion1())
	if !hasFailedWithThem || r.transcript.sumAuthorWeights(uncontested) < r.getRequiredItemWeight() || r.verification.hasLongBacklog() {
		return r.transcript.dealers.removeSurplus(dealings)
	}
	return r.transcript.dealers.removeSurplus(uncontested)
}

func (r dealingRules) isContested(dealing *Message) bool {
	return len(r.transcript.listByAuthor(KindDealing, dealing.Author)) > 1
}

// permitsOmission requires each dealer's only dealing, and limits what the other dealers can cost: the burns that the value
// wastes while this member has a long backlog, and the burns that it adds after that.
func (r dealingRules) permitsOmission(omitted, entries []*Message, view uint32) bool {
	hasLongBacklog := r.verification.hasLongBacklog()
	burnCount := 0
	for _, dealing := range omitted {
		// The omitted dealing may be a part or a placeholder, which listByAuthor lacks.
		if !slices.ContainsFunc(r.transcript.listByAuthor(KindDealing, dealing.Author), func(other *Message) bool { return other.Hash != dealing.Hash }) {
			return false
		}
		_, isReplaced := slices.BinarySearchFunc(entries, dealing.Author, compareAuthor)
		if r.verification.isStarted(dealing) && (isReplaced || hasLongBacklog) {
			burnCount++
		}
	}
	return burnCount <= (1+int(view)/viewsPerWastedBurn)*r.verification.jobLimit
}

// reportItems describe the items of the second stage in all protocol versions.
type reportItems struct {
	transcript *transcript
	dealings   *stageState
}

func selectReportRules(dealings *stageState) stageRules {
	items := reportItems{dealings.transcript, dealings}
	if dealings.isVersion1() {
		return reportRules{items}
	}
	return complaintRules{items}
}

func (reportItems) selectValue(entries []*Message, _ uint32) []*Message { return entries }
func (reportItems) selectRequired(own, _ []*Message) []*Message         { return own }
func (reportItems) countSources(int) int                                { return 0 }
func (reportItems) findLastAuthor(*committee.Set) int                   { return 0 }
func (r reportItems) getRequiredItemWeight() committee.Weight {
	return r.transcript.committee.GetQuorum()
}

// isValidItem requires the first decision as the subject, and a proof against each accused dealer's agreed dealing.
func (r reportItems) isValidItem(report *Message) bool {
	return r.dealings.isComplete() && report.Subject == r.dealings.decision &&
		!slices.ContainsFunc(decodeAccusations(report.Body), func(dealer int) bool {
			dealing := r.dealings.findDecidedEntry(dealer)
			return dealing == nil || r.transcript.proofs[dealing.Hash] == nil
		})
}

// computeWaitEnd ends the wait one hop after the q-th report. The members' burns end at different times, so a longer wait
// would always be used up. But after a short burn, a member that lags slightly may have verified nothing yet, so it has
// at least failureTimeout after the q-th dealing. A complaint that comes later still gives evidence and a recovery.
// A member that was asked to deal and has no agreed dealing has failed once, and is still catching up at best.
// One that did not vote in the first stage owes its votes, so its silence needs no liveness check.
func (r reportItems) computeWaitEnd(author int, failureAt, lateAt time.Duration) time.Duration {
	if !r.transcript.awaitsReports {
		return 0
	}
	if author != r.transcript.self && r.dealings.findDecidedEntry(author) == nil && r.transcript.dealers.isAsked(author, r.dealings.lastDecidedAuthor) {
		return 0
	}
	if !r.dealings.hasVotedInDecidingView(author) {
		failureAt = min(failureAt, r.dealings.peers.computeSilenceEnd(author))
	}
	return min(failureAt, max(lateAt, r.dealings.items.quorumAt+failureTimeout))
}

// complaintRules describe the second stage from version 2 on. Its entries are the agreed dealings that are proven faulty, so
// members with the same complaints have the same value, whichever reports they hold.
//
// A voter holds q valid reports or its own, and requires every dealing that they accuse. So of every dealing that a
// decision leaves qualified, q members have reported a valid share, which is what a recovery needs: those whose reports one
// voter holds, or else the voters themselves.
type complaintRules struct{ reportItems }

func (complaintRules) getEntryKind() Kind                             { return KindDealing }
func (complaintRules) permitsOmission(_, _ []*Message, _ uint32) bool { return false }

// mayPrevoteEarly saves a step where no report is awaited: the prevote leaves in one frame with the own report.
func (r complaintRules) mayPrevoteEarly() bool {
	// A member on an old disk can adopt its report before the complaints that go with it.
	return !r.transcript.awaitsReports && slices.ContainsFunc(r.transcript.listByAuthor(KindReport, r.transcript.self), r.isValidItem)
}

func (r complaintRules) listEntries(*itemCollector) []*Message {
	faulty := []*Message{}
	for _, dealing := range r.dealings.decidedEntries {
		if r.transcript.proofs[dealing.Hash] != nil {
			faulty = append(faulty, dealing)
		}
	}
	return faulty
}

func (r complaintRules) isValidEntry(dealing *Message) bool {
	return r.dealings.isDecidedEntry(dealing) && r.transcript.proofs[dealing.Hash] != nil
}

// reportRules describe the second stage of version 1. Its entries are reports, so only a reported complaint counts.
type reportRules struct{ reportItems }

func (reportRules) mayPrevoteEarly() bool                       { return false }
func (reportRules) getEntryKind() Kind                          { return KindReport }
func (reportRules) listEntries(items *itemCollector) []*Message { return items.listItems() }
func (r reportRules) isValidEntry(report *Message) bool         { return r.isValidItem(report) }

func (r reportRules) computeWaitEnd(author int, failureAt, lateAt time.Duration) time.Duration {
	if r.transcript.provers[author] {
		return failureAt
	}
	return r.reportItems.computeWaitEnd(author, failureAt, lateAt)
}

// permitsOmission requires each accusation, in any report. A proposer may refuse the report of an author with violations.
func (r reportRules) permitsOmission(omitted, reports []*Message, _ uint32) bool {
	isAccused := collectAccusedDealers(reports)
	return !slices.ContainsFunc(omitted, func(report *Message) bool {
		return !r.transcript.hasViolation(report.Author) &&
			slices.ContainsFunc(decodeAccusations(report.Body), func(dealer int) bool { return !isAccused[dealer] })
	})
}

// collectAccusedDealers returns the dealers that a value of the second stage disqualifies, in any version.
func collectAccusedDealers(entries []*Message) map[int]bool {
	isAccused := map[int]bool{}
	for _, entry := range entries {
		if entry.Kind == KindDealing {
			isAccused[entry.Author] = true
			continue
		}
		for _, dealer := range decodeAccusations(entry.Body) {
			isAccused[dealer] = true
		}
	}
	return isAccused
}
