package beaconservice

import (
	"context"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// unreadableStore blocks each Get until recovered is closed.
type unreadableStore struct {
	Store
	recovered <-chan struct{}
}

func (s unreadableStore) Get(_, _ uint64) ([]byte, error) {
	<-s.recovered
	return nil, store.ErrClosed
}

func TestStalledReadOfRequestedRoundUnblocksTheReader(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		network.advanceTo(3, time.Second)
		config := member.service.config
		network.stopMembers(member)
		stall, endStall := context.WithTimeout(t.Context(), time.Minute)
		defer endStall()
		config.Store = unreadableStore{member.store.GetRounds(), stall.Done()}
		config.ReplyGuard = &store.StallGuard{}
		service := New(config)
		member.setService(service)
		go func() { _ = service.Run(t.Context()) }() // It has nothing to write.
		service.PeerConnected(network.members[1].id)
		requestedAt := time.Now()
		member.injectFrame(network.members[1], encodeRequest(1, 1))
		if elapsed := time.Since(requestedAt); elapsed != 2*time.Second {
			t.Errorf("HandleFrame returned after %s, expected the guard's 2s", elapsed)
		}
	})
}
