// Command powerloss checks that nothing a node has sent or reported is lost when its machine loses power.
//
// It records every message that a member holds from another member, every reported success and every address record,
// until all members stop replying. The operator then restarts them with their links to each other blocked, so that none
// can fetch anything back, and the history's checker compares each member's state with the record.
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
		pollUntil := func(isDone func(manifest.Node) bool) error {
			return observer.ForEach(members, func(_ int, member manifest.Node) (err error) {
				for err == nil && !isDone(member) {
					err = observer.Sleep(ctx, pollInterval)
				}
				return err
			})
		}
		err := pollUntil(func(member manifest.Node) bool {
			err := recordState(ctx, o.Connect(member), epoch)
			return err != nil && !errors.Is(err, api.ErrNotFound)
		})
		log.Print("all members are down")
		o.Recorder.BeginFault(history.FaultExternal, manifest.CollectIDs(members))
		err = errors.Join(err, pollUntil(func(member manifest.Node) bool { return recordState(ctx, o.Connect(member), epoch) == nil }))
		return errors.Join(err, observer.ForEach(members, func(_ int, member manifest.Node) error {
			// The checker skips an epoch whose announcement is not in the history.
			if _, err := o.Connect(member).GetAnnouncement(ctx, epoch); err != nil {
				return err
			}
			peers, err := o.Connect(member).GetPeers(ctx)
			if len(peers) > 0 {
				return fmt.Errorf("the member has %d connections, expected none: it could have fetched lost data", len(peers))
			}
			return err
		}))
	})
	if err == nil && report.History.AssertionCounts[history.ConsistentSigning] == 0 {
		return errors.New("all members stopped replying before any had signed a message")
	}
	log.Print(report.History)
	return err
}

// recordState reads everything that a member must have on disk once it has shown it.
func recordState(ctx context.Context, client *api.Client, epoch uint64) error {
	client.HTTPClient.Timeout = requestTimeout
	var statusError, transcriptError, tableError error
	var requests sync.WaitGroup
	requests.Go(func() { _, statusError = client.GetEpoch(ctx, epoch) })
	requests.Go(func() { _, transcriptError = client.GetTranscript(ctx, epoch) })
	requests.Go(func() { _, tableError = client.GetAddresses(ctx) })
	requests.Wait()
	return errors.Join(statusError, transcriptError, tableError)
}
