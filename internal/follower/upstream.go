package follower

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// requestTimeout equals the time for which a validator waits for a round that is due.
	requestTimeout = 10 * time.Second
	// readIdleTimeout exceeds two of the keep-alive intervals of an event stream.
	readIdleTimeout = 35 * time.Second
	// maxUpstreamConnections covers all requests that can be in flight.
	maxUpstreamConnections = maxFlights + backfillWindowSize + 4
	// maxByteRate bounds the CPU time that one upstream's replies cost. It is about 1,400 events per second.
	maxByteRate = 512 << 10
	// maxListSize is for a page of handovers, and maxItemSize for any header, round, message, info or error.
	maxListSize = 1 << 20
	maxItemSize = 16 << 10

	// syncLifetime is how long a successful poll counts.
	syncLifetime       = requestTimeout + 5*time.Second
	failureLogInterval = 30 * time.Second
)

type upstreamState int

const (
	// stateConnecting lasts until the end of the first poll.
	stateConnecting upstreamState = iota
	// stateSynced means that the follower holds the upstream's handovers and its latest round.
	stateSynced
	// stateDiverged means that the upstream replies, but its latest round is not in the highest trusted epoch.
	stateDiverged
	// stateOverdue means that the poll after a successful one has not ended, because the upstream or the disk is slow.
	stateOverdue
	stateUnreachable
	stateInvalid
)

// upstreamStatus is an upstream's state, and its counts since the start.
type upstreamStatus struct {
	state                    upstreamState
	since                    time.Time
	errorCount, invalidCount uint64
}

// upstream is one untrusted source.
type upstream struct {
	// position counts the --upstream flags from 1. Replies name it and not the URL, which may be a validator's private address.
	position  int
	client    *api.Client
	transport *http.Transport
	logger    *slog.Logger

	mutex    sync.Mutex
	status   upstreamStatus
	syncedAt time.Time
	// loggedAt is the time of the last warning, which limits the log of an upstream that keeps failing.
	loggedAt time.Time
}

func newUpstream(position int, address string, config Config) (*upstream, error) {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	parsed, err := url.Parse(address)
	switch {
	case err != nil:
		return nil, err
	case parsed.User != nil:
		return nil, fmt.Errorf("%q has a user name, but the routes that a follower reads are public", parsed.Redacted())
	case parsed.Scheme != "http" && parsed.Scheme != "https", parsed.Hostname() == "", strings.ContainsAny(address, "?#"):
		return nil, fmt.Errorf("%q: expected http://HOST[:PORT][/PATH] or https://HOST[:PORT][/PATH]", address)
	}
	if _, err := net.LookupPort("tcp", parsed.Port()); err != nil {
		return nil, fmt.Errorf("%q: %w", address, err)
	}
	u := &upstream{position: position, client: api.NewClient(address, ""), logger: config.Logger.With("upstream", address)}
	u.transport = &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: config.Dial,
		// With HTTP/2, a dead connection would get every later request too.
		Protocols:           &http.Protocols{},
		TLSHandshakeTimeout: requestTimeout, ResponseHeaderTimeout: requestTimeout, IdleConnTimeout: time.Minute,
		MaxConnsPerHost: maxUpstreamConnections, MaxIdleConnsPerHost: backfillWindowSize + 4,
		MaxResponseHeaderBytes: maxItemSize, DisableCompression: true,
	}
	u.transport.Protocols.SetHTTP1(true)
	if config.Dial == nil {
		u.transport.DialContext = (&net.Dialer{Timeout: requestTimeout}).DialContext
	}
	u.client.HTTPClient = &http.Client{
		Transport: boundedTransport{u.transport, rate.NewLimiter(maxByteRate, 2*maxListSize)},
		// A redirect would let the upstream aim requests at the follower's network.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return u, nil
}

func (u *upstream) getStatus() upstreamStatus {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.status.state == stateSynced && time.Since(u.syncedAt) > syncLifetime {
		u.setState(stateOverdue)
	}
	return u.status
}

func (u *upstream) recordSuccess() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.status.state != stateSynced && !u.loggedAt.Before(u.status.since) {
		u.logger.Info("upstream is synced")
	}
	u.setState(stateSynced)
	u.syncedAt = time.Now()
}

func (u *upstream) recordFailure(err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch {
	case errors.Is(err, errInvalid):
		u.status.invalidCount++
		u.setState(stateInvalid)
	case errors.Is(err, errDiverged):
		u.setState(stateDiverged)
	default:
		u.status.errorCount++
		u.setState(stateUnreachable)
	}
	if time.Since(u.loggedAt) >= failureLogInterval {
		u.loggedAt = time.Now()
		u.logger.Warn("upstream failed", "error", fmt.Sprintf("%.500s", err))
	}
}

// recordIfInvalid is for a request outside the poll, which alone decides whether an upstream is reachable.
func (u *upstream) recordIfInvalid(err error) {
	if errors.Is(err, errInvalid) {
		u.recordFailure(err)
	}
}

func (u *upstream) setState(state upstreamState) {
	if u.status.state != state {
		u.status.state, u.status.since = state, time.Now()
	}
}

// boundedTransport limits the size, the silence and the combined byte rate of replies.
type boundedTransport struct {
	*http.Transport
	byteLimiter *rate.Limiter
}

func (t boundedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	response, err := t.Transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	switch path.Base(request.URL.Path) {
	case "events":
		// api.EventStream limits the length of a line.
	case "announcement":
		response.Body = http.MaxBytesReader(nil, response.Body, chain.MaxEpochBytes)
	case "handovers":
		response.Body = http.MaxBytesReader(nil, response.Body, maxListSize)
	default:
		response.Body = http.MaxBytesReader(nil, response.Body, maxItemSize)
	}
	response.Body = &pacedBody{ReadCloser: response.Body, ctx: ctx, cancel: cancel, byteLimiter: t.byteLimiter}
	return response, nil
}

type pacedBody struct {
	io.ReadCloser
	ctx         context.Context
	cancel      context.CancelFunc
	byteLimiter *rate.Limiter
}

func (b *pacedBody) Read(buffer []byte) (int, error) {
	// A read costs about as much as this many bytes, however few it returns.
	const readOverhead = 64
	idleTimer := time.AfterFunc(readIdleTimeout, b.cancel)
	byteCount, err := b.ReadCloser.Read(buffer[:min(len(buffer), maxItemSize)])
	idleTimer.Stop()
	if waitErr := b.byteLimiter.WaitN(b.ctx, byteCount+readOverhead); waitErr != nil {
		return byteCount, waitErr
	}
	return byteCount, err
}

// Close cancels first, or net/http would read up to 256 KiB more of an unfinished reply, past the rate limit.
func (b *pacedBody) Close() error {
	b.cancel()
	return b.ReadCloser.Close()
}
