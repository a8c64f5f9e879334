package beaconservice

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// failingEpochs returns readError from each GetCertificate before recoveryTime.
type failingEpochs struct {
	Epochs
	readError    error
	recoveryTime time.Time
}

func (e failingEpochs) GetCertificate(epoch uint64) (*chain.Certificate, error) {
	if time.Now().Before(e.recoveryTime) {
		return nil, e.readError
	}
	return e.Epochs.GetCertificate(epoch)
}

func (n *testNetwork) restartWithReadError(member *testMember, readError error, duration time.Duration) <-chan error {
	config := member.service.config
	config.Epochs = failingEpochs{member, readError, time.Now().Add(duration)}
	return n.restartWithConfig(n.t.Context(), member, config)
}

func TestCorruptCertificateStopsTheService(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		result := network.restartWithReadError(member, store.ErrCorrupt, time.Hour)
		select {
		case err := <-result:
			if !errors.Is(err, store.ErrCorrupt) {
				t.Errorf("Run returned %v, expected %v", err, store.ErrCorrupt)
			}
		case <-time.After(time.Second):
			t.Error("the service runs without its epoch")
		}
	})
}

func TestEpochIsLoadedAfterTransientReadError(t *testing.T) {
	runNetwork(t, testThreshold, func(_ *testing.T, network *testNetwork) {
		member := network.members[0]
		network.restartWithReadError(member, syscall.EIO, loadRetryDelay+time.Second)
		network.advanceTo(5, time.Second)
		network.members[1].requireRound(1, 5, 0)
	})
}
