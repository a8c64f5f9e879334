package apiserver

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara/internal/operator/events"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// pipeListener accepts in-memory connections, whose deadlines follow the clock of synctest.
type pipeListener chan net.Conn

func (l pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }
func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Accept() (net.Conn, error) {
	if connection, open := <-l; open {
		return connection, nil
	}
	return nil, net.ErrClosed
}

// halfClosingPipe ends the client's stream at CloseWrite, as a TCP connection does. net/http may close only later.
type halfClosingPipe struct{ net.Conn }

func (p halfClosingPipe) CloseWrite() error { return p.Close() }

func TestConnectionEndsAtItsTimeout(t *testing.T) {
	const serverLifetime = time.Hour + time.Second
	const eventsRequest = "GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n"
	for name, test := range map[string]struct {
		request, expectedReply   string
		readDelay, expectedClose time.Duration
	}{
		"incomplete header": {"GET /livez HTTP/1.1\r\n", "", 0, readHeaderTimeout},
		"incomplete body": {
			"PUT /v1/validators HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer secret\r\nContent-Length: 9\r\n\r\n{",
			"400 Bad Request", 0, readTimeout,
		},
		"idle connection":     {"GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n", "200 OK", 0, idleTimeout},
		"unread event stream": {eventsRequest, "", 2 * writeTimeout, 2 * writeTimeout},
		"read event stream":   {eventsRequest, ": keep-alive", 0, serverLifetime},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), serverLifetime)
				defer cancel()
				listener, served, start := make(pipeListener), make(chan error), time.Now()
				handler := NewHandler(Config{Node: &slowNode{}, Events: &events.Broker{}, Token: "secret"})
				go func() { served <- Serve(ctx, listener, handler, slog.New(slog.DiscardHandler)) }()
				client, server := net.Pipe()
				listener <- halfClosingPipe{server}
				_, _ = io.WriteString(client, test.request)
				<-time.After(test.readDelay)
				reply, _ := io.ReadAll(client)
				if time.Since(start) != test.expectedClose || !strings.Contains(string(reply), test.expectedReply) {
					t.Errorf("closed after %s with reply %.200q, expected %s and %q", time.Since(start), reply, test.expectedClose, test.expectedReply)
				}
				if err := <-served; err != nil {
					t.Error(err)
				}
			})
		})
	}
}
