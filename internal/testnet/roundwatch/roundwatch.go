// Package roundwatch measures how long after a round's time running nodes report it, and the bytes that they exchange.
package roundwatch

import (
	"cmp"
	"context"
	"errors"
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

// Window is a range of an epoch's rounds that become due at regular times.
type Window struct {
	Epoch, FirstRound uint64
	RoundCount        int
	// Start is the time of FirstRound.
	Start    time.Time
	Interval time.Duration
}

func (w Window) getDueTime(index int) time.Time {
	return w.Start.Add(time.Duration(index) * w.Interval)
}

// MeasureDelays follows the round events of nodes through the next roundCount rounds of a clock-paced epoch, and verifies
// them. A delay includes the event's path and this machine's clock error.
func MeasureDelays(ctx context.Context, nodes []manifest.Node, token string, epoch uint64, roundCount int) (Delays, error) {
	info, err := api.NewClient(nodes[0].APIAddress, token).GetBeaconInfo(ctx, epoch)
	if err != nil {
		return nil, err
	}
	schedule := beacon.Schedule{Start: time.Unix(info.GenesisTime, 0), Period: time.Duration(info.Period) * time.Second}
	return followRounds(ctx, nodes, token, func() Window {
		firstRound := schedule.GetCurrentRound(time.Now()) + 1
		return Window{Epoch: epoch, FirstRound: firstRound, RoundCount: roundCount, Start: schedule.GetDueTime(firstRound), Interval: schedule.Period}
	})
}

// MeasureReleases is MeasureDelays for a chain-paced epoch. It releases each round of window to all nodes at its time, so
// several machines can each drive their own nodes. A delay counts from that time, and so includes the release call.
func MeasureReleases(ctx context.Context, nodes []manifest.Node, token string, window Window) (Delays, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	released := make(chan error, 1)
	go func() {
		released <- observer.ForEach(nodes, func(_ int, node manifest.Node) error {
			return releaseRounds(ctx, api.NewClient(node.APIAddress, token), window)
		})
	}()
	delays, err := followRounds(ctx, nodes, token, func() Window { return window })
	if err != nil {
		cancel()
	}
	return delays, errors.Join(err, <-released)
}

func releaseRounds(ctx context.Context, client *api.Client, window Window) error {
	for index := range window.RoundCount {
		err := observer.Sleep(ctx, time.Until(window.getDueTime(index)))
		if err != nil {
			return err
		}
		_, err = client.ReleaseRound(ctx, window.Epoch, window.FirstRound+uint64(index))
		if err != nil {
			return err
		}
	}
	return nil
}

// followRounds calls selectWindow when the event streams of all nodes are open.
func followRounds(ctx context.Context, nodes []manifest.Node, token string, selectWindow func() Window) (Delays, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	streams := make([]*api.EventStream, len(nodes))
	err := observer.ForEach(nodes, func(index int, node manifest.Node) (err error) {
		streams[index], err = api.NewClient(node.APIAddress, token).StreamEvents(ctx, api.EventRound)
		return err
	})
	if err != nil {
		return nil, err
	}
	window := selectWindow()
	defer time.AfterFunc(time.Until(window.getDueTime(window.RoundCount))+deliveryTimeout, cancel).Stop()

	var mutex sync.Mutex
	var readers sync.WaitGroup
	delays, rounds := Delays{}, map[api.Round]bool{}
	for index, node := range nodes {
		readers.Go(func() {
			readRounds(streams[index], window, func(round api.Round, delay time.Duration) {
				mutex.Lock()
				defer mutex.Unlock()
				delays[node.Name] = append(delays[node.Name], delay)
				rounds[round] = true
			})
		})
	}
	epoch, err := api.NewClient(nodes[0].APIAddress, token).GetEpoch(ctx, window.Epoch)
	readers.Wait()
	for round := range rounds {
		err = cmp.Or(err, round.Verify(epoch.GroupKey))
	}
	if err != nil {
		return nil, err
	}
	return delays, observer.ForEach(nodes, func(_ int, node manifest.Node) error {
		if count := len(delays[node.Name]); count < window.RoundCount {
			return fmt.Errorf("reported %d rounds of epoch %d, expected %d", count, window.Epoch, window.RoundCount)
		}
		return nil
	})
}

// readRounds returns after the last round of window, or at the end of stream.
func readRounds(stream *api.EventStream, window Window, record func(api.Round, time.Duration)) {
	for count := 0; count < window.RoundCount; {
		event, err := stream.Next()
		if err != nil {
			return
		}
		round := event.Round
		if round == nil || round.Epoch != window.Epoch || round.Round < window.FirstRound || round.Round-window.FirstRound >= uint64(window.RoundCount) {
			continue
		}
		record(*round, time.Since(cmp.Or(round.Time, window.getDueTime(int(round.Round-window.FirstRound)))))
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
