// Command tuvara runs and inspects a validator's node, and starts test networks.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/chain"
)

const (
	exitCodeFailure     = 1
	exitCodeEpochFailed = 3

	defaultAPIAddress = "127.0.0.1:7401"
)

type commandLine struct {
	Version kong.VersionFlag `help:"Print the version and exit."`

	Keygen   keygenCommand   `cmd:"" help:"Write a new key file and print its registry entry."`
	Identity identityCommand `cmd:"" help:"Print the registry entry of a key file."`
	Register registerCommand `cmd:"" help:"Print a key file's registration, with proof of possession, for a chain and an operator."`
	Run      runCommand      `cmd:"" help:"Run one node in the foreground."`
	Follow   followCommand   `cmd:"" help:"Serve the public read routes without a key, verified, from validators' HTTP APIs."`
	Status   statusCommand   `cmd:"" help:"Show a running node's health conditions, epochs and latest round."`
	Peers    peersCommand    `cmd:"" help:"List a running node's connections."`
	Ceremony ceremonyCommand `cmd:"" help:"Show the progress of a ceremony and what it waits for."`
	Doctor   doctorCommand   `cmd:"" help:"Check a running node's key file, disk, clock, reachability and CPU."`
	Backup   backupCommand   `cmd:"" help:"Copy a data directory consistently, also while its node runs."`
	Verify   verifyCommand   `cmd:"" help:"Check a certificate offline. Exit 0: success certificate; 3: failure certificate; 1: invalid."`
	Calldata calldataCommand `cmd:"" help:"Print verified handovers, rounds or messages as call data for the Solidity light client."`
	Seats    seatsCommand    `cmd:"" help:"Print what a total weight costs with given stakes, and the chance that a coalition gets too many seats."`
	Devnet   devnetCommand   `cmd:"" help:"Run a whole network on this machine, one process per validator."`
	Testnet  testnetCommand  `cmd:"" help:"Generate, start and observe a test network on several hosts."`
}

// exitCodeError ends the process with code. The command has already printed its result.
type exitCodeError struct{ code int }

func (e exitCodeError) Error() string { return fmt.Sprintf("exit code %d", e.code) }

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful stop; a second one ends the process at once.
	context.AfterFunc(ctx, restoreSignals)
	os.Exit(runCommandLine(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// errorWriter is standard error, as a type that kong binds separately from standard output.
type errorWriter struct{ io.Writer }

func newParser(ctx context.Context, commands *commandLine, stdout, stderr io.Writer) *kong.Kong {
	defaults := tuvara.DefaultConfig()
	parser := kong.Must(commands,
		kong.Name("tuvara"),
		kong.Description("Address gossip, committee mesh, threshold key ceremony and randomness beacon for a validator."),
		kong.Writers(stdout, stderr),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.WithHyphenPrefixedParameters(true),
		kong.Resolvers(kong.ResolverFunc(resolveEnvironment)),
		kong.BindFor(ctx),
		kong.BindFor(stdout),
		kong.Bind(errorWriter{stderr}),
		kong.Vars{
			"version":                  tuvara.Version(),
			"default_api":              defaultAPIAddress,
			"default_burn":             defaults.Burn.String(),
			"default_cpu_limit":        fmt.Sprint(defaults.CPULimit),
			"default_retain_epochs":    fmt.Sprint(defaults.RetainEpochs),
			"default_dealing_window":   chain.DefaultDealingWindow.String(),
			"default_complaint_window": chain.DefaultComplaintWindow.String(),
			"default_beacon_period":    chain.DefaultBeaconPeriod.String(),
			"default_ceremony_timeout": chain.DefaultCeremonyTimeout.String(),
			"default_committee_size":   fmt.Sprint(chain.DefaultCommitteeSize),
		})
	detachEnvironment(parser.Model.Node)
	return parser
}

// runCommandLine runs the command that arguments select and returns the exit code.
func runCommandLine(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	selected, err := newParser(ctx, &commandLine{}, stdout, stderr).Parse(arguments)
	if err == nil {
		err = checkRepeatedFlags(selected)
	}
	if err != nil {
		fmt.Fprintf(stderr, "tuvara: %s\nRun \"tuvara --help\" for usage.\n", escapeText(err.Error()))
		return exitCodeFailure
	}
	err = selected.Run()
	var exit exitCodeError
	if errors.As(err, &exit) {
		return exit.code
	}
	if err != nil {
		printError(stderr, err)
		return exitCodeFailure
	}
	return 0
}

func printError(stderr io.Writer, err error) {
	fmt.Fprintf(stderr, "tuvara: %s\n", escapeLines(err.Error()))
}
