// Command beacon measures, on a running devnet or testnet, how long after a round's time each member serves it.
//
// It sends every request shortly before the round is due, and verifies every reply against the epoch's group key. The
// delay includes the reply's path and this machine's clock error; use -host to measure only local nodes.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

const (
	requestLeadTime     = 400 * time.Millisecond
	nextCeremonyTimeout = 30 * time.Minute
	maxParallelQueries  = 64
)

var (
	directory    = flag.String("dir", "", "directory of a running devnet or testnet")
	epochNumber  = flag.Uint64("epoch", 1, "succeeded epoch whose rounds are measured")
	roundCount   = flag.Int("rounds", 10, "number of consecutive rounds")
	host         = flag.String("host", "", "measure only the nodes on this host of the manifest")
	withCeremony = flag.Bool("announce-next", false, "first start the next epoch's ceremony among the same members")
)

// member is a node that holds a share of the measured epoch.
type member struct {
	node   manifest.Node
	client *api.Client
	status api.Epoch
}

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
	members, err := findMembers(ctx)
	if err != nil {
		return err
	}
	info, err := members[0].client.GetBeaconInfo(ctx, *epochNumber)
	if err != nil {
		return err
	}
	start, period := members[0].status.EpochStart, time.Duration(info.Period)*time.Second
	time.Sleep(time.Until(start))
	if *withCeremony {
		if err := announceNextEpoch(ctx, members); err != nil {
			return err
		}
	}
	var delays []time.Duration
	firstRound := uint64((time.Since(start)+requestLeadTime)/period) + 2
	for round := firstRound; round < firstRound+uint64(*roundCount); round++ {
		roundDelays, err := measureRound(ctx, members, round, start.Add(time.Duration(round-1)*period))
		if err != nil {
			return err
		}
		nextPhase := api.Phase("not announced")
		if next, err := members[0].client.GetEpoch(ctx, *epochNumber+1); err == nil {
			nextPhase = next.Phase
		}
		fmt.Printf("round %d: %s; next ceremony: %s\n", round, formatPercentiles(roundDelays), nextPhase)
		delays = append(delays, roundDelays...)
	}
	fmt.Printf("%d members, %d rounds: %s\n", len(members), *roundCount, formatPercentiles(delays))
	return nil
}

func findMembers(ctx context.Context) ([]member, error) {
	network, err := manifest.Load(*directory)
	if err != nil {
		return nil, err
	}
	nodes := network.Nodes
	if *host != "" {
		if nodes, err = network.SelectByHost(*host); err != nil {
			return nil, err
		}
	}
	members := make([]member, len(nodes))
	var group errgroup.Group
	group.SetLimit(maxParallelQueries)
	for position, node := range nodes {
		group.Go(func() error {
			client := api.NewClient(node.APIAddress, network.Token)
			status, err := client.GetEpoch(ctx, *epochNumber)
			members[position] = member{node, client, status}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		log.Printf("skipping nodes that do not answer; first error: %v", err)
	}
	members = slices.DeleteFunc(members, func(m member) bool { return m.status.State != api.StateSucceeded })
	if len(members) == 0 {
		return nil, fmt.Errorf("no node has succeeded in epoch %d", *epochNumber)
	}
	return members, nil
}

func announceNextEpoch(ctx context.Context, members []member) error {
	deadline := time.Now().Add(nextCeremonyTimeout)
	draft := chain.Announcement{Epoch: *epochNumber + 1, CeremonyStart: time.Now(), CeremonyDeadline: deadline, EpochStart: deadline}
	for _, member := range members {
		draft.Members = append(draft.Members, member.node.Validator)
	}
	announcement, err := draft.Normalize()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, member := range members {
		group.Go(func() error {
			_, err := member.client.AnnounceEpoch(ctx, announcement)
			return err
		})
	}
	return group.Wait()
}

func measureRound(ctx context.Context, members []member, round uint64, dueAt time.Time) ([]time.Duration, error) {
	time.Sleep(time.Until(dueAt) - requestLeadTime)
	delays := make([]time.Duration, len(members))
	replies := make([]api.BeaconRound, len(members))
	var group errgroup.Group
	for position, member := range members {
		group.Go(func() (err error) {
			replies[position], err = member.client.GetBeaconRound(ctx, *epochNumber, round)
			delays[position] = time.Since(dueAt)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if len(slices.Compact(replies)) != 1 || replies[0].Round != round {
		return nil, errors.New("members served different rounds or signatures")
	}
	return delays, replies[0].Verify(members[0].status.GroupKey)
}

func formatPercentiles(delays []time.Duration) string {
	sorted := slices.Sorted(slices.Values(delays))
	findPercentile := func(percent int) time.Duration {
		return sorted[(len(sorted)*percent-1)/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %s, p99 %s, max %s", findPercentile(50), findPercentile(99), findPercentile(100))
}
