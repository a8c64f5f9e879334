package tuvara

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"github.com/tuvara-chain/tuvara/chainstate"
)

// The gas for computation is about 10,000 per millisecond, as BenchmarkBlock measures it. Storage has the SDK's prices.
const (
	// registrationGas is higher, because each validator's node then reads the registry for its sidecar.
	registrationGas = 50_000
	// shareProofGas pays for decoding the commitments.
	shareProofGas = 100_000
	signatureGas  = 20_000
)

type messageServer struct{ keeper *Keeper }

func (s messageServer) Register(ctx context.Context, message *MsgRegister) (*MsgRegisterResponse, error) {
	return &MsgRegisterResponse{}, convertRejection(s.keeper.registerValidator(ctx, message.ValidatorAddress, message.Registration))
}

// registerValidator requires voting power, because anyone can create a validator, and each key may connect to all sidecars.
func (k *Keeper) registerValidator(ctx context.Context, validatorAddress string, registration []byte) error {
	sdk.UnwrapSDKContext(ctx).GasMeter().ConsumeGas(registrationGas, "tuvara registration")
	operator, err := k.normalizeOperator(validatorAddress)
	if err != nil {
		return err
	}
	power, err := votingPowers{ctx, k.staking}.GetStake(operator)
	if err != nil {
		return err
	}
	if power.Sign() == 0 {
		return fmt.Errorf("validator %s has no voting power, expected a bonded validator", operator)
	}
	return k.newMachine(ctx).Register(operator, registration)
}

func (s messageServer) ReplaceKey(ctx context.Context, message *MsgReplaceKey) (*MsgReplaceKeyResponse, error) {
	sdk.UnwrapSDKContext(ctx).GasMeter().ConsumeGas(registrationGas, "tuvara registration")
	operator, err := s.keeper.normalizeOperator(message.ValidatorAddress)
	if err == nil {
		err = s.keeper.newMachine(ctx).ReplaceKey(operator, message.Registration)
	}
	return &MsgReplaceKeyResponse{}, convertRejection(err)
}

func (s messageServer) Leave(ctx context.Context, message *MsgLeave) (*MsgLeaveResponse, error) {
	operator, err := s.keeper.normalizeOperator(message.ValidatorAddress)
	if err == nil {
		err = s.keeper.newMachine(ctx).Leave(operator)
		emitEvent(sdk.UnwrapSDKContext(ctx), "tuvara_leave", "validator", operator)
	}
	return &MsgLeaveResponse{}, convertRejection(err)
}

func (s messageServer) ProveShares(ctx context.Context, message *MsgProveShares) (*MsgProveSharesResponse, error) {
	sdkContext := sdk.UnwrapSDKContext(ctx)
	sdkContext.GasMeter().ConsumeGas(shareProofGas+signatureGas*uint64(len(message.Proof.Signatures)), "tuvara share proof")
	return &MsgProveSharesResponse{}, convertRejection(s.keeper.includeShareProof(sdkContext, message.Proof))
}

func (s messageServer) UpdateParams(ctx context.Context, message *MsgUpdateParams) (*MsgUpdateParamsResponse, error) {
	if err := s.checkAuthority(message.Authority); err != nil {
		return nil, err
	}
	return &MsgUpdateParamsResponse{}, convertRejection(s.keeper.setParams(ctx, message.Params))
}

func (k *Keeper) setParams(ctx context.Context, params Params) error {
	if err := params.Validate(); err != nil {
		return err
	}
	return errors.Join(k.params.Set(ctx, params), k.newMachine(ctx).SetParameters(params.convertToMachine()))
}

// ResetSelection takes its seed from the block's hash, on which only the proposer can try variants. A seed in the message
// would be public during a whole voting period, in which any delegator could choose the members.
func (s messageServer) ResetSelection(ctx context.Context, message *MsgResetSelection) (*MsgResetSelectionResponse, error) {
	if err := s.checkAuthority(message.Authority); err != nil {
		return nil, err
	}
	seed := sha256.Sum256(sdk.UnwrapSDKContext(ctx).HeaderHash())
	return &MsgResetSelectionResponse{}, convertRejection(s.keeper.newMachine(ctx).ResetSelection(seed))
}

func (s messageServer) checkAuthority(signer string) error {
	if signer != s.keeper.authority {
		return sdkerrors.ErrUnauthorized.Wrapf("authority is %s, expected %s", signer, s.keeper.authority)
	}
	return nil
}

// convertRejection gives all rejections one code, because the code is part of consensus and the machine's errors are not.
func convertRejection(err error) error {
	if err == nil || errors.Is(err, chainstate.ErrStorage) {
		return err
	}
	return sdkerrors.ErrInvalidRequest.Wrap(err.Error())
}
