package apiserver

import (
	"bufio"
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tuvara-chain/tuvara/api"
)

const (
	// replySlotCount bounds the replies of one route that are being built, or are over replyBufferSize and being sent.
	// Requests with and without the token each have this many.
	replySlotCount   = 2
	replySlotTimeout = 10 * time.Second
	// replyBufferSize exceeds an epoch of 150 members, so slow readers cannot block the status page.
	replyBufferSize = 64 << 10
	// maxAnonymousStreams is below events.MaxSubscribers, which leaves subscriptions for the chain node.
	maxAnonymousStreams = 64
)

// bufferedWriter delays the first replyBufferSize bytes of a body.
type bufferedWriter struct {
	http.ResponseWriter
	buffer *bufio.Writer
}

func (w bufferedWriter) Write(data []byte) (int, error) { return w.buffer.Write(data) }
func (w bufferedWriter) Unwrap() http.ResponseWriter    { return w.ResponseWriter }

// limitMemory wraps a route whose reply grows with the committee, the registry or the number of epochs.
func limitMemory(next http.Handler) http.Handler {
	anonymousSlots, authorizedSlots := semaphore.NewWeighted(replySlotCount), semaphore.NewWeighted(replySlotCount)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		slots := anonymousSlots
		if isAuthorized(request) {
			slots = authorizedSlots
		}
		ctx, cancel := context.WithTimeout(request.Context(), replySlotTimeout)
		defer cancel()
		err := slots.Acquire(ctx, 1)
		if err != nil {
			writeError(writer, api.Errorf(api.ErrUnavailable, "the limit of %d concurrent large replies on this route is reached", replySlotCount))
			return
		}
		buffer := bufio.NewWriterSize(writer, replyBufferSize)
		// The slot is released before the flush, which fails only if the client has disconnected.
		defer buffer.Flush()
		defer slots.Release(1)
		next.ServeHTTP(bufferedWriter{writer, buffer}, request)
	})
}

func limitAnonymousStreams(next http.Handler) http.Handler {
	slots := semaphore.NewWeighted(maxAnonymousStreams)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isAuthorized(request) {
			isAcquired := slots.TryAcquire(1)
			if !isAcquired {
				writeError(writer, api.Errorf(api.ErrUnavailable, "the limit of %d event subscribers without the token is reached", maxAnonymousStreams))
				return
			}
			defer slots.Release(1)
		}
		next.ServeHTTP(writer, request)
	})
}

func limitWriteTime(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		startWriteTimeout(writer)
		next.ServeHTTP(writer, request)
	})
}
