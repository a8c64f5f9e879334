package transport

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/clock"
)

func TestSystemSocketsLimitRetransmissionsAndSendNoKeepAlives(t *testing.T) {
	network := &systemNetwork{}
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	outbound, err := network.Dial(t.Context(), netip.MustParseAddrPort(listener.Addr().String()))
	if err != nil {
		t.Fatal(err)
	}
	inbound, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	owner := &Transport{ctx: t.Context(), config: Config{Clock: clock.NewSystem()}, connections: map[chain.ValidatorID][]*Conn{}}
	for _, socket := range []*socket{owner.newSocket(outbound), owner.newSocket(inbound)} {
		conn, err := owner.newConn(socket, nil, ConnInfo{Kind: KindProbe})
		if err != nil {
			t.Fatal(err)
		}
		var timeoutMilliseconds, keepAlive int
		socket.useDescriptor(func(descriptor int) {
			timeoutMilliseconds, _ = unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			keepAlive, _ = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE)
		})
		if int64(timeoutMilliseconds) != closedWindowTimeout.Milliseconds() || keepAlive != 0 || conn.Info().RTT <= 0 {
			t.Errorf("TCP_USER_TIMEOUT is %d ms, SO_KEEPALIVE %d and RTT %s; expected %s, 0 and a positive RTT",
				timeoutMilliseconds, keepAlive, conn.Info().RTT, closedWindowTimeout)
		}
		conn.Close()
	}
}
