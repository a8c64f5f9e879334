package tuvara

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/operator/views"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/service/routing"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// startWaitTimeout bounds how long a stalled disk delays GetLatestRound.
const startWaitTimeout = time.Second

// GetLatestRound returns the active epoch's newest verified round.
// It is [api.ErrUnavailable] if there is none, or if it is clock-paced and more than two periods old.
func (n *Node) GetLatestRound(ctx context.Context) (api.Round, error) {
	// A client that has seen a chain-paced epoch's first round must not get the predecessor's while the start is stored.
	startContext, cancel := context.WithTimeout(ctx, startWaitTimeout)
	defer cancel()
	n.epochs.WaitForStarts(startContext)
	round, err := callService(ctx, n, n.beacon.GetLatestRound)
	if err != nil {
		return api.Round{}, err
	}
	return views.ConvertRound(round), nil
}

// GetBeaconInfo returns the parameters of an epoch's beacon. It is [api.ErrNotFound] without a success certificate.
func (n *Node) GetBeaconInfo(epoch uint64) (api.BeaconInfo, error) {
	schedule, err := readEpoch(n, epoch, n.beacon.GetSchedule)
	if err != nil {
		return api.BeaconInfo{}, err
	}
	certificate, err := n.GetCertificate(epoch)
	if err != nil {
		return api.BeaconInfo{}, err
	}
	return api.NewBeaconInfo(n.config.Network.ChainID, epoch, certificate.CeremonyID, certificate.GroupKey, schedule), nil
}

// GetLatestBeaconRound returns the newest verified round of an epoch.
func (n *Node) GetLatestBeaconRound(ctx context.Context, epoch uint64) (api.BeaconRound, error) {
	return n.GetBeaconRound(ctx, epoch, 0)
}

// GetBeaconRound returns one verified round, and waits for it if it is due. A later round is [api.ErrNotFound].
// Round 0 is the newest.
func (n *Node) GetBeaconRound(ctx context.Context, epoch, round uint64) (api.BeaconRound, error) {
	found, err := callService(ctx, n, func(ctx context.Context) (beacon.Round, error) {
		if round == 0 {
			return n.beacon.GetNewestRound(ctx, epoch)
		}
		return n.beacon.GetRound(ctx, beacon.Key{Epoch: epoch, Round: round})
	})
	if err != nil {
		return api.BeaconRound{}, err
	}
	return api.BeaconRound{Round: found.Round, Randomness: found.Signature.Randomness(), Signature: found.Signature}, nil
}

func (n *Node) openBeacon() error {
	n.connections.Transport, n.connections.Registry = n.transport, n.registry
	n.beacon = beaconservice.New(beaconservice.Config{
		Self:           n.ID(),
		Clock:          n.clock,
		Rand:           rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Epochs:         n.epochs,
		Store:          n.store.GetRounds(),
		ReplyGuard:     &store.StallGuard{},
		Network:        routing.Network{Connections: &n.connections, Topic: gossip.TopicBeacon},
		NewKeys:        beacon.NewBLSKeys,
		OnEpochStarted: n.epochs.MarkStarted,
		OnRound: func(round beacon.Round) {
			converted := views.ConvertRound(round)
			n.events.Publish(api.Event{Kind: api.EventRound, Round: &converted})
		},
		RunBackground: n.pacer.RunBackground,
		Logger:        n.config.Logger,
	})
	n.services = append(n.services, n.beacon.Run)
	return nil
}
