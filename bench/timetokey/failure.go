package main

import (
	"context"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const reportPollInterval = 25 * time.Millisecond

// printFailures prints the name of each failing member of host at the moment when the caller should stop its process.
func (c *committee) printFailures(ctx context.Context, host string) error {
	return observer.ForEach(c.failing, func(_ int, member manifest.Node) error {
		if member.Host != host {
			return nil
		}
		err := c.waitForFailureTime(ctx, c.connect(member))
		if err == nil {
			fmt.Println(member.Name)
		}
		return err
	})
}

func (c *committee) waitForFailureTime(ctx context.Context, client *api.Client) error {
	var summaries []api.EpochSummary
	err := waitUntil(ctx, pollInterval, func() (err error) {
		summaries, err = client.ListEpochs(ctx, 1)
		if err == nil && len(summaries) == 0 {
			return api.ErrNotFound
		}
		return err
	})
	if err != nil {
		return err
	}
	if *failureDelay > 0 {
		time.Sleep(time.Until(summaries[0].CeremonyStart) + *failureDelay)
		return nil
	}
	time.Sleep(time.Until(summaries[0].CeremonyStart) + computeFloor(len(c.members)))
	return waitUntil(ctx, reportPollInterval, func() error {
		epoch, err := client.GetEpoch(ctx, epochNumber)
		if reportCount := epoch.CountMembers().Reported; err == nil && 2*reportCount < len(c.members) {
			return fmt.Errorf("the member holds %d reports, expected half of %d", reportCount, len(c.members))
		}
		return err
	})
}
