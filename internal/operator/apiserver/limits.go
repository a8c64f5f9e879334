package apiserver

import (
	"fmt"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/tuvara-chain/tuvara/api"
)

// maxAnonymousStreams is below events.MaxSubscribers, which leaves subscriptions for the chain node.
const maxAnonymousStreams = 64

// limitMemory wraps a route whose reply grows with the committee, the registry or the number of epochs. Of the request,
// next may read only the {epoch} parameter and the query parameters in queryNames.
func limitMemory(next http.Handler, queryNames ...string) http.Handler {
	anonymousPool, authorizedPool := &replyPool{handler: next, canEvict: true}, &replyPool{handler: next}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		pool := anonymousPool
		if isAuthorized(request) {
			pool = authorizedPool
		}
		parameters := []string{request.PathValue("epoch")}
		for _, name := range queryNames {
			parameters = append(parameters, request.URL.Query().Get(name))
		}
		pool.serveRequest(writer, request, fmt.Sprintf("%q", parameters))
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
