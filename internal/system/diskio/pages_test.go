package diskio

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

// Each write follows a read of the whole file and a small write, so it meets clean and dirty pages in the cache.
func TestWrittenPagesAreReadBackWithZeroPadding(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pages")
	file, err := OpenPrivate(path, os.O_RDWR|os.O_CREATE)
	require.NoError(t, err)
	defer file.Close()
	var expected []byte
	for index, sizes := range [][]int{{maxWriteSize}, {1}, {PageSize - 1, 0, 1}, {maxWriteSize - 1, 2}, {7, 2*maxWriteSize + 100, 5000}, {3}} {
		var parts [][]byte
		for _, size := range sizes {
			part := make([]byte, size)
			rand.Read(part)
			parts = append(parts, part)
		}
		require.NoError(t, WritePages(file, int64(len(expected)), parts))
		expected = append(expected, slices.Concat(parts...)...)
		expected = append(expected, make([]byte, -len(expected)&(PageSize-1))...)
		expected[1] = byte(index)
		_, err = file.WriteAt(expected[1:2], 1)
		require.NoError(t, err)
		if content, err := os.ReadFile(path); err != nil || !bytes.Equal(content, expected) {
			t.Fatalf("after parts of %v bytes the file has %d bytes that differ from the expected %d: %v", sizes, len(content), len(expected), err)
		}
	}
}

// Direct I/O refuses this offset, as a device with large sectors refuses a page.
func TestRefusedDirectWriteUsesTheCache(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pages")
	file, err := OpenPrivate(path, os.O_RDWR|os.O_CREATE)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, WritePages(file, 1, [][]byte{{7}}))
	if content, err := os.ReadFile(path); err != nil || len(content) != 1+PageSize || content[1] != 7 {
		t.Fatalf("the file has %d bytes, expected 7 at offset 1 of %d: %v", len(content), 1+PageSize, err)
	}
}
