package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/chain"
)

var errConnectionRate = fmt.Errorf("validator exceeds %d connections per second", connectionsPerSecond)

func (t *Transport) acceptConnections() {
	isFailing := false
	limiter := rate.NewLimiter(acceptsPerSecond, acceptsPerSecond)
	for acceptCount := 0; ; acceptCount++ {
		if acceptCount%acceptBatchSize == 0 && limiter.WaitN(t.ctx, acceptBatchSize) != nil {
			return
		}
		raw, err := t.listener.Accept()
		if err == nil {
			isFailing = false
			t.startInboundHandshake(raw)
			continue
		}
		// Errors such as EMFILE end when other connections close.
		select {
		case <-t.ctx.Done():
			return
		case <-time.After(acceptRetryDelay):
		}
		if !isFailing {
			t.config.Logger.Warn("cannot accept connections", "error", err)
		}
		isFailing = true
	}
}

func (t *Transport) startInboundHandshake(raw net.Conn) {
	ctx, cancel := context.WithTimeout(t.ctx, HandshakeTimeout)
	refuse := func() {
		cancel()
		t.counters.refusedHandshakeCount.Add(1)
		raw.Close()
	}
	slot := t.handshakes.acquireSlot(time.Now(), getIP(raw.RemoteAddr()), cancel)
	isStarted := slot != nil && t.startTask(func() {
		defer cancel()
		defer t.handshakes.finishSlot(slot)
		if err := t.serveHandshake(ctx, raw); err != nil {
			t.config.Logger.Debug("inbound handshake failed", "address", raw.RemoteAddr(), "error", err)
			refuse()
		}
	})
	if !isStarted {
		refuse()
	}
}

// serveHandshake authenticates an inbound connection and passes it to the handler of its kind.
func (t *Transport) serveHandshake(ctx context.Context, raw net.Conn) error {
	info := ConnInfo{Address: raw.RemoteAddr().String()}
	socket := &socket{Conn: raw, counters: &t.counters}
	stream := tls.Server(socket, &tls.Config{
		SessionTicketsDisabled: true,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			config, err := t.admitClient(hello.ServerName, &info)
			if errors.Is(err, errConnectionRate) {
				select {
				case <-time.After(rateRefusalDelay):
				case <-ctx.Done():
				}
			}
			return config, err
		},
	})
	if err := stream.HandshakeContext(ctx); err != nil {
		return err
	}
	if !t.budget.spendToken(info.Peer) {
		return errConnectionRate
	}
	if info.Kind == KindProbe {
		return raw.Close()
	}
	conn, err := t.newConn(socket, stream, info)
	if err != nil {
		return err
	}
	t.getHandler(info.Kind)(conn)
	return nil
}

// admitClient decides on the identity that the client claims in SNI, which its certificate must then match. In TLS 1.3
// a client finishes before the server has seen its certificate, so a later refusal would cost Dial a round trip.
func (t *Transport) admitClient(serverName string, info *ConnInfo) (*tls.Config, error) {
	peer, err := chain.ParseValidatorID(serverName)
	if err != nil {
		return nil, fmt.Errorf("TLS server name: %w", err)
	}
	isSelf := peer == t.identity.id
	if !isSelf && !t.config.Admit(peer) {
		return nil, fmt.Errorf("validator %s is not registered", peer)
	}
	if !t.budget.hasToken(peer) {
		return nil, errConnectionRate
	}
	info.Peer = peer
	config := t.identity.newTLSConfig(info)
	for kind := range kindCount {
		if kind == KindProbe || !isSelf && t.getHandler(kind) != nil {
			config.NextProtos = append(config.NextProtos, t.identity.protocols[kind])
		}
	}
	return config, nil
}
