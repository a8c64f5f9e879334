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

// includeCertificate adopts a clock-paced epoch of protocol version 3 on the nodes that are up and have its announcement.
func (w *Watch) includeCertificate(ctx context.Context, certificate *chain.Certificate, down []manifest.Node) error {
	if !w.Announcement.NeedsInclusion() {
		return nil
	}
	return ForEach(manifest.Subtract(w.observer.Manifest.Nodes, down), func(_ int, node manifest.Node) error {
		err := w.observer.Connect(node).PutCertificate(ctx, certificate)
		if isUnreachable(err) || errors.Is(err, api.ErrNotFound) || errors.Is(err, api.ErrUnavailable) {
			return nil
		}
		return err
	})
}

// VerifyHandovers reads from every reader the handover to each retained epoch of the report that has protocol version 3 and has
// started. It must verify under the key of the previous epoch that has one.
func (o *Observer) VerifyHandovers(ctx context.Context, report *Report, readers []manifest.Node) error {
	indexes := report.ListRetainedEpochs()
	for position := 1; position < len(indexes); position++ {
		previous, next := report.Epochs[indexes[position-1]], &report.Epochs[indexes[position]]
		announcement := next.announcement
		if announcement.ProtocolVersion < chain.ProtocolVersion3 || (!announcement.IsChainPaced() && time.Now().Before(announcement.EpochStart)) {
			continue
		}
		err := o.WaitForEach(ctx, readers, time.Now().Add(history.GossipTimeLimit), func(reader manifest.Node) error {
			handover, err := o.Connect(reader).GetHandover(ctx, next.Epoch)
			if err != nil {
				return err
			}
			return o.checkHandover(handover, previous, *next)
		})
		if err != nil {
			return fmt.Errorf("read the handover to epoch %d on %w", next.Epoch, err)
		}
		next.HandoverVerified = true
		o.Progress.Printf("epoch %d: handover verified under the key of epoch %d", next.Epoch, previous.Epoch)
	}
	return nil
}

func (o *Observer) checkHandover(handover api.Handover, previous, next EpochReport) error {
	expected := api.Handover{
		PreviousEpoch: previous.Epoch, Epoch: next.Epoch, CeremonyID: next.announcement.CeremonyID(o.Manifest.ChainID),
		EpochStart: next.announcement.EpochStart, BeaconPeriod: next.announcement.BeaconPeriod, Signature: handover.Signature,
	}
	var previousKey chain.Point
	if err := errors.Join(previousKey.UnmarshalText([]byte(previous.GroupKey)), expected.GroupKey.UnmarshalText([]byte(next.GroupKey))); err != nil {
		return err
	}
	if handover.PreviousEpoch != previous.Epoch || string(handover.SigningBytes()) != string(expected.SigningBytes()) {
		return fmt.Errorf("handover is %+v, expected %+v", handover, expected)
	}
	return handover.Verify(previousKey)
}
