package gossipservice

import (
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

func encodeVotingRight(state byte, since time.Time, replacedVersion uint64) store.Record {
	value := binary.BigEndian.AppendUint64([]byte{state}, uint64(since.UnixMicro()))
	return store.Record{Bucket: rightBucket, Key: []byte("right"), Value: binary.BigEndian.AppendUint64(append(value, make([]byte, 8)...), replacedVersion)}
}

func TestUpgradeDatesDirectoryByItsVotingRight(t *testing.T) {
	now := time.Unix(1_900_000_000, 0)
	since := now.Add(-time.Hour)
	peerTime := store.Record{Bucket: rightTimeBucket, Key: []byte("right"), Value: binary.BigEndian.AppendUint64(nil, uint64(now.Add(-time.Minute).UnixMicro()))}
	const unknown, active, later = standby.TenureUnknown, standby.TenureActive, standby.TenureLater
	announcements := [...]time.Time{since.Add(-time.Second), since.Add(time.Second), now.Add(-time.Second), now.Add(time.Second)}
	for name, c := range map[string]struct {
		records        []store.Record
		hasRecords     bool
		expected       [len(announcements)]standby.Tenure
		claimedVersion uint64
	}{
		"new directory":          {nil, false, [...]standby.Tenure{unknown, unknown, unknown, unknown}, 0},
		"used, without a right":  {nil, true, [...]standby.Tenure{active, active, active, active}, 0},
		"undecided":              {[]store.Record{encodeVotingRight(1, time.Time{}, 0)}, true, [...]standby.Tenure{unknown, unknown, unknown, unknown}, 0},
		"first":                  {[]store.Record{encodeVotingRight(0, time.Time{}, 0)}, true, [...]standby.Tenure{active, active, active, active}, 0},
		"held":                   {[]store.Record{encodeVotingRight(0, since, 7)}, true, [...]standby.Tenure{later, active, active, active}, 8},
		"held with a slow clock": {[]store.Record{encodeVotingRight(0, since, 0), peerTime}, true, [...]standby.Tenure{later, later, active, active}, 0},
		"missing":                {[]store.Record{encodeVotingRight(2, since, 0)}, true, [...]standby.Tenure{later, later, later, active}, 0},
		"missing in standby":     {[]store.Record{encodeVotingRight(2, time.Time{}, 0)}, true, [...]standby.Tenure{later, later, later, later}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			disk := openStore(t, t.TempDir(), 0)
			defer disk.Close()
			require.NoError(t, disk.Write(c.records...))
			// The second start must not date the directory again.
			for start, startedAt := range []time.Time{now, now.Add(time.Hour)} {
				history, isStored, err := LoadHistory(disk, startedAt, c.hasRecords || start > 0)
				require.NoError(t, err)
				if isStored != (start > 0) || history.ClaimedVersion != c.claimedVersion {
					t.Errorf("start %d: isStored is %t and the history is %+v, expected the claimed version %d", start, isStored, history, c.claimedVersion)
				}
				for index, announcedAt := range announcements {
					if actual := history.GetTenure(announcedAt); actual != c.expected[index] {
						t.Errorf("start %d: the tenure for announcement %d is %d, expected %d", start, index, actual, c.expected[index])
					}
				}
				require.NoError(t, disk.Write(encodeHistory(&history)...))
			}
		})
	}
}

func TestInvalidHistoryIsCorruption(t *testing.T) {
	for _, record := range []store.Record{
		{Bucket: HistoryBucket, Key: historyKey, Value: []byte{0xff}},
		{Bucket: HistoryBucket, Key: historyKey, Value: []byte{0x08, 3}},
		{Bucket: rightBucket, Key: []byte("right"), Value: []byte{0}},
		encodeVotingRight(3, time.Time{}, 0),
	} {
		disk := openStore(t, t.TempDir(), 0)
		require.NoError(t, disk.Write(record))
		if _, _, err := LoadHistory(disk, time.Now(), true); !errors.Is(err, store.ErrCorrupt) {
			t.Errorf("the value %x in bucket %s gives the error %v, expected %v", record.Value, record.Bucket, err, store.ErrCorrupt)
		}
		require.NoError(t, disk.Close())
	}
}
