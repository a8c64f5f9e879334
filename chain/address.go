package chain

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

const (
	maxDNSNameLength  = 253
	maxDNSLabelLength = 63
)

// globalIPv6Prefix is the only range from which IANA allocates global unicast IPv6.
var globalIPv6Prefix = netip.MustParsePrefix("2000::/3")

// specialPrefixes are the ranges that are not globally reachable although
// netip reports them as global unicast and not private. The documentation
// ranges are omitted: they lead to no host, and examples use them as public addresses.
var specialPrefixes = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),     // "this network"
	netip.MustParsePrefix("100.64.0.0/10"), // carrier-grade NAT
	netip.MustParsePrefix("192.0.0.0/24"),  // protocol assignments
	netip.MustParsePrefix("198.18.0.0/15"), // benchmarking
	netip.MustParsePrefix("240.0.0.0/4"),   // reserved
	netip.MustParsePrefix("2001::/23"),     // protocol assignments, Teredo included
	netip.MustParsePrefix("2002::/16"),     // 6to4, which can embed a private IPv4 address
}

// Seed is a validator and the address at which a new node first contacts it.
type Seed struct {
	ID      ValidatorID
	Address string
}

// ParseSeed decodes ID@HOST:PORT and normalizes the address.
func ParseSeed(text string) (Seed, error) {
	idText, addressText, found := strings.Cut(text, "@")
	if !found {
		return Seed{}, fmt.Errorf("seed %s is not ID@HOST:PORT", quoteValue(text))
	}
	id, err := ParseValidatorID(idText)
	if err != nil {
		return Seed{}, fmt.Errorf("seed %w", err)
	}
	address, err := NormalizeAddress(addressText)
	if err != nil {
		return Seed{}, fmt.Errorf("seed %w", err)
	}
	return Seed{ID: id, Address: address}, nil
}

// String returns ID@HOST:PORT.
func (s Seed) String() string { return s.ID.String() + "@" + s.Address }

// NormalizeAddress checks the syntax of a dialable HOST:PORT and returns its
// canonical form: a lower-case DNS name or the shortest text of a unicast IP,
// and a port without leading zeros. It resolves nothing.
func NormalizeAddress(hostPort string) (string, error) {
	trimmed := strings.TrimSpace(hostPort)
	if len(trimmed) > MaxAddressLength {
		return "", fmt.Errorf("address %s has %d bytes, limit %d", quoteValue(hostPort), len(trimmed), MaxAddressLength)
	}
	host, portText, err := net.SplitHostPort(trimmed)
	if err != nil {
		return "", fmt.Errorf("address %s is not HOST:PORT or [IPv6]:PORT", quoteValue(hostPort))
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", fmt.Errorf("address %s has port %s, expected 1 to 65535", quoteValue(hostPort), quoteValue(portText))
	}
	host, err = normalizeHost(host)
	if err != nil {
		return "", fmt.Errorf("address %s: %w", quoteValue(hostPort), err)
	}
	return net.JoinHostPort(host, strconv.FormatUint(port, 10)), nil
}

func normalizeHost(host string) (string, error) {
	ip, err := netip.ParseAddr(host)
	switch {
	case err != nil && isDNSName(host):
		return strings.ToLower(host), nil
	case err != nil:
		return "", errors.New("host is neither an IP address nor an ASCII DNS name")
	case ip.Zone() != "":
		return "", errors.New("an IPv6 zone has no meaning on another machine")
	case ip.Unmap().IsUnspecified() || ip.IsMulticast():
		return "", errors.New("an unspecified or multicast IP cannot be dialed")
	}
	return ip.Unmap().String(), nil
}

// isDNSName rejects a numeric last label, because C resolvers read names such
// as "127.1" and "0x7f000001" as IPv4 addresses.
func isDNSName(name string) bool {
	name = strings.TrimSuffix(name, ".")
	labels := strings.Split(name, ".")
	if len(name) > maxDNSNameLength || slices.ContainsFunc(labels, isInvalidDNSLabel) {
		return false
	}
	lastLabel := strings.ToLower(labels[len(labels)-1])
	return strings.Trim(lastLabel, "0123456789") != "" && !strings.HasPrefix(lastLabel, "0x")
}

func isInvalidDNSLabel(label string) bool {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_"
	return label == "" || len(label) > maxDNSLabelLength ||
		strings.Trim(label, alphabet) != "" || strings.Trim(label, "-") != label
}

// IsPublicIP reports whether ip is globally reachable. Loopback, private,
// link-local, multicast and reserved addresses are not, also when mapped to IPv6.
func IsPublicIP(ip netip.Addr) bool {
	ip = ip.Unmap()
	if !ip.IsGlobalUnicast() || ip.IsPrivate() || (ip.Is6() && !globalIPv6Prefix.Contains(ip)) {
		return false
	}
	return !slices.ContainsFunc(specialPrefixes, func(prefix netip.Prefix) bool { return prefix.Contains(ip) })
}
