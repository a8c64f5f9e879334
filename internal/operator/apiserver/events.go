package apiserver

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

// keepAliveInterval keeps proxies from closing an idle stream, and detects clients that are gone.
const keepAliveInterval = 15 * time.Second

// streamEvents sends the node's events as server-sent events until the subscription or the connection ends.
func (h handlers) streamEvents(writer http.ResponseWriter, request *http.Request) {
	var kinds []api.EventKind
	for _, kind := range request.URL.Query()["kind"] {
		kinds = append(kinds, api.EventKind(kind))
	}
	ctx, unsubscribe := context.WithCancel(request.Context())
	defer unsubscribe()
	events, err := h.node.Subscribe(ctx, kinds...)
	if err != nil {
		writeError(writer, err)
		return
	}
	// The request counts against its limit until the subscription has ended, which closes the channel.
	defer func() {
		unsubscribe()
		for range events {
		}
	}()
	writer.Header().Set("Content-Type", "text/event-stream")
	// nginx buffers a proxied reply unless it has this header.
	writer.Header().Set("X-Accel-Buffering", "no")
	if request.Method == http.MethodHead {
		return
	}
	keepAlive := time.NewTicker(keepAliveInterval)
	defer keepAlive.Stop()
	for err := flushText(writer, ": subscribed\n\n"); err == nil; {
		select {
		case event, open := <-events:
			if !open {
				return
			}
			err = flushEvent(writer, event)
		case <-keepAlive.C:
			err = flushText(writer, ": keep-alive\n\n")
		}
	}
}

func flushEvent(writer http.ResponseWriter, event api.Event) error {
	data, err := json.Marshal(event)
	if err != nil {
		return err
	}
	return flushText(writer, fmt.Sprintf("event: %s\ndata: %s\n\n", event.Kind, data))
}

func flushText(writer http.ResponseWriter, text string) error {
	startWriteTimeout(writer)
	if _, err := io.WriteString(writer, text); err != nil {
		return err
	}
	return http.NewResponseController(writer).Flush()
}
