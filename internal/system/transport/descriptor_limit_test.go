package transport

import (
	"crypto/ed25519"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// The limit applies to the process, so this test is not parallel.
func TestHandshakesTakeAnEighthOfTheDescriptors(t *testing.T) {
	var previous syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &previous))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: previous.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &previous)) }()
	node, err := Listen(Config{
		Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ListenAddress: "127.0.0.1:0", Admit: func(chain.ValidatorID) bool { return true },
	})
	require.NoError(t, err)
	defer node.Close()
	slotCount, now := 0, time.Now()
	for node.handshakes.acquireSlot(now, netip.IPv6Loopback(), func() {}) != nil {
		slotCount++
	}
	if slotCount != 128 {
		t.Errorf("the node has %d handshake slots, expected 128", slotCount)
	}
}
