package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"
)

// A frame is a big-endian 32-bit payload length and the payload. A heartbeat is heartbeatHeader and the sender's clock
// as big-endian 64-bit Unix microseconds.
const (
	headerSize      = 4
	timestampSize   = 8
	heartbeatHeader = math.MaxUint32
)

type frame struct {
	payload     []byte
	isHeartbeat bool
	sentAt      time.Time // of a heartbeat
}

// writeFrame returns the writer's first error, which bufio.Writer retains.
func writeFrame(writer *bufio.Writer, f frame) error {
	header := writer.AvailableBuffer()
	if f.isHeartbeat {
		header = binary.BigEndian.AppendUint32(header, heartbeatHeader)
		header = binary.BigEndian.AppendUint64(header, uint64(f.sentAt.UnixMicro()))
	} else {
		header = binary.BigEndian.AppendUint32(header, uint32(len(f.payload)))
	}
	_, _ = writer.Write(header)
	_, err := writer.Write(f.payload)
	return err
}

type frameReader struct {
	source       io.Reader
	maxFrameSize int
	buffer       [timestampSize]byte
}

func (r *frameReader) readFrame() (frame, error) {
	if _, err := io.ReadFull(r.source, r.buffer[:headerSize]); err != nil {
		return frame{}, err
	}
	header := binary.BigEndian.Uint32(r.buffer[:])
	if header == heartbeatHeader {
		if _, err := io.ReadFull(r.source, r.buffer[:]); err != nil {
			return frame{}, fmt.Errorf("read heartbeat: %w", err)
		}
		return frame{isHeartbeat: true, sentAt: time.UnixMicro(int64(binary.BigEndian.Uint64(r.buffer[:])))}, nil
	}
	if err := checkFrameSize(int64(header), r.maxFrameSize); err != nil {
		return frame{}, err
	}
	size := int(header)
	payload := []byte{}
	for len(payload) < size {
		offset := len(payload)
		end := min(size, max(initialPayloadSize, 4*offset))
		payload = slices.Grow(payload, end-offset)[:end]
		if _, err := io.ReadFull(r.source, payload[offset:]); err != nil {
			return frame{}, fmt.Errorf("read payload of %d bytes: %w", size, err)
		}
	}
	return frame{payload: payload}, nil
}

func checkFrameSize(size int64, limit int) error {
	if size > int64(limit) {
		return fmt.Errorf("%w: payload has %d bytes, limit is %d", ErrFrameTooLarge, size, limit)
	}
	return nil
}
