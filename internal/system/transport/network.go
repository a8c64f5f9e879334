package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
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

// resolutionDelay is how long a lookup that has one family's addresses waits for the other's (RFC 8305, section 3). It is
// longer than that document's, because a later answer serves only the next dial.
const resolutionDelay = 500 * time.Millisecond

// LookupIP asks for each family separately, because some name servers never answer queries for one of them.
func (*systemNetwork) LookupIP(ctx context.Context, name string) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answers [2][]netip.Addr
	var failures [2]error
	var lookups sync.WaitGroup
	for index, family := range []string{"ip6", "ip4"} {
		lookups.Go(func() {
			answers[index], failures[index] = net.DefaultResolver.LookupNetIP(ctx, family, name)
			if failures[index] == nil {
				time.AfterFunc(resolutionDelay, cancel)
			}
		})
	}
	lookups.Wait()
	if ips := slices.Concat(answers[:]...); len(ips) > 0 {
		return ips, nil
	}
	// The name is missing only if both lookups say so.
	if isNameMissing(failures[0]) {
		return nil, failures[1]
	}
	return nil, failures[0]
}

func isNameMissing(err error) bool {
	var dnsError *net.DNSError
	return errors.As(err, &dnsError) && dnsError.IsNotFound
}

func getIP(address net.Addr) netip.Addr {
	tcpAddress, _ := address.(*net.TCPAddr)
	return tcpAddress.AddrPort().Addr().Unmap()
}
