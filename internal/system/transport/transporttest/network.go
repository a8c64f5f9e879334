// Package transporttest provides an in-memory transport.Network with DNS, latency and packet loss. It opens no socket,
// and blocks only on channels and timers, so it works inside testing/synctest.
//
// It models TCP as the transport sees it: a connection to a dropped address hangs, data on a blocked path is
// retransmitted until transport.AcknowledgementTimeout, and data for a closed socket causes a reset.
package transporttest

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

const (
	retransmissionInterval = time.Second
	listenBacklog          = 4096
	socketBufferSize       = 256 << 10
	firstEphemeralPort     = 32768
)

// Network connects hosts. Its zero value has no latency and drops nothing. It is safe for concurrent use.
type Network struct {
	// Latency is the one-way delay. Set it before the first use.
	Latency time.Duration
	// LookupDelay is the duration of a DNS lookup. After the first use, change it with SetLookupDelay.
	LookupDelay time.Duration

	mutex         sync.Mutex // also guards every socket
	listeners     map[netip.AddrPort]*listener
	ipsByName     map[string][]netip.Addr
	isBlocked     func(source, target netip.Addr) bool
	dialedTargets []netip.AddrPort
}

// NewHost returns the view of a machine with the given IP.
func (n *Network) NewHost(ip netip.Addr) transport.Network { return &host{network: n, ip: ip} }

// SetName sets the DNS answer for name.
func (n *Network) SetName(name string, ips ...netip.Addr) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ipsByName == nil {
		n.ipsByName = map[string][]netip.Addr{}
	}
	n.ipsByName[name] = ips
}

// SetLookupDelay changes the duration of later DNS lookups.
func (n *Network) SetLookupDelay(delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.LookupDelay = delay
}

// SetFilter silently drops the packets for which isBlocked returns true. A nil filter drops nothing.
func (n *Network) SetFilter(isBlocked func(source, target netip.Addr) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isBlocked = isBlocked
}

// IsolateHost sets a filter that drops all packets from and to ip.
func (n *Network) IsolateHost(ip netip.Addr) {
	n.SetFilter(func(source, target netip.Addr) bool { return source == ip || target == ip })
}

// DialedTargets returns the target of every dial so far.
func (n *Network) DialedTargets() []netip.AddrPort {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.dialedTargets)
}

// canExchange requires the mutex.
func (n *Network) canExchange(a, b netip.Addr) bool {
	return n.isBlocked == nil || !n.isBlocked(a, b) && !n.isBlocked(b, a)
}

type host struct {
	network *Network
	ip      netip.Addr
}

func (h *host) LookupIP(ctx context.Context, family, name string) ([]netip.Addr, error) {
	h.network.mutex.Lock()
	delay := h.network.LookupDelay
	h.network.mutex.Unlock()
	if err := sleep(ctx, delay); err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	isOtherFamily := func(ip netip.Addr) bool { return ip.Unmap().Is4() != (family == "ip4") }
	if ips := slices.DeleteFunc(slices.Clone(h.network.ipsByName[name]), isOtherFamily); len(ips) > 0 {
		return ips, nil
	}
	return nil, &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
}

func (h *host) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n := h.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[parsed] != nil {
		return nil, syscall.EADDRINUSE
	}
	if n.listeners == nil {
		n.listeners = map[netip.AddrPort]*listener{}
	}
	n.listeners[parsed] = &listener{network: n, address: parsed, backlog: make(chan *socket, listenBacklog)}
	return n.listeners[parsed], nil
}

func (h *host) Dial(ctx context.Context, target netip.AddrPort) (net.Conn, error) {
	n := h.network
	n.mutex.Lock()
	n.dialedTargets = append(n.dialedTargets, target)
	source := netip.AddrPortFrom(h.ip, uint16(len(n.dialedTargets))|firstEphemeralPort)
	n.mutex.Unlock()
	for delay := 2 * n.Latency; ; delay = retransmissionInterval {
		if err := sleep(ctx, delay); err != nil {
			return nil, err
		}
		if conn, err := n.connectSockets(source, target); conn != nil || err != nil {
			return conn, err
		}
	}
}

func sleep(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(delay):
		return nil
	}
}

// connectSockets returns nil and no error if the packets are dropped.
func (n *Network) connectSockets(source, target netip.AddrPort) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.canExchange(source.Addr(), target.Addr()) {
		return nil, nil
	}
	listener := n.listeners[target]
	if listener == nil || len(listener.backlog) == listenBacklog {
		return nil, syscall.ECONNREFUSED
	}
	client, server := newSocket(n, source), newSocket(n, target)
	client.remote, server.remote = server, client
	listener.backlog <- server
	return client, nil
}

type listener struct {
	network *Network
	address netip.AddrPort
	backlog chan *socket
}

func (l *listener) Accept() (net.Conn, error) {
	if accepted, ok := <-l.backlog; ok {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Close() error {
	l.network.mutex.Lock()
	if l.network.listeners[l.address] == l {
		delete(l.network.listeners, l.address)
		close(l.backlog)
	}
	l.network.mutex.Unlock()
	for pending := range l.backlog {
		pending.Close()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }
