package epochs

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// The simulators run the machines, but not the goroutines that connect them.
func TestConcurrentCallsLeaveTheActiveEpochWithItsShare(t *testing.T) {
	require.E2E(t)
	const epochCount, callerCount = 6, 3
	for seed := range uint64(epochCount) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			runWithNetwork(t, func(t *testing.T, network *testNetwork) {
				node, peer, cancelled := network.nodes[0], network.nodes[1], 1+seed%epochCount
				for epoch := uint64(1); epoch <= epochCount; epoch++ {
					announcement := announceTo(network.nodes, network.newAnnouncement(epoch))
					var callers sync.WaitGroup
					for caller := range uint64(callerCount) {
						random := rand.New(rand.NewPCG(seed, epoch*callerCount+caller))
						callers.Go(func() { makeRandomCalls(t, random, node, peer, announcement, cancelled) })
					}
					callers.Wait()
					advanceClock(time.Until(announcement.EpochStart))
				}
				node.clockOffset.Store(0)
				node.SetStandby(false)
				require.NoError(t, node.Cancel(t.Context(), cancelled))
				advanceClock(2 * time.Minute)
				active := uint64(epochCount)
				if active == cancelled {
					active--
				}
				for range 2 {
					expectActive(t, node, active)
					requireValue(node.GetSigningKey(active))
					network.restartNode(node)
				}
				for epoch := uint64(1); epoch <= epochCount; epoch++ {
					if count := expectState(t, peer, epoch, api.StateSucceeded).Status.EvidenceCount; count != 0 {
						t.Errorf("epoch %d has %d items of evidence, expected 0", epoch, count)
					}
				}
			})
		})
	}
}

// makeRandomCalls runs on whole half seconds around ceremony_start, so that calls coincide with each other and with frames.
func makeRandomCalls(t *testing.T, random *rand.Rand, node, peer *testNode, last *chain.Announcement, cancelled uint64) {
	for range 12 {
		<-time.After(time.Duration(random.IntN(2)) * 500 * time.Millisecond)
		var err error
		switch epoch := last.Epoch - random.Uint64N(2)*random.Uint64N(last.Epoch); random.IntN(6) {
		case 0:
			node.clockOffset.Store(int64([]time.Duration{0, 0, time.Minute, -time.Minute, time.Hour, -time.Hour}[random.IntN(6)]))
		case 1:
			node.SetStandby(random.IntN(3) == 0)
		case 2:
			if certificate, missing := peer.GetCertificate(epoch); missing == nil {
				err = node.PutCertificate(t.Context(), certificate)
				if !requireValue(node.GetRecord(epoch)).HasKey() {
					t.Errorf("epoch %d has no key after PutCertificate", epoch)
				}
			}
		case 3:
			if epoch == cancelled {
				err = node.Cancel(t.Context(), epoch)
			}
		case 4:
			_, err = node.GetView(epoch)
		case 5:
			_, err = node.ListEvidence(t.Context(), epoch)
		}
		if err != nil {
			t.Error(err)
		}
	}
}
