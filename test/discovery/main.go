// Command discovery measures address gossip and the committee mesh of a running test network, and checks
// the guarantees G7 and G8, while another program partitions, heals and restarts the machines.
//
// `watch` changes addresses and records what the APIs return; it injects no fault. `check` reads that
// record together with the times of the faults. Their clock must be that of `watch`.
// `tables` and `handover` run on each host of a network that is too large for `watch`.
// The tests of this package run the same code on local processes.
package main

import (
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// historyFileName is the file in the output directory.
const historyFileName = "history.jsonl.gz"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var commands struct {
		Watch    watchCommand    `cmd:"" help:"Change addresses and record the tables and the mesh of a running network."`
		Check    checkCommand    `cmd:"" help:"Check a record against G7 and G8, and print the convergence times."`
		Tables   tablesCommand   `cmd:"" help:"Time and compare the address tables of one host's nodes."`
		Handover handoverCommand `cmd:"" help:"Announce two epochs to one host's nodes, and check their keys, shares and first rounds."`
	}
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)), kong.BindTo(os.Stdout, (*io.Writer)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}
