// Command cometbft is the node of a CometBFT chain that gives every block a random value, and the tools to run a test
// network of it. Without a command, it runs a network on this machine until it is interrupted.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commandLine struct {
	Node       nodeCommand       `cmd:"" group:"Validator" help:"Run one chain node in the foreground."`
	Operator   operatorCommand   `cmd:"" group:"Validator" help:"Print the argument for tuvara register --operator."`
	Join       joinCommand       `cmd:"" group:"Validator" help:"Register as a validator."`
	ReplaceKey replaceKeyCommand `cmd:"" group:"Validator" help:"Replace the registered sidecar key, and keep the voting power."`
	Stake      stakeCommand      `cmd:"" group:"Validator" help:"Set the voting power, up to that of the genesis file."`
	Leave      leaveCommand      `cmd:"" group:"Validator" help:"Leave the validator set when the last committee duty has ended."`

	Local    localCommand    `cmd:"" group:"Test network" default:"withargs" help:"Run chain nodes and sidecars on this machine, and print each block's value."`
	Generate generateCommand `cmd:"" group:"Test network" help:"Write a home directory for each node of a tuvara testnet."`
	Report   reportCommand   `cmd:"" group:"Test network" help:"Print how many blocks the values and the handovers of a running network took."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commandLine{}, kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
