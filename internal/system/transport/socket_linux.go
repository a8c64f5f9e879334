package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// deferPortAllocation lets connections to different targets share a source port. It is only an optimization.
func deferPortAllocation(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}

func setAcknowledgementTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

func getKernelRTT(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	// The smoothed estimate includes delayed acknowledgements; the recent minimum does not.
	return time.Duration(min(info.Rtt, info.Min_rtt)) * time.Microsecond
}
