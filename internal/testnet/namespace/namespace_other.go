//go:build !linux

package faults

import (
	"context"
	"errors"
	"io"
)

var errNoNamespaces = errors.New("this fault scenario needs the network and mount namespaces of Linux")

// IsInNamespaces is false on this system.
func IsInNamespaces() bool { return false }

// RerunInNamespaces fails on this system.
func RerunInNamespaces(context.Context, string, io.Writer, io.Writer) (int, error) {
	return 0, errNoNamespaces
}

// EnterNamespaces fails on this system.
func EnterNamespaces() error { return errNoNamespaces }

func mountSmallDisk(string, int) error { return errNoNamespaces }

func unmountSmallDisk(string) error { return errNoNamespaces }
