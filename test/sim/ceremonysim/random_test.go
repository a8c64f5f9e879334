package ceremonysim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara/test/sim"
)

var (
	traceFlag    = flag.Bool("sim.trace", false, "print every fault, signature and report; use it with one seed")
	coverageFlag = flag.Int("sim.coverage", 0, "require that each fault, strategy and rare path is reached in this many runs")
	versionFlag  = flag.Uint("sim.version", 0, "protocol version; 0 selects version 1 in directed tests, and several in the others")
	largeFlag    = flag.Bool("sim.large", false, "run the tests with 150 members")
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func selectTraceOutput() io.Writer {
	if *traceFlag {
		return os.Stdout
	}
	return nil
}

// listProtocolVersions serves the tests whose scenarios count members.
func listProtocolVersions() []uint32 { return selectProtocolVersions(1, 2) }

func selectProtocolVersions(defaults ...uint32) []uint32 {
	if *versionFlag != 0 {
		return []uint32{uint32(*versionFlag)}
	}
	return defaults
}

// selectSmallSize returns a size from 4 to 13.
func selectSmallSize(seed uint64) int { return 4 + int(seed%10) }

func runRandomScenarios(t *testing.T, seedCount uint64, selectSize func(seed uint64) int) {
	total := sim.Counters{}
	for _, version := range selectProtocolVersions(1, 2, 3) {
		t.Run(fmt.Sprint("version_", version), func(t *testing.T) {
			total.Merge(sim.RunSeeds(t, sim.SeedRange{Count: seedCount}, func(seed uint64, counters sim.Counters) error {
				counters["runs"]++
				_, err := RunSeed(seed, version, selectSize(seed), counters, selectTraceOutput())
				return err
			}))
		})
	}
	if testing.Verbose() {
		t.Logf("runs that reached each path:\n%v", total)
	}
	if err := total.RequireCoverage(*coverageFlag, ListPaths()...); err != nil {
		t.Error(err)
	}
}

func TestRandomScenariosSize4To13(t *testing.T) {
	runRandomScenarios(t, randomSeedCount, selectSmallSize)
}

func TestSeedReplaysExactly(t *testing.T) {
	sim.RunSeeds(t, sim.SeedRange{Count: replayedSeedCount}, func(seed uint64, _ sim.Counters) error {
		var traces [2]strings.Builder
		version := 1 + uint32(seed%3)
		first, firstErr := RunSeed(seed, version, selectSmallSize(seed), sim.Counters{}, &traces[0])
		second, secondErr := RunSeed(seed, version, selectSmallSize(seed), sim.Counters{}, &traces[1])
		if first != second || traces[0].String() != traces[1].String() {
			return fmt.Errorf("replay: fingerprints %x and %x, traces of %d and %d bytes", first, second, traces[0].Len(), traces[1].Len())
		}
		return cmp.Or(firstErr, secondErr)
	})
}
