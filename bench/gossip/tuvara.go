package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

const chainID = "gossip-benchmark"

// tuvaraNode runs the production gossip service on the production transport and store.
type tuvaraNode struct {
	nodeConfig
	store      *store.Store
	transport  *transport.Transport
	service    *gossipservice.Service
	cancel     context.CancelFunc
	goroutines errgroup.Group
}

func startTuvaraNode(config nodeConfig) (_ node, err error) {
	n := &tuvaraNode{nodeConfig: config}
	if n.store, err = store.Open(context.Background(), slog.Default(), config.dataDirectory, n.getValidatorID(config.record.Owner), chainID); err != nil {
		return nil, err
	}
	n.transport, err = transport.Listen(transport.Config{
		Key: config.registry.keys[config.record.Owner], ChainID: chainID, AllowPrivateAddresses: true,
		ListenAddress: config.record.getListenAddress().String(),
		Admit: func(id chain.ValidatorID) bool {
			_, registered := config.registry.ownerByKey[string(id[:])]
			return registered
		},
	})
	if err != nil {
		return nil, errors.Join(err, n.store.Close())
	}
	if n.service, err = gossipservice.NewService(n.buildServiceConfig()); err != nil {
		return nil, errors.Join(err, n.transport.Close(), n.store.Close())
	}
	// The service has synced the node's own record, and reports it through no callback.
	n.received.observeRecord(config.record, time.Now())
	n.durable.observeRecord(config.record, time.Now())
	ctx, cancel := context.WithCancel(context.Background())
	n.cancel = cancel
	n.goroutines.Go(func() error { return n.transport.Run(ctx) })
	n.goroutines.Go(func() error { return n.service.Run(ctx) })
	return n, nil
}

func (n *tuvaraNode) buildServiceConfig() gossipservice.Config {
	config := gossipservice.Config{
		Key: n.registry.keys[n.record.Owner], ChainID: chainID, AllowPrivateAddresses: true,
		Advertise: gossip.Advertisement{Addresses: n.record.formatAddresses()}, Transport: n.transport, Store: n.store,
		Hooks: gossipservice.Hooks{
			OnAddressChange: func(entry *addresstable.Entry) { n.received.observeRecord(n.convertRecord(entry), time.Now()) },
			OnRecord:        func(entry *addresstable.Entry) { n.durable.observeRecord(n.convertRecord(entry), time.Now()) },
		},
	}
	for owner := range n.registry.keys {
		id := n.getValidatorID(int32(owner))
		config.Validators = append(config.Validators, id)
		if owner < seedCount {
			config.Seeds = append(config.Seeds, chain.Seed{ID: id, Address: getInitialRecord(owner).getListenAddress().String()})
		}
	}
	return config
}

func (n *tuvaraNode) getValidatorID(owner int32) chain.ValidatorID {
	return chain.ValidatorID(n.registry.getPublicKey(owner))
}

func (n *tuvaraNode) convertRecord(r *addresstable.Entry) record {
	return parseAddresses(n.registry.ownerByKey[string(r.Validator[:])], r.Addresses)
}

func (n *tuvaraNode) publishRecord(r record) error {
	_, err := n.service.Publish(context.Background(), r.formatAddresses())
	return err
}

func (n *tuvaraNode) readTable() []record {
	table := make([]record, len(n.registry.keys))
	for _, stored := range n.service.ListRecords() {
		converted := n.convertRecord(stored)
		table[converted.Owner] = converted
	}
	return table
}

func (n *tuvaraNode) stop(graceful bool) error {
	var closeErr error
	if !graceful {
		closeErr = n.transport.Close()
	}
	n.cancel()
	return errors.Join(closeErr, n.goroutines.Wait(), n.store.Close())
}
