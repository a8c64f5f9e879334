package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// deferPortAllocation has no equivalent on macOS.
func deferPortAllocation(int) {}

// setKernelTimeout leaves AcknowledgementTimeout to the kernel, because macOS does not tell when a segment last arrived.
func setKernelTimeout(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(AcknowledgementTimeout.Seconds()))
}

func readDeliveryState(int) deliveryState { return deliveryState{} }

func getKernelRTT(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Srtt) * time.Millisecond
}

func newDevice(conn net.Conn) device { return blockingDevice{conn} }
