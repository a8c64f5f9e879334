package main

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"

	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

// startFlood runs clientCount keyless clients against one of this benchmark's members. Each claims a registered ID, makes
// the member sign its part of the handshake, stalls until the member closes the connection, and reconnects.
func startFlood(ctx context.Context, target netip.AddrPort, clientCount int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	claimedID := transporttest.DeriveID(0).String()
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				stallHandshake(ctx, target, claimedID)
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func stallHandshake(ctx context.Context, target netip.AddrPort, claimedID string) {
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", target.String())
	if err != nil {
		return
	}
	defer raw.Close()
	chainHash := sha256.Sum256([]byte(chainID))
	_ = tls.Client(raw, &tls.Config{
		NextProtos:         []string{fmt.Sprintf("tuvara/4/mesh/%x", chainHash[:16])},
		ServerName:         claimedID,
		InsecureSkipVerify: true,
		CurvePreferences:   []tls.CurveID{tls.X25519},
		VerifyConnection: func(tls.ConnectionState) error {
			_, _ = io.Copy(io.Discard, raw)
			return io.EOF
		},
	}).HandshakeContext(ctx)
}
