// Command beacon measures, on a running devnet or testnet, how long after a round's time or release each node serves it.
//
// It follows the nodes' round events and verifies them against the epoch's group key. The delay includes the event's path
// and this machine's clock error; use -host to measure only local nodes.
//
// For a chain-paced epoch it also releases the rounds. On several hosts, run it on each with -host, -output, and the same
// -start and -first-round. "beacon FILE..." then prints the percentiles of all hosts' samples.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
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
	releaseLeadTime     = 3 * time.Second
	queryTimeout        = 10 * time.Second
)

var (
	directory     = flag.String("dir", "", "directory of a running devnet or testnet")
	epochNumber   = flag.Uint64("epoch", 1, "succeeded epoch whose rounds are measured")
	roundCount    = flag.Int("rounds", 10, "number of consecutive rounds")
	host          = flag.String("host", "", "measure only the nodes on this host of the manifest")
	blockInterval = flag.Duration("block-interval", time.Second, "time between two releases of a chain-paced epoch")
	firstRound    = flag.Uint64("first-round", 0, "first round to release; 0 selects the one after the highest release mark")
	startTime     = flag.Int64("start", 0, "Unix time in seconds of the first release; 0 selects a few seconds from now")
	outputPath    = flag.String("output", "", "file for the samples, in JSON")
	withCeremony  = flag.Bool("announce-next", false, "first start the next epoch's ceremony among the same members")
)

// samples holds delays in nanoseconds.
type samples struct {
	Members    []time.Duration `json:"members"`
	NonMembers []time.Duration `json:"non_members"`
}

func (s samples) printPercentiles() {
	fmt.Printf("members: %s\nnon-members: %s\n", roundwatch.FormatPercentiles(s.Members), roundwatch.FormatPercentiles(s.NonMembers))
}

func (s samples) writeFile(path string) error {
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func main() {
	flag.Parse()
	log.SetFlags(0)
	var err error
	switch {
	case flag.NArg() > 0:
		err = mergeFiles(flag.Args())
	case *directory == "" || *roundCount < 1 || *blockInterval <= 0 || (*withCeremony && *host != ""):
		err = errors.New("expected -dir, -rounds of at least 1, a positive -block-interval, and at most one of -announce-next and -host")
	default:
		err = runBenchmark(context.Background())
	}
	if err != nil {
		log.Fatal(err)
	}
}

func mergeFiles(paths []string) error {
	var total samples
	for _, path := range paths {
		var part samples
		data, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(data, &part)
		}
		if err != nil {
			return fmt.Errorf("read the samples in %s: %w", path, err)
		}
		total.Members = append(total.Members, part.Members...)
		total.NonMembers = append(total.NonMembers, part.NonMembers...)
	}
	total.printPercentiles()
	return nil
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
	members, nonMembers, epoch := classifyNodes(ctx, nodes, network.Token)
	nodes = slices.Concat(members, nonMembers)
	if len(nodes) == 0 {
		return fmt.Errorf("no node holds the success certificate of epoch %d", *epochNumber)
	}
	if *withCeremony {
		if err := announceNextEpoch(ctx, members, network.Token); err != nil {
			return err
		}
	}
	delays, err := measureRounds(ctx, nodes, network.Token, epoch)
	measured := samples{delays.ListSamples(members), delays.ListSamples(nonMembers)}
	measured.printPercentiles()
	if *outputPath != "" {
		err = errors.Join(err, measured.writeFile(*outputPath))
	}
	if len(members) > 0 {
		if next, err := api.NewClient(members[0].APIAddress, network.Token).GetEpoch(ctx, *epochNumber+1); err == nil {
			fmt.Printf("phase of the next ceremony: %s\n", next.Phase)
		}
	}
	return err
}

func measureRounds(ctx context.Context, nodes []manifest.Node, token string, epoch api.Epoch) (roundwatch.Delays, error) {
	announcement, err := api.NewClient(nodes[0].APIAddress, token).GetAnnouncement(ctx, *epochNumber)
	if err != nil {
		return nil, err
	}
	if !announcement.IsChainPaced() {
		time.Sleep(time.Until(epoch.EpochStart))
		return roundwatch.MeasureDelays(ctx, nodes, token, *epochNumber, *roundCount)
	}
	window := roundwatch.Window{
		Epoch: *epochNumber, FirstRound: cmp.Or(*firstRound, epoch.ReleasedRound+1), RoundCount: *roundCount,
		Start: time.Now().Add(releaseLeadTime), Interval: *blockInterval,
	}
	if *startTime != 0 {
		window.Start = time.Unix(*startTime, 0)
	}
	if window.FirstRound <= epoch.ReleasedRound || time.Now().After(window.Start) {
		return nil, fmt.Errorf("the first release is round %d at %s, expected a round above %d and a future time", window.FirstRound, window.Start, epoch.ReleasedRound)
	}
	return roundwatch.MeasureReleases(ctx, nodes, token, window)
}

// classifyNodes returns the nodes that hold the epoch's success certificate, and their view with the highest release mark.
func classifyNodes(ctx context.Context, nodes []manifest.Node, token string) (members, nonMembers []manifest.Node, epoch api.Epoch) {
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
			members = append(members, nodes[index])
		case api.StateCertified:
			nonMembers = append(nonMembers, nodes[index])
		default:
			continue
		}
		if view.ReleasedRound >= epoch.ReleasedRound {
			epoch = view
		}
	}
	return members, nonMembers, epoch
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
