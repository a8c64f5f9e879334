package tuvara_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

type delivery struct {
	payload string
	height  int64
	seed    [32]byte
}

func (n *testNode) recordDeliveries() *[]delivery {
	deliveries := &[]delivery{}
	n.TuvaraKeeper.SetHandler("test", func(ctx context.Context, request tuvara.Request, seed [32]byte) error {
		*deliveries = append(*deliveries, delivery{string(request.Payload), sdk.UnwrapSDKContext(ctx).BlockHeight(), seed})
		return nil
	})
	return deliveries
}

func (n *testNode) requestRandomness(ctx context.Context, height int64, payload string) {
	_, err := n.TuvaraKeeper.RequestRandomness(ctx, "test", height, []byte(payload))
	require.NoError(n.t, err)
}

// computeSeed is for a block of epoch 1.
func computeSeed(height int64, requestID uint64) [32]byte {
	value := chaintest.SignRound(chainstate.RoundID{Epoch: 1, Round: uint64(height)}).Randomness()
	return sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte("tuvara/cosmos/seed/v1\x00"), value[:]...), requestID))
}

func TestRequestGetsItsOwnSeedOnceAfterItsBlock(t *testing.T) {
	node := startNode(t, newTestParams(), unevenPowers, nil)
	deliveries := node.recordDeliveries()
	node.commitBlock(func(ctx sdk.Context) {
		node.requestRandomness(ctx, 7, "later")
		node.requestRandomness(ctx, 5, "first")
		node.requestRandomness(ctx, 5, "second")
		_, err := node.TuvaraKeeper.RequestRandomness(ctx, "test", 4, nil) // Its value is public, but in no block yet.
		expectError(t, err, "height is 4, expected at least 5")
		_, err = node.TuvaraKeeper.RequestRandomness(ctx, "unknown", 5, nil)
		expectError(t, err, "has no handler")
	})
	node.commitHonestBlocks(10)
	expected := []delivery{{"first", 6, computeSeed(5, 1)}, {"second", 6, computeSeed(5, 2)}, {"later", 8, computeSeed(7, 0)}}
	if !slices.Equal(*deliveries, expected) {
		t.Errorf("the deliveries are %v, expected %v", *deliveries, expected)
	}
}

func TestFailingHandlerChangesNothingAndStopsNoBlock(t *testing.T) {
	node := startNode(t, newTestParams(), unevenPowers, nil)
	var payloads []string
	node.TuvaraKeeper.SetHandler("test", func(ctx context.Context, request tuvara.Request, _ [32]byte) error {
		payloads = append(payloads, string(request.Payload))
		switch string(request.Payload) {
		case "error":
			node.requestRandomness(ctx, 7, "after an error")
			return errors.New("failed")
		case "panic":
			node.requestRandomness(ctx, 7, "after a panic")
			panic("failed")
		case "success":
			node.requestRandomness(ctx, 7, "after a success")
		}
		return nil
	})
	node.commitBlock(func(ctx sdk.Context) {
		for _, payload := range []string{"error", "panic", "success"} {
			node.requestRandomness(ctx, 5, payload)
		}
	})
	events := listEventTypes(node.commitBlock(nil, node.encodeInclusion(node.buildHonestInclusion())))
	if expected := []string{"tuvara_value", "tuvara_value", "tuvara_handler_failure", "tuvara_handler_failure"}; !slices.Equal(events, expected) {
		t.Errorf("the events are %q, expected %q", events, expected)
	}
	node.commitHonestBlocks(4)
	if expected := []string{"error", "panic", "success", "after a success"}; !slices.Equal(payloads, expected) {
		t.Errorf("the handler got %q, expected %q", payloads, expected)
	}
}

func TestValueOutlastsItsRetentionWhileRequestsWait(t *testing.T) {
	params := newTestParams()
	params.RetainedValueCount, params.MaxDeliveryCount = 2, 2
	node := startNode(t, params, unevenPowers, nil)
	deliveries := node.recordDeliveries()
	var expected []delivery
	node.commitBlock(func(ctx sdk.Context) {
		for id := range uint64(11) {
			node.requestRandomness(ctx, 5, fmt.Sprint(id))
			expected = append(expected, delivery{fmt.Sprint(id), 6 + int64(id/2), computeSeed(5, id)})
		}
	})
	node.commitHonestBlocks(6)
	if !slices.Equal(*deliveries, expected) {
		t.Errorf("the deliveries are %v, expected %v", *deliveries, expected)
	}
	for height := range node.height + 1 {
		_, err := node.TuvaraKeeper.GetValue(node.readState(), height)
		if isRetained := height == 9 || height == 10; isRetained != (err == nil) || !isRetained && !errors.Is(err, tuvara.ErrNoValue) {
			t.Errorf("the value of block %d gives %v, expected only those of blocks 9 and 10", height, err)
		}
	}
}
