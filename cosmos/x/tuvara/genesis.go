package tuvara

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chainstate"
)

// Validate checks all that needs neither the chain ID nor the stakes.
func (g *GenesisState) Validate() error {
	_, err := g.decodeState()
	return err
}

// decodeState validates g. It returns nil for a new chain.
func (g *GenesisState) decodeState() (*chainstate.Genesis, error) {
	if err := g.Params.Validate(); err != nil {
		return nil, fmt.Errorf("params: %w", err)
	}
	for index, entry := range g.Registrations {
		if _, err := hex.DecodeString(entry.Registration); err != nil {
			return nil, fmt.Errorf("registrations[%d].registration: %w", index, err)
		}
	}
	if g.State == "" {
		if len(g.Values) > 0 || len(g.Requests) > 0 {
			return nil, errors.New("state is empty, so values and requests must be too")
		}
		return nil, nil
	}
	state := &chainstate.Genesis{}
	if err := json.Unmarshal([]byte(g.State), state); err != nil {
		return nil, fmt.Errorf("state: %w", err)
	}
	if err := state.Validate(); err != nil {
		return nil, fmt.Errorf("state: %w", err)
	}
	return state, g.validateValuesAndRequests(state.Status.SettledHeight)
}

func (g *GenesisState) validateValuesAndRequests(settledHeight int64) error {
	firstHeight := settledHeight - int64(len(g.Values)) + 1
	for index, randomness := range g.Values {
		var signature beacon.Signature
		if err := signature.UnmarshalText([]byte(randomness.Signature)); err != nil {
			return fmt.Errorf("values[%d].signature: %w", index, err)
		}
		if value := signature.Randomness(); randomness.Value != hex.EncodeToString(value[:]) || randomness.Height != firstHeight+int64(index) {
			return fmt.Errorf("values[%d] has height %d and value %.64s, expected %d and %x", index, randomness.Height, randomness.Value, firstHeight+int64(index), value)
		}
	}
	usedIDs := map[uint64]bool{}
	for index, request := range g.Requests {
		if request.Height < firstHeight || request.Id >= g.NextRequestId || usedIDs[request.Id] {
			return fmt.Errorf("requests[%d] has height %d and id %d, expected at least %d and a distinct id below %d", index, request.Height, request.Id, firstHeight, g.NextRequestId)
		}
		usedIDs[request.Id] = true
	}
	return nil
}

// importGenesis also runs in the upgrade that adds the module to a chain. That block is then the first with a value.
func (k *Keeper) importGenesis(ctx sdk.Context, genesis *GenesisState) error {
	state, err := genesis.decodeState()
	switch height := getOpenHeight(ctx); {
	case err != nil:
		return err
	case state == nil:
		state = chainstate.NewGenesis(ctx.ChainID(), height, genesis.Params.convertToMachine())
	case state.Status.ChainID != ctx.ChainID() || state.Status.Height+1 != height:
		return fmt.Errorf("state continues chain %q with block %d, but this is chain %q with block %d: keep only params and registrations to start again",
			state.Status.ChainID, state.Status.Height+1, ctx.ChainID(), height)
	default:
		err = k.requestIDs.Set(ctx, genesis.NextRequestId)
	}
	for _, randomness := range genesis.Values {
		err = errors.Join(err, k.values.Set(ctx, randomness.Height, randomness))
	}
	for _, request := range genesis.Requests {
		err = errors.Join(err, k.requests.Set(ctx, collections.Join(request.Height, request.Id), request))
	}
	for _, account := range state.Accounts {
		if operator, normalizeErr := k.normalizeOperator(account.Operator); operator != account.Operator {
			return errors.Join(fmt.Errorf("state has operator %q, expected a validator address in lower case", account.Operator), normalizeErr)
		}
	}
	if err := errors.Join(err, k.newMachine(ctx).Import(state)); err != nil {
		return err
	}
	if err := k.setParams(ctx, genesis.Params); err != nil {
		return err
	}
	return k.registerGenesisValidators(ctx, genesis.Registrations, state.Status.Draw == nil)
}

// registerGenesisValidators freezes the stakes for the first committee before any transaction can change them.
func (k *Keeper) registerGenesisValidators(ctx sdk.Context, entries []GenesisRegistration, needsFirstDraw bool) error {
	for index, entry := range entries {
		registration, _ := hex.DecodeString(entry.Registration) // decodeState has checked it.
		if err := k.registerValidator(ctx, entry.ValidatorAddress, registration); err != nil {
			return fmt.Errorf("registrations[%d], which must be imported after staking and genutil: %w", index, err)
		}
	}
	if len(entries) == 0 || !needsFirstDraw {
		return nil
	}
	err := k.newMachine(ctx).ResetSelection(sha256.Sum256([]byte(ctx.ChainID())))
	if errors.As(err, new(*chainstate.Problem)) {
		return nil // The second block tries again, and the status then shows the problem.
	}
	return err
}

func (k *Keeper) exportGenesis(ctx sdk.Context) (*GenesisState, error) {
	state, err := k.newMachine(ctx).Export()
	if err != nil {
		return nil, err
	}
	var errs [5]error
	var encodedState []byte
	encodedState, errs[0] = json.Marshal(state)
	genesis := &GenesisState{State: string(encodedState)}
	genesis.Params, errs[1] = k.params.Get(ctx)
	genesis.Values, errs[2] = listMapValues(ctx, k.values)
	genesis.Requests, errs[3] = listMapValues(ctx, k.requests)
	genesis.NextRequestId, errs[4] = k.requestIDs.Peek(ctx)
	return genesis, errors.Join(errs[:]...)
}

func listMapValues[Key, Value any](ctx sdk.Context, collection collections.Map[Key, Value]) ([]Value, error) {
	iterator, err := collection.Iterate(ctx, nil)
	if err != nil {
		return nil, err
	}
	return iterator.Values()
}
