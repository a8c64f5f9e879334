package tuvara_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"

	database "github.com/cosmos/cosmos-db"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
	"github.com/tuvara-chain/tuvara/internal/chaintest"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func (n *testNode) exportGenesis() (genesis map[string]json.RawMessage) {
	exported, err := n.Export(nil)
	require.NoError(n.t, err)
	require.NoError(n.t, json.Unmarshal(exported.AppState, &genesis))
	return genesis
}

// startNodeWithRequests has an undecided epoch, and requests for a final block and for a future one.
func startNodeWithRequests(t *testing.T) (*testNode, *[]delivery) {
	node := startNode(t, newTestParams(), unevenPowers, nil)
	deliveries := node.recordDeliveries()
	node.advanceToAnnouncement()
	node.commitBlock(func(ctx sdk.Context) {
		node.requestRandomness(ctx, ctx.BlockHeight(), "final")
		node.requestRandomness(ctx, ctx.BlockHeight()+9, "future")
	})
	return node, deliveries
}

func TestImportedChainContinuesAsTheExportedOne(t *testing.T) {
	original, expected := startNodeWithRequests(t)
	imported := openNode(t, database.NewMemDB(), nil)
	actual := imported.recordDeliveries()
	imported.blockTime = original.blockTime
	imported.initChain(original.exportGenesis(), original.height+1)
	for _, node := range []*testNode{original, imported} {
		node.commitBlock(func(ctx sdk.Context) { node.requestRandomness(ctx, ctx.BlockHeight(), "new") })
		node.commitHonestBlocks(15)
	}
	if len(*actual) != 3 || !slices.Equal(*actual, *expected) {
		t.Errorf("the deliveries are %v, expected the three of %v", *actual, *expected)
	}
	if actual, expected := imported.exportGenesis()[tuvara.ModuleName], original.exportGenesis()[tuvara.ModuleName]; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the state is %s, expected %s", actual, expected)
	}
}

func TestInvalidGenesisNamesTheCause(t *testing.T) {
	original, _ := startNodeWithRequests(t)
	for expected, modify := range map[string]func(*tuvara.GenesisState){
		"committee_size is 3":           func(g *tuvara.GenesisState) { g.Params.CommitteeSize = 3 },
		"max_delivery_count is 0":       func(g *tuvara.GenesisState) { g.Params.MaxDeliveryCount = 0 },
		"retained_value_count is -1":    func(g *tuvara.GenesisState) { g.Params.RetainedValueCount = -1 },
		"values and requests must be":   func(g *tuvara.GenesisState) { g.State = "" },
		"state: chain_id":               func(g *tuvara.GenesisState) { g.State = "{}" },
		"values[0] has height 1 ":       func(g *tuvara.GenesisState) { g.Values = g.Values[:1] },
		"values[1] has height 2 ":       func(g *tuvara.GenesisState) { g.Values[1].Value = g.Values[0].Value },
		"requests[0] has height 0 ":     func(g *tuvara.GenesisState) { g.Requests[0].Height = 0 },
		"a distinct id below 1":         func(g *tuvara.GenesisState) { g.NextRequestId = 1 },
		"registrations[0].registration": func(g *tuvara.GenesisState) { g.Registrations = []tuvara.GenesisRegistration{{Registration: "x"}} },
		"expected a bonded validator": func(g *tuvara.GenesisState) {
			g.Registrations = []tuvara.GenesisRegistration{{ValidatorAddress: formatOperator(9)}}
		},
		`this is chain "test" with block 1`: nil,
	} {
		genesis, initialHeight := original.exportGenesis(), original.height+1
		if modify == nil {
			initialHeight = 1
		} else {
			var state tuvara.GenesisState
			original.Codec.MustUnmarshalJSON(genesis[tuvara.ModuleName], &state)
			modify(&state)
			genesis[tuvara.ModuleName] = original.Codec.MustMarshalJSON(&state)
		}
		func() {
			defer func() { expectError(t, fmt.Errorf("%v", recover()), expected) }()
			openNode(t, database.NewMemDB(), nil).initChain(genesis, initialHeight)
		}()
	}
}

func TestUpgradeAddsTheModuleToARunningChain(t *testing.T) {
	options, _ := startMockSidecar(t)
	node := openNode(t, database.NewMemDB(), options)
	genesis, modules := node.buildGenesis(newTestParams(), unevenPowers), node.ModuleManager
	delete(genesis, tuvara.ModuleName)
	module := modules.Modules[tuvara.ModuleName].(tuvara.AppModule)
	delete(modules.Modules, tuvara.ModuleName)
	node.initChain(genesis, 1)
	node.commitBlock(nil)
	node.commitBlock(func(ctx sdk.Context) {
		module.InitGenesis(ctx, node.Codec, node.Codec.MustMarshalJSON(&tuvara.GenesisState{Params: newTestParams()}))
		modules.Modules[tuvara.ModuleName] = module
		require.NoError(t, module.BeginBlock(ctx))
	})
	for index := range unevenPowers {
		operator := formatOperator(index)
		require.NoError(t, node.sendMessage(&tuvara.MsgRegister{ValidatorAddress: operator, Registration: chaintest.SignRegistration(t, index, operator)}))
	}
	node.commitHonestBlocks(12)
	if _, err := node.TuvaraKeeper.GetValue(node.readState(), 2); err != nil || node.readStatus().SettledHeight != node.height-1 {
		t.Errorf("the upgrade's block gives %v, and the status is %+v, expected all values from that block on", err, node.readStatus())
	}
}
