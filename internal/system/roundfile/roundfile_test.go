package roundfile

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/internal/require"
)

const (
	testEpoch     = 7
	signatureSize = 96
	pageCapacity  = 33
)

func newConfig(path string) Config {
	return Config{Path: path, ID: "test", ValueSize: signatureSize, Logger: slog.New(slog.DiscardHandler)}
}

func openDirectory(t require.TB, config Config) *Directory {
	t.Helper()
	directory, err := Open(config)
	require.NoError(t, err)
	return directory
}

func buildRecord(epoch, round uint64) Record {
	value := sha512.Sum384(fmt.Append(nil, epoch, round))
	return Record{Round: round, Value: bytes.Repeat(value[:], 2)}
}

func buildRecords(epoch, first, last uint64) (records []Record) {
	for round := first; round <= last; round++ {
		records = append(records, buildRecord(epoch, round))
	}
	return records
}

func getFilePath(config Config) string { return GetPaths(config.Path).GetPath(testEpoch) }

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// fillFile stores a checkpoint, data pages on both sides of it, and records in the head. It returns the highest round.
func fillFile(t *testing.T, directory *Directory, epoch uint64) uint64 {
	const checkpointedRound, highestRound = minCheckpointInterval * pageCapacity, (minCheckpointInterval+3)*pageCapacity + 10
	require.NoError(t, directory.Write(epoch, buildRecords(epoch, 1, checkpointedRound)...))
	require.NoError(t, directory.Write(epoch, buildRecords(epoch, checkpointedRound+1, highestRound-1)...))
	require.NoError(t, directory.Write(epoch, buildRecord(epoch, highestRound)))
	return highestRound
}

// listLostRounds fails the test for a wrong value, a listed round that is absent without an error, or a lower highest round.
func listLostRounds(t *testing.T, directory *Directory, highestRound uint64) (lost []Record) {
	t.Helper()
	ranges := directory.ListRanges(testEpoch)
	if len(ranges) == 0 || ranges[len(ranges)-1].Last != highestRound {
		t.Fatalf("the ranges are %v, expected them to end with round %d", ranges, highestRound)
	}
	for _, expected := range buildRecords(testEpoch, 1, highestRound) {
		isListed := slices.ContainsFunc(ranges, func(r Range) bool { return r.First <= expected.Round && expected.Round <= r.Last })
		value, err := directory.Get(testEpoch, expected.Round)
		if errors.Is(err, ErrDamaged) || (!isListed && err == nil && value == nil) {
			lost = append(lost, expected)
		} else if err != nil || !bytes.Equal(value, expected.Value) {
			t.Fatalf("Get of round %d = %x, %v; expected its value or ErrDamaged", expected.Round, value, err)
		}
	}
	return lost
}

// requireRepair writes the lost rounds again, as after a fetch, and then requires a complete file and a silent start.
func requireRepair(t *testing.T, config Config, directory *Directory, highestRound uint64) (lostCount int) {
	t.Helper()
	lost := listLostRounds(t, directory, highestRound)
	require.NoError(t, directory.Write(testEpoch, lost...))
	var output bytes.Buffer
	config.Logger = slog.New(slog.NewTextHandler(&output, nil))
	if remaining := listLostRounds(t, openDirectory(t, config), highestRound); len(remaining) > 0 || output.Len() > 0 {
		t.Fatalf("after the repair %d rounds are lost, and the log is %q; expected neither", len(remaining), &output)
	}
	return len(lost)
}

func TestDirectoryEqualsMapThroughWritesDeletionsAndRestarts(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		path, err := os.MkdirTemp(root, "")
		require.NoError(t, err)
		config := newConfig(path)
		config.ValueSize = rapid.SampledFrom([]int{signatureSize, 80, maxValueSize}).Draw(t, "value size")
		directory, expected := openDirectory(t, config), map[uint64][]byte{}
		random := rand.NewChaCha8([32]byte{})
		for range rapid.IntRange(1, 12).Draw(t, "step count") {
			switch rapid.IntRange(0, 9).Draw(t, "action") {
			case 0:
				require.NoError(t, directory.Delete(testEpoch))
				clear(expected)
			case 1, 2:
				directory = openDirectory(t, config)
			default:
				round := rapid.OneOf(rapid.Uint64Range(0, 400), rapid.Uint64Range(math.MaxUint64-200, math.MaxUint64), rapid.Uint64()).Draw(t, "first round")
				step := rapid.SampledFrom([]uint64{1, 1, 2, 0, math.MaxUint64}).Draw(t, "step")
				records := make([]Record, rapid.IntRange(1, 200).Draw(t, "record count"))
				for offset := range records {
					records[offset] = Record{Round: round + uint64(offset)*step, Value: make([]byte, config.ValueSize)}
					_, _ = random.Read(records[offset].Value) // Never fails.
					expected[records[offset].Round] = records[offset].Value
				}
				require.NoError(t, directory.Write(testEpoch, records...))
			}
			var expectedRanges []Range
			for _, round := range slices.Sorted(maps.Keys(expected)) {
				if last := len(expectedRanges) - 1; last >= 0 && expectedRanges[last].Last == round-1 {
					expectedRanges[last].Last = round
				} else {
					expectedRanges = append(expectedRanges, Range{round, round})
				}
			}
			if ranges := directory.ListRanges(testEpoch); !slices.Equal(ranges, expectedRanges) {
				t.Fatalf("the ranges are %v, expected %v", ranges, expectedRanges)
			}
		}
		for round := range expected {
			for _, probed := range []uint64{round, round + 1} {
				if value, err := directory.Get(testEpoch, probed); err != nil || !bytes.Equal(value, expected[probed]) {
					t.Fatalf("Get of round %d = %.8x, %v; expected %.8x", probed, value, err, expected[probed])
				}
			}
		}
	})
}

func TestDamagedPageLosesOnlyItsOwnRounds(t *testing.T) {
	config := newConfig(t.TempDir())
	directory := openDirectory(t, config)
	highestRound := fillFile(t, directory, testEpoch)
	intact, synced := readFile(t, getFilePath(config)), directory.findFile(testEpoch).synced.Load()
	for name, damagePage := range map[string]func(page []byte){
		"zeroed sector":   func(page []byte) { clear(page[:512]) },
		"flipped bit":     func(page []byte) { page[100] ^= 1 },
		"misdirected one": func(page []byte) { copy(page, intact[5*pageSize:]) },
	} {
		for pageIndex, expectedCount := range map[uint64]int{0: 0, 1: 0, headPageCount: pageCapacity, synced.CheckpointStart: 0, synced.PageCount - 1: pageCapacity} {
			damaged := bytes.Clone(intact)
			damagePage(damaged[pageIndex*pageSize:][:pageSize])
			require.NoError(t, os.WriteFile(getFilePath(config), damaged, 0o600))
			if count := requireRepair(t, config, openDirectory(t, config), highestRound); count != expectedCount {
				t.Errorf("a %s in page %d loses %d rounds, expected %d", name, pageIndex, count, expectedCount)
			}
		}
	}
}

func TestLostOrForeignFileKeepsTheHighestRound(t *testing.T) {
	readOtherFile := func(id string, epoch uint64) []byte {
		config := newConfig(t.TempDir())
		config.ID = id
		require.NoError(t, openDirectory(t, config).Write(epoch, buildRecords(epoch+1, 1, 300)...))
		return readFile(t, GetPaths(config.Path).GetPath(epoch))
	}
	config := newConfig(t.TempDir())
	directory, path := openDirectory(t, config), getFilePath(config)
	require.NoError(t, directory.Write(testEpoch, buildRecord(testEpoch, 1)))
	older := readFile(t, path)
	highestRound := fillFile(t, directory, testEpoch)
	intact := readFile(t, path)
	config.HighestRounds = directory.ListHighestRounds()
	for name, content := range map[string][]byte{
		"deleted": nil, "empty": {}, "older copy": older, "truncated in a head": intact[:pageSize+100], "truncated in the data": intact[:10*pageSize+100],
		"zeroed heads": slices.Concat(make([]byte, headPageCount*pageSize), intact[headPageCount*pageSize:]),
		"other epoch":  readOtherFile(config.ID, testEpoch+1), "other directory": readOtherFile("other", testEpoch),
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			if content == nil {
				require.NoError(t, os.Remove(path))
			}
			if count := requireRepair(t, config, openDirectory(t, config), highestRound); count == 0 {
				t.Error("no round is lost, so the test damaged nothing")
			}
		})
	}
}

func TestChangeOfOpenFileGivesErrors(t *testing.T) {
	for name, change := range map[string]func(path string, older []byte) error{
		"deleted":    func(path string, _ []byte) error { return os.Remove(path) },
		"empty":      func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"older copy": func(path string, older []byte) error { return os.WriteFile(path, older, 0o600) },
	} {
		config := newConfig(t.TempDir())
		directory := openDirectory(t, config)
		require.NoError(t, directory.Write(testEpoch, buildRecord(testEpoch, 1)))
		older := readFile(t, getFilePath(config))
		highestRound := fillFile(t, directory, testEpoch)
		require.NoError(t, change(getFilePath(config), older))
		if value, err := directory.Get(testEpoch, 2); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: Get = %x, %v; expected ErrDamaged", name, value, err)
		}
		if err := directory.Write(testEpoch, buildRecord(testEpoch, highestRound+1)); err == nil {
			t.Errorf("%s: Write succeeded, expected an error", name)
		}
	}
}

func TestWriteOnFullDiskShowsNothingAndCanBeRepeated(t *testing.T) {
	if !require.OwnProcess(t) {
		return
	}
	config := newConfig(t.TempDir())
	directory := openDirectory(t, config)
	require.NoError(t, directory.Write(testEpoch, buildRecords(testEpoch, 1, 100)...))
	var previous syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &previous))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: growthStep, Max: previous.Max}))
	err := directory.Write(testEpoch, buildRecords(testEpoch, 101, 2000)...)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &previous))
	if value, _ := directory.Get(testEpoch, 101); !errors.Is(err, syscall.EFBIG) || value != nil {
		t.Fatalf("Write returned %v and round 101 is %x, expected EFBIG and no value", err, value)
	}
	require.NoError(t, directory.Write(testEpoch, buildRecords(testEpoch, 101, 2000)...))
	if lost := listLostRounds(t, openDirectory(t, config), 2000); len(lost) > 0 {
		t.Errorf("%d rounds are lost, expected 0", len(lost))
	}
}

func TestOpenReadsNoPageBeforeTheCheckpoint(t *testing.T) {
	config := newConfig(t.TempDir())
	highestRound := fillFile(t, openDirectory(t, config), testEpoch)
	content := readFile(t, getFilePath(config))
	clear(content[headPageCount*pageSize:][:minCheckpointInterval*pageSize])
	require.NoError(t, os.WriteFile(getFilePath(config), content, 0o600))
	if ranges := openDirectory(t, config).ListRanges(testEpoch); !slices.Equal(ranges, []Range{{1, highestRound}}) {
		t.Errorf("the ranges are %v, expected those of the checkpoint", ranges)
	}
}

func TestScatteredRoundsTakeBoundedSpace(t *testing.T) {
	const roundCount = 20_000
	config, random := newConfig(t.TempDir()), rand.New(rand.NewPCG(1, 1))
	directory := openDirectory(t, config)
	var written []Record
	for range roundCount / 200 {
		records := make([]Record, 200)
		for offset := range records {
			records[offset] = buildRecord(testEpoch, random.Uint64())
		}
		require.NoError(t, directory.Write(testEpoch, records...))
		written = append(written, records...)
	}
	if size := len(readFile(t, getFilePath(config))); size > 200*roundCount {
		t.Errorf("the file has %d bytes per round, expected at most 200", size/roundCount)
	}
	directory = openDirectory(t, config)
	for _, expected := range written {
		if value, err := directory.Get(testEpoch, expected.Round); err != nil || !bytes.Equal(value, expected.Value) {
			t.Fatalf("Get of round %d = %x, %v; expected its value", expected.Round, value, err)
		}
	}
}

func TestStalledWriteDelaysNoReadAndNoOtherEpoch(t *testing.T) {
	directory := openDirectory(t, newConfig(t.TempDir()))
	highestRound := fillFile(t, directory, testEpoch)
	stalled := directory.findFile(testEpoch)
	stalled.writeMutex.Lock()
	defer stalled.writeMutex.Unlock()
	require.NoError(t, errors.Join(directory.Write(testEpoch+1, buildRecord(testEpoch+1, 1)), directory.Delete(testEpoch+1)))
	if lost := listLostRounds(t, directory, highestRound); len(lost) > 0 || len(directory.ListHighestRounds()) != 1 {
		t.Errorf("%d rounds are lost and the highest are %v, expected one complete epoch", len(lost), directory.ListHighestRounds())
	}
}

func TestConcurrentDeletionIsNoDamage(t *testing.T) {
	directory := openDirectory(t, newConfig(t.TempDir()))
	records := buildRecords(testEpoch, 1, 100)
	var callers sync.WaitGroup
	for _, call := range []func() error{
		func() error { return directory.Write(testEpoch, records...) },
		func() error { return directory.Delete(testEpoch) },
		func() (err error) {
			for count := 0; count < 2000 && err == nil; count++ {
				_, err = directory.Get(testEpoch, 1)
			}
			return err
		},
	} {
		callers.Go(func() {
			for range 50 {
				if err := call(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
}

func TestFilesArePrivateAndOthersAreLeftAlone(t *testing.T) {
	config := newConfig(t.TempDir())
	require.NoError(t, openDirectory(t, config).Write(testEpoch, buildRecord(testEpoch, 1)))
	require.NoError(t, os.Chmod(getFilePath(config), 0o666))
	otherNames := []string{"07.rounds", "7", "notes"}
	for _, name := range otherNames {
		require.NoError(t, os.WriteFile(filepath.Join(config.Path, name), nil, 0o600))
	}
	directory := openDirectory(t, config)
	if info, err := os.Stat(getFilePath(config)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat = %v, %v; expected mode 0600", info, err)
	}
	directory.Close()
	if err := directory.Write(testEpoch, buildRecord(testEpoch, 2)); !errors.Is(err, ErrClosed) {
		t.Errorf("Write returned %v, expected ErrClosed", err)
	}
	require.NoError(t, GetPaths(config.Path).RemoveAll())
	if entries, err := os.ReadDir(config.Path); err != nil || len(entries) != len(otherNames) {
		t.Errorf("the directory has %v, %v; expected only %v", entries, err, otherNames)
	}
}
