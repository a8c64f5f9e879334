package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// deferPortAllocation lets connections to different targets share a source port. It is only an optimization.
func deferPortAllocation(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}

// setKernelTimeout leaves AcknowledgementTimeout to closeSilentConnections. Linux applies its own timeout to a congested
// path and to a closed receive window as well.
func setKernelTimeout(descriptor int) error {
	// Linux has TCP_RTO_MAX_MS since 6.15. Without it a connection needs as long to recover as its congestion lasted.
	const optionMaxRetransmissionTimeout = 44
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, optionMaxRetransmissionTimeout, int(maxRetransmissionTimeout.Milliseconds()))
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(closedWindowTimeout.Milliseconds()))
}

func readDeliveryState(descriptor int) deliveryState {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return deliveryState{}
	}
	return deliveryState{
		isPending: info.Unacked > 0 || info.Notsent_bytes > 0,
		// Probes counts the unanswered probes of a closed window or a missing route. They are rare, so one loss is no silence.
		isAwaitingReply:     info.Unacked > 0 || info.Probes > 1,
		isBackingOff:        info.Retransmits > 0,
		silence:             time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond,
		queueDelay:          time.Duration(info.Rtt-min(info.Rtt, info.Min_rtt)) * time.Microsecond,
		retransmissionCount: info.Total_retrans,
	}
}

func getKernelRTT(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	// The smoothed estimate includes delayed acknowledgements; the recent minimum does not.
	return time.Duration(min(info.Rtt, info.Min_rtt)) * time.Microsecond
}
