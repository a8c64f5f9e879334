// Package dice is a module that consumes block randomness: a player's transaction rolls a die.
package dice

import (
	"context"
	"encoding/json"
	"math/rand/v2"

	autocliv1 "cosmossdk.io/api/cosmos/autocli/v1"
	"cosmossdk.io/collections"
	"cosmossdk.io/core/appmodule"
	"cosmossdk.io/core/store"
	"cosmossdk.io/depinject/appconfig"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/msgservice"
	"google.golang.org/grpc"

	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
)

// ModuleName is also the module's name as a consumer.
const ModuleName = "dice"

// AppModule is the keeper and both servers too.
type AppModule struct {
	randomness    *tuvara.Keeper
	lastRolls     collections.Map[string, Roll]
	isInitialized collections.Item[bool]
}

func init() { appconfig.RegisterModule(&Module{}, appconfig.Provide(ProvideModule)) }

// ProvideModule is for depinject.
func ProvideModule(cdc codec.Codec, storeService store.KVStoreService, randomness *tuvara.Keeper) appmodule.AppModule {
	schema := collections.NewSchemaBuilder(storeService)
	module := AppModule{
		randomness:    randomness,
		lastRolls:     collections.NewMap(schema, collections.NewPrefix(0), "last_rolls", collections.StringKey, codec.CollValue[Roll](cdc)),
		isInitialized: collections.NewItem(schema, collections.NewPrefix(1), "is_initialized", collections.BoolValue),
	}
	randomness.SetHandler(ModuleName, module.completeRoll)
	return module
}

// Roll commits the player before anyone knows the value of this block.
func (m AppModule) Roll(ctx context.Context, message *MsgRoll) (*MsgRollResponse, error) {
	_, err := m.randomness.RequestRandomness(ctx, ModuleName, sdk.UnwrapSDKContext(ctx).BlockHeight(), []byte(message.Player))
	return &MsgRollResponse{}, err
}

func (m AppModule) completeRoll(ctx context.Context, request tuvara.Request, seed [32]byte) error {
	face := rand.NewChaCha8(seed).Uint64()%6 + 1
	player := string(request.Payload)
	return m.lastRolls.Set(ctx, player, Roll{Player: player, RequestId: request.Id, Height: request.Height, Face: uint32(face)})
}

// LastRoll implements QueryServer.
func (m AppModule) LastRoll(ctx context.Context, request *QueryLastRollRequest) (*Roll, error) {
	roll, err := m.lastRolls.Get(ctx, request.Player)
	return &roll, err
}

// The rest of the file is what every module needs.

// IsAppModule implements appmodule.AppModule.
func (AppModule) IsAppModule() {}

// IsOnePerModuleType implements appmodule.AppModule.
func (AppModule) IsOnePerModuleType() {}

// RegisterInterfaces registers MsgRoll.
func (AppModule) RegisterInterfaces(registry codectypes.InterfaceRegistry) {
	msgservice.RegisterMsgServiceDesc(registry, &_Msg_serviceDesc)
}

// RegisterServices implements appmodule.HasServices.
func (m AppModule) RegisterServices(registrar grpc.ServiceRegistrar) error {
	RegisterMsgServer(registrar, m)
	RegisterQueryServer(registrar, m)
	return nil
}

// AutoCLIOptions gives "tx dice roll" and "query dice last-roll".
func (AppModule) AutoCLIOptions() *autocliv1.ModuleOptions {
	return &autocliv1.ModuleOptions{
		Tx: &autocliv1.ServiceCommandDescriptor{Service: _Msg_serviceDesc.ServiceName},
		Query: &autocliv1.ServiceCommandDescriptor{Service: _Query_serviceDesc.ServiceName, RpcCommandOptions: []*autocliv1.RpcCommandOptions{
			{RpcMethod: "LastRoll", Use: "last-roll PLAYER", PositionalArgs: []*autocliv1.PositionalArgDescriptor{{ProtoField: "player"}}},
		}},
	}
}

// DefaultGenesis implements module.HasGenesis.
func (AppModule) DefaultGenesis(cdc codec.JSONCodec) json.RawMessage {
	return cdc.MustMarshalJSON(&GenesisState{})
}

// ValidateGenesis implements module.HasGenesis.
func (AppModule) ValidateGenesis(cdc codec.JSONCodec, _ client.TxEncodingConfig, data json.RawMessage) error {
	return cdc.UnmarshalJSON(data, &GenesisState{})
}

// InitGenesis implements module.HasGenesis.
func (m AppModule) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, data json.RawMessage) {
	var genesis GenesisState
	cdc.MustUnmarshalJSON(data, &genesis)
	// While any store is empty, all queries fail, unless go.mod replaces goleveldb as the SDK's does. "go install" refuses that.
	if err := m.isInitialized.Set(ctx, true); err != nil {
		panic(err)
	}
	for _, roll := range genesis.Rolls {
		if err := m.lastRolls.Set(ctx, roll.Player, roll); err != nil {
			panic(err)
		}
	}
}

// ExportGenesis implements module.HasGenesis.
func (m AppModule) ExportGenesis(ctx sdk.Context, cdc codec.JSONCodec) json.RawMessage {
	var genesis GenesisState
	err := m.lastRolls.Walk(ctx, nil, func(_ string, roll Roll) (bool, error) {
		genesis.Rolls = append(genesis.Rolls, roll)
		return false, nil
	})
	if err != nil {
		panic(err)
	}
	return cdc.MustMarshalJSON(&genesis)
}
