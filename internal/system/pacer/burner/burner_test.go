package burner

import (
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func readProcessCPU(t *testing.T) time.Duration {
	t.Helper()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestConcurrentBurnsEachConsumeTheirOwnCPUTime(t *testing.T) {
	const (
		burnCount = 8
		burn      = 20 * time.Millisecond
		// getrusage truncates each of its two times to microseconds.
		roundingError = 2 * time.Microsecond
	)
	before := readProcessCPU(t)
	results := make(chan time.Duration)
	for range burnCount {
		go func() { results <- BurnCPU(burn) }()
	}
	for range burnCount {
		if burned := <-results; burned < burn {
			t.Errorf("BurnCPU(%s) = %s", burn, burned)
		}
	}
	if consumed := readProcessCPU(t) - before; consumed+roundingError < burnCount*burn {
		t.Errorf("the kernel accounted %s, expected at least %s", consumed, burnCount*burn)
	}
}

func TestMessageRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		duration := time.Duration(rapid.Int64().Draw(t, "duration"))
		if decoded := DecodeMessage(EncodeMessage(duration)); decoded != duration {
			t.Fatalf("decoded %d, expected %d", decoded, duration)
		}
	})
}
