// Command powerloss checks that nothing a node has sent or reported is lost when its machine loses power.
//
// It records every message that a member holds from another member, every reported success and every address record,
// until all members stop replying. The operator then restarts them with their links to each other blocked, so that none
// can fetch anything back, and the command compares each member's state with the record.
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/api"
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
	epoch := flag.Uint64("epoch", 1, "epoch to record; it may be announced later")
	committeeSize := flag.Int("committee", 13, "size of that epoch's committee, which must not be rotated")
	timeout := flag.Duration("timeout", 10*time.Minute, "time limit of the whole run")
	flag.Parse()
	if err := runCheck(*directory, *epoch, *committeeSize, *timeout); err != nil {
		log.Fatal(err)
	}
}

func runCheck(directory string, epoch uint64, committeeSize int, timeout time.Duration) error {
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
	recorded := newRecording(epoch)
	_ = observer.ForEach(members, func(_ int, member manifest.Node) error {
		return pollWhile(ctx, member, func(client *api.Client) bool {
			err := recorded.recordMember(ctx, client, member.ID())
			return err == nil || errors.Is(err, api.ErrNotFound)
		})
	})
	if len(recorded.messages) == 0 {
		return errors.New("all members stopped replying before any had received a message")
	}
	log.Printf("all members are down; recorded %s", recorded.describeContent())
	var passedCount atomic.Int64
	err = observer.ForEach(members, func(_ int, member manifest.Node) error {
		if err := pollWhile(ctx, member, func(client *api.Client) bool { return client.CheckLive(ctx) != nil }); err != nil {
			return err
		}
		err := recorded.checkMember(ctx, api.NewClient(member.APIAddress, ""), member.ID())
		if err == nil {
			passedCount.Add(1)
		}
		return err
	})
	log.Printf("%d of %d members lost nothing", passedCount.Load(), len(members))
	return err
}

func pollWhile(ctx context.Context, member manifest.Node, condition func(*api.Client) bool) error {
	client := api.NewClient(member.APIAddress, "")
	client.HTTPClient.Timeout = requestTimeout
	for condition(client) {
		if err := observer.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}
