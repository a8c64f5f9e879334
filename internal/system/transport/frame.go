package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

// A data frame is a big-endian 32-bit payload length and the payload. A heartbeat is its negated kind as a 32-bit
// header, and the sender's wall clock as big-endian 64-bit Unix microseconds.
const (
	headerSize    = 4
	timestampSize = 8
)

type frameKind uint32

// Every kind but frameData is a heartbeat.
const (
	frameData frameKind = iota
	frameHeartbeat
	frameClockReply
	frameClockRequest
	frameSuspension
	frameKindCount
)

type frame struct {
	kind    frameKind
	payload []byte
	// rest continues the payload of a frame that is being sent.
	rest   [][]byte
	sentAt time.Time // of a heartbeat
}

// appendHeader appends all of f but its payload.
func appendHeader(buffer []byte, f frame) []byte {
	if f.kind == frameData {
		return binary.BigEndian.AppendUint32(buffer, uint32(segments{f.payload, f.rest}.computeSize()))
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(-f.kind))
	return binary.BigEndian.AppendUint64(buffer, uint64(f.sentAt.UnixMicro()))
}

type frameReader struct {
	source       io.Reader
	maxFrameSize int
	buffer       [timestampSize]byte
}

// readFrame calls admit with the number of bytes that follow the header, before it reads them.
func (r *frameReader) readFrame(admit func(size int) error) (frame, error) {
	if _, err := io.ReadFull(r.source, r.buffer[:headerSize]); err != nil {
		return frame{}, err
	}
	header := binary.BigEndian.Uint32(r.buffer[:])
	if kind := frameKind(-header); kind != frameData && kind < frameKindCount {
		if err := admit(timestampSize); err != nil {
			return frame{}, err
		}
		if _, err := io.ReadFull(r.source, r.buffer[:]); err != nil {
			return frame{}, fmt.Errorf("read heartbeat: %w", err)
		}
		return frame{kind: kind, sentAt: time.UnixMicro(int64(binary.BigEndian.Uint64(r.buffer[:])))}, nil
	}
	if err := checkFrameSize(int64(header), r.maxFrameSize); err != nil {
		return frame{}, err
	}
	size := int(header)
	if err := admit(size); err != nil {
		return frame{}, err
	}
	payload := make([]byte, size)
	if _, err := io.ReadFull(r.source, payload); err != nil {
		return frame{}, fmt.Errorf("read payload of %d bytes: %w", size, err)
	}
	return frame{payload: payload}, nil
}

func checkFrameSize(size int64, limit int) error {
	if size > int64(limit) {
		return fmt.Errorf("%w: payload has %d bytes, limit is %d", ErrFrameTooLarge, size, limit)
	}
	return nil
}
