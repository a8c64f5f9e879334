package tuvara

import (
	"context"
	"fmt"
	"math/big"
	"sync"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/address"
	"cosmossdk.io/core/store"
	"cosmossdk.io/math"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"github.com/tuvara-chain/tuvara/chainstate"
)

// ModuleName is also the name of the module's store.
const ModuleName = "tuvara"

// The first byte of each key in the store.
const (
	machinePrefix = iota
	paramsPrefix
	valuesPrefix
	requestsPrefix
	requestIDPrefix
)

// StakingKeeper is the part of x/staking that the module reads.
type StakingKeeper interface {
	ValidatorAddressCodec() address.Codec
	GetValidator(ctx context.Context, operator sdk.ValAddress) (stakingtypes.Validator, error)
	GetLastValidatorPower(ctx context.Context, operator sdk.ValAddress) (int64, error)
	GetLastTotalPower(ctx context.Context) (math.Int, error)
	LastValidatorsIterator(ctx context.Context) (store.Iterator, error)
}

// SlashingKeeper is the part of x/slashing that the module reads.
type SlashingKeeper interface {
	IsTombstoned(ctx context.Context, consensusAddress sdk.ConsAddress) bool
}

// Keeper holds the module's state. Other modules call [Keeper.SetHandler] and [Keeper.RequestRandomness].
type Keeper struct {
	storeService             store.KVStoreService
	staking                  StakingKeeper
	slashing                 SlashingKeeper
	authority, moduleAddress string

	params collections.Item[Params]
	values collections.Map[int64, Randomness]
	// requests has the key (height, ID).
	requests   collections.Map[collections.Pair[int64, uint64], Request]
	requestIDs collections.Sequence

	handlers map[string]Handler
	// inclusions maps the hash of each proposed block to its *MsgInclude, until the next commit. The SDK passes no
	// transaction to BeginBlock, and can execute one proposal while it receives another.
	inclusions sync.Map
}

// NewKeeper is for applications without depinject. authority signs MsgUpdateParams and MsgResetSelection.
func NewKeeper(
	cdc codec.BinaryCodec, storeService store.KVStoreService, accountCodec address.Codec, staking StakingKeeper, slashing SlashingKeeper, authority sdk.AccAddress,
) (*Keeper, error) {
	authorityText, err := accountCodec.BytesToString(authority)
	if err != nil {
		return nil, fmt.Errorf("authority: %w", err)
	}
	moduleAddress, err := accountCodec.BytesToString(authtypes.NewModuleAddress(ModuleName))
	if err != nil {
		return nil, err
	}
	schema := collections.NewSchemaBuilder(storeService)
	requestKey := collections.PairKeyCodec(collections.Int64Key, collections.Uint64Key)
	keeper := &Keeper{
		storeService: storeService, staking: staking, slashing: slashing, authority: authorityText, moduleAddress: moduleAddress,
		params:     collections.NewItem(schema, collections.NewPrefix(paramsPrefix), "params", codec.CollValue[Params](cdc)),
		values:     collections.NewMap(schema, collections.NewPrefix(valuesPrefix), "values", collections.Int64Key, codec.CollValue[Randomness](cdc)),
		requests:   collections.NewMap(schema, collections.NewPrefix(requestsPrefix), "requests", requestKey, codec.CollValue[Request](cdc)),
		requestIDs: collections.NewSequence(schema, collections.NewPrefix(requestIDPrefix), "request_ids"),
		handlers:   map[string]Handler{},
	}
	_, err = schema.Build()
	return keeper, err
}

// GetCredits returns a validator's provable work, for a module that pays rewards. The counts never decrease.
func (k *Keeper) GetCredits(ctx context.Context, validator sdk.ValAddress) (chainstate.Credits, error) {
	operator, err := k.staking.ValidatorAddressCodec().BytesToString(validator)
	if err != nil {
		return chainstate.Credits{}, err
	}
	account, err := k.newMachine(ctx).GetAccount(operator)
	return account.Credits, err
}

func (k *Keeper) newMachine(ctx context.Context) *chainstate.Machine {
	return chainstate.New(machineStore{k.storeService.OpenKVStore(ctx)}, votingPowers{ctx, k.staking})
}

// normalizeOperator returns the one text under which the machine knows a validator. Bech32 also allows upper case.
func (k *Keeper) normalizeOperator(validatorAddress string) (string, error) {
	addressCodec := k.staking.ValidatorAddressCodec()
	decoded, err := addressCodec.StringToBytes(validatorAddress)
	if err != nil {
		return "", fmt.Errorf("validator_address %.100q: %w", validatorAddress, err)
	}
	return addressCodec.BytesToString(decoded)
}

// machineStore implements chainstate.Store.
type machineStore struct{ store store.KVStore }

func encodeMachineKey(key string) []byte { return append([]byte{machinePrefix}, key...) }

func (s machineStore) Get(key string) ([]byte, error) { return s.store.Get(encodeMachineKey(key)) }

func (s machineStore) Set(key string, value []byte) error {
	return s.store.Set(encodeMachineKey(key), value)
}

func (s machineStore) Delete(key string) error { return s.store.Delete(encodeMachineKey(key)) }

func (s machineStore) ListKeys(prefix string) (keys []string, err error) {
	iterator, err := s.store.Iterator(encodeMachineKey(prefix), encodeMachineKey(prefix+"\xff")) // UTF-8 has no such byte.
	if err != nil {
		return nil, err
	}
	for ; iterator.Valid(); iterator.Next() {
		keys = append(keys, string(iterator.Key()[1:]))
	}
	return keys, iterator.Close()
}

// votingPowers implements chainstate.Staking with the powers that x/staking last gave the consensus engine. A validator that
// is jailed, unbonded, removed or unknown has none, so no staking event needs a hook.
type votingPowers struct {
	ctx     context.Context
	staking StakingKeeper
}

// ListStakes avoids IterateLastValidatorPowers, which does not close its iterator in v0.53.
func (p votingPowers) ListStakes() (stakes []chainstate.Stake, err error) {
	iterator, err := p.staking.LastValidatorsIterator(p.ctx)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	for ; iterator.Valid(); iterator.Next() {
		operator, err := p.staking.ValidatorAddressCodec().BytesToString(stakingtypes.AddressFromLastValidatorPowerKey(iterator.Key()))
		if err != nil {
			return nil, err
		}
		var power gogotypes.Int64Value
		if err := power.Unmarshal(iterator.Value()); err != nil {
			return nil, err
		}
		stakes = append(stakes, chainstate.Stake{Operator: operator, Amount: big.NewInt(power.Value)})
	}
	return stakes, nil
}

func (p votingPowers) GetStake(operator string) (*big.Int, error) {
	validator, err := p.staking.ValidatorAddressCodec().StringToBytes(operator)
	if err != nil {
		return nil, err
	}
	power, err := p.staking.GetLastValidatorPower(p.ctx, validator)
	return big.NewInt(power), err
}

func (p votingPowers) GetTotalStake() (*big.Int, error) {
	total, err := p.staking.GetLastTotalPower(p.ctx)
	return total.BigInt(), err
}
