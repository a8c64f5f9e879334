package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// segmentedDevice returns a stream in reads of at most segmentSize bytes.
type segmentedDevice struct {
	blockingDevice
	stream      io.Reader
	segmentSize int
}

func (d segmentedDevice) Read(buffer []byte) (int, error) {
	return d.stream.Read(buffer[:min(len(buffer), d.segmentSize)])
}

func TestReadReturnsTheStreamAndStopsAtEachRecordEnd(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var stream, received []byte
		var recordEnds, readEnds []int
		for _, body := range rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 0, 3*lookaheadSize)).Draw(t, "bodies") {
			stream = append(binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), uint16(len(body))), body...)
			recordEnds = append(recordEnds, len(stream))
		}
		s := &socket{
			counters: &counters{}, spendBudget: func(time.Duration) error { return nil },
			device: segmentedDevice{stream: bytes.NewReader(stream), segmentSize: rapid.IntRange(1, 4*lookaheadSize).Draw(t, "segmentSize")},
		}
		buffer := make([]byte, rapid.IntRange(1, 4*lookaheadSize).Draw(t, "bufferSize"))
		for count, err := s.Read(buffer); err == nil; count, err = s.Read(buffer) {
			received = append(received, buffer[:count]...)
			readEnds = append(readEnds, len(received))
		}
		if !bytes.Equal(received, stream) || slices.ContainsFunc(recordEnds, func(end int) bool { return !slices.Contains(readEnds, end) }) {
			t.Fatalf("the reads end at %v and return %x, expected ends at %v and %x", readEnds, received, recordEnds, stream)
		}
	})
}

func TestRecordsThatAPeerRequestsNeitherBlockNorAccumulate(t *testing.T) {
	s := &socket{counters: &counters{}, spendBudget: func(time.Duration) error { return nil }, device: blockingDevice{}}
	record := make([]byte, recordSize)
	if _, err := s.Write(record); err == nil {
		t.Error("a write outside a batch succeeded on a full socket")
	}
	s.startBatch()
	for size := 0; ; size += len(record) {
		if _, err := s.Write(record); err != nil {
			return
		}
		if size > 2*writeBatchSize {
			t.Fatalf("the batch has accepted %d bytes, expected at most %d", size, 2*writeBatchSize)
		}
	}
}
