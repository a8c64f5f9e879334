//go:build !linux

package namespace

import (
	"context"
	"fmt"
	"io"
)

var errNoNamespaces = fmt.Errorf("%w: this system is not Linux", ErrUnavailable)

// IsInside is false on this system.
func IsInside() bool { return false }

// Rerun fails on this system.
func Rerun(context.Context, []string, io.Writer, io.Writer) (int, error) {
	return 0, errNoNamespaces
}

// Enter fails on this system.
func Enter() error { return errNoNamespaces }

// MountSmallDisk fails on this system.
func MountSmallDisk(string, int) error { return errNoNamespaces }

// UnmountSmallDisk fails on this system.
func UnmountSmallDisk(string) error { return errNoNamespaces }
