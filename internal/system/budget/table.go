// Package budget limits what one validator can make this node spend, across its connections and protocols.
//
// A cost is an estimate of CPU time. Each validator has an allowance that no other validator can use. A cost beyond it
// is taken from a reserve that all validators share, and what the reserve lacks becomes the validator's deficit. The
// transport reads nothing from a validator with a deficit. While validators are throttled, the reserve's refill covers their deficits in
// equal parts. So a bulk transfer from one peer is not delayed, and k flooding peers together get at most
// k*PeerRate + SharedRate of CPU time per second.
package budget

import (
	"maps"
	"slices"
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
	accounts           map[chain.ValidatorID]*account
	throttledAccounts  []*account
	reserve            time.Duration
	updatedAt, sweptAt time.Duration
}

type account struct {
	// balance is negative for a throttled validator.
	balance   time.Duration
	updatedAt time.Duration
}

// NewTable returns a Table in which every budget is full. The results of getMonotonic must not decrease.
func NewTable(getMonotonic func() time.Duration) *Table {
	return &Table{getMonotonic: getMonotonic, accounts: map[chain.ValidatorID]*account{}, reserve: SharedBurst}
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
		charged = &account{balance: PeerBurst, updatedAt: now}
		t.accounts[peer] = charged
	}
	charged.refillBalance(now)
	wasThrottled := charged.balance < 0
	charged.balance = min(PeerBurst, charged.balance-cost)
	borrowed := min(t.reserve, max(0, -charged.balance))
	t.reserve -= borrowed
	charged.balance += borrowed
	if charged.balance < 0 && !wasThrottled {
		t.throttledAccounts = append(t.throttledAccounts, charged)
	}
}

// GetDelay returns 0 unless peer has a deficit, and then the time after which the caller should ask again.
func (t *Table) GetDelay(peer chain.ValidatorID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	throttled := t.accounts[peer]
	if throttled == nil || throttled.balance >= 0 {
		return 0
	}
	t.advanceTime()
	if throttled.balance >= 0 {
		return 0
	}
	rate := PeerRate + SharedRate/time.Duration(len(t.throttledAccounts))
	return max(minDelay, time.Duration(float64(-throttled.balance)/rate.Seconds()))
}

// advanceTime refills the reserve and the throttled accounts, and returns the current time.
func (t *Table) advanceTime() time.Duration {
	now := t.getMonotonic()
	refill := computeRefill(SharedRate, now-t.updatedAt)
	t.updatedAt = now
	share := refill / time.Duration(max(1, len(t.throttledAccounts)))
	t.throttledAccounts = slices.DeleteFunc(t.throttledAccounts, func(throttled *account) bool {
		throttled.refillBalance(now)
		refilled := min(share, max(0, -throttled.balance))
		refill -= refilled
		throttled.balance += refilled
		return throttled.balance >= 0
	})
	t.reserve = min(SharedBurst, t.reserve+refill)
	if now-t.sweptAt >= sweepInterval {
		t.sweptAt = now
		maps.DeleteFunc(t.accounts, func(_ chain.ValidatorID, swept *account) bool {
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
