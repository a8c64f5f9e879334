package observer

import (
	"context"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// waitForMesh waits until each of members holds a mesh connection to all the others.
func (w *Watch) waitForMesh(ctx context.Context, members []manifest.Node) error {
	err := w.observer.WaitForEach(ctx, members, time.Now().Add(history.MeshTimeLimit), func(member manifest.Node) error {
		return w.pollMesh(ctx, member, members)
	})
	if err != nil {
		return fmt.Errorf("the mesh is incomplete after %s on %w", history.MeshTimeLimit, err)
	}
	return nil
}

// pollMesh returns nil if member is connected to all other members, and on the first such call notes since when.
func (w *Watch) pollMesh(ctx context.Context, member manifest.Node, members []manifest.Node) error {
	peers, err := w.observer.Connect(member).GetPeers(ctx)
	if err != nil {
		return err
	}
	connectionTimes := map[chain.ValidatorID]time.Time{member.ID(): w.announcedAt}
	for _, peer := range peers {
		if peer.Kind == api.PeerKindMesh {
			connectionTimes[peer.ID] = peer.ConnectedAt
		}
	}
	var completeAt time.Time
	for _, other := range members {
		connectedAt, isConnected := connectionTimes[other.ID()]
		if !isConnected {
			return fmt.Errorf("no mesh connection to %s", other.Name)
		}
		completeAt = findLatest(completeAt, connectedAt)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, isNoted := w.meshTimes[member.ID()]; !isNoted {
		w.meshTimes[member.ID()] = completeAt
	}
	return nil
}

// getTimeToMesh returns the time from the announcement until the slowest member's mesh was first complete.
func (w *Watch) getTimeToMesh() (slowest time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, completeAt := range w.meshTimes {
		slowest = max(slowest, completeAt.Sub(w.announcedAt))
	}
	return slowest
}

// RecordHandover waits until the announced epoch has started and the nodes have had time to close their
// connections to departed members. It then reads the peers of nodes into the history, for the checker. A
// chain-paced epoch must have started already.
func (o *Observer) RecordHandover(ctx context.Context, announcement *chain.Announcement, nodes []manifest.Node) error {
	var delay time.Duration
	if !announcement.IsChainPaced() {
		delay = time.Until(announcement.EpochStart)
	}
	o.Progress.Printf("waiting %s for the start of epoch %d", delay.Round(time.Second), announcement.Epoch)
	if err := Sleep(ctx, delay+history.ReactionTimeLimit+time.Second); err != nil {
		return err
	}
	err := ForEach(nodes, func(_ int, node manifest.Node) error {
		_, err := o.Connect(node).GetPeers(ctx)
		return err
	})
	if err != nil {
		return fmt.Errorf("read the peers of %w", err)
	}
	return nil
}
