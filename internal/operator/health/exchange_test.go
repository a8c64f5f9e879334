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
	exchange.PublishReport(period, views, plan, nil, nil)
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

func TestEpochHasEndedOnMostPeersOnlyIfNoneStillReportsIt(t *testing.T) {
	epoch := newRecord(2, 0, 0)
	earlier := newPublishedExchange(0, newRecord(1, 0, 0))
	current := newPublishedExchange(0, newRecord(1, 0, 0), epoch)
	later := newPublishedExchange(0, newRecord(3, 0, 0))
	for name, test := range map[string]struct {
		peers    []*Exchange
		expected bool
	}{
		"one peer":                      {[]*Exchange{later}, false},
		"half of the peers":             {[]*Exchange{later, later, earlier, earlier}, false},
		"all but a peer that is behind": {[]*Exchange{later, later, earlier}, true},
		"all but the only honest peer":  {[]*Exchange{later, later, later, later, current}, false},
	} {
		exchange := newPublishedExchange(0, epoch)
		for index, peer := range test.peers {
			addReport(exchange, byte(index), true, peer.payload)
		}
		if hasEnded := exchange.HasEpochEnded(epoch.Epoch); hasEnded != test.expected {
			t.Errorf("%s: HasEpochEnded is %t", name, hasEnded)
		}
	}
}

func TestHigherNumberEndsAnEpochWithTheSameStart(t *testing.T) {
	epoch := newRecord(2, 0, 0)
	for number, expected := range map[uint64]bool{1: false, 3: true} {
		other := epoch
		other.Number = number
		exchange := newPublishedExchange(0, epoch)
		for peer := range byte(minWitnessCount) {
			addReport(exchange, peer, true, newPublishedExchange(0, other).payload)
		}
		if hasEnded := exchange.HasEpochEnded(epoch.Epoch); hasEnded != expected {
			t.Errorf("the peers report epoch %d: HasEpochEnded is %t, expected %t", number, hasEnded, expected)
		}
	}
}

func TestPeerThatIsBehindItsOwnPeersKeepsNoEpochInUse(t *testing.T) {
	epoch := newRecord(2, 0, 0)
	exchange, laggingPeer, later := newPublishedExchange(0, epoch), newPublishedExchange(0, epoch), newPublishedExchange(0, newRecord(3, 0, 0))
	for peer := range byte(minWitnessCount) {
		addReport(exchange, peer, true, later.payload)
		addReport(laggingPeer, peer, true, later.payload)
	}
	laggingPeer.PublishReport(0, []api.Epoch{{Epoch: epoch.Number, EpochStart: epoch.Start}}, handover.Plan{}, nil, nil)
	addReport(exchange, minWitnessCount, true, laggingPeer.payload)
	if !exchange.HasEpochEnded(epoch.Epoch) {
		t.Error("HasEpochEnded is false, expected true")
	}
}

func TestPeersThatLackACancellationEndNoEpoch(t *testing.T) {
	epoch, successor := newRecord(2, 0, 0), newRecord(3, 0, 0)
	laggingPeer := newPublishedExchange(0, successor)
	successor.IsCancelled = true
	exchange := newPublishedExchange(0, epoch, successor)
	for peer := range byte(minWitnessCount) {
		addReport(exchange, peer, true, laggingPeer.payload)
	}
	if exchange.HasEpochEnded(epoch.Epoch) {
		t.Error("HasEpochEnded is true, expected false")
	}
}

func TestMoreThanFPeersKeepAnEpochInUseForAMember(t *testing.T) {
	const faultLimit, laterCount = 2, 5
	epoch := newRecord(2, 0, 0)
	current, later := newPublishedExchange(0, epoch), newPublishedExchange(0, newRecord(3, 0, 0))
	announcement := &chain.Announcement{}
	for index := range byte(3*faultLimit + 1) {
		announcement.Members = append(announcement.Members, chain.Validator{ID: chain.ValidatorID{index}})
	}
	for name, test := range map[string]struct {
		gossipPeers, members []byte
		expected             bool
	}{
		"f gossip peers":             {[]byte{20, 21}, nil, true},
		"f members, counted once":    {[]byte{1, 2}, []byte{1, 2}, true},
		"mesh peers of other epochs": {nil, []byte{20, 21, 22}, true},
		"f members and a peer":       {[]byte{20}, []byte{1, 2}, false},
		"f+1 members":                {nil, []byte{1, 2, 3}, false},
	} {
		exchange, monitor := newPublishedExchange(0, epoch), NewMemberMonitor(func(chain.ValidatorID, []byte) {})
		for index := range byte(laterCount) {
			addReport(exchange, 10+index, true, later.payload)
		}
		for _, peer := range test.gossipPeers {
			addReport(exchange, peer, true, current.payload)
		}
		for _, peer := range test.members {
			require.NoError(t, monitor.HandleFrame(t.Context(), chain.ValidatorID{peer}, &wire.MemberReport{Epochs: current.own.Epochs}))
		}
		if hasEnded := exchange.HasEpochEndedForMember(epoch.Epoch, announcement, monitor); hasEnded != test.expected {
			t.Errorf("%s: HasEpochEndedForMember is %t", name, hasEnded)
		}
	}
}

func TestUnchangedReportIsSentOncePerLink(t *testing.T) {
	sendCount := 0
	exchange := NewExchange(func(gossip.LinkID, []byte) { sendCount++ })
	for peer := range byte(3) {
		addReport(exchange, peer, true, nil)
		exchange.PublishReport(time.Second, nil, handover.Plan{}, nil, nil)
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
