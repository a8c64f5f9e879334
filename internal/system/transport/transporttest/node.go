package transporttest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"strconv"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
)

const listenPort = 7400

// DeriveKey returns the identity key of test validator number index.
func DeriveKey(index int) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(strconv.Itoa(index)))
	return ed25519.NewKeyFromSeed(seed[:])
}

// DeriveID returns the ID of test validator number index.
func DeriveID(index int) chain.ValidatorID {
	return chain.ValidatorID(DeriveKey(index).Public().(ed25519.PublicKey))
}

// DeriveIP returns the IP of host number index, 0 to 253. It lies in a documentation range, which counts as public.
func DeriveIP(index int) netip.Addr { return netip.AddrFrom4([4]byte{203, 0, 113, byte(index + 1)}) }

// DeriveAddress returns the listen address of host number index.
func DeriveAddress(index int) string { return netip.AddrPortFrom(DeriveIP(index), listenPort).String() }

// NewConfig returns the configuration of test validator number index, listening on port 7400 of ip. It admits every
// validator.
func (n *Network) NewConfig(index int, ip netip.Addr) transport.Config {
	return transport.Config{
		Key:           DeriveKey(index),
		ChainID:       "test",
		ListenAddress: netip.AddrPortFrom(ip, listenPort).String(),
		Admit:         func(chain.ValidatorID) bool { return true },
		Network:       n.NewHost(ip),
	}
}
