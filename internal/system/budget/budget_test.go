package budget

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

const timeStep = 10 * time.Millisecond

var honestPeer = chain.ValidatorID{31: 1}

type fixture struct {
	*Table
	now time.Duration
}

func newFixture() *fixture {
	f := &fixture{}
	f.Table = NewTable(func() time.Duration { return f.now })
	return f
}

// runFlood lets peerCount peers spend all that they can, calls step once per timeStep, and returns each peer's cost.
func (f *fixture) runFlood(peerCount int, duration time.Duration, step func()) []time.Duration {
	costs := make([]time.Duration, peerCount)
	for end := f.now + duration; f.now < end; f.now += timeStep {
		for index := range costs {
			for peer := (chain.ValidatorID{byte(index)}); f.GetDelay(peer) == 0; costs[index] += time.Millisecond {
				f.Charge(peer, time.Millisecond)
			}
		}
		step()
	}
	return costs
}

func TestFloodingPeersGetEqualBoundedShares(t *testing.T) {
	const peerCount, seconds = 49, 100
	f := newFixture()
	var burst time.Duration
	for _, cost := range f.runFlood(peerCount, timeStep, func() {}) {
		burst += cost
	}
	if limit := SharedBurst + peerCount*(PeerBurst+time.Millisecond); burst > limit {
		t.Errorf("the burst cost %s, expected at most %s", burst, limit)
	}
	const share = seconds * (PeerRate + SharedRate/peerCount)
	var total time.Duration
	for index, cost := range f.runFlood(peerCount, seconds*time.Second, func() {}) {
		if total += cost; cost < share*9/10 {
			t.Errorf("peer %d spent %s, expected about %s", index, cost, share)
		}
	}
	if limit := peerCount * (share + time.Millisecond); total > limit {
		t.Errorf("the flood cost %s, expected at most %s", total, limit)
	}
}

func TestFloodLeavesOtherPeersTheirAllowance(t *testing.T) {
	f := newFixture()
	cost := PeerBurst
	f.runFlood(49, 3*sweepInterval, func() {
		f.Charge(honestPeer, cost)
		if delay := f.GetDelay(honestPeer); delay != 0 {
			t.Fatalf("at %s the delay is %s, expected 0", f.now, delay)
		}
		cost = computeRefill(PeerRate, timeStep)
	})
}

// One peer serves the transcript of the largest committee and the records of the largest registry, at one instant.
func TestLargestHonestTransferIsNotDelayed(t *testing.T) {
	const dealingSize, votesPerMember, voteSize, recordsPerFrame, recordSize = 128 << 10, 12, 200, 64, 200
	f := newFixture()
	f.Charge(honestPeer, chain.MaxCommitteeSize*(EstimateFrameCost(dealingSize)+votesPerMember*EstimateFrameCost(voteSize)))
	f.Charge(honestPeer, chain.MaxValidatorCount/recordsPerFrame*2*EstimateFrameCost(recordsPerFrame*recordSize))
	if delay := f.GetDelay(honestPeer); delay != 0 {
		t.Errorf("delay is %s, expected 0", delay)
	}
}

// The dealings have the largest weight and threshold, and arrive in records of 4 KiB.
func TestOnePeerServesTheWholeTranscriptAtEverySize(t *testing.T) {
	const votesPerMember, voteSize, recordSize = 12, 200, 4 << 10
	dealingSize := layout.DealingSize(chain.MaxTotalWeight-(chain.MaxTotalWeight-1)/3, chain.MaxTotalWeight)
	memberCost := EstimateFrameCost(dealingSize) + time.Duration(1+dealingSize/recordSize)*RecordCost + votesPerMember*(EstimateFrameCost(voteSize)+RecordCost)
	f := newFixture()
	for _, memberCount := range []int{chain.MinCommitteeSize, 512, chain.MaxCommitteeSize, chain.MaxWeightedCommitteeSize} {
		f.now += time.Minute
		f.SetMemberCount(memberCount)
		f.Charge(honestPeer, ConnectionCost+time.Duration(memberCount)*memberCost)
		if delay := f.GetDelay(honestPeer); delay != 0 {
			t.Errorf("with %d members the delay is %s, expected 0", memberCount, delay)
		}
	}
	f.now += time.Hour
	f.SetMemberCount(chain.MinCommitteeSize)
	if f.Charge(honestPeer, PeerBurst+SharedBurst+time.Second); f.GetDelay(honestPeer) == 0 {
		t.Error("the reserve keeps the capacity of a past committee")
	}
}

func TestDeficitOutlastsSweepsAndFullAccountsAreRemoved(t *testing.T) {
	f := newFixture()
	f.Charge(honestPeer, time.Minute)
	delay := f.GetDelay(honestPeer)
	if f.now += delay - time.Second; delay < sweepInterval || f.GetDelay(honestPeer) == 0 {
		t.Errorf("the deficit ended before its delay of %s", delay)
	}
	if f.now += time.Hour; f.GetDelay(honestPeer) != 0 || len(f.accounts) != 0 || len(f.throttledAccounts) != 0 {
		t.Errorf("%d accounts and %d throttled accounts remain, expected none", len(f.accounts), len(f.throttledAccounts))
	}
}

func TestDeficitsEndInTheOrderOfTheirSizes(t *testing.T) {
	f := newFixture()
	f.Charge(honestPeer, PeerBurst+SharedBurst)
	small, refunded, large := chain.ValidatorID{1}, chain.ValidatorID{2}, chain.ValidatorID{3}
	f.Charge(large, PeerBurst+time.Second)
	f.Charge(refunded, PeerBurst+time.Minute)
	f.Charge(small, PeerBurst+PeerRate+SharedRate/2)
	f.Charge(refunded, -time.Minute)
	if delay := f.GetDelay(refunded); delay != 0 {
		t.Errorf("the delay after a full refund is %s, expected 0", delay)
	}
	f.now = time.Second - time.Millisecond
	if f.GetDelay(small) == 0 {
		t.Errorf("the small deficit ended at %s, expected 1s", f.now)
	}
	f.now = time.Second + time.Millisecond
	if smallDelay, largeDelay := f.GetDelay(small), f.GetDelay(large); smallDelay != 0 || largeDelay.Round(time.Second) != 9*time.Second {
		t.Errorf("delays are %s and %s, expected 0 and 9s", smallDelay, largeDelay)
	}
}

func BenchmarkChargeWithThrottledPeers(b *testing.B) {
	const peerCount = 1000
	f := newFixture()
	for index := 0; b.Loop(); index = (index + 1) % peerCount {
		f.now += time.Microsecond
		f.Charge(chain.ValidatorID{byte(index), byte(index >> 8)}, time.Second)
	}
}

func TestPoolEnforcesQuotaAndCapacity(t *testing.T) {
	pool, first, second := NewPool(3, 2), chain.ValidatorID{1}, chain.ValidatorID{2}
	expectAcquire := func(peer chain.ValidatorID, expected bool) {
		t.Helper()
		if pool.TryAcquire(peer) != expected {
			t.Fatalf("TryAcquire(%s) did not return %t", peer.Short(), expected)
		}
	}
	expectAcquire(first, true)
	expectAcquire(first, true)
	expectAcquire(first, false)
	expectAcquire(second, true)
	expectAcquire(second, false)
	pool.Free(first)
	expectAcquire(second, true)
}
