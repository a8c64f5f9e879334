package tuvara

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"cosmossdk.io/core/address"
	"cosmossdk.io/core/appmodule"
	"cosmossdk.io/core/store"
	"cosmossdk.io/depinject/appconfig"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/legacy"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/types/msgservice"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	gateway "github.com/grpc-ecosystem/grpc-gateway/runtime"
	"google.golang.org/grpc"
)

var _ interface {
	module.AppModuleBasic
	appmodule.AppModule
	module.HasGenesis
	module.HasConsensusVersion
	appmodule.HasServices
	appmodule.HasBeginBlocker
	appmodule.HasEndBlocker
} = AppModule{}

func init() { appconfig.RegisterModule(&Module{}, appconfig.Provide(ProvideModule)) }

// ProvideModule is for depinject, which requires an exported function.
func ProvideModule(
	config *Module, cdc codec.Codec, storeService store.KVStoreService, accountCodec address.Codec, staking StakingKeeper, slashing SlashingKeeper,
) (*Keeper, appmodule.AppModule, error) {
	authority, err := accountCodec.StringToBytes(config.Authority)
	if err != nil {
		authority = authtypes.NewModuleAddress(cmp.Or(config.Authority, "gov"))
	}
	keeper, err := NewKeeper(cdc, storeService, accountCodec, staking, slashing, authority)
	return keeper, NewAppModule(keeper), err
}

// AppModule belongs after x/staking in the orders of EndBlock and InitGenesis, and after x/genutil in the latter.
type AppModule struct{ keeper *Keeper }

// NewAppModule is for applications without depinject.
func NewAppModule(keeper *Keeper) AppModule { return AppModule{keeper} }

// IsAppModule implements appmodule.AppModule.
func (AppModule) IsAppModule() {}

// IsOnePerModuleType implements appmodule.AppModule.
func (AppModule) IsOnePerModuleType() {}

// Name implements module.HasName.
func (AppModule) Name() string { return ModuleName }

// ConsensusVersion implements module.HasConsensusVersion.
func (AppModule) ConsensusVersion() uint64 { return 1 }

// BeginBlock applies the proposer's inclusion, and calls the handlers of the requests that have their value.
func (m AppModule) BeginBlock(ctx context.Context) error {
	return m.keeper.beginBlock(sdk.UnwrapSDKContext(ctx))
}

// EndBlock freezes stakes, announces epochs and completes leaves.
func (m AppModule) EndBlock(ctx context.Context) error {
	return m.keeper.endBlock(sdk.UnwrapSDKContext(ctx))
}

// RegisterServices implements appmodule.HasServices.
func (m AppModule) RegisterServices(registrar grpc.ServiceRegistrar) error {
	RegisterMsgServer(registrar, messageServer(m))
	RegisterQueryServer(registrar, queryServer(m))
	return nil
}

// RegisterInterfaces implements module.AppModuleBasic.
func (AppModule) RegisterInterfaces(registry codectypes.InterfaceRegistry) {
	msgservice.RegisterMsgServiceDesc(registry, &_Msg_serviceDesc)
	registry.RegisterImplementations((*sdk.Msg)(nil), &MsgInclude{})
}

// RegisterLegacyAminoCodec implements module.AppModuleBasic.
func (AppModule) RegisterLegacyAminoCodec(cdc *codec.LegacyAmino) {
	legacy.RegisterAminoMsg(cdc, &MsgRegister{}, "tuvara/MsgRegister")
	legacy.RegisterAminoMsg(cdc, &MsgReplaceKey{}, "tuvara/MsgReplaceKey")
	legacy.RegisterAminoMsg(cdc, &MsgLeave{}, "tuvara/MsgLeave")
	legacy.RegisterAminoMsg(cdc, &MsgProveShares{}, "tuvara/MsgProveShares")
	legacy.RegisterAminoMsg(cdc, &MsgUpdateParams{}, "tuvara/MsgUpdateParams")
	legacy.RegisterAminoMsg(cdc, &MsgResetSelection{}, "tuvara/MsgResetSelection")
}

// RegisterGRPCGatewayRoutes implements module.AppModuleBasic.
func (AppModule) RegisterGRPCGatewayRoutes(clientContext client.Context, router *gateway.ServeMux) {
	if err := RegisterQueryHandlerClient(context.Background(), router, NewQueryClient(clientContext)); err != nil {
		panic(err)
	}
}

// DefaultGenesis implements module.HasGenesis.
func (AppModule) DefaultGenesis(cdc codec.JSONCodec) json.RawMessage {
	return cdc.MustMarshalJSON(&GenesisState{Params: DefaultParams()})
}

// ValidateGenesis implements module.HasGenesis.
func (AppModule) ValidateGenesis(cdc codec.JSONCodec, _ client.TxEncodingConfig, data json.RawMessage) error {
	var genesis GenesisState
	if err := cdc.UnmarshalJSON(data, &genesis); err != nil {
		return fmt.Errorf("genesis of module %s: %w", ModuleName, err)
	}
	return genesis.Validate()
}

// InitGenesis implements module.HasGenesis, which can report an error only by a panic.
func (m AppModule) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, data json.RawMessage) {
	var genesis GenesisState
	cdc.MustUnmarshalJSON(data, &genesis)
	if err := m.keeper.importGenesis(ctx, &genesis); err != nil {
		panic(fmt.Errorf("genesis of module %s: %w", ModuleName, err))
	}
}

// ExportGenesis implements module.HasGenesis.
func (m AppModule) ExportGenesis(ctx sdk.Context, cdc codec.JSONCodec) json.RawMessage {
	genesis, err := m.keeper.exportGenesis(ctx)
	if err != nil {
		panic(fmt.Errorf("export module %s: %w", ModuleName, err))
	}
	return cdc.MustMarshalJSON(genesis)
}
