package store

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"go.etcd.io/bbolt"
	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const (
	testChainID        = "tuvara-test"
	testBucket  Bucket = "records"
)

var testID = chain.ValidatorID{1, 2, 3}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func openStore(t testing.TB, directory string) *Store {
	t.Helper()
	store, err := Open(t.Context(), slog.Default(), directory, testID, testChainID)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() }) // Fails in the corruption tests.
	return store
}

// readBucket also checks that Scan visits keys in ascending order.
func readBucket(t rapid.TB, store *Store, bucket Bucket, prefix string) map[string]string {
	t.Helper()
	content := map[string]string{}
	var keys []string
	require.NoError(t, store.Scan(bucket, []byte(prefix), func(key, value []byte) error {
		keys = append(keys, string(key))
		content[string(key)] = string(value)
		return nil
	}))
	if !slices.IsSorted(keys) {
		t.Fatalf("Scan visited %q, expected ascending order", keys)
	}
	return content
}

func TestStoreMatchesMapModel(t *testing.T) {
	require.E2E(t)
	buckets := []Bucket{"a", "ab"}
	rapid.Check(t, func(rt *rapid.T) {
		directory := t.TempDir()
		store := openStore(t, directory)
		store.database.NoSync = true // Thousands of commits; durability is tested elsewhere.
		model := map[Bucket]map[string]string{"a": {}, "ab": {}}
		drawBucket := func() Bucket { return rapid.SampledFrom(buckets).Draw(rt, "bucket") }
		rt.Repeat(map[string]func(*rapid.T){
			"Write": func(rt *rapid.T) {
				records := make([]Record, rapid.IntRange(0, 30).Draw(rt, "recordCount"))
				for index := range records {
					bucket, key := drawBucket(), rapid.StringMatching(`[abc]{1,4}`).Draw(rt, "key")
					records[index] = Record{Bucket: bucket, Key: []byte(key)}
					delete(model[bucket], key)
					if size := rapid.SampledFrom([]int{-1, 0, 1, 300, 9000}).Draw(rt, "size"); size >= 0 {
						records[index].Value = bytes.Repeat([]byte{byte(index)}, size)
						model[bucket][key] = string(records[index].Value)
					}
				}
				require.NoError(rt, store.Write(records...))
			},
			"DeletePrefix": func(rt *rapid.T) {
				bucket, prefix := drawBucket(), rapid.StringMatching(`[abc]{0,2}`).Draw(rt, "prefix")
				require.NoError(rt, store.DeletePrefix(bucket, []byte(prefix)))
				maps.DeleteFunc(model[bucket], func(key, _ string) bool { return strings.HasPrefix(key, prefix) })
			},
			"Read": func(rt *rapid.T) {
				bucket, prefix := drawBucket(), rapid.StringMatching(`[abc]{0,3}`).Draw(rt, "prefix")
				value, err := store.Get(bucket, []byte(prefix))
				if expected, found := model[bucket][prefix]; err != nil || found != (value != nil) || expected != string(value) {
					rt.Fatalf("Get(%q) = %d bytes, %v; expected %d bytes, found %t", prefix, len(value), err, len(expected), found)
				}
				expected := maps.Clone(model[bucket])
				maps.DeleteFunc(expected, func(key, _ string) bool { return !strings.HasPrefix(key, prefix) })
				if !maps.Equal(readBucket(rt, store, bucket, prefix), expected) {
					rt.Fatalf("Scan(%q, %q) differs from the model", bucket, prefix)
				}
			},
		})
		require.NoError(rt, store.Close())
		store = openStore(t, directory)
		for _, bucket := range buckets {
			if !maps.Equal(readBucket(rt, store, bucket, ""), model[bucket]) {
				rt.Fatalf("bucket %q differs from the model after reopening", bucket)
			}
		}
		require.NoError(rt, store.Close())
	})
}

func TestWritesDuringACommitShareTheNextCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount = 50
		store := openStore(t, t.TempDir())
		store.commitSlot <- struct{}{}
		var writers sync.WaitGroup
		for index := range writerCount {
			writers.Go(func() {
				if err := store.Write(Record{testBucket, fmt.Append(nil, index), []byte("value")}); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		<-store.commitSlot
		writers.Wait()
		recordCount := len(readBucket(t, store, testBucket, ""))
		if stats := store.Stats(); stats.CommitCount != 1 || stats.SizeBytes == 0 || recordCount != writerCount {
			t.Errorf("%+v with %d records, expected 1 commit with %d records", stats, recordCount, writerCount)
		}
	})
}

func TestReadReturnsLastSyncedCommitWithoutWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, t.TempDir())
		require.NoError(t, store.Write(Record{testBucket, []byte("changed"), []byte("1")}, Record{testBucket, []byte("deleted"), []byte("2")}))
		// The state during a commit's last fdatasync: bbolt shows the changes, and their batch is not done.
		changes := convertRecords([]Record{{testBucket, []byte("added"), []byte("3")}, {testBucket, []byte("changed"), []byte("4")}, {testBucket, []byte("deleted"), nil}})
		store.unsynced = &batch{changes: changes, done: make(chan struct{})}
		require.NoError(t, store.database.Update(func(transaction *bbolt.Tx) error {
			_, err := applyChanges(transaction, changes)
			return err
		}))
		if value, err := store.Get(testBucket, []byte("added")); err != nil || value != nil {
			t.Errorf("Get of an unsynced key = %q, %v; expected nil", value, err)
		}
		if content := readBucket(t, store, testBucket, ""); !maps.Equal(content, map[string]string{"changed": "1", "deleted": "2"}) {
			t.Errorf("Scan returned %v, expected the synced records", content)
		}
	})
}

func TestConcurrentScansSeeWholeCommits(t *testing.T) {
	const recordCount, commitCount = 300, 100
	store := openStore(t, t.TempDir())
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for version := range commitCount {
			var records []Record
			for index := range recordCount {
				records = append(records, Record{testBucket, fmt.Append(nil, index), bytes.Repeat([]byte{byte(version)}, 1000)})
			}
			if err := store.Write(records...); err != nil {
				t.Error(err)
			}
		}
	})
	for isLast := false; !isLast && !t.Failed(); {
		values := slices.Collect(maps.Values(readBucket(t, store, testBucket, "")))
		if len(values) > 0 && (len(values) != recordCount || len(slices.Compact(values)) != 1) {
			t.Fatalf("Scan returned %d records, expected %d with one value", len(values), recordCount)
		}
		isLast = len(values) > 0 && values[0][0] == commitCount-1
	}
}

func TestCommitKeepsPagesOfRunningRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, t.TempDir())
		require.NoError(t, store.Write(Record{testBucket, []byte("key"), []byte("first")}))
		acquired, err := store.acquireSnapshot()
		require.NoError(t, err)
		result := make(chan error)
		go func() {
			result <- errors.Join(store.Write(Record{testBucket, []byte("key"), []byte("second")}), store.Write(Record{testBucket, []byte("key"), []byte("third")}))
		}()
		synctest.Wait()
		if records, err := acquired.readRecords(testBucket, interval{}, Ascending, 1); err != nil || string(records[0].Value) != "first" {
			t.Errorf("the read returned %q, %v; expected the value of its snapshot", records, err)
		}
		acquired.readers.Done()
		require.NoError(t, <-result)
	})
}

func TestUnchangedWriteDoesNotCommit(t *testing.T) {
	store := openStore(t, t.TempDir())
	record := Record{testBucket, []byte("key"), []byte("value")}
	require.NoError(t, store.Write(record))
	require.NoError(t, store.Write(record, Record{Bucket: "absent", Key: []byte("key")}))
	require.NoError(t, store.DeletePrefix(testBucket, []byte("other")))
	if count := store.Stats().CommitCount; count != 1 {
		t.Errorf("CommitCount = %d, expected 1", count)
	}
}

func TestInvalidRecordFailsOnlyItsOwnWrite(t *testing.T) {
	store := openStore(t, t.TempDir())
	valid := Record{testBucket, []byte("key"), []byte("value")}
	for name, invalid := range map[string]Record{
		"empty bucket":    {"", []byte("key"), nil},
		"reserved bucket": {metadataBucket, []byte(chainIDKey), []byte("other")},
		"empty key":       {testBucket, nil, []byte("value")},
		"long key":        {testBucket, make([]byte, MaxKeySize+1), []byte("value")},
		"long value":      {testBucket, []byte("key"), make([]byte, MaxValueSize+1)},
	} {
		if err := store.Write(valid, invalid); err == nil || len(readBucket(t, store, testBucket, "")) != 0 {
			t.Errorf("%s: Write returned %v, expected an error and no stored record", name, err)
		}
	}
	require.NoError(t, store.Write(valid))
}

func TestScanVisitorMayWriteAndStop(t *testing.T) {
	store := openStore(t, t.TempDir())
	require.NoError(t, store.Write(Record{testBucket, []byte("a"), []byte("1")}, Record{testBucket, []byte("b"), []byte("2")}))
	errStop := errors.New("stop")
	err := store.Scan(testBucket, nil, func(key, _ []byte) error {
		return errors.Join(store.Write(Record{Bucket: testBucket, Key: key}), errStop)
	})
	if content := readBucket(t, store, testBucket, ""); !errors.Is(err, errStop) || !maps.Equal(content, map[string]string{"b": "2"}) {
		t.Errorf("Scan returned %v and left %v, expected errStop and only key b", err, content)
	}
}

func TestOperationsFailAfterClose(t *testing.T) {
	store := openStore(t, t.TempDir())
	require.NoError(t, errors.Join(store.Close(), store.Close()))
	_, readError := store.Get(testBucket, []byte("key"))
	writeError := store.Write(Record{testBucket, []byte("key"), []byte("value")})
	if !errors.Is(readError, ErrClosed) || !errors.Is(writeError, ErrClosed) {
		t.Errorf("Get returned %v and Write returned %v, expected ErrClosed", readError, writeError)
	}
}

func TestReadPageFollowsTheCursorInBothOrders(t *testing.T) {
	store := openStore(t, t.TempDir())
	for _, key := range []string{"b", "d", "f"} {
		require.NoError(t, store.Write(Record{testBucket, []byte(key), []byte(key)}))
	}
	for order, expectedPages := range map[Order]map[string]string{
		Ascending:  {"": "bd", "a": "bd", "b": "df", "c": "df", "e": "f", "f": "", "g": ""},
		Descending: {"": "fd", "a": "", "b": "", "c": "b", "e": "db", "f": "db", "g": "fd"},
	} {
		for after, expected := range expectedPages {
			records, err := store.ReadPage(testBucket, append([]byte(nil), after...), 2, order)
			var actual string
			for _, record := range records {
				actual += string(record.Value)
			}
			if err != nil || actual != expected {
				t.Errorf("ReadPage after %q with descending=%v returned %q, %v; expected %q", after, order, actual, err, expected)
			}
		}
	}
}
