package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

const (
	// maxReplySize exceeds the transcript of the largest committee.
	maxReplySize      = 1 << 30
	maxErrorReplySize = 64 << 10
)

// Client calls one node's HTTP API. It is safe for concurrent use.
// Calls have no timeout other than that of their context.
type Client struct {
	// HTTPClient sends the requests. It may be replaced before the first call.
	HTTPClient *http.Client

	baseURL string
	token   string
}

// NewClient returns a client for the node at address, which is HOST:PORT or a URL.
// Only calls that change the node or sign need the token; it may be empty otherwise, or the whole token file.
func NewClient(address, token string) *Client {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	token = strings.TrimSpace(strings.TrimPrefix(token, "\ufeff"))
	return &Client{HTTPClient: http.DefaultClient, baseURL: strings.TrimRight(address, "/"), token: token}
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
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	reply, err := decodeReply[ErrorReply](response, maxErrorReplySize)
	if err != nil || reply.Error == "" {
		reply.Error = fmt.Sprintf("%s %s: unexpected HTTP status %d", method, request.URL, response.StatusCode)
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

func sendJSON[Reply, Request any](ctx context.Context, c *Client, method, path string, request Request) (reply Reply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, fmt.Errorf("%s %s: encode request: %w", method, path, err)
	}
	return fetchReply[Reply](ctx, c, method, path, body)
}
