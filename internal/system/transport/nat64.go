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
	// checkLookupTimeout bounds the delay that each unanswered lookup of findPrefixesForCheck adds to a dial.
	checkLookupTimeout = 2 * time.Second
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

// findPrefixesForCheck returns the network's prefixes, if they decide whether one of the ips of host is private. After a
// failed discovery it uses the last result. Without one it compares ips with the name's IPv4 addresses, from which a
// DNS64 would have derived them. It never fails, because a network may resolve only its own names, or none.
func (t *Transport) findPrefixesForCheck(ctx context.Context, host string, ips []netip.Addr) []netip.Prefix {
	needsPrefixes := slices.ContainsFunc(ips, mayEmbedPrivateHost)
	if needsPrefixes {
		ctx, cancel := t.startTimeout(ctx, checkLookupTimeout)
		defer cancel()
		t.discoverPrefixes(ctx)
	}
	if last := t.nat64Prefixes.Load(); last != nil {
		return *last
	}
	if _, err := netip.ParseAddr(host); err == nil || !needsPrefixes {
		return nil
	}
	ctx, cancel := t.startTimeout(ctx, checkLookupTimeout)
	defer cancel()
	originals, _ := t.lookUpName(ctx, "ip4", host)
	return derivePrefixes(ips, originals...)
}

// discoverPrefixes returns nil, and keeps the last result, if the lookup fails.
func (t *Transport) discoverPrefixes(ctx context.Context) []netip.Prefix {
	answers, err := t.lookUpName(ctx, "ip6", nat64ProbeName)
	if err != nil && !isNameMissing(err) {
		return nil
	}
	prefixes := derivePrefixes(answers, nat64ProbeIP)
	t.nat64Prefixes.Store(&prefixes)
	return prefixes
}

// derivePrefixes returns each prefix after which one of the IPv6 addresses embeds one of originals.
func derivePrefixes(addresses []netip.Addr, originals ...netip.Addr) (prefixes []netip.Prefix) {
	for _, address := range addresses {
		for _, length := range nat64PrefixLengths {
			embedded := extractIPv4(address, length)
			if slices.ContainsFunc(originals, func(original netip.Addr) bool { return original.Unmap() == embedded }) {
				prefixes = append(prefixes, netip.PrefixFrom(address, length).Masked())
			}
		}
	}
	return prefixes
}

// translateToNAT64 returns the IPv6 address that leads to the IPv4 address ip, if the network has a NAT64 with a /96.
func (t *Transport) translateToNAT64(ctx context.Context, ip netip.Addr) (netip.Addr, bool) {
	for _, prefix := range t.discoverPrefixes(ctx) {
		if prefix.Bits() == usualPrefixLength {
			return netip.AddrFromSlice(append(prefix.Addr().AsSlice()[:usualPrefixLength/8], ip.AsSlice()...))
		}
	}
	return netip.Addr{}, false
}
