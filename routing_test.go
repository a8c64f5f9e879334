package tuvara

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/beaconservice"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

func TestMeshFrameIsChargedForItsEncodedSize(t *testing.T) {
	for name, field := range map[string][]byte{
		"repeated ceremony field": {0x0a, 0},
		"repeated beacon field":   {0x12, 0},
		"unknown field":           {0x7a, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const frameCount, minDelay = 4, 20 * time.Second
				router, payload := newTestRouter(t), bytes.Repeat(field, transport.MaxMeshFrameSize/len(field))
				startedAt := time.Now()
				for range frameCount {
					_ = router.HandleFrame(t.Context(), chain.ValidatorID{1}, payload)
				}
				if delay := time.Since(startedAt); delay < minDelay {
					t.Errorf("%d frames of %d bytes were delayed by %s, expected at least %s", frameCount, len(payload), delay, minDelay)
				}
			})
		})
	}
}

func newTestRouter(t *testing.T) meshRouter {
	database, err := store.Open(t.TempDir(), chain.ValidatorID{}, "test")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { database.Close() })
	manager, err := epochs.Open(epochs.Config{Store: database})
	if err != nil {
		t.Fatal(err)
	}
	return meshRouter{epochs: manager, beacon: beaconservice.New(beaconservice.Config{Epochs: manager, Store: database})}
}
