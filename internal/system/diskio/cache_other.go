//go:build !linux

package diskio

import "os"

// DropCachedPages does nothing, because macOS has no posix_fadvise.
func DropCachedPages(*os.File) error { return nil }

// DisableAccessTime does nothing, because macOS has no O_NOATIME.
func DisableAccessTime(*os.File) {}

// SyncData is [os.File.Sync], because macOS has no fdatasync that flushes the device's cache.
func SyncData(file *os.File) error { return file.Sync() }

// DisableReadahead does nothing, because macOS has no posix_fadvise.
func DisableReadahead(*os.File) {}

// disableCaching does nothing, because macOS has no O_DIRECT.
func disableCaching(*os.File) (restore func()) { return func() {} }

// UnmapPages does nothing, because MADV_DONTNEED is only a hint on macOS.
func UnmapPages(uintptr, int64) {}
