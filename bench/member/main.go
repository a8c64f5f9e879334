// Command member measures one real member's CPU time in a ceremony without a burn. The other members are scripted in
// this process, so a committee of 1,000 needs two cores.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

const (
	epochNumber = 1
	runTimeout  = 2 * time.Minute
	// leadTimePerMember lets the scripted members compute their dealings and connect.
	leadTimePerMember = 6 * time.Millisecond
	pollInterval      = 500 * time.Millisecond
)

var (
	memberCount   = flag.Int("members", 150, "committee size")
	silentCount   = flag.Int("silent", 0, "number of members that send their dealing and nothing else")
	commandPrefix = flag.String("prefix", "", "command that executes the member, such as 'taskset -c 0'")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if flag.NArg() == 0 || *silentCount < 0 || *silentCount > (*memberCount-1)/3 {
		log.Fatal("usage: member [-members N] [-silent 0..(N-1)/3] [-prefix COMMAND] TUVARA_EXECUTABLE...")
	}
	for _, binary := range flag.Args() {
		err := measureMember(binary)
		if err != nil {
			log.Fatalf("%s: %v", binary, err)
		}
	}
}

func measureMember(binary string) error {
	ctx, cancel := context.WithTimeout(context.Background(), runTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "tuvara-member-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	nodes, reservation, err := manifest.ReserveLoopback(*memberCount)
	if err != nil {
		return err
	}
	defer reservation.Close()
	network, err := manifest.Generate(filepath.Join(directory, "network"), chain.Network{ChainID: "bench", AllowPrivateAddresses: true}, nodes)
	if err != nil {
		return err
	}
	processes, err := launcher.New(launcher.Config{
		Binary: binary, Manifest: network, DataDirectory: directory, LogDirectory: directory, NodeCount: *memberCount,
		ExtraArguments: []string{"--workers", "1"}, OnExit: func(err error) { log.Print(err) },
	})
	if err != nil {
		return err
	}
	defer processes.Close()
	// The cost of checking a dealing grows with the share index.
	shareIndex := *memberCount * 59 / 100
	member := network.Nodes[shareIndex-1]
	processes.SetOverrides(member, launcher.Overrides{CommandPrefix: strings.Fields(*commandPrefix), Environment: []string{"GOMAXPROCS=1"}})
	err = processes.Start(member)
	if err != nil {
		return err
	}
	process, err := procfs.NewProc(processes.GetProcessID(member))
	if err != nil {
		return err
	}
	client := api.NewClient(member.APIAddress, network.Token)
	for client.CheckLive(ctx) != nil && ctx.Err() == nil {
		time.Sleep(pollInterval)
	}
	before, beforeErr := process.Stat()
	epoch, epochErr := runEpoch(ctx, network, client, shareIndex)
	after, afterErr := process.Stat()
	if err := errors.Join(beforeErr, epochErr, afterErr); err != nil {
		return err
	}
	fmt.Printf("%s: %.2f CPU-s, %d MiB, %d dealers;", binary, after.CPUTime()-before.CPUTime(), after.ResidentMemory()>>20, len(epoch.Qualified))
	for _, change := range epoch.Timeline[1:] {
		fmt.Printf(" %s %.2f", change.Phase, change.At.Sub(epoch.CeremonyStart).Seconds())
	}
	fmt.Println()
	return nil
}

// runEpoch returns when the member has succeeded, for which it has checked its share against the public polynomial.
func runEpoch(ctx context.Context, network *manifest.Manifest, client *api.Client, shareIndex int) (api.Epoch, error) {
	start := time.Now().Add(2*time.Second + time.Duration(*memberCount)*leadTimePerMember).Truncate(time.Second)
	draft := chain.Announcement{
		Epoch: epochNumber, CeremonyStart: start, CeremonyDeadline: start.Add(time.Hour), EpochStart: start.Add(time.Hour),
		ProtocolVersion: chain.ProtocolVersion2, BeaconPeriod: chain.ChainPaced,
	}
	for _, node := range network.Nodes {
		draft.Members = append(draft.Members, node.Validator)
	}
	announcement, err := draft.Normalize()
	if err != nil {
		return api.Epoch{}, err
	}
	_, err = client.AnnounceEpoch(ctx, announcement)
	if err != nil {
		return api.Epoch{}, err
	}
	err = startPeers(ctx, network, announcement, shareIndex)
	for summaries := []api.EpochSummary{{}}; err == nil && summaries[0].State != api.StateSucceeded; {
		time.Sleep(max(pollInterval, time.Until(start)))
		summaries, err = client.ListEpochs(ctx, 1)
	}
	if err != nil {
		return api.Epoch{}, err
	}
	return client.GetEpoch(ctx, epochNumber)
}
