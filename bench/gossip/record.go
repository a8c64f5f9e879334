package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

const (
	listenPort       = 7400
	sequenceBasePort = 10000
	hostsPerSubnet   = 250
	seedCount        = 4
	versionSize      = 8
)

// record identifies one address record independently of the system under test.
type record struct {
	Owner int32
	// Sequence numbers the owner's records from 1. Zero means no record.
	Sequence uint16
	// MoveCount is the number of times that the owner changed its listen IP.
	MoveCount uint8
}

func getInitialRecord(owner int) record { return record{Owner: int32(owner), Sequence: 1} }

func (r record) getListenAddress() netip.AddrPort {
	ip := netip.AddrFrom4([4]byte{127, 1 + r.MoveCount, byte(r.Owner / hostsPerSubnet), byte(1 + r.Owner%hostsPerSubnet)})
	return netip.AddrPortFrom(ip, listenPort)
}

// newDialer binds outbound connections to the listen IP, which the partition rules match.
func (r record) newDialer() *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: r.getListenAddress().Addr().AsSlice()}}
}

// formatAddresses returns the published addresses: the listen address, and a
// second address whose port encodes Sequence.
func (r record) formatAddresses() []string {
	listen := r.getListenAddress()
	return []string{listen.String(), netip.AddrPortFrom(listen.Addr(), sequenceBasePort+r.Sequence).String()}
}

// parseAddresses inverts formatAddresses. Any other input gives Sequence 0.
func parseAddresses(owner int32, addresses []string) record {
	if len(addresses) == 2 {
		if second, err := netip.ParseAddrPort(addresses[1]); err == nil && second.Addr().Is4() {
			parsed := record{Owner: owner, Sequence: second.Port() - sequenceBasePort, MoveCount: second.Addr().As4()[1] - 1}
			if slices.Equal(parsed.formatAddresses(), addresses) {
				return parsed
			}
		}
	}
	return record{Owner: owner}
}

// encodePayload returns the version and addresses that a peer library carries.
func (r record) encodePayload() []byte {
	payload := binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixMilli()))
	return append(payload, strings.Join(r.formatAddresses(), ",")...)
}

func decodePayload(owner int32, payload []byte) record {
	return parseAddresses(owner, strings.Split(string(payload[min(versionSize, len(payload)):]), ","))
}

// registry holds the identity keys of all nodes.
type registry struct {
	keys       []ed25519.PrivateKey
	ownerByKey map[string]int32
}

func newRegistry(nodeCount int) *registry {
	r := &registry{ownerByKey: make(map[string]int32, nodeCount)}
	for owner := range int32(nodeCount) {
		seed := sha256.Sum256(fmt.Appendf(nil, "gossip benchmark node %d", owner))
		r.keys = append(r.keys, ed25519.NewKeyFromSeed(seed[:]))
		r.ownerByKey[string(r.getPublicKey(owner))] = owner
	}
	return r
}

func (r *registry) getPublicKey(owner int32) ed25519.PublicKey {
	return ed25519.PublicKey(r.keys[owner][ed25519.SeedSize:])
}
