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

// BeaconReaderCount is the number of evenly spaced nodes, members or not, from which a tool reads each round.
const BeaconReaderCount = 16

// ReadRounds reads and verifies each round of a clock-paced epoch that is due before end, from every reader and when it
// is due. It returns the number of rounds.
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
		round, err := o.readRound(ctx, announcement.Epoch, count+1, info.PublicKey, readers)
		if err != nil {
			return count, err
		}
		count++
		onRound(round)
	}
	return count, nil
}

// ReadReleasedRounds reads and verifies the rounds of a chain-paced epoch from firstRound to lastRound, from every reader.
func (o *Observer) ReadReleasedRounds(ctx context.Context, epoch, firstRound, lastRound uint64, readers []manifest.Node, onRound func(api.BeaconRound)) error {
	var certificate *chain.Certificate
	err := o.WaitUntil(ctx, time.Now().Add(history.GossipTimeLimit), func() (err error) {
		certificate, err = o.Connect(readers[0]).GetCertificate(ctx, epoch)
		return err
	})
	if err != nil {
		return fmt.Errorf("certificate of epoch %d: %w", epoch, err)
	}
	for number := firstRound; number <= lastRound; number++ {
		round, err := o.readRound(ctx, epoch, number, certificate.GroupKey, readers)
		if err != nil {
			return err
		}
		onRound(round)
	}
	return nil
}

func (o *Observer) readRound(ctx context.Context, epoch, number uint64, groupKey chain.Point, readers []manifest.Node) (api.BeaconRound, error) {
	rounds := make([]api.BeaconRound, len(readers))
	err := ForEach(readers, func(index int, reader manifest.Node) error {
		return o.WaitUntil(ctx, time.Now().Add(history.GossipTimeLimit), func() (err error) {
			client := o.Connect(reader)
			rounds[index], err = client.GetBeaconRound(ctx, epoch, number)
			if err != nil {
				return err
			}
			// The history's checker decides whether this reply may be an error.
			if _, err := client.GetLatestRound(ctx); err != nil && !errors.Is(err, api.ErrUnavailable) {
				return err
			}
			return rounds[index].Verify(groupKey)
		})
	})
	if err != nil {
		return rounds[0], fmt.Errorf("read round %d of epoch %d on %w", number, epoch, err)
	}
	return rounds[0], nil
}
