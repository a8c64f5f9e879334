// Package agreement is single-value Byzantine agreement among n members, of which f = (n-1)/3 may be malicious.
// It combines Tendermint's prevote, precommit and lock rules with a round synchronizer, which skips any number of
// failed proposers in one message delay.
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
}

// Ballot is a value, identified by its hash, in a round.
type Ballot struct {
	Round uint32
	Value chain.Hash
}

// Config describes the committee. Members are identified by share indexes, from 1.
type Config struct {
	Self       int
	FaultLimit int
	Quorum     int
	// Proposers is a permutation of all members. Round r uses Proposers[r mod n].
	Proposers []int
}

type roundStep struct {
	round uint32
	step  Step
}

// Agreement is one member's state in one agreement.
type Agreement struct {
	config Config

	proposals       map[uint32][]chain.Hash
	prevoteCounts   map[Ballot]int
	precommitCounts map[Ballot]int
	ownSteps        map[roundStep]bool

	// requestedRounds holds each member's highest round change, by share index minus 1.
	requestedRounds []uint32
	// supportedRound is the highest round that f+1 members request, so at least one honest member.
	supportedRound uint32
	round          uint32

	// isLockPossible means that this member has prevoted, or that a ballot has f+1 prevotes. A lock takes that many from
	// honest members, who send them to all.
	isLockPossible bool

	highestQuorum *Ballot
	lock          *Ballot
	decision      *Ballot

	timer        roundTimer
	timeoutCount int
}

// New returns an agreement in round 0.
func New(config Config) *Agreement {
	return &Agreement{
		config:          config,
		proposals:       map[uint32][]chain.Hash{},
		prevoteCounts:   map[Ballot]int{},
		precommitCounts: map[Ballot]int{},
		ownSteps:        map[roundStep]bool{},
		requestedRounds: make([]uint32, len(config.Proposers)),
	}
}

// Accepts reports whether a statement of another member is worth keeping. It refuses votes for rounds that no honest
// member has requested, which bounds the state that malicious members can create.
func (a *Agreement) Accepts(statement Statement) bool {
	if statement.Step == StepRoundChange {
		return statement.Round > a.requestedRounds[statement.Author-1]
	}
	if statement.Step == StepProposal && statement.Author != a.Proposer(statement.Round) {
		return false
	}
	return statement.Author == a.config.Self || statement.Round <= max(a.round, a.supportedRound)+1
}

// Observe adds an authenticated statement, this member's own included. The caller passes each distinct statement once.
func (a *Agreement) Observe(statement Statement) {
	ballot := statement.Ballot
	switch statement.Step {
	case StepRoundChange:
		a.observeRoundChange(statement.Author, ballot.Round)
		return
	case StepProposal:
		a.proposals[ballot.Round] = append(a.proposals[ballot.Round], ballot.Value)
	case StepPrevote:
		a.prevoteCounts[ballot]++
		a.isLockPossible = a.isLockPossible || statement.Author == a.config.Self || a.prevoteCounts[ballot] > a.config.FaultLimit
		if a.hasPrevoteQuorum(ballot) {
			a.highestQuorum = selectHigher(a.highestQuorum, &ballot)
		}
	case StepPrecommit:
		a.precommitCounts[ballot]++
		if a.decision == nil && a.precommitCounts[ballot] >= a.config.Quorum {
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

func (a *Agreement) observeRoundChange(author int, round uint32) {
	a.requestedRounds[author-1] = max(a.requestedRounds[author-1], round)
	ascending := slices.Sorted(slices.Values(a.requestedRounds))
	a.supportedRound = ascending[len(ascending)-1-a.config.FaultLimit]
	a.round = max(a.round, ascending[len(ascending)-a.config.Quorum])
}

// LockHighestQuorum locks the highest known prevote quorum. A member that may have lost its own precommit with its
// disk calls it after catching up.
func (a *Agreement) LockHighestQuorum() {
	a.lock = selectHigher(a.lock, a.highestQuorum)
}

// Decision returns the decided value, if there is one.
func (a *Agreement) Decision() (chain.Hash, bool) {
	if a.decision == nil {
		return chain.Hash{}, false
	}
	return a.decision.Value, true
}

// Lock returns the ballot that this member is locked on, if there is one.
func (a *Agreement) Lock() (Ballot, bool) {
	if a.lock == nil {
		return Ballot{}, false
	}
	return *a.lock, true
}

// CandidateValues returns the values whose content this member needs: the decision, or else the values that it may
// have to vote for or propose.
func (a *Agreement) CandidateValues() []chain.Hash {
	if a.decision != nil {
		return []chain.Hash{a.decision.Value}
	}
	values := slices.Clone(a.proposals[a.Round()])
	if a.highestQuorum != nil {
		values = append(values, a.highestQuorum.Value)
	}
	return values
}

// Round returns the current round. A prevote quorum proves that honest members entered its round.
func (a *Agreement) Round() uint32 {
	if a.highestQuorum != nil {
		return max(a.round, a.highestQuorum.Round)
	}
	return a.round
}

// RequestedRound returns the highest round that this member has asked for.
func (a *Agreement) RequestedRound() uint32 {
	return a.requestedRounds[a.config.Self-1]
}

// Proposer returns the share index of a round's proposer.
func (a *Agreement) Proposer(round uint32) int {
	return a.config.Proposers[round%uint32(len(a.config.Proposers))]
}

func (a *Agreement) hasPrevoteQuorum(ballot Ballot) bool {
	return a.prevoteCounts[ballot] >= a.config.Quorum
}

func selectHigher(current, candidate *Ballot) *Ballot {
	if current == nil || (candidate != nil && candidate.Round > current.Round) {
		return candidate
	}
	return current
}
