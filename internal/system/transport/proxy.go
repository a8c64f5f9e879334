package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/net/proxy"
)

// ErrResolvedByProxy means that only the proxy may look up a name. Dial accepts the name itself.
var ErrResolvedByProxy = errors.New("the proxy resolves names")

// Proxy is a SOCKS5 server. A Transport with one opens no other connection, and looks up no name but the proxy's.
type Proxy struct {
	host        string
	port        uint16
	credentials *proxy.Auth
}

// ParseProxy parses socks5://[USER:PASSWORD@]HOST[:PORT], or the same with socks5h. Its errors omit text, which may hold a password.
func ParseProxy(text string) (*Proxy, error) {
	const defaultPort, expected = "1080", "expected socks5://[USER:PASSWORD@]HOST[:PORT]"
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/") != "" {
		return nil, errors.New("is malformed, " + expected)
	}
	if parsed.Scheme != "socks5" && parsed.Scheme != "socks5h" {
		return nil, fmt.Errorf("has scheme %q, %s", parsed.Scheme, expected)
	}
	port, err := strconv.ParseUint(cmp.Or(parsed.Port(), defaultPort), 10, 16)
	if err != nil || port == 0 {
		return nil, fmt.Errorf("has port %q, expected 1 to 65535", parsed.Port())
	}
	server := &Proxy{host: parsed.Hostname(), port: uint16(port)}
	if user := parsed.User; user != nil {
		password, _ := user.Password()
		server.credentials = &proxy.Auth{User: user.Username(), Password: password}
	}
	return server, nil
}

// String returns HOST:PORT, without the credentials.
func (p *Proxy) String() string { return net.JoinHostPort(p.host, strconv.Itoa(int(p.port))) }

// dialThroughProxy checks an IP as a direct dial does. It cannot check the IPs of a name, which only the proxy learns.
func (d *peerDial) dialThroughProxy(ctx context.Context, address string) (*Conn, error) {
	t := d.transport
	if _, err := t.resolveTargets(ctx, "", address); err != nil && !errors.Is(err, ErrResolvedByProxy) {
		return nil, fmt.Errorf("address %q: %w", address, err)
	}
	raw, err := t.connectProxy(ctx)
	if err != nil {
		// A refusal by the proxy's own host says nothing about the peer, so the cause is not wrapped.
		return nil, fmt.Errorf("proxy %s: %s", t.config.Proxy, err.Error())
	}
	if err := t.requestTunnel(ctx, raw, address); err != nil {
		raw.Close()
		return nil, fmt.Errorf("proxy %s: connect to %s: %w", t.config.Proxy, address, err)
	}
	return d.runHandshake(ctx, raw, address)
}

func (t *Transport) connectProxy(ctx context.Context) (raw net.Conn, err error) {
	ctx, cancel := t.startTimeout(ctx, LookupTimeout)
	defer cancel()
	server := t.config.Proxy
	literal, err := netip.ParseAddr(server.host)
	ips := []netip.Addr{literal}
	if err != nil {
		if ips, err = t.config.Network.LookupIP(ctx, "ip4", server.host); len(ips) == 0 {
			ips, err = t.config.Network.LookupIP(ctx, "ip6", server.host)
		}
	}
	for _, ip := range ips {
		connectContext, cancel := t.startTimeout(ctx, ConnectTimeout)
		raw, err = t.config.Network.Dial(connectContext, netip.AddrPortFrom(ip.Unmap(), server.port))
		cancel()
		if err == nil {
			return raw, nil
		}
	}
	return nil, cmp.Or(err, errNoTarget)
}

// requestTunnel makes raw, a connection to the proxy, lead to address.
func (t *Transport) requestTunnel(ctx context.Context, raw net.Conn, address string) error {
	timeout := ConnectTimeout
	if _, err := netip.ParseAddrPort(address); err != nil {
		timeout = LookupTimeout
	}
	ctx, cancel := t.startTimeout(ctx, timeout)
	defer cancel()
	stopCancellation := context.AfterFunc(ctx, func() { raw.Close() })
	dialer, err := proxy.SOCKS5("tcp", t.config.Proxy.String(), t.config.Proxy.credentials, openConnection{raw})
	if err == nil {
		_, err = dialer.Dial("tcp", address)
	}
	var failure *net.OpError
	switch isStopped := stopCancellation(); {
	case !isStopped:
		return context.Cause(ctx)
	case !errors.As(err, &failure):
		return err
	case strings.HasSuffix(failure.Err.Error(), "connection refused"): // The reply code has an unexported type.
		return syscall.ECONNREFUSED
	}
	return failure.Err
}

// openConnection is a proxy.Dialer that returns an existing connection.
type openConnection struct{ raw net.Conn }

func (c openConnection) Dial(string, string) (net.Conn, error) { return c.raw, nil }
