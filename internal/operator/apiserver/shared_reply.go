package apiserver

import (
	"bytes"
	"maps"
	"net/http"
	"sync/atomic"
)

// recordedReply is an http.ResponseWriter in memory.
type recordedReply struct {
	bytes.Buffer
	header     http.Header
	statusCode int
}

func (r *recordedReply) Header() http.Header        { return r.header }
func (r *recordedReply) WriteHeader(statusCode int) { r.statusCode = statusCode }

func recordReply(handler http.Handler, request *http.Request) *recordedReply {
	reply := &recordedReply{header: http.Header{}, statusCode: http.StatusOK}
	handler.ServeHTTP(reply, request)
	return reply
}

func (r *recordedReply) sendHeader(writer http.ResponseWriter) {
	startWriteTimeout(writer)
	maps.Copy(writer.Header(), r.header)
	writer.WriteHeader(r.statusCode)
}

// shareReply wraps a route whose reply is equal for all requests. Those that arrive while one reply is being built share the
// next, so a request waits for at most two replies, and gets none that was begun before it arrived.
func shareReply(next http.Handler) http.Handler {
	buildSlot := make(chan struct{}, 1)
	var buildCount atomic.Uint64
	var newest *recordedReply
	getReply := func(request *http.Request) *recordedReply {
		countAtArrival := buildCount.Load()
		buildSlot <- struct{}{}
		defer func() { <-buildSlot }()
		if buildCount.CompareAndSwap(countAtArrival, countAtArrival+1) {
			// One client's Accept header must not select the format for the others.
			request = request.Clone(request.Context())
			clear(request.Header)
			newest = recordReply(next, request)
		}
		return newest
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		reply := getReply(request)
		reply.sendHeader(writer)
		_, _ = writer.Write(reply.Bytes()) // It fails only if the client has disconnected.
	})
}
