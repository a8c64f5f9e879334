package tuvara

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/requestfiles"
	"github.com/tuvara-chain/tuvara/internal/operator/views"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/service/routing"
	"github.com/tuvara-chain/tuvara/internal/service/supervisor"
)

// takeoverCommitTime is the duration of a commit after which a process in standby takes over. Probes of a process that
// nobody can dial take the rest of the 30 s.
const takeoverCommitTime = 10 * time.Second

// selectAdvertiseAddresses rejects invalid addresses before the data directory is opened.
func (n *Node) selectAdvertiseAddresses() (err error) {
	n.advertisement, err = gossipservice.ParseAdvertisement(n.config.AdvertiseAddresses, netip.MustParseAddrPort(n.ListenAddress()), n.config.Network.AllowPrivateAddresses)
	if n.config.Proxy != "" && (len(n.config.AdvertiseAddresses) == 0 || n.advertisement.AutoPort != 0) {
		err = errors.New("must be a HOST:PORT with Config.Proxy (--proxy, or ALL_PROXY), because the default and auto would publish the node's own IP: " +
			"pass the sentry's address, or --proxy none")
	}
	if err != nil {
		return fmt.Errorf("Config.AdvertiseAddresses (--advertise) %w", err)
	}
	return nil
}

func (n *Node) openGossip() error {
	requests := requestfiles.Watcher{Store: n.store, Logger: n.config.Logger, ConfirmTakeover: func() { n.gossip.ConfirmTakeover() }}
	isTakeoverConfirmed, err := requests.HasTakeoverFile()
	if err != nil {
		return err
	}
	n.gossip, err = gossipservice.NewService(gossipservice.Config{
		Key:                   n.key.Identity(),
		ChainID:               n.config.Network.ChainID,
		AllowPrivateAddresses: n.config.Network.AllowPrivateAddresses,
		Seeds:                 n.config.Network.Seeds,
		Advertise:             n.advertisement,
		Validators:            n.registry.Admitted(),
		ListFormerMembers:     n.registry.ListFormerMembers,
		Transport:             n.transport,
		Store:                 n.store,
		Clock:                 n.clock,
		Logger:                n.config.Logger,
		GetActivity:           n.getActivity,
		IsTakeoverConfirmed:   isTakeoverConfirmed,
		Hooks: gossipservice.Hooks{
			Certificates:    &gossipservice.GuardedCertificates{Certificates: n.epochs},
			OnAddressChange: func(entry *addresstable.Entry) { n.mesh.NotifyAddressChange(entry.Validator) },
			OnRecord:        n.publisher.PublishAddress,
			OnStandby:       n.handleStandbyChange,
			OnTenure:        n.epochs.NotifyTenure,
			IsBusy:          func() bool { return n.pacer.Stats().RunningCount > 0 },
			IsMember:        func() bool { return n.expectedMeshPeerCount.Load() > 0 },
		},
	})
	if err != nil {
		return err
	}
	n.connections.Gossip = n.gossip
	if n.gossip.Standby() {
		n.epochs.SetStandby(true) // before Run, so before any ceremony or beacon signs
	}
	n.gossip.RegisterTopic(gossip.TopicBeacon, routing.BeaconTopic{Beacon: n.beacon})
	n.gossip.RegisterTopic(gossip.TopicAttestation, n.attestations)
	n.supervisor.AddServices(n.gossip.Run, requests.Run)
	if isTakeoverConfirmed {
		return requests.RemoveTakeoverFile()
	}
	return nil
}

// GetAddresses returns the durable address records, the node's own included.
func (n *Node) GetAddresses() []api.AddressRecord {
	return views.ConvertRecords(n.gossip.ListRecords())
}

// GetAddress returns one validator's durable address record, or [api.ErrNotFound].
func (n *Node) GetAddress(id chain.ValidatorID) (api.AddressRecord, error) {
	record, found := n.gossip.Record(id)
	if !found {
		return api.AddressRecord{}, api.Errorf(api.ErrNotFound, "validator %s has no address record on this node", id)
	}
	return views.ConvertRecord(record), nil
}

// PutAddresses publishes the node's addresses until its next start, and returns the durable record.
// It is [api.ErrConflict] in standby.
func (n *Node) PutAddresses(ctx context.Context, addresses []string) (api.AddressRecord, error) {
	record, err := supervisor.Call(ctx, n.supervisor, func(ctx context.Context) (addresstable.Record, error) { return n.gossip.Publish(ctx, addresses) })
	switch {
	case errors.Is(err, addresstable.ErrInvalidAddress):
		err = api.Errorf(api.ErrInvalid, "%w", err)
	case errors.Is(err, standby.ErrStandby), errors.Is(err, standby.ErrContested):
		err = api.Errorf(api.ErrConflict, "%w", err)
	}
	return views.ConvertRecord(record), err
}

func (n *Node) handleStandbyChange(isStandby bool) {
	n.epochs.SetStandby(isStandby)
	n.beacon.NotifyEpochChange()
	n.publisher.PublishStandby(isStandby)
}

// getActivity describes this process to another one with its key. It waits for no disk.
func (n *Node) getActivity() standby.Activity {
	activity := standby.Activity{
		HasFailedDisk: n.store.Stats().RunningCommitTime > takeoverCommitTime || n.monitor.HasLostDatabase(),
		IsVoting:      n.epochs.IsVoting(),
	}
	for _, epoch := range n.epochs.GetSnapshot().Epochs {
		activity.AnnouncedEpoch = max(activity.AnnouncedEpoch, epoch.Number)
	}
	release := n.beacon.GetLastRelease()
	activity.ReleasedEpoch, activity.ReleasedRound = release.Epoch, release.Round
	return activity
}
