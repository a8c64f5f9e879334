package apiserver

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/operator/events"
)

// keepAliveInterval keeps proxies from closing an idle stream, and detects clients that are gone.
const keepAliveInterval = 15 * time.Second

// streamEvents sends the events of broker as server-sent events until the subscription or the connection ends.
func streamEvents(broker *events.Broker) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var kinds []api.EventKind
		for _, kind := range request.URL.Query()["kind"] {
			kinds = append(kinds, api.EventKind(kind))
		}
		stream, err := broker.OpenStream(kinds)
		if err != nil {
			writeError(writer, err)
			return
		}
		defer stream.Close()
		writer.Header().Set("Content-Type", "text/event-stream")
		// nginx buffers a proxied reply unless it has this header.
		writer.Header().Set("X-Accel-Buffering", "no")
		if request.Method != http.MethodHead {
			copyStream(writer, request, stream)
		}
	})
}

// copyStream waits on one channel, and renews the write deadline only with each keep-alive: with thousands of streams, each
// further object that an event touches is a cache miss. journal/follower.md has the measurements.
func copyStream(writer http.ResponseWriter, request *http.Request, stream *events.Stream) {
	defer context.AfterFunc(request.Context(), stream.Close)()
	controller, renewedAt := http.NewResponseController(writer), time.Now()
	keepAlive := time.AfterFunc(keepAliveInterval, stream.Wake)
	defer keepAlive.Stop()
	// These calls fail only on a closed connection, where the next flush fails too.
	_ = controller.SetWriteDeadline(renewedAt.Add(keepAliveInterval + writeTimeout))
	_, _ = io.WriteString(writer, ": subscribed\n\n")
	var frames [][]byte
	for controller.Flush() == nil {
		if _, isOpen := <-stream.Ready(); !isOpen {
			return
		}
		if time.Since(renewedAt) >= keepAliveInterval {
			renewedAt = time.Now()
			keepAlive.Reset(keepAliveInterval)
			_ = controller.SetWriteDeadline(renewedAt.Add(keepAliveInterval + writeTimeout))
			_, _ = io.WriteString(writer, ": keep-alive\n\n")
		}
		// One flush covers all queued events, so a server that falls behind needs fewer system calls per event.
		frames = stream.TakeFrames(frames)
		for _, frame := range frames {
			_, _ = writer.Write(frame)
		}
	}
}
