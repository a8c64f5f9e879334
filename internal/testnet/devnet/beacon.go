package devnet

import (
	"context"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// beaconReaderCount is the number of evenly spaced nodes, members or not, from which each round is read.
const beaconReaderCount = 16

// followBeacon reads every round across the handovers, up to the second round after the last epoch's start. It then
// reads them all again, for the check of G10. announcements[i] belongs to report.Epochs[i].
func (r *run) followBeacon(ctx context.Context, o *observer.Observer, announcements []*chain.Announcement, report *observer.Report) error {
	lastStart := announcements[len(announcements)-1].EpochStart
	readers := manifest.Subtract(r.network.SelectEvenly(beaconReaderCount), r.pastOffline)
	if len(readers) == 0 || !slices.ContainsFunc(report.Epochs, hasKey) {
		return nil
	}
	if delay := time.Until(lastStart); delay > r.BeaconWait {
		r.progress.Printf("not following the beacon: the last epoch starts in %s, and --beacon-wait is %s", delay.Round(time.Second), r.BeaconWait)
		return nil
	}
	r.progress.Printf("following the beacon on %d nodes; the first epoch starts in %s", len(readers), max(0, time.Until(announcements[0].EpochStart)).Round(time.Second))
	for _, isFirstPass := range []bool{true, false} {
		for index, announcement := range announcements {
			if !hasKey(report.Epochs[index]) {
				continue
			}
			end := lastStart.Add(min(2*r.BeaconPeriod, finalBeaconTime))
			if offset := slices.IndexFunc(report.Epochs[index+1:], hasKey); offset >= 0 {
				end = announcements[index+1+offset].EpochStart
			}
			var err error
			report.Epochs[index].RoundCount, err = o.ReadRounds(ctx, announcement, end, readers, func(round api.BeaconRound) {
				if isFirstPass {
					r.progress.Printf("epoch %d, round %d: randomness %.32s verified", announcement.Epoch, round.Round, round.Randomness)
				}
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func hasKey(epoch observer.EpochReport) bool { return epoch.Outcome == api.StateSucceeded }
