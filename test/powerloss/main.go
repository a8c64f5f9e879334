// Command powerloss checks that nothing a node has sent or reported is lost when its machine loses power.
//
// It records every message that a member holds from another member, every reported success, every address record and
// every beacon round, until all members stop replying. The operator then restarts them with their links to each other
// blocked, so that none can fetch anything back, and each member's state is compared with the record.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	pollInterval   = 20 * time.Millisecond
	requestTimeout = 5 * time.Second
)

func main() {
	log.SetFlags(log.Ltime)
	directory := flag.String("dir", "", "directory written by tuvara testnet generate")
	historyPath := flag.String("history", "powerloss.jsonl.gz", "new file for the history")
	epoch := flag.Uint64("epoch", 1, "epoch to record; it may be announced later")
	committeeSize := flag.Int("committee", 13, "size of that epoch's committee, which must not be rotated")
	timeout := flag.Duration("timeout", 10*time.Minute, "time limit of the whole run")
	flag.Parse()
	if err := runCheck(*directory, *historyPath, *epoch, *committeeSize, *timeout); err != nil {
		log.Fatal(err)
	}
}

func runCheck(directory, historyPath string, epoch uint64, committeeSize int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	network, err := manifest.Load(directory)
	if err != nil {
		return err
	}
	members, err := network.SelectCommittee(committeeSize, 0)
	if err != nil {
		return err
	}
	config := observer.Config{Manifest: network, Progress: observer.NewProgress(os.Stderr), PollInterval: pollInterval}
	report, err := observer.RunSession(config, historyPath, true, func(o *observer.Observer, _ *observer.Report) error {
		return observePowerLoss(ctx, o, members, epoch)
	})
	if err == nil && report.History.AssertionCounts[history.ConsistentSigning] == 0 {
		return errors.New("all members stopped replying before any had signed a message")
	}
	log.Print(report.History)
	return err
}

// observePowerLoss records the members' state until they are all down, and again after their restart.
func observePowerLoss(ctx context.Context, o *observer.Observer, members []manifest.Node, epoch uint64) error {
	clients := make([]*api.Client, len(members))
	rounds := make([]servedRounds, len(members))
	for index, member := range members {
		clients[index] = o.Connect(member)
		clients[index].HTTPClient.Timeout = requestTimeout
		rounds[index].epoch = epoch
	}
	pollUntil := func(isDone func(index int) bool) error {
		return observer.ForEach(members, func(index int, _ manifest.Node) (err error) {
			for err == nil && !isDone(index) {
				err = observer.Sleep(ctx, pollInterval)
			}
			return err
		})
	}
	err := pollUntil(func(index int) bool {
		rounds[index].recordNewRounds(ctx, clients[index])
		err := recordState(ctx, clients[index], epoch)
		return err != nil && !errors.Is(err, api.ErrNotFound)
	})
	var syncedCount uint64
	for _, served := range rounds {
		syncedCount += served.count
	}
	log.Printf("all members are down; together they had to sync %d rounds", syncedCount)
	o.Recorder.BeginFault(history.FaultExternal, manifest.CollectIDs(members))
	err = errors.Join(err, pollUntil(func(index int) bool { return recordState(ctx, clients[index], epoch) == nil }))
	return errors.Join(err, observer.ForEach(members, func(index int, _ manifest.Node) error {
		// The checker skips an epoch whose announcement is not in the history.
		if _, err := clients[index].GetAnnouncement(ctx, epoch); err != nil {
			return err
		}
		if err := rounds[index].checkSyncedRounds(ctx, clients[index]); err != nil {
			return err
		}
		peers, err := clients[index].GetPeers(ctx)
		if len(peers) > 0 {
			return fmt.Errorf("the member has %d connections, expected none: it could have fetched lost data", len(peers))
		}
		return err
	}))
}

// recordState reads everything that a member must have on disk once it has shown it.
func recordState(ctx context.Context, client *api.Client, epoch uint64) error {
	var statusError, transcriptError, tableError error
	var requests sync.WaitGroup
	requests.Go(func() { _, statusError = client.GetEpoch(ctx, epoch) })
	requests.Go(func() { _, transcriptError = client.GetTranscript(ctx, epoch) })
	requests.Go(func() { _, tableError = client.GetAddresses(ctx) })
	requests.Wait()
	return errors.Join(statusError, transcriptError, tableError)
}
