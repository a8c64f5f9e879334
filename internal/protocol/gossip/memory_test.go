package gossip

import (
	"crypto/sha256"
	"fmt"
	"runtime"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
)

func measureLiveHeap() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkMachineMemory reports the heap of an idle machine with a full table. The simulator cannot measure it,
// because its hosts share entries.
func BenchmarkMachineMemory(b *testing.B) {
	for _, count := range []int{2000, 10000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				initialHeap := measureLiveHeap()
				ids := gossiptest.MakeList(count, func(index uint64) chain.ValidatorID { return sha256.Sum256(fmt.Append(nil, index)) })
				machine := newLinkedMachine(b, gossiptest.MakeList(count, func(index uint64) *addresstable.Entry {
					return addresstable.NewEntry(addresstable.Record{Validator: ids[index], Version: 1, Addresses: []string{fmt.Sprint("203.0.113.1:", index)}})
				})...)
				machine.SetRegistry(addresstable.NewRegistry(ids))
				b.ReportMetric((measureLiveHeap()-initialHeap)/float64(count), "B/validator")
				runtime.KeepAlive(machine)
			}
		})
	}
}
