package transport

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// nat64ProbeName has only the IPv4 addresses nat64ProbeIP and its successor, so an IPv6 answer reveals the prefix of
	// the network's NAT64 (RFC 7050).
	nat64ProbeName = "ipv4only.arpa."
	// literalDiscoveryTimeout bounds the delay that failed name servers add to the dial of an IP.
	literalDiscoveryTimeout = 2 * time.Second
	// reservedOctetIndex is the byte that an embedded IPv4 address skips (RFC 6052, section 2.2).
	reservedOctetIndex = 8
	usualPrefixLength  = 96
	// firstMulticastOctet starts the IPv4 addresses at which no host accepts a connection.
	firstMulticastOctet = 224
)

var (
	nat64ProbeIP       = netip.AddrFrom4([4]byte{192, 0, 0, 170})
	nat64PrefixLengths = []int{32, 40, 48, 56, 64, usualPrefixLength}
	// standardPrefixes are the well-known prefix of RFC 6052, and the local-use range of RFC 8215.
	standardPrefixes = []netip.Prefix{netip.MustParsePrefix("64:ff9b::/96"), netip.MustParsePrefix("64:ff9b:1::/96")}
)

// extractIPv4 returns the IPv4 address that the IPv6 address ip embeds after a prefix of that length.
func extractIPv4(ip netip.Addr, prefixLength int) netip.Addr {
	octets := ip.AsSlice()
	if prefixLength < usualPrefixLength {
		octets = slices.Delete(octets, reservedOctetIndex, reservedOctetIndex+1)
	}
	return netip.AddrFrom4([4]byte(octets[prefixLength/8:]))
}

// extractNAT64Target returns the IPv4 address to which a NAT64 translates ip, or else ip.
func extractNAT64Target(ip netip.Addr, networkPrefixes ...netip.Prefix) netip.Addr {
	for _, prefix := range slices.Concat(networkPrefixes, standardPrefixes) {
		if prefix.Contains(ip) {
			return extractIPv4(ip, prefix.Bits())
		}
	}
	return ip
}

// mayEmbedPrivateHost reports whether ip leads to a private IPv4 host under some prefix.
func mayEmbedPrivateHost(ip netip.Addr) bool {
	return ip.Unmap().Is6() && slices.ContainsFunc(nat64PrefixLengths, func(length int) bool {
		embedded := extractIPv4(ip, length)
		firstOctet := embedded.As4()[0]
		return firstOctet != 0 && firstOctet < firstMulticastOctet && !chain.IsPublicIP(embedded)
	})
}

// findPrefixesForCheck returns the network's prefixes, if they decide whether one of ips is private. After a failed
// discovery it uses the last result. Without one, only a literal IP passes: a host may have no name server at all.
func (t *Transport) findPrefixesForCheck(ctx context.Context, ips []netip.Addr, isLiteral bool) ([]netip.Prefix, error) {
	var err error
	if slices.ContainsFunc(ips, mayEmbedPrivateHost) {
		timeout := LookupTimeout
		if isLiteral {
			timeout = literalDiscoveryTimeout
		}
		ctx, cancel := t.startTimeout(ctx, timeout)
		defer cancel()
		_, err = t.discoverPrefixes(ctx)
	}
	if last := t.nat64Prefixes.Load(); last != nil {
		return *last, nil
	}
	if isLiteral {
		return nil, nil
	}
	return nil, err
}

func (t *Transport) discoverPrefixes(ctx context.Context) ([]netip.Prefix, error) {
	answers, err := t.lookUpName(ctx, "ip6", nat64ProbeName)
	if err != nil && !isNameMissing(err) {
		return nil, err
	}
	var prefixes []netip.Prefix
	for _, answer := range answers {
		for _, length := range nat64PrefixLengths {
			if extractIPv4(answer, length) == nat64ProbeIP {
				prefixes = append(prefixes, netip.PrefixFrom(answer, length).Masked())
			}
		}
	}
	t.nat64Prefixes.Store(&prefixes)
	return prefixes, nil
}

// translateToNAT64 returns the IPv6 address that leads to the IPv4 address ip, if the network has a NAT64 with a /96.
func (t *Transport) translateToNAT64(ctx context.Context, ip netip.Addr) (netip.Addr, bool) {
	prefixes, _ := t.discoverPrefixes(ctx) // a failed lookup means no NAT64
	for _, prefix := range prefixes {
		if prefix.Bits() == usualPrefixLength {
			return netip.AddrFromSlice(append(prefix.Addr().AsSlice()[:usualPrefixLength/8], ip.AsSlice()...))
		}
	}
	return netip.Addr{}, false
}
