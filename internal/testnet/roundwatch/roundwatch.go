// Package roundwatch measures how long after a round's time running nodes report it, and the bytes that they exchange.
package roundwatch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// deliveryTimeout is how long after the last round's time a missing round is an error.
const deliveryTimeout = time.Minute

// Delays holds the delay of each round on each node, by node name.
type Delays map[string][]time.Duration

// window is a range of an epoch's rounds.
type window struct {
	epoch, firstRound uint64
	roundCount        int
}

// MeasureDelays follows the round events of nodes through the next roundCount rounds of a clock-paced epoch, and verifies
// them. A delay includes the event's path and this machine's clock error.
func MeasureDelays(ctx context.Context, nodes []manifest.Node, token string, epoch uint64, roundCount int) (Delays, error) {
	info, err := api.NewClient(nodes[0].APIAddress, token).GetBeaconInfo(ctx, epoch)
	if err != nil {
		return nil, err
	}
	schedule := beacon.Schedule{Start: time.Unix(info.GenesisTime, 0), Period: time.Duration(info.Period) * time.Second}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	streams := make([]*api.EventStream, len(nodes))
	err = observer.ForEach(nodes, func(index int, node manifest.Node) (err error) {
		streams[index], err = api.NewClient(node.APIAddress, token).StreamEvents(ctx, api.EventRound)
		return err
	})
	if err != nil {
		return nil, err
	}
	measured := window{epoch, schedule.GetCurrentRound(time.Now()) + 1, roundCount}
	defer time.AfterFunc(time.Until(schedule.GetDueTime(measured.firstRound+uint64(roundCount)))+deliveryTimeout, cancel).Stop()

	var mutex sync.Mutex
	var readers sync.WaitGroup
	delays, rounds := Delays{}, map[api.Round]bool{}
	for index, node := range nodes {
		readers.Go(func() {
			readRounds(streams[index], measured, func(round api.Round, delay time.Duration) {
				mutex.Lock()
				defer mutex.Unlock()
				delays[node.Name] = append(delays[node.Name], delay)
				rounds[round] = true
			})
		})
	}
	view, err := api.NewClient(nodes[0].APIAddress, token).GetEpoch(ctx, epoch)
	readers.Wait()
	for round := range rounds {
		err = cmp.Or(err, round.Verify(view.GroupKey))
	}
	if err != nil {
		return nil, err
	}
	return delays, observer.ForEach(nodes, func(_ int, node manifest.Node) error {
		if count := len(delays[node.Name]); count < roundCount {
			return fmt.Errorf("reported %d rounds of epoch %d, expected %d", count, epoch, roundCount)
		}
		return nil
	})
}

// readRounds returns after the last round of measured, or at the end of stream.
func readRounds(stream *api.EventStream, measured window, record func(api.Round, time.Duration)) {
	for count := 0; count < measured.roundCount; {
		event, err := stream.Next()
		if err != nil {
			return
		}
		round := event.Round
		if round == nil || round.Epoch != measured.epoch || round.Round < measured.firstRound || round.Round-measured.firstRound >= uint64(measured.roundCount) {
			continue
		}
		record(*round, time.Since(round.Time))
		count++
	}
}

// ListSamples returns the delays of nodes.
func (d Delays) ListSamples(nodes []manifest.Node) (samples []time.Duration) {
	for _, node := range nodes {
		samples = append(samples, d[node.Name]...)
	}
	return samples
}

// FormatPercentiles summarizes samples.
func FormatPercentiles(samples []time.Duration) string {
	if len(samples) == 0 {
		return "no samples"
	}
	sorted := slices.Sorted(slices.Values(samples))
	findPercentile := func(percent int) time.Duration {
		return sorted[(len(sorted)*percent-1)/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %s, p99 %s, max %s (%d samples)", findPercentile(50), findPercentile(99), findPercentile(100), len(sorted))
}
