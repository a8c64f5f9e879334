// Package agreement is single-value Byzantine agreement among weighted members, of whose total weight W up to f = (W-1)/3 may be malicious.
// It combines Tendermint's prevote, precommit and lock rules, which make it safe, with a round synchronizer and three
// ways to find a round's value (see RoundKind), which only determine how soon it decides.
//
// An Agreement has no I/O, clock or cryptography. Its voting state is a function of the statements passed to
// Observe, in any order, so a caller restores it by observing its stored statements again.
//
// Invariants, if the caller observes every statement that Next returns and stores it before sending it:
//   - A member makes at most one proposal, prevote and precommit per round, and none for an earlier round afterwards.
//   - After a precommit for v in round r, it prevotes another value only with a prevote quorum from a round >= r.
//   - With at most f malicious members, all decisions are equal.
package agreement

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/committee"
)

// Step is the type of a Statement.
type Step uint8

// The steps of a round, and the request to leave it.
const (
	StepProposal Step = iota
	StepPrevote
	StepPrecommit
	// StepRoundChange asks for Round or a later one. It promises nothing: the author keeps voting in its round.
	StepRoundChange
)

// Statement is the content of one signed message.
type Statement struct {
	Step   Step
	Author int
	Ballot
	// Rank is set in a proposal of a lottery round. The lowest rank wins.
	Rank uint64
}

// Ballot is a value, identified by its hash, in a round.
type Ballot struct {
	Round uint32
	Value chain.Hash
}

// Config describes the committee. Members are identified by positions, from 1.
type Config struct {
	Self      int
	Committee *committee.Committee
	// Proposers is a permutation of all members. The scheduled round r uses Proposers[r mod n].
	Proposers []int
	// MaxFaultyCount is the result of CountMaxFaulty. It bounds the consecutive scheduled rounds that faulty members can fail.
	MaxFaultyCount int
	// HasLottery makes rounds 0 to LastLeaderlessRound leaderless, and the others up to MaxFaultyCount lottery rounds.
	HasLottery bool
	// LastLeaderlessRound is 0 or 1.
	LastLeaderlessRound uint32
}

type roundStep struct {
	round uint32
	step  Step
}

// requestLevel tracks the highest round that members of a fixed weight request.
type requestLevel struct {
	round uint32
	// higherWeight is that of the members that request a higher round. All requests are read only when it reaches the fixed one.
	higherWeight committee.Weight
}

// Agreement is one member's state in one agreement.
type Agreement struct {
	config Config

	// proposals holds the proposals of the lowest rank in each round. There are several if their author equivocates.
	proposals        map[uint32][]Statement
	prevoteWeights   map[Ballot]committee.Weight
	precommitWeights map[Ballot]committee.Weight
	// voters holds the members that have prevoted any value in each round.
	voters map[uint32]*committee.Set
	// supportedValues holds the values that f+1 members have prevoted in one round, in the order of that event.
	supportedValues []chain.Hash
	// quorumRounds holds the highest round in which a value has a prevote quorum.
	quorumRounds map[chain.Hash]uint32
	// quorumCount is the number of ballots with a prevote quorum, and extendedRoundCount that of the rounds which they extended.
	quorumCount, extendedRoundCount int
	ownSteps                        map[roundStep]bool

	// requestedRounds holds each member's highest round change, by position minus 1.
	requestedRounds []uint32
	// supported has the highest round that f+1 members request, so at least one honest member. agreed has that of q members.
	supported, agreed requestLevel
	round             uint32

	// isLockPossible means that this member has prevoted, or that a ballot has f+1 prevotes. A lock takes that many from
	// honest members, who send them to all.
	isLockPossible bool

	highestQuorum *Ballot
	lock          *Ballot
	decision      *Ballot

	timer roundTimer
}

// New returns an agreement in round 0.
func New(config Config) *Agreement {
	return &Agreement{
		config:           config,
		proposals:        map[uint32][]Statement{},
		voters:           map[uint32]*committee.Set{},
		quorumRounds:     map[chain.Hash]uint32{},
		prevoteWeights:   map[Ballot]committee.Weight{},
		precommitWeights: map[Ballot]committee.Weight{},
		ownSteps:         map[roundStep]bool{},
		requestedRounds:  make([]uint32, len(config.Proposers)),
	}
}

// Accepts reports whether a statement of another member is worth keeping. It refuses votes for rounds that no honest
// member has requested, which bounds the state that malicious members can create.
func (a *Agreement) Accepts(statement Statement) bool {
	if statement.Step == StepRoundChange {
		return statement.Round > a.requestedRounds[statement.Author-1]
	}
	if statement.Step == StepProposal && a.isScheduled(statement.Round) && statement.Author != a.getScheduledProposer(statement.Round) {
		return false
	}
	return statement.Author == a.config.Self || statement.Round <= max(a.round, a.supported.round)+1
}

// Observe adds an authenticated statement, this member's own included. The caller passes each distinct statement once.
func (a *Agreement) Observe(statement Statement) {
	ballot := statement.Ballot
	switch statement.Step {
	case StepRoundChange:
		a.observeRoundChange(statement.Author, ballot.Round)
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
		a.ownSteps[roundStep{ballot.Round, statement.Step}] = true
		a.round = max(a.round, ballot.Round)
	}
}

func (a *Agreement) observeProposal(proposal Statement) {
	switch best := a.proposals[proposal.Round]; {
	case a.config.ClassifyRound(proposal.Round) == LeaderlessRound:
	case len(best) == 0 || proposal.Rank < best[0].Rank:
		a.proposals[proposal.Round] = []Statement{proposal}
	case proposal.Rank == best[0].Rank:
		a.proposals[proposal.Round] = append(best, proposal)
	}
}

func (a *Agreement) observePrevote(author int, ballot Ballot) {
	members := a.config.Committee
	hadQuorum := a.prevoteWeights[ballot] >= members.GetQuorum()
	a.prevoteWeights[ballot] += members.GetWeight(author)
	a.getVoters(ballot.Round).Add(author)
	if a.prevoteWeights[ballot] > members.GetFaultLimit() && !a.IsSupported(ballot.Value) {
		a.supportedValues = append(a.supportedValues, ballot.Value)
	}
	a.isLockPossible = a.isLockPossible || author == a.config.Self || len(a.supportedValues) > 0
	if !hadQuorum && a.prevoteWeights[ballot] >= members.GetQuorum() {
		a.quorumCount++
		a.quorumRounds[ballot.Value] = max(a.quorumRounds[ballot.Value], ballot.Round)
		a.highestQuorum = selectHigher(a.highestQuorum, &ballot)
	}
}

func (a *Agreement) getVoters(round uint32) *committee.Set {
	if a.voters[round] == nil {
		a.voters[round] = a.config.Committee.NewSet()
	}
	return a.voters[round]
}

func (a *Agreement) observeRoundChange(author int, round uint32) {
	previous := a.requestedRounds[author-1]
	a.requestedRounds[author-1] = max(previous, round)
	a.updateLevel(&a.supported, a.config.Committee.GetFaultLimit()+1, author, previous)
	a.updateLevel(&a.agreed, a.config.Committee.GetQuorum(), author, previous)
	a.round = max(a.round, a.agreed.round)
}

// updateLevel runs after author has replaced its request for previousRound.
func (a *Agreement) updateLevel(level *requestLevel, weight committee.Weight, author int, previousRound uint32) {
	if previousRound <= level.round && a.GetRequestedRound(author) > level.round {
		level.higherWeight += a.config.Committee.GetWeight(author)
	}
	if level.higherWeight < weight {
		return
	}
	requests := make([]committee.Sample[uint32], len(a.requestedRounds))
	for index, requested := range a.requestedRounds {
		requests[index] = committee.Sample[uint32]{Value: requested, Weight: a.config.Committee.GetWeight(index + 1)}
	}
	level.round, _ = committee.FindHighestReached(requests, weight)
	level.higherWeight = 0
	for _, request := range requests {
		if request.Value > level.round {
			level.higherWeight += request.Weight
		}
	}
}

// IsSupported reports whether f+1 members have prevoted a value in one round, so at least one honest member.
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

// GetJustification returns a ballot of an earlier round whose prevote quorum the other members need: the one that this
// member has proposed again in the current round, or else its lock. A round counts as earlier once f+1 members ask to leave
// it, because malicious requests can take the others to the next round long before this member.
func (a *Agreement) GetJustification() (Ballot, bool) {
	ballot, hasBallot := a.GetLock()
	if a.highestQuorum != nil && a.hasSigned(StepProposal) {
		ballot = *a.highestQuorum
		hasBallot = true
	}
	return ballot, hasBallot && ballot.Round < max(a.GetRound(), a.supported.round)
}

// ListCandidateValues returns the values whose content this member needs: the decision, or else the values that it may
// have to vote for or propose.
func (a *Agreement) ListCandidateValues() []chain.Hash {
	if a.decision != nil {
		return []chain.Hash{a.decision.Value}
	}
	var values []chain.Hash
	for _, proposal := range a.proposals[a.GetRound()] {
		values = append(values, proposal.Value)
	}
	if a.highestQuorum != nil {
		values = append(values, a.highestQuorum.Value)
	}
	return values
}

// GetRound returns the current round. A prevote quorum proves that honest members entered its round.
func (a *Agreement) GetRound() uint32 {
	if a.highestQuorum != nil {
		return max(a.round, a.highestQuorum.Round)
	}
	return a.round
}

// GetRequestedRound returns the highest round that a member has asked for.
func (a *Agreement) GetRequestedRound(member int) uint32 {
	return a.requestedRounds[member-1]
}

// GetProposer returns the member whose proposal counts in the current round, or 0 if there is none so far.
func (a *Agreement) GetProposer() int {
	round := a.GetRound()
	if a.isScheduled(round) {
		return a.getScheduledProposer(round)
	}
	if best := a.proposals[round]; len(best) > 0 {
		return best[0].Author
	}
	return 0
}

// IsUnderway reports whether this member was ready before a restart, or at least f+1 honest members were.
func (a *Agreement) IsUnderway() bool {
	return a.GetRound() > 0 || a.hasSigned(StepPrevote)
}

func selectHigher(current, candidate *Ballot) *Ballot {
	if current == nil || (candidate != nil && candidate.Round > current.Round) {
		return candidate
	}
	return current
}
