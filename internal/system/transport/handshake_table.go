package transport

import (
	"net/netip"
	"slices"
	"sync"
	"time"
)

// handshakeTable bounds the number and the rate of inbound handshakes, and shares them fairly between sources.
type handshakeTable struct {
	mutex    sync.Mutex
	capacity int
	slots    []*handshakeSlot // oldest first
	sources  map[netip.Prefix]*handshakeSource
}

// handshakeSource is one IPv4 address or one IPv6 /64.
type handshakeSource struct {
	prefix    netip.Prefix
	slotCount int
}

type handshakeSlot struct {
	source    *handshakeSource
	startedAt time.Time
	abort     func() // nil once the handshake has ended
}

func (table *handshakeTable) setCapacity(capacity int) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.capacity = capacity
}

// acquireSlot returns nil if the handshake is refused. abort is called if the slot is evicted before finishSlot.
func (table *handshakeTable) acquireSlot(now time.Time, ip netip.Addr, abort func()) *handshakeSlot {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	cutoff := now.Add(-minHandshakeSlotTime)
	table.removeSlots(func(slot *handshakeSlot) bool { return slot.abort == nil && !slot.startedAt.After(cutoff) })

	prefix := netip.PrefixFrom(ip, min(ip.BitLen(), 64)).Masked()
	source := table.sources[prefix]
	if source == nil {
		source = &handshakeSource{prefix: prefix}
	}
	if len(table.slots) >= table.capacity {
		evicted := table.selectEviction(source, cutoff)
		if evicted == nil {
			return nil
		}
		if evicted.abort != nil {
			evicted.abort()
		}
		table.removeSlots(func(slot *handshakeSlot) bool { return slot == evicted })
	}
	if table.sources == nil {
		table.sources = map[netip.Prefix]*handshakeSource{}
	}
	table.sources[prefix] = source
	source.slotCount++
	slot := &handshakeSlot{source: source, startedAt: now, abort: abort}
	table.slots = append(table.slots, slot)
	return slot
}

// freeSlot frees the slot of a validator's handshake at once, because its budget limits the rate of those.
func (table *handshakeTable) freeSlot(finished *handshakeSlot) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.removeSlots(func(slot *handshakeSlot) bool { return slot == finished })
}

// finishSlot keeps the slot of a failed handshake until minHandshakeSlotTime has passed.
func (table *handshakeTable) finishSlot(slot *handshakeSlot) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	slot.abort = nil
}

// selectEviction returns the oldest slot of the source with the most slots. A slot started after cutoff is evicted only
// if that makes the shares more equal, so that handshakes still complete under overload.
func (table *handshakeTable) selectEviction(requester *handshakeSource, cutoff time.Time) *handshakeSlot {
	candidate := slices.MaxFunc(table.slots, func(a, b *handshakeSlot) int {
		return a.source.slotCount - b.source.slotCount
	})
	if candidate.startedAt.After(cutoff) && candidate.source.slotCount <= requester.slotCount+1 {
		return nil
	}
	return candidate
}

func (table *handshakeTable) removeSlots(isRemoved func(*handshakeSlot) bool) {
	table.slots = slices.DeleteFunc(table.slots, func(slot *handshakeSlot) bool {
		if !isRemoved(slot) {
			return false
		}
		slot.source.slotCount--
		if slot.source.slotCount == 0 {
			delete(table.sources, slot.source.prefix)
		}
		return true
	})
}
