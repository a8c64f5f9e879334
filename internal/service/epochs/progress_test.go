package epochs

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// An API client can relay a signed message, so an export is a send.
func TestTranscriptWaitsUntilSignedMessagesAreSynced(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *testNetwork) {
		node := network.nodes[0]
		writeAllowed, write := make(chan struct{}), node.write
		node.write = func(records ...store.Record) error {
			<-writeAllowed
			return write(records...)
		}
		<-time.After(time.Until(network.announceEpoch(1, network.nodes[:1]).CeremonyStart))
		synctest.Wait()
		var exportedCount atomic.Int64
		go func() {
			messages, _ := node.Transcript(t.Context(), 1)
			exportedCount.Store(int64(len(messages)))
		}()
		synctest.Wait()
		if count := exportedCount.Load(); count != 0 {
			t.Errorf("%d signed messages were exported before their commit, expected 0", count)
		}
		close(writeAllowed)
		synctest.Wait()
		if count := exportedCount.Load(); count != 1 {
			t.Errorf("%d signed messages were exported after the commit, expected the dealing", count)
		}
	})
}
