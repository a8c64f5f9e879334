package transport_test

import (
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

// BenchmarkSparseFrames reports the CPU time of both ends for a frame that wakes an idle process.
func BenchmarkSparseFrames(b *testing.B) {
	client, server := startLoopbackNode(b, 0, "127.0.0.1:0"), startLoopbackNode(b, 1, "127.0.0.1:0")
	sender, receiver := connectNodes(b, client, server, server.Address())
	go discardFrames(receiver)
	payload, ticks, start := make([]byte, 150), time.Tick(2*time.Millisecond), readCPUTime(b)
	for b.Loop() {
		<-ticks
		sender.Send(transport.PriorityControl, payload)
	}
	b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/frame")
}

// BenchmarkConnection reports the CPU time of both ends for a handshake and one dealing in each direction, and the
// memory that one end then retains.
func BenchmarkConnection(b *testing.B) {
	for _, memberCount := range []int{150, 300, 1000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			client, server := startLoopbackNode(b, 0, "127.0.0.1:0"), startLoopbackNode(b, 1, "127.0.0.1:0")
			dealing, startSize, start := make([]byte, 64*memberCount), readLiveMemory(), readCPUTime(b)
			for b.Loop() {
				outbound, inbound := connectNodes(b, client, server, server.Address())
				for sender, receiver := range map[*transport.Conn]*transport.Conn{outbound: inbound, inbound: outbound} {
					sender.Send(transport.PriorityBulk, dealing)
					_, err := receiver.Receive()
					require.NoError(b, err)
				}
			}
			b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/connection")
			b.ReportMetric((readLiveMemory()-startSize)/float64(2*b.N), "bytes/end")
		})
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func readLiveMemory() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.GC() // empties sync.Pool
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc)
}
