package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"github.com/tuvara-chain/tuvara/chain"
)

// Network provides the sockets and name resolution of one Transport. Package transporttest has an in-memory one.
type Network interface {
	// Listen is called once, before any Dial.
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, target netip.AddrPort) (net.Conn, error)
	// LookupIP returns the addresses of family "ip4" or "ip6".
	LookupIP(ctx context.Context, family, name string) ([]netip.Addr, error)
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
	if isUsableSource(n.listenIP, target.Addr()) {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(n.listenIP, 0))
		dialer.Control = func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(descriptor uintptr) { deferPortAllocation(int(descriptor)) })
		}
	}
	return dialer.DialContext(ctx, "tcp", target.String())
}

// isUsableSource reports whether the listen IP has the family and the scope of target. Otherwise it probably has no
// route there, as behind a local proxy or a tunnel, and the kernel selects the source address.
func isUsableSource(source, target netip.Addr) bool {
	return !source.IsUnspecified() && source.Is4() == target.Is4() && source.IsLoopback() == target.IsLoopback() &&
		chain.IsPublicIP(source) == chain.IsPublicIP(extractNAT64Target(target))
}

func (*systemNetwork) LookupIP(ctx context.Context, family, name string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, family, name)
}

// isNameMissing includes the AddrError of a name that the hosts file lists only in the other family.
func isNameMissing(err error) bool {
	var dnsError *net.DNSError
	return (errors.As(err, &dnsError) && dnsError.IsNotFound) || errors.As(err, new(*net.AddrError))
}

func getIP(address net.Addr) netip.Addr {
	tcpAddress, _ := address.(*net.TCPAddr)
	return tcpAddress.AddrPort().Addr().Unmap()
}
