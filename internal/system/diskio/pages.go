package diskio

import (
	"errors"
	"os"
	"syscall"
	"unsafe"
)

// PageSize is the unit of WritePages, in bytes.
const PageSize = 4096

// maxWriteSize is that of one write to the device. A larger one saves no CPU time.
const maxWriteSize = 512 << 10

// AlignToPage rounds size up to whole pages.
func AlignToPage[Size int | int64](size Size) Size {
	return (size + PageSize - 1) / PageSize * PageSize
}

// allocateBuffer returns aligned pages for one write of parts.
func allocateBuffer(parts [][]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	size = min(AlignToPage(size), maxWriteSize)
	memory := make([]byte, size+PageSize)
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%PageSize:][:size]
}

// WritePages writes the concatenated parts, and zeros up to the end of a page, at offset, which must start a page. It does not
// sync. It bypasses the page cache where it can, because filling that takes more CPU time than the rest of a write. Nothing else
// may use the descriptor meanwhile.
func WritePages(file *os.File, offset int64, parts [][]byte) error {
	buffer := allocateBuffer(parts)
	restoreCaching := disableCaching(file)
	defer restoreCaching()
	writeBuffer := func(size int) error {
		_, err := file.WriteAt(buffer[:size], offset)
		if errors.Is(err, syscall.EINVAL) {
			// The device or the file system needs a larger unit.
			restoreCaching()
			_, err = file.WriteAt(buffer[:size], offset)
		}
		offset += int64(size)
		return err
	}
	size := 0
	for _, part := range parts {
		for len(part) > 0 {
			if size == len(buffer) {
				if err := writeBuffer(size); err != nil {
					return err
				}
				size = 0
			}
			count := copy(buffer[size:], part)
			part = part[count:]
			size += count
		}
	}
	clear(buffer[size:AlignToPage(size)])
	return writeBuffer(AlignToPage(size))
}
