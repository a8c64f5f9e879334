package store

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

var deviceName = flag.String("store.device", "", "Linux block device, such as loop0, that holds only TMPDIR: benchmarks also report its operations")

// readDeviceCounters returns write requests (flushes included) and KiB written.
func readDeviceCounters(b *testing.B) (requestCount, kibibytes float64) {
	content, err := os.ReadFile("/sys/class/block/" + *deviceName + "/stat")
	require.NoError(b, err)
	fields := strings.Fields(string(content))
	var sectorCount float64
	_, err = fmt.Sscan(fields[4]+" "+fields[6], &requestCount, &sectorCount)
	require.NoError(b, err)
	return requestCount, sectorCount / 2
}

func buildHashedRecord(bucket Bucket, index, version uint64, size int) Record {
	key := sha256.Sum256(binary.BigEndian.AppendUint64(nil, index))
	return Record{bucket, key[:], binary.BigEndian.AppendUint64(make([]byte, size-8), version)}
}

// BenchmarkCommit writes to a database that holds 2,000 address records.
func BenchmarkCommit(b *testing.B) {
	const validatorCount, addressSize, voteSize, dealingSize = 2000, 140, 160, 10_000
	owners := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, validatorCount-1)
	buildAddress := func(sequence uint64) Record {
		return buildHashedRecord("addresses", owners.Uint64(), sequence, addressSize)
	}
	for _, workload := range []struct {
		name        string
		recordCount int
		buildRecord func(sequence uint64) Record
	}{
		{"1 address", 1, buildAddress},
		{"10 addresses", 10, buildAddress},
		{"30 votes", 30, func(sequence uint64) Record { return buildHashedRecord("messages", sequence, 0, voteSize) }},
		{"30 votes in key order", 30, func(sequence uint64) Record {
			return Record{"messages", binary.BigEndian.AppendUint64(nil, sequence), make([]byte, voteSize)}
		}},
		{"3 dealings", 3, func(sequence uint64) Record { return buildHashedRecord("messages", sequence, 0, dealingSize) }},
	} {
		b.Run(workload.name, func(b *testing.B) {
			store := openStore(b, b.TempDir())
			var sequence uint64
			writeRecords := func(count int, buildRecord func(uint64) Record) {
				records := make([]Record, count)
				for index := range records {
					records[index] = buildRecord(sequence)
					sequence++
				}
				require.NoError(b, store.Write(records...))
			}
			writeRecords(validatorCount, func(index uint64) Record { return buildHashedRecord("addresses", index, 0, addressSize) })
			if *deviceName != "" {
				requestsBefore, kibibytesBefore := readDeviceCounters(b)
				defer func() {
					requestCount, kibibytes := readDeviceCounters(b)
					b.ReportMetric((requestCount-requestsBefore)/float64(b.N), "requests/op")
					b.ReportMetric((kibibytes-kibibytesBefore)/float64(b.N), "disk-KiB/op")
				}()
			}
			for b.Loop() {
				writeRecords(workload.recordCount, workload.buildRecord)
			}
		})
	}
}
