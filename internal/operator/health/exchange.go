package health

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// MaxReportedEpochs bounds the epochs of one report.
	MaxReportedEpochs = 8
	// minWitnessCount is the number of peers below which a claim is ignored.
	minWitnessCount = 2
	// With minOutboundVoters peers that this node chose, those that chose it have no vote.
	minOutboundVoters = 4
)

// Claim is a value that PeerCount peers agree on. PeerCount is 0 if too few do.
type Claim[Value cmp.Ordered] struct {
	Value     Value
	PeerCount int
}

// Disagreements are the differences between this node and more than a third of its peers, and at least two.
type Disagreements struct {
	BeaconPeriod Claim[time.Duration]
	// These hold the lowest number of an epoch that this node lacks, or holds with another ceremony ID or frozen period.
	MissingEpoch, CeremonyID, EpochPeriod Claim[uint64]
}

type linkState struct {
	gossipservice.Link
	// report is nil until the peer has sent a valid one.
	report *wire.HealthReport
}

// Exchange is the handler of gossip's health topic. It sends this node's report when a link opens and when the report
// changes, so an idle network carries none. It is safe for concurrent use.
type Exchange struct {
	sendPayload func(gossip.LinkID, []byte)

	mutex   sync.Mutex
	own     *wire.HealthReport
	payload []byte
	links   map[gossip.LinkID]*linkState
}

// NewExchange returns an Exchange without links. sendPayload must not block.
func NewExchange(sendPayload func(gossip.LinkID, []byte)) *Exchange {
	return &Exchange{sendPayload: sendPayload, links: map[gossip.LinkID]*linkState{}}
}

// PublishReport sets this node's report: its configured period, and its views of up to MaxReportedEpochs epochs of plan.
func (e *Exchange) PublishReport(beaconPeriod time.Duration, views []api.Epoch, plan handover.Plan) {
	report := &wire.HealthReport{BeaconPeriodSeconds: uint32(beaconPeriod / time.Second)}
	for _, view := range views {
		report.Epochs = append(report.Epochs, encodeEpoch(view, plan))
	}
	payload := wire.Marshal(report)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if bytes.Equal(payload, e.payload) {
		return
	}
	e.own = report
	e.payload = payload
	for id := range e.links {
		e.sendPayload(id, payload)
	}
}

func encodeEpoch(view api.Epoch, plan handover.Plan) *wire.HealthEpoch {
	planned, _ := plan.FindEpoch(view.Epoch)
	return &wire.HealthEpoch{
		Number: view.Epoch, StartMilliseconds: view.EpochStart.UnixMilli(),
		CeremonyIdPrefix: getPrefix(view.CeremonyID), BeaconPeriodSeconds: uint32(planned.BeaconPeriod / time.Second),
	}
}

func getPrefix(ceremonyID chain.Hash) uint64 { return binary.BigEndian.Uint64(ceremonyID[:]) }

// HandleLinkOpened implements [gossipservice.TopicHandler].
func (e *Exchange) HandleLinkOpened(link gossipservice.Link) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.links[link.ID] = &linkState{Link: link}
	if e.payload != nil {
		e.sendPayload(link.ID, e.payload)
	}
}

// HandleLinkClosed implements [gossipservice.TopicHandler].
func (e *Exchange) HandleLinkClosed(link gossipservice.Link) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.links, link.ID)
}

// HandlePayload implements [gossipservice.TopicHandler]. It ignores an invalid report.
func (e *Exchange) HandlePayload(link gossipservice.Link, payload []byte) {
	const maxPayloadSize = 4096
	if len(payload) > maxPayloadSize {
		return
	}
	report := &wire.HealthReport{}
	err := wire.Unmarshal(payload, report)
	if err != nil || len(report.Epochs) > MaxReportedEpochs {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if state := e.links[link.ID]; state != nil {
		state.report = report
	}
}

// CompareReports compares the peers' reports with this node's. An epoch that starts before activeStart is not missing.
// isStored is called only for an epoch that enough peers report and this node does not.
func (e *Exchange) CompareReports(activeStart time.Time, isStored func(number uint64) bool) Disagreements {
	own, reports := e.selectReports()
	periods, unknownEpochs, ceremonyIDs, epochPeriods := tally[time.Duration]{}, tally[uint64]{}, tally[uint64]{}, tally[uint64]{}
	for peer, report := range reports {
		if report.BeaconPeriodSeconds != own.GetBeaconPeriodSeconds() {
			periods.addVote(time.Duration(report.BeaconPeriodSeconds)*time.Second, peer)
		}
		for _, epoch := range report.Epochs {
			switch index := slices.IndexFunc(own.GetEpochs(), func(held *wire.HealthEpoch) bool { return held.Number == epoch.Number }); {
			case index < 0:
				if epoch.StartMilliseconds >= activeStart.UnixMilli() {
					unknownEpochs.addVote(epoch.Number, peer)
				}
			case epoch.CeremonyIdPrefix != own.Epochs[index].CeremonyIdPrefix:
				ceremonyIDs.addVote(epoch.Number, peer)
			case epoch.BeaconPeriodSeconds != own.Epochs[index].BeaconPeriodSeconds:
				epochPeriods.addVote(epoch.Number, peer)
			}
		}
	}
	minCount := max(minWitnessCount, len(reports)/3+1)
	maps.DeleteFunc(unknownEpochs, func(number uint64, voters []chain.ValidatorID) bool {
		return len(voters) < minCount || isStored(number)
	})
	return Disagreements{
		BeaconPeriod: periods.findLowestClaim(minCount), MissingEpoch: unknownEpochs.findLowestClaim(minCount),
		CeremonyID: ceremonyIDs.findLowestClaim(minCount), EpochPeriod: epochPeriods.findLowestClaim(minCount),
	}
}

// selectReports returns this node's report, and that of each voting peer's newest link.
func (e *Exchange) selectReports() (*wire.HealthReport, map[chain.ValidatorID]*wire.HealthReport) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	all, outbound := map[chain.ValidatorID]*wire.HealthReport{}, map[chain.ValidatorID]*wire.HealthReport{}
	for _, id := range slices.Sorted(maps.Keys(e.links)) {
		if link := e.links[id]; link.report != nil {
			all[link.Peer] = link.report
			if link.IsOutbound {
				outbound[link.Peer] = link.report
			}
		}
	}
	if len(outbound) >= minOutboundVoters {
		return e.own, outbound
	}
	return e.own, all
}

// tally holds the distinct peers that claim each value.
type tally[Value cmp.Ordered] map[Value][]chain.ValidatorID

func (t tally[Value]) addVote(value Value, peer chain.ValidatorID) {
	if !slices.Contains(t[value], peer) {
		t[value] = append(t[value], peer)
	}
}

func (t tally[Value]) findLowestClaim(minCount int) Claim[Value] {
	for _, value := range slices.Sorted(maps.Keys(t)) {
		if len(t[value]) >= minCount {
			return Claim[Value]{Value: value, PeerCount: len(t[value])}
		}
	}
	return Claim[Value]{}
}
