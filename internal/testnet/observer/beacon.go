package observer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// ReadRounds reads and verifies each round of an epoch that is due before end, from every reader and when it is due. It
// returns the number of rounds.
func (o *Observer) ReadRounds(ctx context.Context, announcement *chain.Announcement, end time.Time, readers []manifest.Node, onRound func(api.BeaconRound)) (uint64, error) {
	info, err := o.Connect(readers[0]).GetBeaconInfo(ctx, announcement.Epoch)
	if err != nil {
		return 0, fmt.Errorf("beacon of epoch %d: %w", announcement.Epoch, err)
	}
	var count uint64
	for dueAt := announcement.EpochStart; dueAt.Before(end); dueAt = dueAt.Add(time.Duration(info.Period) * time.Second) {
		if err := Sleep(ctx, time.Until(dueAt)); err != nil {
			return count, err
		}
		rounds := make([]api.BeaconRound, len(readers))
		err := ForEach(readers, func(index int, reader manifest.Node) error {
			return o.WaitUntil(ctx, time.Now().Add(history.GossipTimeLimit), func() (err error) {
				client := o.Connect(reader)
				if rounds[index], err = client.GetBeaconRound(ctx, announcement.Epoch, count+1); err != nil {
					return err
				}
				// The history's checker decides whether this reply may be an error.
				if _, err := client.GetLatestRound(ctx); err != nil && !errors.Is(err, api.ErrUnavailable) {
					return err
				}
				return rounds[index].Verify(info.PublicKey)
			})
		})
		if err != nil {
			return count, fmt.Errorf("read round %d of epoch %d on %w", count+1, announcement.Epoch, err)
		}
		count++
		onRound(rounds[0])
	}
	return count, nil
}
