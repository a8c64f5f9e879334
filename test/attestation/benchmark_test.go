//go:build e2e

package attestation

import (
	"context"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var (
	memberCount   = flag.Int("attestation.members", 4, "committee size in BenchmarkAttestations, which has half as many further validators")
	sampleCount   = flag.Int("attestation.samples", 20, "number of its single rounds and messages")
	burstSize     = flag.Int("attestation.burst", 500, "number of messages that it releases at once")
	handoverCount = flag.Int("attestation.handovers", 3, "number of its handovers")
	releasePause  = flag.Duration("attestation.pause", 100*time.Millisecond, "time before each of its single releases")
)

// subject names a round, a handover or a message.
type subject struct {
	kind          api.EventKind
	epoch, number uint64
}

// arrivals holds when the nodes reported each subject.
type arrivals struct {
	processChain
	clients map[string]*api.Client
	mutex   sync.Mutex
	times   map[subject][]time.Time
}

func (a *arrivals) followEvents(ctx context.Context, client *api.Client, background *observer.Background) {
	stream, err := client.StreamEvents(ctx, api.EventRound, api.EventHandover, api.EventMessage)
	require.NoError(a.t, err)
	background.Go(func(ctx context.Context) {
		defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
		for event, err := stream.Next(); err == nil; event, err = stream.Next() {
			key := subject{kind: event.Kind}
			switch event.Kind {
			case api.EventRound:
				key.epoch, key.number = event.Round.Epoch, event.Round.Round
			case api.EventHandover:
				key.epoch = event.Handover.Epoch
			default:
				key.epoch, key.number = event.Message.Epoch, event.Message.Index
			}
			a.mutex.Lock()
			a.times[key] = append(a.times[key], time.Now())
			a.mutex.Unlock()
		}
	})
}

// waitForAll returns the time from start until the last node has reported key.
func (a *arrivals) waitForAll(key subject, start time.Time) (delay time.Duration) {
	require.Poller{Interval: 5 * time.Millisecond, Timeout: 5 * time.Minute}.WaitUntil(a.t, "every node has reported the event", func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		times := a.times[key]
		if len(times) > 0 {
			delay = times[len(times)-1].Sub(start)
		}
		return len(times) == len(a.Nodes)
	})
	return delay
}

// release calls every node at once, and returns the time before the calls.
func (a *arrivals) release(key subject) time.Time {
	start := time.Now()
	require.NoError(a.t, observer.ForEach(a.Nodes, func(_ int, node manifest.Node) (err error) {
		if key.kind == api.EventRound {
			_, err = a.clients[node.Name].ReleaseRound(a.ctx, key.epoch, key.number)
			return err
		}
		return a.clients[node.Name].ReleaseMessage(a.ctx, key.epoch, key.number, formatMessage(key.number))
	}))
	return start
}

func (a *arrivals) measureRelease(key subject) time.Duration {
	time.Sleep(*releasePause)
	return a.waitForAll(key, a.release(key))
}

func reportDelays(b *testing.B, name string, delays []time.Duration) {
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)/2].Seconds()*1000, name+"-median-ms")
	b.ReportMetric(delays[len(delays)-1].Seconds()*1000, name+"-max-ms")
}

// BenchmarkAttestations measures each time from the first release until the last validator has the result on its disk. Run it with
// -benchtime 1x.
func BenchmarkAttestations(b *testing.B) {
	runProcessChain(b, localnet.Options{NodeCount: *memberCount * 3 / 2}, func(c processChain) {
		a, background := &arrivals{processChain: c, clients: map[string]*api.Client{}, times: map[subject][]time.Time{}}, observer.NewBackground(c.ctx)
		defer background.Stop()
		for _, node := range c.Nodes {
			a.clients[node.Name] = api.NewClient(node.APIAddress, c.Manifest.Token)
			a.followEvents(c.ctx, a.clients[node.Name], background)
		}
		var firstRounds, handovers, rounds, messages, loadedRounds []time.Duration
		lastEpoch := uint64(1 + *handoverCount)
		for epoch := uint64(1); epoch <= lastEpoch; epoch++ {
			c.runCeremony(epoch, c.Nodes[int(epoch%2)**memberCount/2:][:*memberCount], nil)
			time.Sleep(10 * *releasePause)
			start := a.release(subject{api.EventRound, epoch, 1})
			if delay := a.waitForAll(subject{api.EventRound, epoch, 1}, start); epoch > 1 {
				firstRounds = append(firstRounds, delay)
				handovers = append(handovers, a.waitForAll(subject{api.EventHandover, epoch, 0}, start))
			}
		}
		for number := range uint64(*sampleCount) {
			rounds = append(rounds, a.measureRelease(subject{api.EventRound, lastEpoch, 2 + number}))
			messages = append(messages, a.measureRelease(subject{api.EventMessage, lastEpoch, number}))
		}
		burstTime := make(chan time.Duration, 1)
		go func() { burstTime <- a.measureBurst(lastEpoch) }()
		for number := uint64(2 + *sampleCount); len(burstTime) == 0; number++ {
			loadedRounds = append(loadedRounds, a.measureRelease(subject{api.EventRound, lastEpoch, number}))
		}
		b.ReportMetric(float64(*burstSize)/(<-burstTime).Seconds(), "messages/s")
		for name, delays := range map[string][]time.Duration{
			"first-round": firstRounds, "handover": handovers, "round": rounds, "message": messages, "round-in-burst": loadedRounds,
		} {
			reportDelays(b, name, delays)
		}
	})
}

// measureBurst releases two messages at a time, which is the number of idle connections that a client keeps.
func (a *arrivals) measureBurst(epoch uint64) (duration time.Duration) {
	start, first := time.Now(), uint64(*sampleCount)
	var callers sync.WaitGroup
	for offset := range uint64(2) {
		callers.Go(func() {
			for index := offset; index < uint64(*burstSize); index += 2 {
				a.release(subject{api.EventMessage, epoch, first + index})
			}
		})
	}
	callers.Wait()
	for index := range uint64(*burstSize) {
		duration = max(duration, a.waitForAll(subject{api.EventMessage, epoch, first + index}, start))
	}
	return duration
}
