// Command beacon measures, on a running devnet or testnet, how long after a round's time each node serves it.
//
// It follows the nodes' round events and verifies them against the epoch's group key. The delay includes the event's path
// and this machine's clock error; use -host to measure only local nodes.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
	"github.com/tuvara-chain/tuvara/internal/testnet/roundwatch"
)

const (
	nextCeremonyTimeout = 30 * time.Minute
	queryTimeout        = 10 * time.Second
)

var (
	directory    = flag.String("dir", "", "directory of a running devnet or testnet")
	epochNumber  = flag.Uint64("epoch", 1, "succeeded epoch whose rounds are measured")
	roundCount   = flag.Int("rounds", 10, "number of consecutive rounds")
	host         = flag.String("host", "", "measure only the nodes on this host of the manifest")
	withCeremony = flag.Bool("announce-next", false, "first start the next epoch's ceremony among the same members")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	if *directory == "" || *roundCount < 1 || (*withCeremony && *host != "") {
		log.Fatal("expected -dir, -rounds of at least 1, and at most one of -announce-next and -host")
	}
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	network, err := manifest.Load(*directory)
	if err != nil {
		return err
	}
	nodes := network.Nodes
	if *host != "" {
		if nodes, err = network.SelectByHost(*host); err != nil {
			return err
		}
	}
	members, nonMembers, epochStart := classifyNodes(ctx, nodes, network.Token)
	if epochStart.IsZero() {
		return fmt.Errorf("no node holds the success certificate of epoch %d", *epochNumber)
	}
	time.Sleep(time.Until(epochStart))
	if *withCeremony {
		if err := announceNextEpoch(ctx, members, network.Token); err != nil {
			return err
		}
	}
	delays, err := roundwatch.MeasureDelays(ctx, slices.Concat(members, nonMembers), network.Token, *epochNumber, *roundCount)
	fmt.Printf("%d members: %s\n", len(members), delays.FormatPercentiles(members))
	fmt.Printf("%d non-members: %s\n", len(nonMembers), delays.FormatPercentiles(nonMembers))
	if len(members) > 0 {
		if next, err := api.NewClient(members[0].APIAddress, network.Token).GetEpoch(ctx, *epochNumber+1); err == nil {
			fmt.Printf("phase of the next ceremony: %s\n", next.Phase)
		}
	}
	return err
}

// classifyNodes returns the nodes that hold the epoch's success certificate.
func classifyNodes(ctx context.Context, nodes []manifest.Node, token string) (members, nonMembers []manifest.Node, epochStart time.Time) {
	views := make([]api.Epoch, len(nodes))
	if err := observer.ForEach(nodes, func(index int, node manifest.Node) (err error) {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		views[index], err = api.NewClient(node.APIAddress, token).GetEpoch(ctx, *epochNumber)
		return err
	}); err != nil {
		log.Printf("skipping nodes that do not answer: %v", err)
	}
	for index, view := range views {
		switch view.State {
		case api.StateSucceeded:
			members, epochStart = append(members, nodes[index]), view.EpochStart
		case api.StateCertified:
			nonMembers, epochStart = append(nonMembers, nodes[index]), view.EpochStart
		}
	}
	return members, nonMembers, epochStart
}

func announceNextEpoch(ctx context.Context, members []manifest.Node, token string) error {
	deadline := time.Now().Add(nextCeremonyTimeout)
	draft := chain.Announcement{Epoch: *epochNumber + 1, CeremonyStart: time.Now(), CeremonyDeadline: deadline, EpochStart: deadline}
	for _, member := range members {
		draft.Members = append(draft.Members, member.Validator)
	}
	announcement, err := draft.Normalize()
	if err != nil {
		return err
	}
	return observer.ForEach(members, func(_ int, member manifest.Node) error {
		_, err := api.NewClient(member.APIAddress, token).AnnounceEpoch(ctx, announcement)
		return err
	})
}
