package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
)

// errNoTarget ends the attempt of a family without addresses. raceAttempts omits it from its error.
var errNoTarget = errors.New("the family has no address")

// Dial connects to peer at the first of addresses where it answers. The peer accepts at most one connection per call,
// and none if Dial returns because ctx ended.
func (t *Transport) Dial(ctx context.Context, kind Kind, peer chain.ValidatorID, addresses []string) (*Conn, error) {
	if kind == KindProbe || kind >= kindCount {
		return nil, fmt.Errorf("dial %s: kind is %s, expected gossip, mesh or transient", peer.Short(), kind)
	}
	if peer == t.identity.id {
		return nil, fmt.Errorf("dial %s: peer is this node's own identity", peer.Short())
	}
	return t.dialPeer(ctx, kind, peer, addresses)
}

// Probe returns the nonce of the first process that answers as peer at one of addresses. peer may be this node's own
// identity; the result equals Nonce if the address leads back to this process.
func (t *Transport) Probe(ctx context.Context, peer chain.ValidatorID, addresses []string) (ProcessNonce, error) {
	conn, err := t.dialPeer(ctx, KindProbe, peer, addresses)
	if err != nil {
		return ProcessNonce{}, err
	}
	conn.Close()
	return conn.info.Nonce, nil
}

func (t *Transport) dialPeer(ctx context.Context, kind Kind, peer chain.ValidatorID, addresses []string) (*Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	dial := &peerDial{transport: t, kind: kind, peer: peer}
	dialAddress := dial.dialAddress
	if t.config.Proxy != nil {
		dialAddress = dial.dialThroughProxy
	}
	conn, err := raceAttempts(ctx, addresses, dialAddress)
	t.foreignChains.recordDial(t.config.Clock.Now().Monotonic, peer, err)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", peer.Short(), err)
	}
	return conn, nil
}

// peerDial is the state that the concurrent attempts of one Dial share.
type peerDial struct {
	transport   *Transport
	kind        Kind
	peer        chain.ValidatorID
	isCommitted atomic.Bool
}

// dialAddress races the families of address, so that neither a slow lookup nor an unusable family delays the other
// by more than dialStagger (RFC 8305).
func (d *peerDial) dialAddress(ctx context.Context, address string) (*Conn, error) {
	lookups, stopLookups := d.transport.startLookups(ctx, address)
	conn, err := raceAttempts(ctx, lookups, func(ctx context.Context, family *lookup) (*Conn, error) {
		targets := family.waitForTargets(ctx)
		if len(targets) == 0 {
			return nil, errNoTarget
		}
		return raceAttempts(ctx, targets, d.dialTarget)
	})
	stopLookups()
	if conn == nil {
		return nil, fmt.Errorf("address %q: %w", address, cmp.Or(joinLookupErrors(lookups), err))
	}
	return conn, nil
}

// connectTarget opens a TCP connection, and returns the address that it dialed. A host without an IPv4 route tries its
// NAT64 (RFC 8305, section 7.1).
func (t *Transport) connectTarget(ctx context.Context, target netip.AddrPort) (net.Conn, netip.AddrPort, error) {
	connectContext, cancel := t.startTimeout(ctx, ConnectTimeout)
	defer cancel()
	raw, err := t.config.Network.Dial(connectContext, target)
	if err != nil && connectContext.Err() != nil {
		return nil, target, fmt.Errorf("connect to %s: %w", target, context.Cause(connectContext))
	}
	if errors.Is(err, syscall.ENETUNREACH) && target.Addr().Is4() && chain.IsPublicIP(target.Addr()) {
		translated, ok := t.translateToNAT64(ctx, target.Addr())
		if ok {
			return t.connectTarget(ctx, netip.AddrPortFrom(translated, target.Port()))
		}
	}
	return raw, target, err
}

func (d *peerDial) dialTarget(ctx context.Context, target netip.AddrPort) (*Conn, error) {
	raw, target, err := d.transport.connectTarget(ctx, target)
	if err != nil {
		return nil, err
	}
	return d.runHandshake(ctx, raw, target.String())
}

// runHandshake owns raw, which leads to address.
func (d *peerDial) runHandshake(ctx context.Context, raw net.Conn, address string) (*Conn, error) {
	t := d.transport
	ctx, cancel := t.startTimeout(ctx, HandshakeTimeout)
	defer cancel()
	stopCancellation := context.AfterFunc(ctx, func() { raw.Close() })
	defer stopCancellation()

	info := ConnInfo{Peer: d.peer, Outbound: true, Address: address}
	config := t.identity.newTLSConfig(&info)
	config.ServerName = t.identity.id.String()
	config.NextProtos = []string{t.identity.protocolNames[d.kind]}
	// crypto/tls calls this after it has authenticated the server, and before the flight that completes the server's
	// handshake. One attempt passes, and cannot be cancelled afterwards. Otherwise the peer could replace a connection
	// that this node keeps with one that it discards.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		isStopped := stopCancellation()
		isFirst := isStopped && d.isCommitted.CompareAndSwap(false, true)
		if !isFirst {
			return nil, context.Canceled
		}
		return &t.identity.certificate, nil
	}
	socket := t.newSocket(raw)
	stream := tls.Client(socket, config)
	socket.permit.acquire()
	err := stream.Handshake()
	socket.permit.free()
	if err != nil {
		raw.Close()
		return nil, explainHandshakeError(ctx, err)
	}
	t.chargeLink(d.peer, budget.ConnectionCost)
	return t.newConn(socket, stream, info)
}

func explainHandshakeError(ctx context.Context, err error) error {
	const alertNoApplicationProtocol = tls.AlertError(120)
	var alert *net.OpError
	switch {
	case ctx.Err() != nil:
		return fmt.Errorf("handshake: %w", context.Cause(ctx))
	case !errors.As(err, &alert) || alert.Op != "remote error":
		return fmt.Errorf("handshake: %w", err)
	case alert.Err.Error() == alertNoApplicationProtocol.Error(): // a received alert has an unexported type
		return fmt.Errorf("handshake refused: %w", ErrUnknownProtocol)
	}
	return fmt.Errorf("handshake refused (is this validator in the peer's registry?): %w", err)
}

// raceAttempts starts one attempt per candidate, the next one after dialStagger or a failure, until one succeeds. It
// returns after all started attempts have ended. The race in net.Dialer ends with the TCP handshake, so it would accept
// an address that another validator has taken over.
func raceAttempts[Candidate any](
	ctx context.Context, candidates []Candidate, attempt func(context.Context, Candidate) (*Conn, error),
) (*Conn, error) {
	switch len(candidates) {
	case 0:
		return nil, errors.New("no address is known")
	case 1:
		return attempt(ctx, candidates[0])
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attemptResult struct {
		conn *Conn
		err  error
	}
	results := make(chan attemptResult)
	var established *Conn
	var failures []error
	for runningCount := 0; ; {
		var stagger <-chan time.Time
		if len(candidates) > 0 && ctx.Err() == nil {
			candidate := candidates[0]
			candidates = candidates[1:]
			runningCount++
			go func() {
				conn, err := attempt(ctx, candidate)
				results <- attemptResult{conn, err}
			}()
			stagger = time.After(dialStagger)
		}
		if runningCount == 0 {
			break
		}
		select {
		case <-stagger:
		case result := <-results:
			runningCount--
			switch {
			case errors.Is(result.err, errNoTarget):
			case result.err != nil:
				failures = append(failures, result.err)
			case established != nil: // only with a server that requests no client certificate
				result.conn.Close()
			default:
				established = result.conn
				cancel()
			}
		}
	}
	if established != nil {
		return established, nil
	}
	return nil, errors.Join(append(failures, ctx.Err())...)
}
