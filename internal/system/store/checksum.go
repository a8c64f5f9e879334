package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

const checksumSize = 4

// computeChecksum covers the bucket and key too, so a damaged key is detected.
func computeChecksum(bucket Bucket, key, value []byte) uint32 {
	checksum := crc32.ChecksumIEEE(append([]byte(bucket), 0))
	checksum = crc32.Update(checksum, crc32.IEEETable, key)
	return crc32.Update(checksum, crc32.IEEETable, value)
}

// encodeValue returns the stored form of a record: its checksum, then its value.
func encodeValue(record Record) []byte {
	stored := make([]byte, checksumSize, checksumSize+len(record.Value))
	binary.BigEndian.PutUint32(stored, computeChecksum(record.Bucket, record.Key, record.Value))
	return append(stored, record.Value...)
}

// decodeValue verifies a stored form and returns the value inside it.
func decodeValue(bucket Bucket, key, stored []byte) ([]byte, error) {
	if !hasValidChecksum(bucket, key, stored) {
		return nil, fmt.Errorf("%w: checksum mismatch in bucket %.64q at key %.64x", ErrCorrupt, bucket, key)
	}
	return stored[checksumSize:], nil
}

// readChecksum returns a stored form's term of the checksum total; 0 if it is absent.
func readChecksum(stored []byte) uint64 {
	if len(stored) < checksumSize {
		return 0
	}
	return uint64(binary.BigEndian.Uint32(stored))
}

func hasValidChecksum(bucket Bucket, key, stored []byte) bool {
	return len(stored) >= checksumSize && readChecksum(stored) == uint64(computeChecksum(bucket, key, stored[checksumSize:]))
}
