package gossipsim

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
)

// startQuietNetwork runs continuous churn, and returns the leaf with the highest rank after it has become quiet.
func startQuietNetwork(t *testing.T, churnDuration time.Duration) (*World, *Host) {
	w := startCheckedNetwork(t)
	leaf := w.Hosts[slices.Index(w.IDs, w.registry[scenarioSize-1])]
	for delay := time.Duration(0); delay < churnDuration; delay += 500 * time.Millisecond {
		// An author pushes on all its links, which is rarely one to the leaf in a large network.
		w.After(delay, func() {
			author := w.drawHost()
			if author != leaf && !slices.ContainsFunc(leaf.process.endpoints, func(e *endpoint) bool { return e.info.Peer == author.ID() }) {
				author.ChangeAddress()
			}
		})
	}
	leaf.SetBusy(true)
	w.RunFor(11 * time.Second)
	return w, leaf
}

func TestQuietNodeSendsAndCommitsOncePerTick(t *testing.T) {
	const duration, maxTickCount = 2 * time.Minute, 21
	w, leaf := startQuietNetwork(t, duration)
	resetTraffic(w)
	w.RunFor(duration)
	requireAtMost(t, "commit count", leaf.Traffic.CommitCount, maxTickCount)
	requireAtMost(t, "sent frame count", leaf.Traffic.SentFrameCount, maxTickCount+2*len(leaf.process.endpoints))
	requireRecords(t, w)
}

func TestQuietNodeGetsRecordsThatItsParentWithholds(t *testing.T) {
	w, leaf := startQuietNetwork(t, 2*time.Minute)
	leaf.process.Apply(func(m *gossip.Machine) {
		for _, e := range leaf.process.endpoints {
			if m.IsTreeLink(e.info.ID) {
				e.peer.process.host.Tamper = dropPayload
			}
		}
	})
	w.RunFor(5 * time.Second)
	requireRecords(t, w)
}

func TestQuietNodeConnectsTheSidesOfAPartition(t *testing.T) {
	w, leaf := startQuietNetwork(t, 4*time.Minute)
	others := slices.Delete(listIndexes(w.Hosts), leaf.Index, leaf.Index+1)
	w.Network.Partition(others[:scenarioSize/2], others[scenarioSize/2:])
	for range 3 {
		w.RunFor(30 * time.Second)
		requireRecords(t, w)
	}
}
