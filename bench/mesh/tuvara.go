package main

import (
	"context"
	"log"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/meshservice"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

const chainID = "bench"

type tuvaraMember struct {
	config    memberConfig
	transport *transport.Transport
	service   *meshservice.Service
	addresses atomic.Pointer[map[chain.ValidatorID][]string]
}

func startTuvaraMember(config memberConfig) (member, error) {
	memberTransport, err := transport.Listen(transport.Config{
		Key: transporttest.DeriveKey(config.index), ChainID: chainID, ListenAddress: config.address.String(),
		AllowPrivateAddresses: true,
		Admit:                 func(id chain.ValidatorID) bool { return slices.Contains(config.registry, id) },
	})
	if err != nil {
		return nil, err
	}
	m := &tuvaraMember{config: config, transport: memberTransport}
	m.addresses.Store(&map[chain.ValidatorID][]string{})
	m.service = meshservice.NewService(meshservice.Config{
		Self: config.registry[config.index], Transport: memberTransport, Addresses: m.getAddresses, Handler: m,
	})
	go func() { log.Fatalln("transport stopped:", memberTransport.Run(context.Background())) }()
	go func() { log.Fatalln("mesh stopped:", m.service.Run(context.Background())) }()
	if config.pingInterval > 0 {
		go m.sendPings()
	}
	return m, nil
}

func (m *tuvaraMember) getAddresses(id chain.ValidatorID) []string { return (*m.addresses.Load())[id] }

func (m *tuvaraMember) setPeers(peers committee) error {
	addresses := map[chain.ValidatorID][]string{}
	for index, address := range peers {
		addresses[m.config.registry[index]] = []string{address.String()}
	}
	previous := *m.addresses.Swap(&addresses)
	m.service.SetPeers(slices.Collect(maps.Keys(addresses)))
	for id, old := range previous {
		if !slices.Equal(old, addresses[id]) {
			m.service.NotifyAddressChange(id)
		}
	}
	return nil
}

func (m *tuvaraMember) isComplete() bool {
	peers := m.service.Peers()
	isUnexpected := func(info transport.ConnInfo) bool { return m.getAddresses(info.Peer) == nil }
	return len(peers) == len(*m.addresses.Load()) && !slices.ContainsFunc(peers, isUnexpected)
}

func (m *tuvaraMember) getCounts() (dialCount uint64, connectionCount int) {
	return m.service.DialCount(), m.transport.Stats().ConnectionCount
}

// sendPings emulates a shorter heartbeat interval with frames of a heartbeat's size.
func (m *tuvaraMember) sendPings() {
	payload := make([]byte, 8)
	for range time.Tick(m.config.pingInterval) {
		peers := m.service.Peers()
		for index, info := range peers {
			send := func() { m.service.Send(info.Peer, transport.PriorityControl, payload) }
			if m.config.timerPerLink {
				time.AfterFunc(m.config.pingInterval*time.Duration(index)/time.Duration(len(peers)), send)
			} else {
				send()
			}
		}
	}
}

func (m *tuvaraMember) PeerConnected(chain.ValidatorID)    { m.config.notifyChange() }
func (m *tuvaraMember) PeerDisconnected(chain.ValidatorID) { m.config.notifyChange() }

func (m *tuvaraMember) HandleFrame(context.Context, chain.ValidatorID, []byte) error { return nil }
