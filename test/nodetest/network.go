// Package nodetest runs real nodes inside a test process, on loopback ports that the system chooses.
package nodetest

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const (
	pollInterval = 10 * time.Millisecond
	waitTimeout  = 90 * time.Second
	maxSeedCount = 4
)

// Network is a set of registered validators, each of which may have a running node.
type Network struct {
	File *chain.Network
	// Configs may be changed before StartNode.
	Configs []tuvara.Config
	// Nodes holds nil for a validator that was never started.
	Nodes []*Node

	// clockOffset, in nanoseconds, is added to the wall clock of every node.
	clockOffset atomic.Int64
}

// Node is a started node and a client for its HTTP API.
type Node struct {
	*tuvara.Node
	Client *api.Client
	Token  string
	// Wait blocks until Run has returned, and returns its result.
	Wait func() error
}

// WaitUntil polls condition and fails the test if it does not become true.
var WaitUntil = require.Poller{Interval: pollInterval, Timeout: waitTimeout}.WaitUntil

// NewNetwork generates validatorCount keys and starts no node. The burn is 0.
func NewNetwork(t testing.TB, validatorCount int) *Network {
	t.Helper()
	network := &Network{
		File:  &chain.Network{ChainID: "tuvara-test", AllowPrivateAddresses: true, BeaconPeriod: time.Second},
		Nodes: make([]*Node, validatorCount),
	}
	for range validatorCount {
		directory, config := t.TempDir(), tuvara.DefaultConfig()
		config.KeyFile, config.DataDirectory = filepath.Join(directory, "key"), filepath.Join(directory, "data")
		config.Network, config.ListenAddress, config.APIAddress, config.Burn = network.File, "127.0.0.1:0", "127.0.0.1:0", 0
		config.WallClock = network.readWallClock
		validator, err := tuvara.GenerateKey(config.KeyFile)
		require.NoError(t, err)
		network.File.Validators = append(network.File.Validators, validator)
		network.Configs = append(network.Configs, config)
	}
	return network
}

func (n *Network) readWallClock() time.Time {
	return time.Now().Add(time.Duration(n.clockOffset.Load()))
}

// SetWallClock steps the wall clock of every node to now.
func (n *Network) SetWallClock(now time.Time) { n.clockOffset.Store(int64(time.Until(now.Round(0)))) }

// StartNetwork is NewNetwork with every node started.
func StartNetwork(t testing.TB, validatorCount int) *Network {
	t.Helper()
	network := NewNetwork(t, validatorCount)
	for index := range validatorCount {
		network.StartNode(t, index)
	}
	return network
}

// StartNode runs Configs[index], seeded with other running nodes, until the test ends.
func (n *Network) StartNode(t testing.TB, index int) *Node {
	t.Helper()
	config := n.Configs[index]
	for seedIndex, seed := range n.Nodes {
		if seedIndex != index && seed != nil && len(config.Seeds) < maxSeedCount && seed.CheckReady() == nil {
			config.Seeds = append(config.Seeds, chain.Seed{ID: seed.ID(), Address: seed.ListenAddress()})
		}
	}
	opened, err := tuvara.Open(config)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- opened.Run(t.Context()) }()
	token, err := os.ReadFile(cmp.Or(config.APITokenFile, filepath.Join(config.DataDirectory, "api-token")))
	node := &Node{Node: opened, Token: strings.TrimSpace(string(token)), Wait: sync.OnceValue(func() error { return <-result })}
	node.Client = api.NewClient(node.APIAddress(), node.Token)
	node.Client.HTTPClient = &http.Client{Transport: &http.Transport{}}
	t.Cleanup(func() { _ = node.Stop() })
	require.NoError(t, err)
	require.NoError(t, node.Client.CheckLive(t.Context()))
	n.Nodes[index] = node
	return node
}

// Stop closes the node and returns the errors of Close and Run.
func (n *Node) Stop() error {
	n.Client.HTTPClient.CloseIdleConnections()
	return errors.Join(n.Close(), n.Wait())
}

// WaitForState returns the node's view of an epoch once it has the expected state.
func (n *Node) WaitForState(t testing.TB, epoch uint64, expected api.State) (view api.Epoch) {
	t.Helper()
	defer func() {
		if view.State != expected {
			t.Logf("last view: %+v", view.Summary())
		}
	}()
	WaitUntil(t, fmt.Sprintf("epoch %d is %s on node %s", epoch, expected, n.ID().Short()), func() bool {
		view, _ = n.GetEpoch(epoch)
		return view.State == expected
	})
	return view
}

// NewAnnouncement returns an epoch of the first memberCount validators. Its ceremony starts now, and it starts at the deadline.
func (n *Network) NewAnnouncement(epoch uint64, memberCount int, timeout time.Duration) *chain.Announcement {
	start := n.readWallClock()
	return &chain.Announcement{
		Epoch: epoch, Members: slices.Clone(n.File.Validators[:memberCount]),
		CeremonyStart: start, CeremonyDeadline: start.Add(timeout), EpochStart: start.Add(timeout),
	}
}

// NewVersion2Announcement is NewAnnouncement with protocol version 2.
func (n *Network) NewVersion2Announcement(epoch uint64, memberCount int, timeout time.Duration, period chain.BeaconPeriod) *chain.Announcement {
	announcement := n.NewAnnouncement(epoch, memberCount, timeout)
	announcement.ProtocolVersion = chain.ProtocolVersion2
	announcement.BeaconPeriod = period
	return announcement
}

// AnnounceEpoch sends announcement to the HTTP API of each of nodes.
func AnnounceEpoch(t testing.TB, announcement *chain.Announcement, nodes ...*Node) {
	t.Helper()
	for _, node := range nodes {
		_, err := node.Client.AnnounceEpoch(t.Context(), announcement)
		require.NoError(t, err)
	}
}
