package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// rawDevice reads and writes a non-blocking socket without announcing the system call to the Go scheduler. In an idle
// process that announcement wakes the runtime's monitor thread, which costs more than the frame; see journal/frame-cost.md.
type rawDevice struct{ conn syscall.RawConn }

func newDevice(conn net.Conn) device {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return rawDevice{raw}
		}
	}
	return blockingDevice{conn}
}

func (d rawDevice) Read(buffer []byte) (int, error) {
	count, err := transferBytes(d.conn.Read, "read", unix.SYS_READ, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (d rawDevice) Write(buffer []byte) (total int, err error) {
	var count int
	for ; total < len(buffer) && err == nil; total += count {
		count, err = transferBytes(d.conn.Write, "write", unix.SYS_WRITE, buffer[total:])
	}
	return total, err
}

func (d rawDevice) TryWrite(buffer []byte) (int, error) {
	callOnce := func(operation func(uintptr) bool) error {
		return d.conn.Control(func(descriptor uintptr) { operation(descriptor) })
	}
	count, err := transferBytes(callOnce, "write", unix.SYS_WRITE, buffer)
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return count, err
}

func (d rawDevice) CountUnsentBytes() int {
	var count int32
	// After an error the count is 0, and the next write reports it.
	_ = d.conn.Control(func(descriptor uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, descriptor, unix.SIOCOUTQNSD, uintptr(unsafe.Pointer(&count)))
	})
	return int(count)
}

// WaitForDrain sets TCP_NOTSENT_LOWAT only while it waits. Within a frame, that limit would only add wakeups.
func (d rawDevice) WaitForDrain() error {
	return d.conn.Write(func(descriptor uintptr) bool {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize) // It exists since Linux 3.12.
		// A poll that finds the socket full also makes the kernel report when it no longer is.
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
		if readyCount == 0 && err == nil {
			return false
		}
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 0)
		return true
	})
}

// transferBytes makes the system call trap whenever poll finds the socket ready, until it does not fail with EAGAIN.
func transferBytes(poll func(func(uintptr) bool) error, name string, trap uintptr, buffer []byte) (int, error) {
	var count uintptr
	var errno unix.Errno
	err := poll(func(descriptor uintptr) bool {
		for errno = unix.EINTR; errno == unix.EINTR; {
			count, _, errno = unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError(name, errno)
	}
	return int(count), nil
}
