package transport

import (
	"net/netip"
	"testing"
	"time"
)

func TestFloodIsRateLimitedAndNeverEvictsAnotherSource(t *testing.T) {
	const floodDuration, arrivalInterval = 3 * time.Second, 500 * time.Microsecond
	for _, sourceCount := range []int{1, 2, 3, 100} {
		table := handshakeTable{capacity: maxInboundHandshakes}
		start := time.Unix(0, 0)
		admittedCount := 0
		var validatorSlot *handshakeSlot
		for step := range int(floodDuration / arrivalInterval) {
			now := start.Add(time.Duration(step) * arrivalInterval)
			floodIP := netip.AddrFrom4([4]byte{10, 0, 0, byte(step % sourceCount)})
			if slot := table.acquireSlot(now, floodIP, func() {}); slot != nil {
				admittedCount++
				table.finishSlot(slot)
			}
			if step%1800 != 1799 { // a validator whose handshakes take 0.9 s
				continue
			}
			if validatorSlot != nil {
				table.finishSlot(validatorSlot)
			}
			validatorSlot = table.acquireSlot(now, netip.AddrFrom4([4]byte{10, 0, 1, 0}), func() {
				t.Errorf("%d sources: the validator's handshake was evicted", sourceCount)
			})
			if validatorSlot == nil {
				t.Fatalf("%d sources: the validator was refused after %s", sourceCount, now.Sub(start))
			}
		}
		if limit := maxInboundHandshakes * int(floodDuration/minHandshakeSlotTime); admittedCount > limit {
			t.Errorf("%d sources: %d handshakes were admitted, expected at most %d", sourceCount, admittedCount, limit)
		}
		table.finishSlot(validatorSlot)
		table.acquireSlot(start.Add(time.Hour), netip.IPv6Loopback(), func() {})
		if len(table.slots) != 1 || len(table.sources) != 1 {
			t.Errorf("table retains %d slots and %d sources, expected 1 and 1", len(table.slots), len(table.sources))
		}
	}
}
