// Package app is a small Cosmos SDK application with block randomness, and one module that consumes it.
package app

import (
	"encoding/json"
	"io"

	runtimev1alpha1 "cosmossdk.io/api/cosmos/app/runtime/v1alpha1"
	appv1alpha1 "cosmossdk.io/api/cosmos/app/v1alpha1"
	authmodulev1 "cosmossdk.io/api/cosmos/auth/module/v1"
	bankmodulev1 "cosmossdk.io/api/cosmos/bank/module/v1"
	consensusmodulev1 "cosmossdk.io/api/cosmos/consensus/module/v1"
	genutilmodulev1 "cosmossdk.io/api/cosmos/genutil/module/v1"
	slashingmodulev1 "cosmossdk.io/api/cosmos/slashing/module/v1"
	stakingmodulev1 "cosmossdk.io/api/cosmos/staking/module/v1"
	txconfigv1 "cosmossdk.io/api/cosmos/tx/config/v1"
	"cosmossdk.io/depinject"
	"cosmossdk.io/depinject/appconfig"
	"cosmossdk.io/log"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	database "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/runtime"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	_ "github.com/cosmos/cosmos-sdk/x/auth"           // registers the module
	_ "github.com/cosmos/cosmos-sdk/x/auth/tx/config" // registers the module
	_ "github.com/cosmos/cosmos-sdk/x/bank"           // registers the module
	_ "github.com/cosmos/cosmos-sdk/x/consensus"      // registers the module
	"github.com/cosmos/cosmos-sdk/x/genutil"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	_ "github.com/cosmos/cosmos-sdk/x/slashing" // registers the module
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	"github.com/cosmos/cosmos-sdk/x/staking"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"

	"github.com/tuvara-chain/tuvara/cosmos/example/x/dice"
	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
)

// NewConfig returns the modules, for the application and for its command line.
func NewConfig(logger log.Logger) depinject.Config {
	return depinject.Configs(
		appconfig.Compose(&appv1alpha1.Config{Modules: []*appv1alpha1.ModuleConfig{
			{Name: "runtime", Config: appconfig.WrapAny(&runtimev1alpha1.Module{
				AppName:           "dice",
				PreBlockers:       []string{"auth"},
				BeginBlockers:     []string{"slashing", "staking", tuvara.ModuleName},
				EndBlockers:       []string{"bank", "staking", tuvara.ModuleName},
				InitGenesis:       []string{"auth", "bank", "staking", "slashing", "genutil", tuvara.ModuleName, dice.ModuleName},
				OverrideStoreKeys: []*runtimev1alpha1.StoreKeyConfig{{ModuleName: "auth", KvStoreKey: "acc"}},
			})},
			{Name: "auth", Config: appconfig.WrapAny(&authmodulev1.Module{
				Bech32Prefix: "cosmos",
				ModuleAccountPermissions: []*authmodulev1.ModuleAccountPermission{
					{Account: "fee_collector"},
					{Account: "bonded_tokens_pool", Permissions: []string{"burner", "staking"}},
					{Account: "not_bonded_tokens_pool", Permissions: []string{"burner", "staking"}},
				},
			})},
			{Name: "bank", Config: appconfig.WrapAny(&bankmodulev1.Module{})},
			{Name: "staking", Config: appconfig.WrapAny(&stakingmodulev1.Module{})},
			{Name: "slashing", Config: appconfig.WrapAny(&slashingmodulev1.Module{})},
			{Name: "consensus", Config: appconfig.WrapAny(&consensusmodulev1.Module{})},
			{Name: "genutil", Config: appconfig.WrapAny(&genutilmodulev1.Module{})},
			{Name: "tx", Config: appconfig.WrapAny(&txconfigv1.Config{})},
			{Name: tuvara.ModuleName, Config: appconfig.WrapAny(&tuvara.Module{})},
			{Name: dice.ModuleName, Config: appconfig.WrapAny(&dice.Module{})},
		}}),
		depinject.Supply(logger, map[string]module.AppModuleBasic{"genutil": genutil.NewAppModuleBasic(genutiltypes.DefaultMessageValidator)}),
	)
}

// App is the application.
type App struct {
	*runtime.App
	Codec          codec.Codec
	StakingKeeper  *stakingkeeper.Keeper
	SlashingKeeper slashingkeeper.Keeper
	TuvaraKeeper   *tuvara.Keeper
}

// New builds the application, and loads no state.
func New(logger log.Logger, db database.DB, traceStore io.Writer, options ...func(*baseapp.BaseApp)) (*App, error) {
	app := &App{}
	var builder *runtime.AppBuilder
	if err := depinject.Inject(NewConfig(logger), &builder, &app.Codec, &app.StakingKeeper, &app.SlashingKeeper, &app.TuvaraKeeper); err != nil {
		return nil, err
	}
	app.App = builder.Build(db, traceStore, append(options, baseapp.SetOptimisticExecution())...)
	return app, nil
}

// Export returns the state for a genesis file that continues with the next block.
func (a *App) Export(modules []string) (servertypes.ExportedApp, error) {
	ctx := a.NewContextLegacy(true, cmtproto.Header{Height: a.LastBlockHeight()})
	genesis, err := a.ModuleManager.ExportGenesisForModules(ctx, a.Codec, modules)
	if err != nil {
		return servertypes.ExportedApp{}, err
	}
	exported := servertypes.ExportedApp{Height: a.LastBlockHeight() + 1, ConsensusParams: a.GetConsensusParams(ctx)}
	if exported.AppState, err = json.Marshal(genesis); err != nil {
		return exported, err
	}
	exported.Validators, err = staking.WriteValidators(ctx, a.StakingKeeper)
	return exported, err
}
