package diskio

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestFreeBlocksHaveTheFragmentSize(t *testing.T) {
	if size := getFragmentSize(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); size != 4096 {
		t.Errorf("a block has %d bytes, expected 4096", size)
	}
}
