package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/tuvara-chain/tuvara/chain"
)

// nat64ProbeName has only the IPv4 addresses nat64ProbeIP and its successor, so an IPv6 answer reveals the prefix of
// the network's NAT64 (RFC 7050).
const nat64ProbeName = "ipv4only.arpa."

var nat64ProbeIP = netip.AddrFrom4([4]byte{192, 0, 0, 170})

// ResolveAddress returns the permitted targets of HOST:PORT. Names are resolved on every dial, and the checked IPs are
// the ones dialed, so a second DNS answer cannot bypass the check. The error wraps ErrLookupFailed if it is unknown
// whether the name exists.
func (t *Transport) ResolveAddress(ctx context.Context, address string) ([]netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("port: %w", err)
	}
	ips, err := t.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	var targets []netip.AddrPort
	for _, ip := range ips {
		ip = ip.Unmap()
		if t.config.AllowPrivateAddresses || chain.IsPublicIP(extractNAT64Target(ip)) {
			targets = append(targets, netip.AddrPortFrom(ip, uint16(port)))
		}
	}
	if len(targets) == 0 {
		return nil, fmt.Errorf("%w: %v", ErrPrivateAddress, ips)
	}
	return interleaveFamilies(targets, maxIPsPerName), nil
}

func (t *Transport) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	ctx, cancel := t.startTimeout(ctx, LookupTimeout)
	defer cancel()
	ips, err := t.config.Network.LookupIP(ctx, host)
	if err == nil || isNameMissing(err) {
		return ips, err
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("lookup %s: %w", host, context.Cause(ctx))
	}
	return nil, fmt.Errorf("%w: %w", ErrLookupFailed, err)
}

// interleaveFamilies returns at most limit of targets, alternating between IPv4 and IPv6 and otherwise in the
// resolver's order (RFC 8305, section 4). A family that does not work then delays a dial by one dialStagger.
func interleaveFamilies(targets []netip.AddrPort, limit int) (ordered []netip.AddrPort) {
	for index := 0; len(targets) > 0 && len(ordered) < limit; {
		selected := targets[index]
		ordered, targets = append(ordered, selected), slices.Delete(targets, index, index+1)
		index = max(0, slices.IndexFunc(targets, func(target netip.AddrPort) bool {
			return target.Addr().Is4() != selected.Addr().Is4()
		}))
	}
	return ordered
}

// nat64Prefixes are the well-known prefix of RFC 6052, and the local-use range of RFC 8215 with its usual length of 96.
var nat64Prefixes = []netip.Prefix{netip.MustParsePrefix("64:ff9b::/96"), netip.MustParsePrefix("64:ff9b:1::/96")}

// extractNAT64Target returns the IPv4 address to which a NAT64 translates ip, or else ip.
func extractNAT64Target(ip netip.Addr) netip.Addr {
	if !slices.ContainsFunc(nat64Prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(ip) }) {
		return ip
	}
	return netip.AddrFrom4([4]byte(ip.AsSlice()[12:]))
}

// translateToNAT64 returns the IPv6 address that leads to the IPv4 address ip, if the network has a NAT64.
func (t *Transport) translateToNAT64(ctx context.Context, ip netip.Addr) (netip.Addr, bool) {
	answers, _ := t.resolveHost(ctx, nat64ProbeName) // a failed lookup means no NAT64
	for _, answer := range answers {
		answer = answer.Unmap()
		if answer.Is6() && slices.Equal(answer.AsSlice()[12:], nat64ProbeIP.AsSlice()) {
			return netip.AddrFromSlice(append(answer.AsSlice()[:12], ip.AsSlice()...))
		}
	}
	return netip.Addr{}, false
}
