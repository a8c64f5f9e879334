package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

const (
	// maxReplySize exceeds the transcript of the largest committee.
	maxReplySize      = 1 << 30
	maxErrorReplySize = 64 << 10
)

// defaultHTTPClient has the timeouts of http.DefaultTransport, and HTTP/2 pings. A request's timeout resets only its HTTP/2
// stream, so without pings a dead connection would get every later request too.
var defaultHTTPClient = &http.Client{Transport: &http.Transport{
	Proxy:               http.ProxyFromEnvironment,
	DialContext:         (&net.Dialer{Timeout: 30 * time.Second}).DialContext,
	TLSHandshakeTimeout: 10 * time.Second,
	IdleConnTimeout:     90 * time.Second,
	MaxIdleConns:        100,
	ForceAttemptHTTP2:   true,
	HTTP2:               &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: 5 * time.Second},
}}

// Client calls one node's HTTP API. It is safe for concurrent use.
// A call waits for its reply until its context ends. A write returns nil only if the reply confirms that request.
type Client struct {
	// HTTPClient sends the requests. It may be replaced before the first call.
	HTTPClient *http.Client

	baseURL string
	token   string
}

// NewClient returns a client for the node at address, which is HOST:PORT or a URL.
// token may be the whole token file. It may be empty only for reads under an IP, localhost or a host name that the node allows.
func NewClient(address, token string) *Client {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	token = strings.TrimSpace(strings.TrimPrefix(token, "\ufeff"))
	return &Client{HTTPClient: defaultHTTPClient, baseURL: strings.TrimRight(address, "/"), token: token}
}

// sendRequest returns a response with status 200, whose body the caller must close, or the node's error.
func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.HTTPClient.Do(request)
	if errors.Is(err, context.DeadlineExceeded) {
		// What killed this connection, such as a firewall's lost state, has probably killed the idle ones too.
		c.HTTPClient.CloseIdleConnections()
	}
	if err != nil {
		return nil, err
	}
	// net/http follows 301, 302 and 303 with a GET, which the paths of most writes answer with 200.
	hasChangedMethod := response.Request != nil && response.Request.Method != method
	if response.StatusCode == http.StatusOK && !hasChangedMethod {
		return response, nil
	}
	defer response.Body.Close()
	if hasChangedMethod {
		return nil, fmt.Errorf("%s %s: a redirect changed the request to %s %s; use that address, or redirect with status 307 or 308",
			method, request.URL.Redacted(), response.Request.Method, response.Request.URL.Redacted())
	}
	reply, err := decodeReply[ErrorReply](response, maxErrorReplySize)
	if err != nil || reply.Error == "" {
		reply.Error = fmt.Sprintf("%s %s: unexpected HTTP status %d", method, request.URL.Redacted(), response.StatusCode)
	}
	return nil, &statusError{statusCode: response.StatusCode, cause: errors.New(reply.Error)}
}

// decodeReply reads the body to its end, so that the connection can be reused.
func decodeReply[Reply any](response *http.Response, sizeLimit int64) (Reply, error) {
	var reply Reply
	data, err := io.ReadAll(io.LimitReader(response.Body, sizeLimit))
	if err == nil {
		err = json.Unmarshal(data, &reply)
	}
	return reply, err
}

func fetchReply[Reply any](ctx context.Context, c *Client, method, path string, body []byte) (reply Reply, err error) {
	response, err := c.sendRequest(ctx, method, path, body)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	reply, err = decodeReply[Reply](response, maxReplySize)
	if err != nil {
		return reply, fmt.Errorf("%s %s%s: read reply: %w", method, c.baseURL, path, err)
	}
	return reply, nil
}

func getJSON[Reply any](ctx context.Context, c *Client, path string) (Reply, error) {
	return fetchReply[Reply](ctx, c, http.MethodGet, path, nil)
}

// sendWrite fails unless isConfirmed accepts the reply: a proxy or another server can also reply 200.
func sendWrite[Reply any](ctx context.Context, c *Client, method, path string, body []byte, isConfirmed func(Reply) bool) (Reply, error) {
	reply, err := fetchReply[Reply](ctx, c, method, path, body)
	if err == nil && !isConfirmed(reply) {
		err = fmt.Errorf("%s %s: the reply has status 200, but does not confirm the request", method, path)
	}
	return reply, err
}

func sendJSON[Reply, Request any](ctx context.Context, c *Client, method, path string, request Request, isConfirmed func(Reply) bool) (reply Reply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, Errorf(ErrInvalid, "%s %s: encode request: %w", method, path, err)
	}
	return sendWrite(ctx, c, method, path, body, isConfirmed)
}
