package sim

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// maxFailureCount is the number of failed seeds after which no further seed is started.
const maxFailureCount = 20

var seedOverride SeedRange

func init() {
	flag.Var(&seedOverride, "sim.seeds", "simulate `SEED` or FIRST-LAST instead of each test's default range")
}

// SeedRange is Count consecutive seeds. It implements [flag.Value] with the syntax SEED or FIRST-LAST.
type SeedRange struct{ First, Count uint64 }

// String returns the range as FIRST-LAST, or "" if it is empty.
func (r *SeedRange) String() string {
	if r.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d-%d", r.First, r.First+r.Count-1)
}

// Set parses SEED or FIRST-LAST.
func (r *SeedRange) Set(text string) error {
	firstText, lastText, isRange := strings.Cut(text, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	if errors.Join(firstErr, lastErr) != nil || last < first {
		return fmt.Errorf("seed range %q is not SEED or FIRST-LAST with FIRST <= LAST", text)
	}
	*r = SeedRange{First: first, Count: last - first + 1}
	return nil
}

// RunFunc simulates one seed, counts the paths that it reaches, and returns the first violated property.
// It is called concurrently, each time with its own counters.
type RunFunc func(seed uint64, counters Counters) error

// HasSeedOverride reports whether the -sim.seeds flag is set. Coverage thresholds that were chosen for a default
// range do not apply then.
func HasSeedOverride() bool { return seedOverride.Count > 0 }

// RunSeeds calls run for each seed of the -sim.seeds flag, or else of defaultRange, on GOMAXPROCS goroutines, and
// returns the sum of the counters. An error or panic fails the test and prints the arguments that replay the seed.
func RunSeeds(t testing.TB, defaultRange SeedRange, run RunFunc) Counters {
	t.Helper()
	total, failures := runRange(cmp.Or(seedOverride, defaultRange), run)
	for _, failure := range failures {
		t.Errorf("seed %d: %v\nreplay in this package: go test -tags e2e -run '^%s$' -sim.seeds=%d",
			failure.seed, failure.err, t.Name(), failure.seed)
	}
	return total
}

type seedFailure struct {
	seed uint64
	err  error
}

func runRange(seeds SeedRange, run RunFunc) (Counters, []seedFailure) {
	var (
		workers      sync.WaitGroup
		startedCount atomic.Uint64
		mutex        sync.Mutex
		total        = Counters{}
		failures     []seedFailure
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for ordinal := startedCount.Add(1); ordinal <= seeds.Count; ordinal = startedCount.Add(1) {
				seed, counters := seeds.First+ordinal-1, Counters{}
				err := RunSeed(seed, counters, run)
				mutex.Lock()
				total.Merge(counters)
				if err != nil {
					failures = append(failures, seedFailure{seed, err})
				}
				if len(failures) >= maxFailureCount {
					startedCount.Store(seeds.Count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(failures, func(a, b seedFailure) int { return cmp.Compare(a.seed, b.seed) })
	return total, failures
}

// RunSeed calls run and converts a panic to an error, so that it is reported with its seed.
func RunSeed(seed uint64, counters Counters, run RunFunc) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	return run(seed, counters)
}
