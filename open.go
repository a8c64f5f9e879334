package tuvara

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/clock"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/pacer"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// Open validates config, binds the node's sockets, locks its data directory and loads its state.
// The node sends and accepts nothing before [Node.Run]. The caller must call [Node.Close].
func Open(config Config) (*Node, error) {
	config, err := config.normalize()
	if err != nil {
		return nil, err
	}
	n := &Node{config: config, clock: clock.NewSystem()}
	if config.WallClock != nil {
		n.clock = replacedWallClock{n.clock, config.WallClock}
	}
	n.lifetime, n.stop = context.WithCancelCause(context.Background())
	steps := []func() error{
		// These steps can reject config, and write nothing.
		n.loadKey, n.openPacer, n.openTransport, n.selectAdvertiseAddresses, n.bindHTTP,
		// These steps use the data directory.
		n.openStore, n.openRegistry, n.openEpochs, n.openBeacon, n.openGossip, n.openHealth, n.openMesh, n.connectBeacon, n.addHTTPServices,
	}
	for _, step := range steps {
		if err := step(); err != nil {
			_ = n.Close()
			return nil, err
		}
	}
	n.admitMembers(n.epochs.GetMembers())
	return n, nil
}

// replacedWallClock takes the time of day from Config.WallClock.
type replacedWallClock struct {
	clock.Clock
	readWall func() time.Time
}

func (c replacedWallClock) Now() clock.Reading {
	reading := c.Clock.Now()
	reading.Wall = c.readWall().Round(0)
	return reading
}

func (n *Node) loadKey() (err error) {
	n.key, err = keyfile.Load(n.config.KeyFile)
	return err
}

func (n *Node) openPacer() (err error) {
	n.pacer, err = pacer.New(pacer.Config{Burn: n.config.Burn, Workers: n.config.Workers, CPULimit: n.config.CPULimit, Logger: n.config.Logger})
	if err == nil {
		n.releases = append(n.releases, n.pacer.Close)
	}
	return err
}

func (n *Node) openStore() (err error) {
	n.store, err = store.Open(n.config.DataDirectory, n.ID(), n.config.Network.ChainID)
	if err == nil {
		n.releases = append(n.releases, n.store.Close)
	}
	return err
}
