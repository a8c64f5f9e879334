package devnet

import (
	"context"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// finalRoundCount is the number of rounds for which the beacon is followed after the last epoch's start.
const finalRoundCount = 2

// followBeacon reads every round across the handovers, up to finalRoundCount rounds after the last epoch's start. It then
// reads them all again, for the check of G10, and verifies the handovers.
func (r *run) followBeacon(ctx context.Context, o *observer.Observer, report *observer.Report) error {
	readers := manifest.Subtract(r.network.SelectEvenly(observer.BeaconReaderCount), r.pastOffline)
	if len(readers) == 0 || !slices.ContainsFunc(report.Epochs, hasKey) {
		return nil
	}
	if delay := time.Until(r.epochs[len(r.epochs)-1].start); delay > r.BeaconWait {
		r.progress.Printf("not following the beacon: the last epoch starts in %s, and --beacon-wait is %s", delay.Round(time.Second), r.BeaconWait)
		return nil
	}
	r.progress.Printf("following the beacon on %d nodes; the first epoch starts in %s", len(readers), max(0, time.Until(r.epochs[0].start)).Round(time.Second))
	printRound := func(epoch uint64, round api.BeaconRound) {
		r.progress.Printf("epoch %d, round %d: randomness %.32s verified", epoch, round.Round, round.Randomness)
	}
	if err := r.chain.WaitForBlocks(ctx, finalRoundCount); err != nil {
		return err
	}
	for _, onRound := range []func(uint64, api.BeaconRound){printRound, func(uint64, api.BeaconRound) {}} {
		for _, index := range report.ListRetainedEpochs() {
			epoch := &report.Epochs[index]
			var err error
			epoch.RoundCount, err = r.readEpochRounds(ctx, o, report.Epochs, index, readers, func(round api.BeaconRound) { onRound(epoch.Epoch, round) })
			if err != nil {
				return err
			}
		}
	}
	return o.VerifyHandovers(ctx, report, readers)
}

// readEpochRounds returns the number of rounds that it read of epochs[index].
func (r *run) readEpochRounds(ctx context.Context, o *observer.Observer, epochs []observer.EpochReport, index int, readers []manifest.Node, onRound func(api.BeaconRound)) (uint64, error) {
	announcement := r.epochs[index].announcement
	if announcement.IsChainPaced() {
		roundCount := r.chain.CountRounds(announcement.Epoch)
		return roundCount, o.ReadReleasedRounds(ctx, announcement.Epoch, 1, roundCount, readers, onRound)
	}
	end := r.epochs[len(r.epochs)-1].start.Add(min(finalRoundCount*time.Duration(r.BeaconPeriod), finalBeaconTime))
	if offset := slices.IndexFunc(epochs[index+1:], hasKey); offset >= 0 {
		end = r.epochs[index+1+offset].start
	}
	return o.ReadRounds(ctx, announcement, end, readers, onRound)
}

func hasKey(epoch observer.EpochReport) bool { return epoch.Outcome == api.StateSucceeded }
