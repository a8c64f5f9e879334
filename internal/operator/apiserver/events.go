package apiserver

import (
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

func copyStream(writer http.ResponseWriter, request *http.Request, stream *events.Stream) {
	keepAlive := time.NewTicker(keepAliveInterval)
	defer keepAlive.Stop()
	var frames [][]byte
	for err := flushFrames(writer, []byte(": subscribed\n\n")); err == nil; {
		select {
		case _, isOpen := <-stream.Ready():
			if !isOpen {
				return
			}
			frames = stream.TakeFrames(frames)
			err = flushFrames(writer, frames...)
		case <-keepAlive.C:
			err = flushFrames(writer, []byte(": keep-alive\n\n"))
		case <-request.Context().Done():
			return
		}
	}
}

// flushFrames flushes once, so a server that falls behind needs fewer system calls per event.
func flushFrames(writer http.ResponseWriter, frames ...[]byte) error {
	for _, frame := range frames {
		startWriteTimeout(writer)
		if _, err := writer.Write(frame); err != nil {
			return err
		}
	}
	return http.NewResponseController(writer).Flush()
}
