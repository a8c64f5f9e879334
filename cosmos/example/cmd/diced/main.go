// Command diced is the node and the client of the example chain. Its commands are the SDK's own.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"cosmossdk.io/client/v2/autocli"
	clienthelpers "cosmossdk.io/client/v2/helpers"
	"cosmossdk.io/depinject"
	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	database "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client"
	clientconfig "github.com/cosmos/cosmos-sdk/client/config"
	"github.com/cosmos/cosmos-sdk/client/keys"
	"github.com/cosmos/cosmos-sdk/client/rpc"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/server"
	servercommand "github.com/cosmos/cosmos-sdk/server/cmd"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	authcli "github.com/cosmos/cosmos-sdk/x/auth/client/cli"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	genutilcli "github.com/cosmos/cosmos-sdk/x/genutil/client/cli"
	"github.com/spf13/cobra"

	"github.com/tuvara-chain/tuvara/cosmos/example/app"
)

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func createApp(logger log.Logger, db database.DB, traceStore io.Writer, options servertypes.AppOptions) servertypes.Application {
	application, err := app.New(logger, db, traceStore, server.DefaultBaseappOptions(options)...)
	if err == nil {
		err = application.Load(true)
	}
	if err != nil {
		panic(err)
	}
	return application.TuvaraKeeper.WrapApplication(application, logger, options)
}

func exportApp(
	logger log.Logger, db database.DB, traceStore io.Writer, height int64, forZeroHeight bool, _ []string, _ servertypes.AppOptions, modules []string,
) (servertypes.ExportedApp, error) {
	if forZeroHeight || height != -1 {
		return servertypes.ExportedApp{}, errors.New("this chain exports only its last block: omit --height and --for-zero-height")
	}
	application, err := app.New(logger, db, traceStore)
	if err == nil {
		err = application.Load(true)
	}
	if err != nil {
		return servertypes.ExportedApp{}, err
	}
	return application.Export(modules)
}

func runCommand() error {
	home, err := clienthelpers.GetNodeHomeDirectory(".diced")
	if err != nil {
		return err
	}
	var (
		autoCLI  autocli.AppOptions
		modules  module.BasicManager
		cdc      codec.Codec
		amino    *codec.LegacyAmino
		txConfig client.TxConfig
	)
	config := depinject.Configs(app.NewConfig(log.NewNopLogger()), depinject.Supply(client.Context{}))
	if err := depinject.Inject(config, &autoCLI, &modules, &cdc, &amino, &txConfig); err != nil {
		return err
	}
	autoCLI.ClientCtx = client.Context{}.WithCodec(cdc).WithInterfaceRegistry(cdc.InterfaceRegistry()).WithLegacyAmino(amino).WithTxConfig(txConfig).
		WithAccountRetriever(authtypes.AccountRetriever{}).WithInput(os.Stdin).WithHomeDir(home).WithViper("")

	root := &cobra.Command{Use: "diced", SilenceErrors: true, PersistentPreRunE: func(command *cobra.Command, _ []string) error {
		return loadConfigFiles(command, autoCLI.ClientCtx)
	}}
	query := &cobra.Command{Use: "query", Aliases: []string{"q"}, Short: "Query the chain", RunE: client.ValidateCmd}
	query.AddCommand(rpc.WaitTxCmd(), server.QueryBlockCmd(), server.QueryBlockResultsCmd(), authcli.QueryTxCmd(), authcli.QueryTxsByEventsCmd())
	root.AddCommand(
		genutilcli.InitCmd(modules, home), genutilcli.Commands(txConfig, modules, home), keys.Commands(), server.StatusCommand(),
		query, &cobra.Command{Use: "tx", Short: "Send a transaction", RunE: client.ValidateCmd},
	)
	server.AddCommands(root, home, createApp, exportApp, func(*cobra.Command) {})
	if err := autoCLI.EnhanceRootCommand(root); err != nil {
		return err
	}
	return servercommand.Execute(root, "", home)
}

func loadConfigFiles(command *cobra.Command, clientContext client.Context) error {
	command.SetOut(command.OutOrStdout())
	clientContext, err := client.ReadPersistentCommandFlags(clientContext.WithCmdContext(command.Context()), command.Flags())
	if err == nil {
		clientContext, err = clientconfig.ReadFromClientConfig(clientContext)
	}
	if err == nil {
		err = client.SetCmdClientContextHandler(clientContext, command)
	}
	if err != nil {
		return err
	}
	return server.InterceptConfigsPreRunHandler(command, "", nil, cmtconfig.DefaultConfig())
}
