// Package roundwatch measures how long after a round's time running nodes report it, and the bytes that they exchange.
package roundwatch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// deliveryTimeout is how long after the last round's time a missing round is an error.
const deliveryTimeout = time.Minute

// Delays holds the delay of each round on each node, by node name.
type Delays map[string][]time.Duration

// MeasureDelays follows the round events of nodes through the next roundCount rounds of an epoch, and verifies them. A
// delay includes the event's path and this machine's clock error.
func MeasureDelays(ctx context.Context, nodes []manifest.Node, token string, epoch uint64, roundCount int) (Delays, error) {
	info, err := api.NewClient(nodes[0].APIAddress, token).GetBeaconInfo(ctx, epoch)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	streams := make([]*api.EventStream, len(nodes))
	if err := observer.ForEach(nodes, func(index int, node manifest.Node) (err error) {
		streams[index], err = api.NewClient(node.APIAddress, token).StreamEvents(ctx, api.EventRound)
		return err
	}); err != nil {
		return nil, err
	}

	startedAt := time.Now()
	endsAt := startedAt.Add(time.Duration(int64(roundCount)*info.Period) * time.Second)
	defer time.AfterFunc(time.Until(endsAt)+deliveryTimeout, cancel).Stop()
	var mutex sync.Mutex
	var readers sync.WaitGroup
	delays, rounds := Delays{}, map[api.Round]bool{}
	for index, node := range nodes {
		readers.Go(func() {
			for count := 0; count < roundCount; {
				event, err := streams[index].Next()
				if err != nil {
					return
				}
				if round := event.Round; round != nil && round.Epoch == epoch && round.Time.After(startedAt) && !round.Time.After(endsAt) {
					delay := time.Since(round.Time)
					count++
					mutex.Lock()
					delays[node.Name], rounds[*round] = append(delays[node.Name], delay), true
					mutex.Unlock()
				}
			}
		})
	}
	readers.Wait()
	for round := range rounds {
		if err := round.Verify(info.PublicKey); err != nil {
			return nil, err
		}
	}
	return delays, observer.ForEach(nodes, func(_ int, node manifest.Node) error {
		if count := len(delays[node.Name]); count < roundCount {
			return fmt.Errorf("reported %d rounds of epoch %d, expected %d", count, epoch, roundCount)
		}
		return nil
	})
}

// FormatPercentiles summarizes the delays of nodes.
func (d Delays) FormatPercentiles(nodes []manifest.Node) string {
	var sorted []time.Duration
	for _, node := range nodes {
		sorted = append(sorted, d[node.Name]...)
	}
	if len(sorted) == 0 {
		return "no samples"
	}
	slices.Sort(sorted)
	findPercentile := func(percent int) time.Duration {
		return sorted[(len(sorted)*percent-1)/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("p50 %s, p99 %s, max %s (%d samples)", findPercentile(50), findPercentile(99), findPercentile(100), len(sorted))
}
