package chainstate

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	drawDomain = "tuvara/chainstate/draw/v1\x00"
	// retryTimeoutFactor multiplies CeremonyTimeout for the retry after a halt.
	retryTimeoutFactor = 2
	// maxRetryBlockCount bounds the distance between attempts while the stakes allow no committee. Each reads all stakes.
	maxRetryBlockCount = 100
)

// Selection is the progress towards the next committee.
//
// A selection freezes the stakes at the end of one block, and draws from them with that block's value. Nobody knows the
// value until the block is final, and nothing that a later block includes or omits changes the result.
type Selection struct {
	// NextSelectionHeight is the first block that may freeze the stakes.
	NextSelectionHeight int64 `json:"next_selection_height"`
	// SelectionHeight is the block whose value will select the next committee, or 0. SelectionSeed is that value, once included.
	SelectionHeight int64       `json:"selection_height"`
	SelectionSeed   *chain.Hash `json:"selection_seed,omitempty"`
	// SelectionProblem says why the last attempt gave no committee. The old one continues meanwhile.
	SelectionProblem *Problem `json:"selection_problem,omitempty"`
	// Draw is the source of the last committee, or nil.
	Draw *Draw `json:"draw,omitempty"`
}

// Draw determines a sequence of committees. A selection uses the first. The others replace a lost committee, which gives
// no new seed. They use the same frozen stakes, because with a known seed, a change of the stakes would choose the members.
type Draw struct {
	FreezeHeight int64      `json:"freeze_height"`
	Seed         chain.Hash `json:"seed"`
	// Index is the position in the sequence of the last attempt.
	Index uint64 `json:"index"`
}

// FrozenStakes are the candidates of a selection, in ascending order of operator.
type FrozenStakes struct {
	CommitteeSize   int           `json:"committee_size"`
	ProtocolVersion uint32        `json:"protocol_version,omitempty"`
	Dealers         chain.Dealers `json:"dealers,omitempty"`
	Stakes          []Stake       `json:"stakes"`
}

// ProblemCode names a reason why the stakes allow no committee.
type ProblemCode string

// The reasons. Each comment describes a Problem's numbers.
const (
	// TooFewCandidates counts the registered validators that have stake and are not leaving. Limit is the minimum.
	TooFewCandidates ProblemCode = "too_few_candidates"
	// TooLittleRegisteredStake has the candidates' percentage of the stake that is not leaving. Limit is the minimum. With less,
	// a small part of the chain's stake would be a large part of the draw.
	TooLittleRegisteredStake ProblemCode = "too_little_registered_stake"
	// WeightAboveFaultLimit has one candidate's drawn weight, or its expected weight, rounded up. Limit is f.
	WeightAboveFaultLimit ProblemCode = "weight_above_fault_limit"
	// TooManyMembers counts the candidates that have drawn a seat. Limit is the maximum.
	TooManyMembers ProblemCode = "too_many_members"
)

const minRegisteredPercent = 67

// Problem is the reason why the stakes allowed no committee in one block.
type Problem struct {
	Height int64       `json:"height"`
	Code   ProblemCode `json:"code"`
	Actual int         `json:"actual"`
	Limit  int         `json:"limit"`
}

func (p *Problem) Error() string {
	return fmt.Sprintf("the stakes of block %d allow no committee: %s is %d, and the limit is %d", p.Height, p.Code, p.Actual, p.Limit)
}

// ResetSelection freezes the current stakes, and draws from them with seed whenever no committee can give a value. It is
// for the genesis validators, and for governance if too few of the frozen candidates remain to replace a lost committee.
// Whoever knows seed and can still change the stakes chooses the members. If the stakes allow no committee, the error is a [*Problem].
func (m *Machine) ResetSelection(seed chain.Hash) error {
	return m.updateStatus(func(status *Status) error { return m.resetDraw(status, seed) })
}

func (m *Machine) resetDraw(status *Status, seed chain.Hash) error {
	if err := m.freezeStakes(status, drawStakesKey); err != nil {
		return err
	}
	status.Draw = &Draw{FreezeHeight: status.Height, Seed: seed}
	return nil
}

// advanceSelection takes the next step towards a new committee, and records why there is none.
func (m *Machine) advanceSelection(status *Status) error {
	err := m.takeSelectionStep(status)
	if problem := new(Problem); errors.As(err, &problem) {
		status.SelectionProblem = problem
		status.NextSelectionHeight = status.Height + min(status.Parameters.RotationBlockCount, maxRetryBlockCount)
		return nil
	}
	return err
}

func (m *Machine) takeSelectionStep(status *Status) error {
	timeout := status.Parameters.CeremonyTimeout
	isDue := status.Height >= status.NextSelectionHeight
	switch previous := status.getNewestEpoch(); {
	case status.FindUndecidedEpoch() != nil:
	case status.Height == status.InitialHeight:
		// The time of a chain's first block is genesis_time, which can be long past.
	case previous.Cancelled && previous.DecisionHeight == status.Height && previous.computeUnhaltedDuration() < timeout:
		// The first proposer after a halt has an old block time, and can announce a deadline that is near or has passed. A
		// new draw would let it discard a committee that it already knows. Silent proposers can cause short halts in
		// every attempt; without the longer timeout, a committee without a quorum would never be replaced.
		return m.announceDraw(status, *status.Draw, drawStakesKey, retryTimeoutFactor*timeout)
	case status.SelectionSeed != nil:
		draw := Draw{FreezeHeight: status.SelectionHeight, Seed: *status.SelectionSeed}
		status.SelectionHeight = 0
		status.SelectionSeed = nil
		return m.completeSelection(status, draw)
	case status.Draw == nil && isDue:
		return m.resetDraw(status, sha256.Sum256([]byte(status.ChainID)))
	case status.Draw != nil && status.ValueWait.IsLost:
		status.Draw.Index++
		return m.announceDraw(status, *status.Draw, drawStakesKey, timeout)
	case status.SelectionHeight == 0 && isDue:
		if err := m.freezeStakes(status, selectionStakesKey); err != nil {
			return err
		}
		status.SelectionHeight = status.Height
	}
	return nil
}

// freezeStakes stores the candidates under key, or returns a *Problem.
func (m *Machine) freezeStakes(status *Status, key string) error {
	stakes, err := m.staking.ListStakes()
	if err != nil {
		return wrapStorageError("stakes", err)
	}
	stakes = slices.SortedFunc(slices.Values(stakes), func(left, right Stake) int { return cmp.Compare(left.Operator, right.Operator) })
	if err := validateStakes(stakes); err != nil {
		return wrapStorageError("stakes", err)
	}
	parameters := status.Parameters
	frozen := FrozenStakes{CommitteeSize: parameters.CommitteeSize, ProtocolVersion: parameters.ProtocolVersion, Dealers: parameters.Dealers}
	candidateStake, totalStake := new(big.Int), new(big.Int)
	for _, stake := range stakes {
		account, err := m.GetAccount(stake.Operator)
		switch {
		case err != nil:
			return err
		case !account.IsRegistered():
			totalStake.Add(totalStake, stake.Amount)
		case account.IsCandidate() && stake.Amount.Sign() > 0:
			totalStake.Add(totalStake, stake.Amount)
			candidateStake.Add(candidateStake, stake.Amount)
			frozen.Stakes = append(frozen.Stakes, stake)
		}
	}
	if minCount := parameters.GetMinCandidateCount(); len(frozen.Stakes) < minCount {
		return &Problem{Height: status.Height, Code: TooFewCandidates, Actual: len(frozen.Stakes), Limit: minCount}
	}
	scaled := new(big.Int).Mul(candidateStake, big.NewInt(100))
	if percent := int(scaled.Quo(scaled, totalStake).Int64()); percent < minRegisteredPercent {
		return &Problem{Height: status.Height, Code: TooLittleRegisteredStake, Actual: percent, Limit: minRegisteredPercent}
	}
	if err := frozen.checkExpectedWeights(candidateStake, status.Height); err != nil {
		return err
	}
	return saveRecord(m.store, key, frozen)
}

func validateStakes(stakes []Stake) error {
	for index, stake := range stakes {
		if stake.Amount == nil || stake.Amount.Sign() < 0 || stake.Amount.BitLen() > chain.MaxStakeBitLength {
			return fmt.Errorf("operator %s has stake %s, expected 0 to 2^%d-1", stake.Operator, stake.Amount, chain.MaxStakeBitLength)
		}
		if index > 0 && stake.Operator <= stakes[index-1].Operator {
			return fmt.Errorf("operator %s follows %s, expected distinct ascending operators", stake.Operator, stakes[index-1].Operator)
		}
	}
	return nil
}

// completeSelection keeps the selection's stakes as the source of later draws, unless they give no committee.
func (m *Machine) completeSelection(status *Status, draw Draw) error {
	frozen, err := loadRecord[FrozenStakes](m.store, selectionStakesKey)
	if err != nil {
		return err
	}
	announceErr := m.announceDraw(status, draw, selectionStakesKey, status.Parameters.CeremonyTimeout)
	if err := cmp.Or(deleteRecord(m.store, selectionStakesKey), announceErr); err != nil {
		return err
	}
	status.Draw = &draw
	return saveRecord(m.store, drawStakesKey, frozen)
}

// drawMembers draws operators, not keys, so a key replacement takes effect without changing the draw.
func (f *FrozenStakes) drawMembers(draw Draw) ([]Member, error) {
	amounts := make([]*big.Int, len(f.Stakes))
	for index, stake := range f.Stakes {
		amounts[index] = stake.Amount
	}
	seed := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte(drawDomain), draw.Seed[:]...), draw.Index))
	weights, err := f.drawWeights(amounts, seed)
	if excess := new(chain.WeightError); errors.As(err, &excess) {
		return nil, &Problem{Height: draw.FreezeHeight, Code: WeightAboveFaultLimit, Actual: excess.Weight, Limit: excess.FaultLimit}
	}
	var members []Member
	for index, weight := range weights {
		if weight > 0 {
			members = append(members, Member{Operator: f.Stakes[index].Operator, Weight: weight})
		}
	}
	if len(members) > chain.MaxWeightedCommitteeSize {
		return nil, &Problem{Height: draw.FreezeHeight, Code: TooManyMembers, Actual: len(members), Limit: chain.MaxWeightedCommitteeSize}
	}
	return members, err
}
