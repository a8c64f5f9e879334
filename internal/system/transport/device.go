package transport

import (
	"io"
	"net"
)

// device is the operating system's end of a connection.
type device interface {
	io.ReadWriter
	// TryWrite writes what fits without waiting.
	TryWrite(buffer []byte) (int, error)
	// CountUnsentBytes returns the number of written bytes that the kernel has not yet sent once.
	CountUnsentBytes() int
	// WaitForDrain returns when that number is below maxUnsentSize.
	WaitForDrain() error
}

// blockingDevice is a connection that tells nothing about its buffer.
type blockingDevice struct{ net.Conn }

func (blockingDevice) TryWrite([]byte) (int, error) { return 0, nil }
func (blockingDevice) CountUnsentBytes() int        { return 0 }
func (blockingDevice) WaitForDrain() error          { return nil }
