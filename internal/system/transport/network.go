package transport

import (
	"context"
	"net"
	"net/netip"
	"syscall"
)

// Network provides the sockets and name resolution of one Transport. Package transporttest has an in-memory one.
type Network interface {
	// Listen is called once, before any Dial.
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, target netip.AddrPort) (net.Conn, error)
	LookupIP(ctx context.Context, name string) ([]netip.Addr, error)
}

// Heartbeats make TCP keepalive packets, which package net enables by default, redundant.
const keepAliveDisabled = -1

type systemNetwork struct {
	listenIP netip.Addr
}

func (n *systemNetwork) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: keepAliveDisabled}
	// Listeners default to Multipath TCP, whose sockets do not support TCP_USER_TIMEOUT.
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	n.listenIP = getIP(listener.Addr())
	return listener, nil
}

func (n *systemNetwork) Dial(ctx context.Context, target netip.AddrPort) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: keepAliveDisabled}
	if !n.listenIP.IsUnspecified() && n.listenIP.Is4() == target.Addr().Is4() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(n.listenIP, 0))
		dialer.Control = func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(descriptor uintptr) { deferPortAllocation(int(descriptor)) })
		}
	}
	return dialer.DialContext(ctx, "tcp", target.String())
}

func (*systemNetwork) LookupIP(ctx context.Context, name string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", name)
}

func getIP(address net.Addr) netip.Addr {
	tcpAddress, _ := address.(*net.TCPAddr)
	return tcpAddress.AddrPort().Addr().Unmap()
}
