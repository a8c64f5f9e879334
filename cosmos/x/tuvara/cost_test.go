package tuvara_test

import (
	"fmt"
	"slices"
	"testing"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"github.com/tuvara-chain/tuvara/cosmos/example/x/dice"
	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// startLargeNode gives validator 0 a tenth of the stake, and validator 1 about one seat in 512.
func startLargeNode(t testing.TB, validatorCount int, committeeSize uint32) *testNode {
	params := newTestParams()
	params.CommitteeSize = committeeSize
	powers := slices.Repeat([]int64{1000}, validatorCount)
	powers[0], powers[1] = int64(validatorCount)*1000/9, int64(validatorCount)*1000/440
	return startNode(t, params, powers, nil)
}

// operation runs on a branch of the last block's state.
type operation struct {
	name string
	run  func(sdk.Context) error
}

// newBlockOperation is this module's part of the next block.
func (n *testNode) newBlockOperation(name string, inclusion tuvara.MsgInclude) operation {
	module := tuvara.NewAppModule(n.TuvaraKeeper)
	return operation{name, func(ctx sdk.Context) error {
		ctx = ctx.WithBlockHeight(n.height + 1)
		if err := module.BeginBlock(ctx); err != nil {
			return err
		}
		if err := tuvara.ApplyInclusion(n.TuvaraKeeper, ctx, &inclusion); err != nil {
			return err
		}
		return module.EndBlock(ctx)
	}}
}

func (n *testNode) newMessageOperation(name string, message sdk.Msg) operation {
	return operation{name, func(ctx sdk.Context) error { return n.runMessage(ctx, message) }}
}

func (n *testNode) listUsualOperations() []operation {
	operator := formatOperator(2)
	return []operation{
		n.newBlockOperation("empty_block", tuvara.MsgInclude{}),
		n.newBlockOperation("round_block", n.buildHonestInclusion()),
		n.newMessageOperation("request", &dice.MsgRoll{Player: deriveAccount(0).String()}),
		n.newMessageOperation("replace_key", &tuvara.MsgReplaceKey{ValidatorAddress: operator, Registration: chaintest.SignRegistration(n.t, 9999, operator)}),
		n.newMessageOperation("leave", &tuvara.MsgLeave{ValidatorAddress: operator}),
	}
}

func (n *testNode) measureGas(measured operation) uint64 {
	ctx := n.readState().WithGasMeter(storetypes.NewInfiniteGasMeter())
	require.NoError(n.t, measured.run(ctx))
	return ctx.GasMeter().GasConsumed()
}

// Blocks pay no gas, but the meter counts their storage calls and bytes.
func TestGasDoesNotGrowWithTheValidators(t *testing.T) {
	small, large := startLargeNode(t, 20, 16), startLargeNode(t, 2000, 16)
	largeOperations := large.listUsualOperations()
	for index, measured := range small.listUsualOperations() {
		if smallGas, largeGas := small.measureGas(measured), large.measureGas(largeOperations[index]); largeGas > smallGas*101/100 {
			t.Errorf("%s takes %d gas with 2,000 validators, but %d with 20", measured.name, largeGas, smallGas)
		}
	}
}

// BenchmarkBlock has 512 seats, and IAVL on a database in memory. It omits the commit.
func BenchmarkBlock(b *testing.B) {
	for _, validatorCount := range []int{150, 4000} {
		node := startLargeNode(b, validatorCount, 512)
		runOperations := func(operations ...operation) {
			for _, measured := range operations {
				b.Run(fmt.Sprintf("validators=%d/%s", validatorCount, measured.name), func(b *testing.B) {
					var gas uint64
					for b.Loop() {
						gas = node.measureGas(measured)
					}
					b.ReportMetric(float64(gas), "gas")
				})
			}
		}
		runOperations(node.listUsualOperations()...)
		for index := range 2 {
			proof := node.signShareProof(index)
			runOperations(node.newMessageOperation(fmt.Sprint("prove_shares=", len(proof.Signatures)), &tuvara.MsgProveShares{Proof: proof}))
		}
		runOperations(operation{"staking_end_block", func(ctx sdk.Context) error {
			_, err := node.StakingKeeper.EndBlocker(ctx)
			return err
		}})
		node.commitHonestBlocks(int(node.readStatus().NextSelectionHeight - node.height - 1))
		for _, name := range []string{"freeze_block", "draw_block", "certificate_block"} {
			runOperations(node.newBlockOperation(name, node.buildHonestInclusion()))
			node.commitHonestBlocks(1)
		}
	}
}
