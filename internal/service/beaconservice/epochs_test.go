package beaconservice

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// failingScanStore returns scanError from each ScanKeys before recoveryTime.
type failingScanStore struct {
	*store.Store
	scanError    error
	recoveryTime time.Time
}

func (s failingScanStore) ScanKeys(store.Bucket, []byte, func([]byte)) error {
	if time.Now().Before(s.recoveryTime) {
		return s.scanError
	}
	return nil
}

func TestCorruptRoundsStopTheService(t *testing.T) {
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		result := network.restartWithStore(t.Context(), member, failingScanStore{member.store, store.ErrCorrupt, time.Now().Add(time.Hour)})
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
	runNetwork(t, testThreshold, func(t *testing.T, network *testNetwork) {
		member := network.members[0]
		network.restartWithStore(t.Context(), member, failingScanStore{member.store, syscall.EIO, time.Now().Add(loadRetryDelay + time.Second)})
		network.advanceTo(5, time.Second)
		network.members[1].requireRound(1, 5, 0)
	})
}
