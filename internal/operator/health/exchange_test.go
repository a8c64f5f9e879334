package health

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

func newRecord(number uint64, ceremonyID byte, period time.Duration) epochs.Record {
	return epochs.Record{Epoch: handover.Epoch{Number: number, Start: time.Unix(int64(number), 0), BeaconPeriod: period}, CeremonyID: chain.Hash{ceremonyID}}
}

func newPublishedExchange(period time.Duration, records ...epochs.Record) *Exchange {
	exchange := NewExchange(func(gossip.LinkID, []byte) {})
	var views []api.Epoch
	var plan handover.Plan
	for _, record := range records {
		views = append(views, api.Epoch{Epoch: record.Number, EpochStart: record.Start, CeremonyID: record.CeremonyID})
		plan.Epochs = append(plan.Epochs, handover.PlannedEpoch{Epoch: record.Epoch})
	}
	exchange.PublishReport(period, views, plan)
	return exchange
}

func addReport(exchange *Exchange, peer byte, isOutbound bool, payload []byte) {
	link := gossipservice.Link{ID: gossip.LinkID(len(exchange.links) + 1), Peer: chain.ValidatorID{peer}, IsOutbound: isOutbound}
	exchange.HandleLinkOpened(link)
	exchange.HandlePayload(link, payload)
}

func compareReports(exchange *Exchange) Disagreements {
	return exchange.CompareReports(time.Unix(2, 0), func(uint64) bool { return false })
}

func TestDisagreementNeedsTwoPeersAndMoreThanAThird(t *testing.T) {
	// The report repeats epoch 4, and has epoch 1, which precedes the active one.
	differing := newPublishedExchange(time.Minute, newRecord(1, 0, 0), newRecord(2, 9, 0), newRecord(3, 0, time.Minute), newRecord(4, 0, 0), newRecord(4, 0, 0))
	for _, test := range []struct{ agreeingCount, differingOutboundCount, differingInboundCount, expectedCount int }{
		{0, 1, 0, 0}, {1, 1, 1, 2}, {4, 2, 0, 0}, {5, 3, 0, 3}, {4, 0, 20, 0},
	} {
		exchange := newPublishedExchange(time.Second, newRecord(2, 0, 0), newRecord(3, 0, 0))
		for peer := range test.agreeingCount {
			addReport(exchange, byte(100+peer), true, exchange.payload)
		}
		for peer := range test.differingOutboundCount + test.differingInboundCount {
			addReport(exchange, byte(peer), peer < test.differingOutboundCount, differing.payload)
			addReport(exchange, byte(peer), false, differing.payload)
		}
		var expected Disagreements
		if count := test.expectedCount; count > 0 {
			expected = Disagreements{Claim[time.Duration]{time.Minute, count}, Claim[uint64]{4, count}, Claim[uint64]{2, count}, Claim[uint64]{3, count}}
		}
		if found := compareReports(exchange); found != expected {
			t.Errorf("%+v: found %+v", test, found)
		}
	}
}

// A node of the fourth release signs and serves a version 1 epoch only if its peers report that epoch's period.
func TestReportHoldsThePeriodOfEachEpoch(t *testing.T) {
	var report wire.HealthReport
	require.NoError(t, wire.Unmarshal(newPublishedExchange(time.Second, newRecord(2, 0, time.Minute)).payload, &report))
	if report.BeaconPeriodSeconds != 1 || len(report.Epochs) != 1 || report.Epochs[0].BeaconPeriodSeconds != 60 {
		t.Errorf("the report is %v, expected a period of 1 s and one epoch with 60 s", &report)
	}
}

func TestUnchangedReportIsSentOncePerLink(t *testing.T) {
	sendCount := 0
	exchange := NewExchange(func(gossip.LinkID, []byte) { sendCount++ })
	for peer := range byte(3) {
		addReport(exchange, peer, true, nil)
		exchange.PublishReport(time.Second, nil, handover.Plan{})
	}
	if sendCount != 3 {
		t.Errorf("sent %d reports, expected 3", sendCount)
	}
}

func FuzzOnePeerRaisesNothing(f *testing.F) {
	f.Add(newPublishedExchange(time.Minute, newRecord(2, 9, 0), newRecord(2, 9, 0), newRecord(4, 0, 0)).payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		exchange := newPublishedExchange(time.Second, newRecord(2, 0, 0))
		addReport(exchange, 1, true, payload)
		addReport(exchange, 1, false, payload)
		if found := compareReports(exchange); found != (Disagreements{}) {
			t.Fatalf("payload %x: found %+v", payload, found)
		}
	})
}
