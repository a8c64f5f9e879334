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
type rawDevice struct {
	conn             syscall.RawConn
	reading, writing *transfer
}

func newDevice(conn net.Conn) device {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return rawDevice{raw, newTransfer("read", unix.SYS_READ), newTransfer("write", unix.SYS_WRITE)}
		}
	}
	return blockingDevice{conn}
}

func (d rawDevice) Read(buffer []byte) (int, error) {
	d.reading.buffer = buffer
	count, err := d.reading.takeResult(d.conn.Read(d.reading.attempt))
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (d rawDevice) Write(buffer []byte) (total int, err error) {
	var count int
	for ; total < len(buffer) && err == nil; total += count {
		d.writing.buffer = buffer[total:]
		count, err = d.writing.takeResult(d.conn.Write(d.writing.attempt))
	}
	return total, err
}

func (d rawDevice) TryWrite(buffer []byte) (int, error) {
	d.writing.buffer = buffer
	return d.writing.takeResult(d.conn.Write(d.writing.attemptOnce))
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

// transfer is the system call of one direction, which has one caller at a time. Its callbacks for syscall.RawConn are
// allocated once.
type transfer struct {
	name   string
	buffer []byte
	count  uintptr
	errno  unix.Errno
	// attempt asks to be called again when the socket is ready, and attemptOnce does not.
	attempt, attemptOnce func(descriptor uintptr) (isDone bool)
}

func newTransfer(name string, trap uintptr) *transfer {
	t := &transfer{name: name}
	t.attemptOnce = func(descriptor uintptr) bool {
		for t.errno = unix.EINTR; t.errno == unix.EINTR; {
			t.count, _, t.errno = unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer)))
		}
		return true
	}
	t.attempt = func(descriptor uintptr) bool { return t.attemptOnce(descriptor) && t.errno != unix.EAGAIN }
	return t
}

func (t *transfer) takeResult(pollError error) (int, error) {
	t.buffer = nil
	switch {
	case pollError != nil || t.errno == unix.EAGAIN:
		return 0, pollError
	case t.errno != 0:
		return 0, os.NewSyscallError(t.name, t.errno)
	}
	return int(t.count), nil
}
