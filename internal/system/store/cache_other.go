//go:build !linux

package store

import "os"

// dropCachedPages does nothing, because macOS has no posix_fadvise.
func dropCachedPages(*os.File) error { return nil }

// disableAccessTime does nothing, because macOS has no O_NOATIME.
func disableAccessTime(*os.File) {}
