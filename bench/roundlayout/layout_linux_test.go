// Package roundlayout_test compares the layout of package roundfile with two simpler ones. See journal/round-files.md.
package roundlayout_test

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/diskio"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
)

const (
	signatureSize = 96
	// slotSize holds a checksum, a round and a signature, and divides a sector.
	slotSize       = 128
	roundsPerEpoch = 216_000
)

type layout interface {
	// writeRounds syncs count rounds from first on.
	writeRounds(first, count uint64) error
	// countRounds does the work of a start.
	countRounds() (uint64, error)
}

// slotFile has one slot per round. Rounds that arrive in order make it an append-only log, unless it was filled with zeros.
type slotFile struct{ *os.File }

func (f slotFile) writeRounds(first, count uint64) error {
	slots := make([]byte, count*slotSize)
	round := first
	for slot := range slices.Chunk(slots, slotSize) {
		binary.BigEndian.PutUint64(slot[4:], round)
		binary.BigEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[4:]))
		round++
	}
	_, err := f.WriteAt(slots, int64(first-1)*slotSize)
	return errors.Join(err, diskio.SyncData(f.File))
}

func (f slotFile) countRounds() (count uint64, _ error) {
	if err := diskio.DropCachedPages(f.File); err != nil {
		return 0, err
	}
	reader, slot := bufio.NewReaderSize(io.NewSectionReader(f, 0, 1<<40), 1<<20), make([]byte, slotSize)
	for {
		if _, err := io.ReadFull(reader, slot); errors.Is(err, io.EOF) {
			return count, nil
		} else if err != nil {
			return 0, err
		}
		if binary.BigEndian.Uint32(slot) == crc32.ChecksumIEEE(slot[4:]) {
			count++
		}
	}
}

type headFile struct {
	*roundfile.Directory
	config roundfile.Config
}

func (f headFile) writeRounds(first, count uint64) error {
	records := make([]roundfile.Record, count)
	for offset := range records {
		records[offset] = roundfile.Record{Round: first + uint64(offset), Value: make([]byte, signatureSize)}
	}
	return f.Write(1, records...)
}

func (f headFile) countRounds() (uint64, error) {
	reopened, err := roundfile.Open(f.config)
	if err != nil {
		return 0, err
	}
	rounds := reopened.ListRanges(1)[0]
	return rounds.Last - rounds.First + 1, nil
}

func runWithLayouts(b *testing.B, run func(*testing.B, layout)) {
	for _, plain := range []struct {
		name      string
		zeroCount int
	}{{"append", 0}, {"slots", roundsPerEpoch * slotSize}} {
		b.Run(plain.name, func(b *testing.B) {
			file, err := os.Create(filepath.Join(b.TempDir(), "rounds"))
			require.NoError(b, err)
			defer file.Close()
			for zeros := range slices.Chunk(make([]byte, plain.zeroCount), 4096) {
				_, err = file.Write(zeros)
				require.NoError(b, err)
			}
			require.NoError(b, file.Sync())
			run(b, slotFile{file})
		})
	}
	b.Run("heads", func(b *testing.B) {
		config := roundfile.Config{Path: b.TempDir(), ValueSize: signatureSize, Logger: slog.Default()}
		directory, err := roundfile.Open(config)
		require.NoError(b, err)
		run(b, headFile{directory, config})
	})
}

func BenchmarkWriteRound(b *testing.B) {
	runWithLayouts(b, func(b *testing.B, l layout) {
		for round := uint64(1); b.Loop(); round++ {
			require.NoError(b, l.writeRounds(round, 1))
		}
	})
}

func BenchmarkOpenEpoch(b *testing.B) {
	runWithLayouts(b, func(b *testing.B, l layout) {
		const batchSize = 1000
		for first := uint64(1); first <= roundsPerEpoch; first += batchSize {
			require.NoError(b, l.writeRounds(first, batchSize))
		}
		for b.Loop() {
			if count, err := l.countRounds(); err != nil || count != roundsPerEpoch {
				b.Fatalf("the file has %d rounds and error %v, expected %d", count, err, roundsPerEpoch)
			}
		}
	})
}
