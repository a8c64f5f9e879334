package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedOutputBlocksNoCallerAndKeepsNewestRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const droppedCount = 5
		reader, writer := io.Pipe()
		handler := New(slog.NewTextHandler(writer, nil))
		logger := slog.New(handler).With("epoch", 7)
		logger.Info("first")
		synctest.Wait()
		expectedSuffixes := []string{"msg=first epoch=7", fmt.Sprint(`msg="dropped log records" count=`, droppedCount)}
		for index := range maxQueuedCount + droppedCount {
			logger.Info("later", "index", index)
			if index >= droppedCount {
				expectedSuffixes = append(expectedSuffixes, fmt.Sprint("epoch=7 index=", index))
			}
		}
		startedAt := time.Now()
		handler.Flush()
		New(logger.Handler()).Flush()
		if elapsed := time.Since(startedAt); elapsed != flushTimeout {
			t.Errorf("two calls of Flush took %s, expected %s", elapsed, flushTimeout)
		}
		lines := bufio.NewScanner(reader)
		for _, expected := range expectedSuffixes {
			if lines.Scan(); !strings.HasSuffix(lines.Text(), expected) {
				t.Fatalf("line is %q, expected the suffix %q", lines.Text(), expected)
			}
		}
	})
}

func TestFlushWaitsForSlowWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, isWritten := New(slog.DiscardHandler), false
		handler.Submit(func() {
			time.Sleep(flushTimeout / 2)
			isWritten = true
		})
		handler.Flush()
		if !isWritten {
			t.Error("Flush returned before the write")
		}
	})
}
