package views

import (
	"log/slog"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/operator/events"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
)

// Publisher turns the services' changes into the API's events. Its methods do not block.
type Publisher struct {
	Events *events.Broker
	// Summaries is reset before each event of an epoch.
	Summaries *SummaryCache
	Logger    *slog.Logger
}

// PublishEpoch also logs the epoch's state and phase.
func (p Publisher) PublishEpoch(view epochs.View) {
	epoch := ConvertEpoch(view)
	summary := epoch.Summary()
	p.Summaries.reset()
	p.Events.Publish(api.Event{Kind: api.EventEpoch, Epoch: &summary})
	logEpoch(p.Logger, epoch)
}

// PublishRound reports a round that can be read.
func (p Publisher) PublishRound(round beacon.Round) {
	converted := convertRound(round)
	p.Events.Publish(api.Event{Kind: api.EventRound, Round: &converted})
}

// PublishAddress reports a durable address record.
func (p Publisher) PublishAddress(entry *addresstable.Entry) {
	record := ConvertRecord(entry.Record)
	p.Events.Publish(api.Event{Kind: api.EventAddress, Record: &record})
}

// PublishStandby reports that the process has entered or left standby.
func (p Publisher) PublishStandby(isStandby bool) {
	p.Events.Publish(api.Event{Kind: api.EventStandby, Standby: &isStandby})
}

// PublishRegistryHeight also logs the height.
func (p Publisher) PublishRegistryHeight(height uint64) {
	p.Logger.Info("registry replaced", "height", height)
	p.Events.Publish(api.Event{Kind: api.EventRegistry, RegistryHeight: &height})
}
