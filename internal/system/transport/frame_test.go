package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"pgregory.net/rapid"
)

func encodeFrames(frames ...frame) (encoded []byte) {
	for _, f := range frames {
		encoded = append(appendHeader(encoded, f), f.payload...)
	}
	return encoded
}

func decodeFrames(source io.Reader) (frames []frame, err error) {
	reader := frameReader{source: source, maxFrameSize: MaxMeshFrameSize}
	for {
		f, err := reader.readFrame(func(int) error { return nil })
		if err != nil {
			return frames, err
		}
		frames = append(frames, f)
	}
}

func TestFramesRoundTripAndTruncationYieldsNoPartialFrame(t *testing.T) {
	frameGenerator := rapid.Custom(func(t *rapid.T) frame {
		if kind := frameKind(rapid.Uint32Max(uint32(frameKindCount)-1).Draw(t, "kind")); kind != frameData {
			return frame{kind: kind, sentAt: time.UnixMicro(rapid.Int64().Draw(t, "sentAt"))}
		}
		pattern := rapid.SliceOfN(rapid.Byte(), 0, 7).Draw(t, "pattern")
		return frame{payload: bytes.Repeat(pattern, rapid.IntRange(1, 64<<10).Draw(t, "repeatCount"))}
	})
	rapid.Check(t, func(t *rapid.T) {
		frames := rapid.SliceOfN(frameGenerator, 1, 5).Draw(t, "frames")
		encoded := encodeFrames(frames...)
		missingSize := rapid.IntRange(0, len(encoded)).Draw(t, "missingSize")
		decoded, err := decodeFrames(iotest.HalfReader(bytes.NewReader(encoded[:len(encoded)-missingSize])))
		isAtEOF := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if !isAtEOF || (len(decoded) == len(frames)) != (missingSize == 0) {
			t.Fatalf("decoded %d of %d frames with %d bytes missing: %v", len(decoded), len(frames), missingSize, err)
		}
		for index, f := range decoded {
			expected := frames[index]
			if f.kind != expected.kind || !f.sentAt.Equal(expected.sentAt) || !bytes.Equal(f.payload, expected.payload) {
				t.Fatalf("frame %d changed", index)
			}
		}
	})
}

func TestRecordCountIsIndependentOfSegmentation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.SliceOf(rapid.Uint16Max(300)).Draw(t, "sizes")
		var stream []byte
		for _, size := range sizes {
			stream = append(binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), size), make([]byte, size)...)
		}
		var counter recordCounter
		count := 0
		for segment := range slices.Chunk(stream, rapid.IntRange(1, 1000).Draw(t, "segmentSize")) {
			count += counter.countRecords(segment)
		}
		if count != len(sizes) {
			t.Fatalf("counted %d records, expected %d", count, len(sizes))
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrames(frame{payload: []byte("vote")}, frame{kind: frameHeartbeat, sentAt: time.UnixMicro(1)}, frame{}))
	f.Add([]byte{0xff, 0xff, 0xff, 0xfe})
	f.Fuzz(func(t *testing.T, input []byte) {
		frames, _ := decodeFrames(bytes.NewReader(input))
		if encoded := encodeFrames(frames...); !bytes.HasPrefix(input, encoded) {
			t.Fatalf("decoded frames encode to %x, expected a prefix of %x", encoded, input)
		}
	})
}
