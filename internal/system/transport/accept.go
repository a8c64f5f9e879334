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
	"github.com/tuvara-chain/tuvara/internal/system/budget"
)

var errBudgetExhausted = errors.New("validator has exhausted its budget")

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
	ctx, cancel := t.startTimeout(t.ctx, HandshakeTimeout)
	refuse := func() {
		cancel()
		t.counters.refusedHandshakeCount.Add(1)
		raw.Close()
	}
	slot := t.handshakes.acquireSlot(time.Now(), getIP(raw.RemoteAddr()), cancel)
	isStarted := slot != nil && t.startTask(func() {
		defer cancel()
		if err := t.serveHandshake(ctx, raw); err != nil {
			t.config.Logger.Debug("inbound handshake failed", "address", raw.RemoteAddr(), "error", err)
			refuse()
			t.handshakes.finishSlot(slot)
			return
		}
		t.handshakes.freeSlot(slot)
	})
	if !isStarted {
		refuse()
	}
}

// serveHandshake authenticates an inbound connection and passes it to the handler of its kind.
func (t *Transport) serveHandshake(ctx context.Context, raw net.Conn) error {
	info := ConnInfo{Address: raw.RemoteAddr().String()}
	socket := t.newSocket(raw)
	stream := tls.Server(socket, &tls.Config{
		SessionTicketsDisabled: true,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			config, err := t.admitClient(hello, &info)
			if errors.Is(err, errBudgetExhausted) {
				socket.permit.free()
				select {
				case <-time.After(rateRefusalDelay):
				case <-ctx.Done():
				}
			}
			return config, err
		},
	})
	err := stream.HandshakeContext(ctx)
	socket.permit.free()
	if err != nil {
		return err
	}
	t.chargeLink(info.Peer, budget.ConnectionCost)
	if info.Peer == t.identity.id && info.Nonce != t.identity.nonce && t.config.OnOwnProbe != nil {
		t.config.OnOwnProbe(info)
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
func (t *Transport) admitClient(hello *tls.ClientHelloInfo, info *ConnInfo) (*tls.Config, error) {
	peer, err := chain.ParseValidatorID(hello.ServerName)
	if err != nil {
		return nil, fmt.Errorf("TLS server name: %w", err)
	}
	kind, isKnown := t.identity.selectKind(hello.SupportedProtos)
	if !isKnown {
		// crypto/tls then sends the alert no_application_protocol, from which the dialer learns that the chain IDs differ.
		return &tls.Config{MinVersion: tls.VersionTLS13, NextProtos: []string{t.identity.protocolNames[KindProbe]}}, nil
	}
	if !t.isAdmitted(peer, kind) {
		return nil, fmt.Errorf("validator %s is not admitted for a %s connection", peer, kind)
	}
	// The identity is not yet proven, so nothing is charged.
	if t.budgets.GetDelay(peer) > 0 {
		return nil, errBudgetExhausted
	}
	info.Peer = peer
	config := t.identity.newTLSConfig(info)
	config.NextProtos = []string{t.identity.protocolNames[kind]}
	return config, nil
}

func (t *Transport) isAdmitted(peer chain.ValidatorID, kind Kind) bool {
	if peer == t.identity.id {
		return kind == KindProbe
	}
	if kind != KindProbe && t.getHandler(kind) == nil {
		return false
	}
	return t.config.Admit(peer)
}
