// Package agreement is single-value Byzantine agreement among weighted members, of whose total weight W up to f = (W-1)/3 may be malicious.
// It combines Tendermint's prevote, precommit and lock rules, which make it safe, with a view synchronizer and three
// ways to find a view's value (see ViewKind), which only determine how soon it decides.
//
// An Agreement has no I/O, clock or cryptography. Its voting state is a function of the statements passed to
// Observe, in any order, so a caller restores it by observing its stored statements again.
//
// Invariants, if the caller observes every statement that Next returns and stores it before sending it:
//   - A member makes at most one proposal, prevote and precommit per view, and none for an earlier view afterwards.
//   - After a precommit for v in view r, it prevotes another value only with a prevote quorum from a view >= r.
//   - With at most f malicious members, all decisions are equal.
package agreement

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
)

// Step is the type of a Statement.
type Step uint8

// The steps of a view, and the request to leave it.
const (
	StepProposal Step = iota
	StepPrevote
	StepPrecommit
	// StepViewChange asks for View or a later one. It promises nothing: the author keeps voting in its view.
	StepViewChange
)

// Statement is the content of one signed message.
type Statement struct {
	Step   Step
	Author int
	Ballot
	// Rank is set in a proposal of a lottery view. The lowest rank wins.
	Rank uint64
}

// Ballot is a value, identified by its hash, in a view.
type Ballot struct {
	View  uint32
	Value chain.Hash
}

// Config describes the committee. Members are identified by positions, from 1.
type Config struct {
	Self      int
	Committee *committee.Committee
	// Proposers is a permutation of all members. The scheduled view r uses Proposers[r mod n].
	Proposers []int
	// MaxFaultyCount is the result of CountMaxFaulty. It bounds the consecutive scheduled views that faulty members can fail.
	MaxFaultyCount int
	// HasLottery makes views 0 to LastLeaderlessView leaderless, and the others up to MaxFaultyCount lottery views.
	HasLottery bool
	// LastLeaderlessView is 0 or 1.
	LastLeaderlessView uint32
}

type viewStep struct {
	view uint32
	step Step
}

// requestLevel tracks the highest view that members of a fixed weight request.
type requestLevel struct {
	view uint32
	// higherWeight is that of the members that request a higher view. All requests are read only when it reaches the fixed one.
	higherWeight committee.Weight
}

// Agreement is one member's state in one agreement.
type Agreement struct {
	config Config

	// proposals holds the proposals of the lowest rank in each view. There are several if their author equivocates.
	proposals        map[uint32][]Statement
	prevoteWeights   map[Ballot]committee.Weight
	precommitWeights map[Ballot]committee.Weight
	// voters holds the members that have prevoted any value in each view.
	voters map[uint32]*committee.Set
	// supportedValues holds the values that f+1 members have prevoted in one view, in the order of that event.
	supportedValues []chain.Hash
	// quorumViews holds the highest view in which a value has a prevote quorum.
	quorumViews map[chain.Hash]uint32
	// quorumCount is the number of ballots with a prevote quorum, and extendedViewCount that of the views which they extended.
	quorumCount, extendedViewCount int
	ownSteps                       map[viewStep]bool

	// requestedViews holds each member's highest view change, by position minus 1.
	requestedViews []uint32
	// supported has the highest view that f+1 members request, so at least one honest member. agreed has that of q members.
	supported, agreed requestLevel
	view              uint32

	// isLockPossible means that this member has prevoted, or that a ballot has f+1 prevotes. A lock takes that many from
	// honest members, who send them to all.
	isLockPossible bool

	highestQuorum *Ballot
	lock          *Ballot
	decision      *Ballot

	timer viewTimer
}

// New returns an agreement in view 0.
func New(config Config) *Agreement {
	return &Agreement{
		config:           config,
		proposals:        map[uint32][]Statement{},
		voters:           map[uint32]*committee.Set{},
		quorumViews:      map[chain.Hash]uint32{},
		prevoteWeights:   map[Ballot]committee.Weight{},
		precommitWeights: map[Ballot]committee.Weight{},
		ownSteps:         map[viewStep]bool{},
		requestedViews:   make([]uint32, len(config.Proposers)),
	}
}

// Accepts reports whether a statement of another member is worth keeping. It refuses votes for views that no honest
// member has requested, which bounds the state that malicious members can create.
func (a *Agreement) Accepts(statement Statement) bool {
	if statement.Step == StepViewChange {
		return statement.View > a.requestedViews[statement.Author-1]
	}
	if statement.Step == StepProposal && a.isScheduled(statement.View) && statement.Author != a.getScheduledProposer(statement.View) {
		return false
	}
	return statement.Author == a.config.Self || statement.View <= max(a.view, a.supported.view)+1
}

// Observe adds an authenticated statement, this member's own included. The caller passes each distinct statement once.
func (a *Agreement) Observe(statement Statement) {
	ballot := statement.Ballot
	switch statement.Step {
	case StepViewChange:
		a.observeViewChange(statement.Author, ballot.View)
		return
	case StepProposal:
		a.observeProposal(statement)
	case StepPrevote:
		a.observePrevote(statement.Author, ballot)
	case StepPrecommit:
		a.precommitWeights[ballot] += a.config.Committee.GetWeight(statement.Author)
		if a.decision == nil && a.precommitWeights[ballot] >= a.config.Committee.GetQuorum() {
			a.decision = &ballot
		}
		if statement.Author == a.config.Self {
			a.lock = selectHigher(a.lock, &ballot)
		}
	}
	if statement.Author == a.config.Self {
		a.ownSteps[viewStep{ballot.View, statement.Step}] = true
		a.view = max(a.view, ballot.View)
	}
}

func (a *Agreement) observeProposal(proposal Statement) {
	switch best := a.proposals[proposal.View]; {
	case a.config.ClassifyView(proposal.View) == LeaderlessView:
	case len(best) == 0 || proposal.Rank < best[0].Rank:
		a.proposals[proposal.View] = []Statement{proposal}
	case proposal.Rank == best[0].Rank:
		a.proposals[proposal.View] = append(best, proposal)
	}
}

func (a *Agreement) observePrevote(author int, ballot Ballot) {
	members := a.config.Committee
	hadQuorum := a.prevoteWeights[ballot] >= members.GetQuorum()
	a.prevoteWeights[ballot] += members.GetWeight(author)
	a.getVoters(ballot.View).Add(author)
	if a.prevoteWeights[ballot] > members.GetFaultLimit() && !a.IsSupported(ballot.Value) {
		a.supportedValues = append(a.supportedValues, ballot.Value)
	}
	a.isLockPossible = a.isLockPossible || author == a.config.Self || len(a.supportedValues) > 0
	if !hadQuorum && a.prevoteWeights[ballot] >= members.GetQuorum() {
		a.quorumCount++
		a.quorumViews[ballot.Value] = max(a.quorumViews[ballot.Value], ballot.View)
		a.highestQuorum = selectHigher(a.highestQuorum, &ballot)
	}
}

func (a *Agreement) getVoters(view uint32) *committee.Set {
	if a.voters[view] == nil {
		a.voters[view] = a.config.Committee.NewSet()
	}
	return a.voters[view]
}

func (a *Agreement) observeViewChange(author int, view uint32) {
	previous := a.requestedViews[author-1]
	a.requestedViews[author-1] = max(previous, view)
	a.updateLevel(&a.supported, a.config.Committee.GetFaultLimit()+1, author, previous)
	a.updateLevel(&a.agreed, a.config.Committee.GetQuorum(), author, previous)
	a.view = max(a.view, a.agreed.view)
}

// updateLevel runs after author has replaced its request for previousView.
func (a *Agreement) updateLevel(level *requestLevel, weight committee.Weight, author int, previousView uint32) {
	if previousView <= level.view && a.GetRequestedView(author) > level.view {
		level.higherWeight += a.config.Committee.GetWeight(author)
	}
	if level.higherWeight < weight {
		return
	}
	requests := make([]committee.Sample[uint32], len(a.requestedViews))
	for index, requested := range a.requestedViews {
		requests[index] = committee.Sample[uint32]{Value: requested, Weight: a.config.Committee.GetWeight(index + 1)}
	}
	level.view, _ = committee.FindHighestReached(requests, weight)
	level.higherWeight = 0
	for _, request := range requests {
		if request.Value > level.view {
			level.higherWeight += request.Weight
		}
	}
}

// IsSupported reports whether f+1 members have prevoted a value in one view, so at least one honest member.
func (a *Agreement) IsSupported(value chain.Hash) bool {
	return slices.Contains(a.supportedValues, value)
}

// ListSupportedValues returns the values for which IsSupported holds. The list only grows, and the caller must not modify it.
func (a *Agreement) ListSupportedValues() []chain.Hash {
	return a.supportedValues
}

// LockHighestQuorum locks the highest known prevote quorum. A member that may have lost its own precommit with its
// disk calls it after catching up.
func (a *Agreement) LockHighestQuorum() {
	a.lock = selectHigher(a.lock, a.highestQuorum)
}

// GetDecision returns the ballot that has a precommit quorum, if there is one.
func (a *Agreement) GetDecision() (Ballot, bool) {
	if a.decision == nil {
		return Ballot{}, false
	}
	return *a.decision, true
}

// GetLock returns the ballot that this member is locked on, if there is one.
func (a *Agreement) GetLock() (Ballot, bool) {
	if a.lock == nil {
		return Ballot{}, false
	}
	return *a.lock, true
}

// GetJustification returns a ballot of an earlier view whose prevote quorum the other members need: the one that this
// member has proposed again in the current view, or else its lock. A view counts as earlier once f+1 members ask to leave
// it, because malicious requests can take the others to the next view long before this member.
func (a *Agreement) GetJustification() (Ballot, bool) {
	ballot, hasBallot := a.GetLock()
	if a.highestQuorum != nil && a.hasSigned(StepProposal) {
		ballot = *a.highestQuorum
		hasBallot = true
	}
	return ballot, hasBallot && ballot.View < max(a.GetView(), a.supported.view)
}

// ListCandidateValues returns the values whose content this member needs: the decision, or else the values that it may
// have to vote for or propose.
func (a *Agreement) ListCandidateValues() []chain.Hash {
	if a.decision != nil {
		return []chain.Hash{a.decision.Value}
	}
	var values []chain.Hash
	for _, proposal := range a.proposals[a.GetView()] {
		values = append(values, proposal.Value)
	}
	if a.highestQuorum != nil {
		values = append(values, a.highestQuorum.Value)
	}
	return values
}

// GetView returns the current view. A prevote quorum proves that honest members entered its view.
func (a *Agreement) GetView() uint32 {
	if a.highestQuorum != nil {
		return max(a.view, a.highestQuorum.View)
	}
	return a.view
}

// GetRequestedView returns the highest view that a member has asked for.
func (a *Agreement) GetRequestedView(member int) uint32 {
	return a.requestedViews[member-1]
}

// GetProposer returns the member whose proposal counts in the current view, or 0 if there is none so far.
func (a *Agreement) GetProposer() int {
	view := a.GetView()
	if a.isScheduled(view) {
		return a.getScheduledProposer(view)
	}
	if best := a.proposals[view]; len(best) > 0 {
		return best[0].Author
	}
	return 0
}

// IsUnderway reports whether this member was ready before a restart, or at least f+1 honest members were.
func (a *Agreement) IsUnderway() bool {
	return a.GetView() > 0 || a.hasSigned(StepPrevote)
}

func selectHigher(current, candidate *Ballot) *Ballot {
	if current == nil || (candidate != nil && candidate.View > current.View) {
		return candidate
	}
	return current
}
