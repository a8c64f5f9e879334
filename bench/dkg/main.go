// Command dkg measures one member's CPU time for the mathematics of a whole ceremony, in Tuvara and in drand/kyber.
//
// Both start from encoded keys and dealings, deal, verify every other dealing, and compute the share and the public
// polynomial. Neither verifies the dealers' message signatures. Runs alternate, and every result is checked.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"runtime"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/bench/dkg/cputime"
)

// parameters describes one ceremony and the measured member.
type parameters struct {
	memberCount, threshold, shareIndex int
}

// memberRun does the measured work, and returns the unmeasured check of its result.
type memberRun func() (checkResult func() error, err error)

// library prepares the other members' dealings from fresh randomness.
type library struct {
	name    string
	prepare func(parameters) (memberRun, error)
}

func main() {
	memberCount := flag.Int("members", 150, "committee size n; the thresholds are n-2f, n/2+1 and n-f")
	shareIndex := flag.Int("index", 0, "share index of the measured member (default n-1, Tuvara's worst case at n = 150)")
	runCount := flag.Int("runs", 5, "runs per library and threshold")
	includeCircl := flag.Bool("circl", false, "also measure kyber's slower circl backend")
	flag.Parse()
	log.SetFlags(0)
	if *memberCount < 4 || *shareIndex < 0 || *shareIndex > *memberCount || *runCount < 1 {
		log.Fatalf("-members %d -index %d -runs %d: expected members >= 4, 0 <= index <= members and runs >= 1",
			*memberCount, *shareIndex, *runCount)
	}
	libraries := []library{{"tuvara", prepareTuvara}, {"kyber (kilic)", prepareKyberKilic}}
	if *includeCircl {
		libraries = append(libraries, library{"kyber (circl)", prepareKyberCircl})
	}

	runtime.GOMAXPROCS(1)
	fmt.Println("| t | library | median CPU-s | min | max | tuvara / library |\n|---|---|---|---|---|---|")
	faultLimit := (*memberCount - 1) / 3
	for _, threshold := range []int{*memberCount - 2*faultLimit, *memberCount/2 + 1, *memberCount - faultLimit} {
		ceremony := parameters{*memberCount, threshold, cmp.Or(*shareIndex, *memberCount-1)}
		if err := compareLibraries(libraries, ceremony, *runCount); err != nil {
			log.Fatal(err)
		}
	}
}

func compareLibraries(libraries []library, ceremony parameters, runCount int) error {
	runs := make([]memberRun, len(libraries))
	for position, library := range libraries {
		var err error
		if runs[position], err = library.prepare(ceremony); err != nil {
			return fmt.Errorf("prepare %s: %w", library.name, err)
		}
	}
	seconds := make([][]float64, len(libraries))
	for range runCount {
		for position, run := range runs {
			cpuTime, err := measureRun(run)
			if err != nil {
				return fmt.Errorf("run %s at threshold %d: %w", libraries[position].name, ceremony.threshold, err)
			}
			seconds[position] = append(seconds[position], cpuTime.Seconds())
		}
	}
	for position, samples := range seconds {
		slices.Sort(samples)
		median := samples[runCount/2]
		fmt.Printf("| %d | %s | %.3f | %.3f | %.3f | %.3f |\n", ceremony.threshold, libraries[position].name,
			median, samples[0], samples[runCount-1], seconds[0][runCount/2]/median)
	}
	return nil
}

func measureRun(run memberRun) (time.Duration, error) {
	runtime.GC()
	start := cputime.Read()
	checkResult, err := run()
	elapsed := cputime.Read() - start
	if err != nil {
		return 0, err
	}
	return elapsed, checkResult()
}
