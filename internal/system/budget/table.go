// Package budget limits what one validator can make this node spend, across its connections and protocols.
//
// A cost is an estimate of CPU time. Each validator has an allowance that no other validator can use. A cost beyond it
// is taken from a reserve that all validators share, and what the reserve lacks becomes the validator's deficit. The
// transport reads nothing from a validator with a deficit. While validators are throttled, the reserve's refill covers their deficits in
// equal parts. So a bulk transfer from one peer is not delayed, and k flooding peers together get at most
// k*PeerRate + SharedRate of CPU time per second.
package budget

import (
	"container/heap"
	"maps"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// The capacities, and the refills per second, of a validator's allowance and of the shared reserve.
const (
	PeerBurst   = 100 * time.Millisecond
	PeerRate    = 3 * time.Millisecond
	SharedBurst = 4 * time.Second
	SharedRate  = 100 * time.Millisecond
	// SharedBurstPerMember covers the largest dealing, served as a part and a remainder, and one member's votes. It replaces
	// SharedBurst above 666 members.
	SharedBurstPerMember = 6 * time.Millisecond
)

// The costs that the transport charges.
const (
	// FrameCost covers a wakeup, a system call and decoding.
	FrameCost = 25 * time.Microsecond
	// ByteCost exceeds the CPU time of a byte, so that the budget also limits bandwidth: PeerRate is 375 kB per second.
	ByteCost = 8 * time.Nanosecond
	// RecordCost applies to each received TLS record, and to each read from a socket that starts no record.
	RecordCost = 10 * time.Microsecond
	// ConnectionCost covers a handshake and the synchronization that follows a new connection.
	ConnectionCost = 5 * time.Millisecond
)

const (
	// minDelay makes a throttled validator's reader wake for many frames at once, because a wakeup costs more than a small frame.
	minDelay      = 100 * time.Millisecond
	sweepInterval = time.Minute
)

// EstimateFrameCost returns the cost of sending or receiving a frame with a payload of size bytes.
func EstimateFrameCost(size int) time.Duration { return FrameCost + time.Duration(size)*ByteCost }

// Table holds the budgets of all validators. It is deterministic, and safe for concurrent use.
type Table struct {
	getMonotonic func() time.Duration

	mutex sync.Mutex
	// A validator without an account has its whole allowance.
	accounts          map[chain.ValidatorID]*account
	throttledAccounts deficitHeap
	// credit is the total refill of an account that had been throttled since the start. All throttled accounts are
	// refilled equally, so advancing it refills them all in constant time.
	credit                   time.Duration
	reserve, reserveCapacity time.Duration
	updatedAt, sweptAt       time.Duration
}

// account has a balance while heapIndex is notThrottled, and otherwise a deficit that ends when Table.credit reaches repaidAt.
type account struct {
	balance, updatedAt time.Duration
	repaidAt           time.Duration
	heapIndex          int
}

const notThrottled = -1

func (a *account) isThrottled() bool { return a.heapIndex != notThrottled }

// NewTable returns a Table in which every budget is full. The results of getMonotonic must not decrease.
func NewTable(getMonotonic func() time.Duration) *Table {
	return &Table{getMonotonic: getMonotonic, accounts: map[chain.ValidatorID]*account{}, reserve: SharedBurst, reserveCapacity: SharedBurst}
}

// SetMemberCount lets the reserve hold the transcript of count members. Added capacity is full.
func (t *Table) SetMemberCount(count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	capacity := max(SharedBurst, time.Duration(count)*SharedBurstPerMember)
	t.reserve = min(capacity, t.reserve+max(0, capacity-t.reserveCapacity))
	t.reserveCapacity = capacity
}

// Charge takes cost from peer's budget. It never blocks or refuses. A negative cost is a refund, up to the whole allowance.
func (t *Table) Charge(peer chain.ValidatorID, cost time.Duration) {
	if cost == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.advanceTime()
	charged := t.accounts[peer]
	if charged == nil {
		charged = &account{balance: PeerBurst, updatedAt: now, heapIndex: notThrottled}
		t.accounts[peer] = charged
	}
	if charged.isThrottled() {
		heap.Remove(&t.throttledAccounts, charged.heapIndex)
		charged.balance = t.credit - charged.repaidAt
		charged.updatedAt = now
	}
	charged.refillBalance(now)
	charged.balance = min(PeerBurst, charged.balance-cost)
	borrowed := min(t.reserve, max(0, -charged.balance))
	t.reserve -= borrowed
	charged.balance += borrowed
	if charged.balance < 0 {
		charged.repaidAt = t.credit - charged.balance
		heap.Push(&t.throttledAccounts, charged)
	}
}

// GetDelay returns 0 unless peer has a deficit, and then the time after which the caller should ask again.
func (t *Table) GetDelay(peer chain.ValidatorID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	throttled := t.accounts[peer]
	if throttled == nil || !throttled.isThrottled() {
		return 0
	}
	t.advanceTime()
	if !throttled.isThrottled() {
		return 0
	}
	rate := PeerRate + SharedRate/time.Duration(len(t.throttledAccounts))
	return max(minDelay, time.Duration(float64(throttled.repaidAt-t.credit)/rate.Seconds()))
}

// advanceTime refills the reserve and the throttled accounts, and returns the current time.
func (t *Table) advanceTime() time.Duration {
	now := t.getMonotonic()
	refill := computeRefill(SharedRate, now-t.updatedAt)
	share := refill / time.Duration(max(1, len(t.throttledAccounts)))
	creditBeforeShare := t.credit + computeRefill(PeerRate, now-t.updatedAt)
	t.credit = creditBeforeShare + share
	t.updatedAt = now
	for len(t.throttledAccounts) > 0 && t.throttledAccounts[0].repaidAt <= t.credit {
		repaid := t.throttledAccounts[0]
		heap.Pop(&t.throttledAccounts)
		// The reserve covers only the part of the deficit that the validator's own refill has left.
		surplus := creditBeforeShare - repaid.repaidAt
		refill -= max(0, -surplus)
		repaid.balance = min(PeerBurst, max(0, surplus))
		repaid.updatedAt = now
	}
	refill -= share * time.Duration(len(t.throttledAccounts))
	t.reserve = min(t.reserveCapacity, t.reserve+refill)
	if now-t.sweptAt >= sweepInterval {
		t.sweptAt = now
		maps.DeleteFunc(t.accounts, func(_ chain.ValidatorID, swept *account) bool {
			if swept.isThrottled() {
				return false
			}
			swept.refillBalance(now)
			return swept.balance == PeerBurst
		})
	}
	return now
}

func (a *account) refillBalance(now time.Duration) {
	a.balance = min(PeerBurst, a.balance+computeRefill(PeerRate, now-a.updatedAt))
	a.updatedAt = now
}

func computeRefill(rate, elapsed time.Duration) time.Duration {
	return time.Duration(float64(elapsed) * rate.Seconds())
}
