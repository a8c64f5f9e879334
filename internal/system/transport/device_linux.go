package transport

import (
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

func newDevice(conn net.Conn) io.ReadWriter {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return rawDevice{raw}
		}
	}
	return conn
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
