package tuvara

import (
	"errors"
	"fmt"

	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"github.com/tuvara-chain/tuvara/chainstate"
)

func (k *Keeper) beginBlock(ctx sdk.Context) error {
	machine := k.newMachine(ctx)
	if err := machine.BeginBlock(ctx.BlockHeight(), ctx.BlockTime()); err != nil {
		return err
	}
	if inclusion, isPresent := k.inclusions.Load(string(ctx.HeaderHash())); isPresent {
		if err := k.applyInclusion(ctx, inclusion.(*MsgInclude)); err != nil {
			return err
		}
	}
	status, err := machine.GetStatus()
	if err != nil {
		return err
	}
	return k.serveRequests(ctx, status.SettledHeight)
}

// applyInclusion ignores each invalid part. A later proposer includes what this one has omitted.
func (k *Keeper) applyInclusion(ctx sdk.Context, inclusion *MsgInclude) error {
	errs := []error{k.includeRounds(ctx, inclusion.Rounds)}
	if len(inclusion.Certificate) > 0 {
		errs = append(errs, k.newMachine(ctx).IncludeCertificate(inclusion.Certificate))
	}
	for _, vote := range inclusion.Votes {
		errs = append(errs, k.includeVote(ctx, vote))
	}
	if inclusion.ShareProof != nil {
		errs = append(errs, k.includeShareProof(ctx, *inclusion.ShareProof))
	}
	err := errors.Join(errs...)
	if errors.Is(err, chainstate.ErrStorage) {
		return err
	}
	if err != nil {
		ctx.Logger().Debug("ignored a part of the proposer's inclusion", "module", "x/"+ModuleName, "err", err)
	}
	return nil
}

func (k *Keeper) includeRounds(ctx sdk.Context, encoded [][]byte) error {
	signatures, err := decodeSignatures(encoded)
	if err != nil {
		return err
	}
	for _, signature := range signatures {
		block, err := k.newMachine(ctx).IncludeRound(signature)
		if err != nil {
			return err
		}
		randomness := Randomness{
			Height: block.Height, Value: block.Value.String(), Epoch: block.Epoch, Round: block.Round,
			Signature: signature.String(), InclusionHeight: block.InclusionHeight,
		}
		if err := k.values.Set(ctx, block.Height, randomness); err != nil {
			return fmt.Errorf("%w: %w", chainstate.ErrStorage, err)
		}
		emitEvent(ctx, "tuvara_value", "height", block.Height, "value", block.Value, "epoch", block.Epoch, "round", block.Round)
	}
	return nil
}

func (k *Keeper) includeVote(ctx sdk.Context, encoded Vote) error {
	vote, err := encoded.convertToMachine()
	if err != nil {
		return err
	}
	operator, err := k.newMachine(ctx).IncludeVote(vote)
	if err == nil {
		emitEvent(ctx, "tuvara_vote", "validator", operator, "kind", vote.Kind, "subject", vote.Subject)
	}
	return err
}

func (k *Keeper) includeShareProof(ctx sdk.Context, encoded ShareProof) error {
	proof, err := encoded.convertToMachine()
	if err != nil {
		return err
	}
	operator, err := k.newMachine(ctx).IncludeShareProof(proof)
	if err == nil {
		emitEvent(ctx, "tuvara_share_proof", "validator", operator, "epoch", proof.Epoch)
	}
	return err
}

func (k *Keeper) endBlock(ctx sdk.Context) error {
	machine := k.newMachine(ctx)
	before, err := machine.GetStatus()
	if err != nil {
		return err
	}
	departedOperators, err := machine.EndBlock()
	if err != nil {
		return err
	}
	status, err := machine.GetStatus()
	if err != nil {
		return err
	}
	for _, operator := range departedOperators {
		emitEvent(ctx, "tuvara_departure", "validator", operator)
	}
	for _, epoch := range status.Epochs {
		if epoch.DecisionHeight == status.Height || before.FindEpoch(epoch.Number) == nil {
			emitEvent(ctx, "tuvara_epoch", "epoch", epoch.Number, "state", formatEpochState(epoch))
		}
	}
	if problem := status.SelectionProblem; problem != nil && (before.SelectionProblem == nil || *before.SelectionProblem != *problem) {
		emitEvent(ctx, "tuvara_selection_problem", "code", problem.Code, "actual", problem.Actual, "limit", problem.Limit)
	}
	if status.SelectionHeight == status.Height {
		return k.removeFormerValidators(ctx)
	}
	return nil
}

// removeFormerValidators starts the leave of each candidate that has finished unbonding or is tombstoned. Otherwise one
// stake could fill the registry by bonding one validator after another. A jailing alone keeps the registration.
func (k *Keeper) removeFormerValidators(ctx sdk.Context) error {
	machine := k.newMachine(ctx)
	accounts, err := machine.ListAccounts()
	if err != nil {
		return err
	}
	for _, account := range accounts {
		if !account.IsCandidate() {
			continue
		}
		isFormer, err := k.isFormerValidator(ctx, account.Operator)
		if err == nil && isFormer {
			err = machine.Leave(account.Operator)
			emitEvent(ctx, "tuvara_leave", "validator", account.Operator)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *Keeper) isFormerValidator(ctx sdk.Context, operator string) (bool, error) {
	address, err := k.staking.ValidatorAddressCodec().StringToBytes(operator)
	if err != nil {
		return false, err
	}
	if power, err := k.staking.GetLastValidatorPower(ctx, address); err != nil || power > 0 {
		return false, err
	}
	validator, err := k.staking.GetValidator(ctx, address)
	if errors.Is(err, stakingtypes.ErrNoValidatorFound) {
		return true, nil
	}
	if err != nil {
		return false, err
	}
	consensusAddress, err := validator.GetConsAddr()
	return err == nil && (validator.IsUnbonded() || k.slashing.IsTombstoned(ctx, consensusAddress)), err
}

func formatEpochState(epoch chainstate.Epoch) string {
	switch {
	case epoch.Cancelled:
		return "cancelled"
	case epoch.IsAdopted():
		return "adopted"
	}
	return "announced"
}

// emitEvent takes alternating keys and values.
func emitEvent(ctx sdk.Context, eventType string, attributes ...any) {
	event := sdk.NewEvent(eventType)
	for index := 0; index < len(attributes); index += 2 {
		event = event.AppendAttributes(sdk.NewAttribute(fmt.Sprint(attributes[index]), fmt.Sprint(attributes[index+1])))
	}
	ctx.EventManager().EmitEvent(event)
}
