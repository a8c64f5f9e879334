package transcriptfile

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// fixture is a file with three commits, each with a small and a detached value.
type fixture struct {
	*File
	t         *testing.T
	lossCount int
	expected  map[string][]byte
	// ends holds the file's length after its creation and after each commit.
	ends []int64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, expected: map[string][]byte{}}
	var err error
	f.File, err = Create(Config{Path: filepath.Join(t.TempDir(), "1.transcript"), ID: ID{1}, OnLoss: func() error {
		f.lossCount++
		return nil
	}})
	require.NoError(t, err)
	f.ends = []int64{f.length.Load()}
	for index := range 3 {
		f.appendValues(map[string]int{fmt.Sprint("small", index): 100 * index, fmt.Sprint("large", index): minDetachedSize + index})
		f.ends = append(f.ends, f.length.Load())
	}
	return f
}

func (f *fixture) appendValues(sizes map[string]int) {
	var records []Record
	for _, key := range slices.Sorted(maps.Keys(sizes)) {
		f.expected[key] = bytes.Repeat([]byte{byte(f.length.Load()/pageSize) | 1}, sizes[key])
		records = append(records, Record{key, f.expected[key]})
	}
	require.NoError(f.t, f.Append(records))
}

func (f *fixture) readBytes() []byte {
	content, err := os.ReadFile(f.config.Path)
	require.NoError(f.t, err)
	return content
}

// restart replaces the file's content, and opens it as a new process does.
func (f *fixture) restart(content []byte) {
	require.NoError(f.t, os.WriteFile(f.config.Path, content, 0o600))
	f.File, f.lossCount = Open(f.config), 0
}

// countMissing fails the test if a value is wrong.
func (f *fixture) countMissing() int {
	f.t.Helper()
	records, err := f.Read(selectAll)
	require.NoError(f.t, err)
	for _, record := range records {
		if expected, isKnown := f.expected[record.Key]; !isKnown || !bytes.Equal(record.Value, expected) {
			f.t.Fatalf("record %q is %.8x, expected %.8x", record.Key, record.Value, expected)
		}
	}
	return len(f.expected) - len(records)
}

func (f *fixture) requireWhole() {
	f.t.Helper()
	if missingCount := f.countMissing(); missingCount != 0 || f.lossCount != 0 {
		f.t.Fatalf("%d records are missing, with %d reports of a loss; expected none", missingCount, f.lossCount)
	}
}

func TestNewestRecordOfEachKeySurvivesRestart(t *testing.T) {
	f := newFixture(t)
	f.appendValues(map[string]int{"small1": 2 * minDetachedSize, "large1": 1})
	f.requireWhole()
	f.restart(f.readBytes())
	f.appendValues(map[string]int{"added": 1})
	f.requireWhole()
}

func TestDamageToAnyByteIsHarmlessOrReported(t *testing.T) {
	f := newFixture(t)
	intact := f.readBytes()
	for offset := range intact {
		// This covers all fields, and samples the values and the padding.
		if offset%pageSize > 40 && offset%509 != 0 {
			continue
		}
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 0x40
		f.restart(damaged)
		if missingCount := f.countMissing(); (missingCount > 0) != (f.lossCount > 0) {
			t.Fatalf("damage at offset %d costs %d records, with %d reports of a loss", offset, missingCount, f.lossCount)
		}
	}
}

func TestLossIsReportedAndFileStaysWritable(t *testing.T) {
	for name, test := range map[string]struct {
		damage       func(f *fixture)
		missingCount int
	}{
		"truncation at a commit's end": {func(f *fixture) { f.restart(f.readBytes()[:f.ends[2]]) }, 2},
		"empty file":                   {func(f *fixture) { f.restart(nil) }, 6},
		"deletion":                     {func(f *fixture) { require.NoError(f.t, os.Remove(f.config.Path)) }, 6},
		"file of another ID": {func(f *fixture) {
			f.config.ID = ID{2}
			f.restart(f.readBytes())
		}, 6},
		"zeroed index": {func(f *fixture) {
			content := f.readBytes()
			clear(content[f.ends[1]:][:pageSize])
			f.restart(content)
		}, 4},
		"zeroed value": {func(f *fixture) {
			content := f.readBytes()
			clear(content[f.ends[1]+pageSize:][:pageSize])
			f.restart(content)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			test.damage(f)
			if missingCount := f.countMissing(); missingCount != test.missingCount || f.lossCount == 0 {
				t.Fatalf("%d records are missing, with %d reports of a loss; expected %d and a report", missingCount, f.lossCount, test.missingCount)
			}
			f.appendValues(map[string]int{"added": 1})
			f.restart(f.readBytes())
			if missingCount := f.countMissing(); missingCount != test.missingCount {
				t.Errorf("%d records are missing after a write and a restart, expected %d", missingCount, test.missingCount)
			}
		})
	}
}

func TestRepairWaitsForTheReportOfTheLoss(t *testing.T) {
	f, reportError := newFixture(t), errors.New("the database is full")
	f.config.OnLoss = func() error { return reportError }
	truncated := f.readBytes()[:f.ends[2]]
	f.restart(truncated)
	if _, err := f.Read(selectAll); !errors.Is(err, reportError) || !bytes.Equal(f.readBytes(), truncated) {
		t.Errorf("Read returned %v, expected %v and an unchanged file", err, reportError)
	}
}

func TestTornCommitIsNoLossAndNeverRevives(t *testing.T) {
	f := newFixture(t)
	heads := f.readBytes()[:firstOffset]
	require.NoError(t, f.Append([]Record{{"torn", bytes.Repeat([]byte{1}, 3*pageSize)}}))
	torn := f.readBytes()
	copy(torn, heads)
	clear(torn[f.ends[3]+pageSize:][:pageSize])
	f.restart(torn)
	f.requireWhole()
	if size := int64(len(f.readBytes())); size != f.ends[3] {
		t.Errorf("the file has %d bytes, expected %d", size, f.ends[3])
	}
}

func TestReadSkipsValuesOfOtherKeys(t *testing.T) {
	f := newFixture(t)
	content := f.readBytes()
	clear(content[f.ends[1]+pageSize:][:pageSize])
	f.restart(content)
	records, err := f.Read(func(key string) Selection {
		return map[string]Selection{"large1": SelectKey, "large2": SelectRecord}[key]
	})
	if err != nil || len(records) != 2 || records[0].Value != nil || records[1].Value == nil || f.lossCount != 0 {
		t.Errorf("Read returned %d records and %v, with %d reports of a loss; expected one key and one record", len(records), err, f.lossCount)
	}
}

func TestAppendFailsOnReplacedFile(t *testing.T) {
	f := newFixture(t)
	older := f.readBytes()
	f.appendValues(map[string]int{"added": 1})
	require.NoError(t, os.WriteFile(f.config.Path, older, 0o600))
	if err := f.Append([]Record{{"refused", nil}}); err == nil {
		t.Error("Append has written to an older copy of the file")
	}
}

func TestReplacedRecordsDoNotGrowTheFileAndReadsStayWhole(t *testing.T) {
	f := newFixture(t)
	finished := make(chan struct{})
	var reader sync.WaitGroup
	reader.Go(func() {
		for {
			if records, err := f.Read(func(key string) Selection { return map[byte]Selection{'l': SelectRecord}[key[0]] }); err != nil || len(records) != 3 {
				t.Errorf("a concurrent Read returned %d records and %v, expected 3", len(records), err)
			}
			select {
			case <-finished:
				return
			default:
			}
		}
	})
	sizes := map[string]int{}
	for index := range 64 {
		sizes[fmt.Sprint("replaced", index)] = minDetachedSize - 1
	}
	for range 4 * minCompactedSize / (64 * minDetachedSize) {
		f.appendValues(sizes)
	}
	close(finished)
	reader.Wait()
	if size := len(f.readBytes()); size > minCompactedSize*3/2 {
		t.Errorf("the file has %d bytes, expected at most %d", size, minCompactedSize*3/2)
	}
	f.requireWhole()
	f.restart(f.readBytes())
	f.requireWhole()
}

func TestRemovedFileReadsAsEmptyWithoutLoss(t *testing.T) {
	f := newFixture(t)
	if err := f.Remove(func() error { return errors.New("the database is full") }); err == nil {
		t.Fatal("Remove has ignored the error")
	}
	f.requireWhole()
	require.NoError(t, f.Remove(func() error { return nil }))
	if _, err := os.Stat(f.config.Path); err == nil || f.countMissing() != len(f.expected) || f.lossCount != 0 {
		t.Errorf("Stat returned %v, with %d reports of a loss; expected no file, no record and no report", err, f.lossCount)
	}
}
