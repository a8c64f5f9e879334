package gossipservice

import (
	"encoding/hex"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
)

// unstableAddressFlags are Linux's IFA_F_TEMPORARY and IFA_F_DEPRECATED.
const unstableAddressFlags = 0x01 | 0x20

func listInterfaceIPs() (ips []addressvote.InterfaceIP) {
	addresses, _ := net.InterfaceAddrs() // without them, the polls find the candidates
	// Package net reports no flags. Where this file is missing, all addresses count as stable.
	table, _ := os.ReadFile("/proc/self/net/if_inet6")
	flagsByHexIP := map[string]uint64{}
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > 4 {
			flagsByHexIP[fields[0]], _ = strconv.ParseUint(fields[4], 16, 32)
		}
	}
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			flags := flagsByHexIP[hex.EncodeToString(prefix.Addr().AsSlice())]
			ips = append(ips, addressvote.InterfaceIP{IP: prefix.Addr(), IsTemporary: flags&unstableAddressFlags != 0})
		}
	}
	return ips
}
