package tuvara

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/sidecar"
)

const (
	seedDomain = "tuvara/cosmos/seed/v1\x00"
	// maxPruneCount exceeds the number of values that a block adds, and bounds the work after retained_value_count is lowered.
	maxPruneCount = 2 * sidecar.MaxProposalRoundCount
)

// ErrNoValue means that a block has no value yet, or that its value is pruned.
var ErrNoValue = errors.New("the block has no value in the state")

// Handler gets the seed of one request, before the transactions of a later block. The seed is
// SHA-256("tuvara/cosmos/seed/v1" || 0x00 || the block's value || u64(request.Id)), so the requests of one block differ.
//
// After an error or a panic, its writes are discarded and it is not called again. The seed is public earlier, so a handler
// must not let a user make it fail, or change what the seed decides. It has no gas limit: charge for it with the request.
type Handler func(ctx context.Context, request Request, seed [32]byte) error

// SetHandler names the handler of a consumer's requests. Call it while the application is built.
func (k *Keeper) SetHandler(consumer string, handler Handler) {
	if k.handlers[consumer] != nil {
		panic(fmt.Sprintf("consumer %q already has a handler", consumer))
	}
	k.handlers[consumer] = handler
}

// RequestRandomness stores payload for the consumer's handler until the block at height has its value. height is that of
// the current block, whose value nobody knows yet, or a later one.
func (k *Keeper) RequestRandomness(ctx context.Context, consumer string, height int64, payload []byte) (id uint64, err error) {
	if k.handlers[consumer] == nil {
		return 0, fmt.Errorf("consumer %q has no handler: call SetHandler", consumer)
	}
	if minHeight := getOpenHeight(ctx); height < minHeight {
		return 0, fmt.Errorf("height is %d, expected at least %d: an earlier block's value may be known", height, minHeight)
	}
	if id, err = k.requestIDs.Next(ctx); err != nil {
		return 0, err
	}
	return id, k.requests.Set(ctx, collections.Join(height, id), Request{Id: id, Height: height, Consumer: consumer, Payload: payload})
}

// getOpenHeight returns the first block that is not final. The SDK gives InitGenesis the height 0 if that block is 1.
func getOpenHeight(ctx context.Context) int64 { return max(1, sdk.UnwrapSDKContext(ctx).BlockHeight()) }

// GetValue returns the value of the block at height, or ErrNoValue. It may decide only what was committed by that block.
func (k *Keeper) GetValue(ctx context.Context, height int64) (value [32]byte, err error) {
	randomness, err := k.getRandomness(ctx, height)
	if err != nil {
		return value, err
	}
	err = (*chain.Hash)(&value).UnmarshalText([]byte(randomness.Value))
	return value, err
}

func (k *Keeper) getRandomness(ctx context.Context, height int64) (Randomness, error) {
	randomness, err := k.values.Get(ctx, height)
	if errors.Is(err, collections.ErrNotFound) {
		err = fmt.Errorf("height %d: %w", height, ErrNoValue)
	}
	return randomness, err
}

// serveRequests calls the handlers of the oldest requests that have their value, and then prunes the values that no
// request needs.
func (k *Keeper) serveRequests(ctx sdk.Context, settledHeight int64) error {
	params, err := k.params.Get(ctx)
	if err != nil {
		return err
	}
	var due []Request
	err = k.requests.Walk(ctx, collections.NewPrefixUntilPairRange[int64, uint64](settledHeight), func(_ collections.Pair[int64, uint64], request Request) (bool, error) {
		due = append(due, request)
		return len(due) == int(params.MaxDeliveryCount), nil
	})
	if err != nil {
		return err
	}
	for _, request := range due {
		if err := k.deliverSeed(ctx, request); err != nil {
			return err
		}
	}
	if params.RetainedValueCount == 0 {
		return nil
	}
	firstRetainedHeight := settledHeight - params.RetainedValueCount + 1
	if len(due) == int(params.MaxDeliveryCount) {
		firstRetainedHeight = min(firstRetainedHeight, due[len(due)-1].Height)
	}
	return k.pruneValues(ctx, firstRetainedHeight)
}

func (k *Keeper) deliverSeed(ctx sdk.Context, request Request) error {
	value, err := k.GetValue(ctx, request.Height)
	if err != nil {
		return err
	}
	if err := k.requests.Remove(ctx, collections.Join(request.Height, request.Id)); err != nil {
		return err
	}
	seed := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte(seedDomain), value[:]...), request.Id))
	if err := k.callHandler(ctx, request, seed); err != nil {
		ctx.Logger().Error("a randomness handler failed", "consumer", request.Consumer, "id", request.Id, "err", err)
		emitEvent(ctx, "tuvara_handler_failure", "consumer", request.Consumer, "id", request.Id)
	}
	return nil
}

func (k *Keeper) callHandler(ctx sdk.Context, request Request, seed [32]byte) (err error) {
	handler := k.handlers[request.Consumer]
	if handler == nil {
		return errors.New("the consumer has no handler")
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	branch, commitBranch := ctx.CacheContext()
	if err := handler(branch, request, seed); err != nil {
		return err
	}
	commitBranch()
	return nil
}

func (k *Keeper) pruneValues(ctx context.Context, firstRetainedHeight int64) error {
	var heights []int64
	err := k.values.Walk(ctx, new(collections.Range[int64]).EndExclusive(firstRetainedHeight), func(height int64, _ Randomness) (bool, error) {
		heights = append(heights, height)
		return len(heights) == maxPruneCount, nil
	})
	for _, height := range heights {
		err = errors.Join(err, k.values.Remove(ctx, height))
	}
	return err
}
