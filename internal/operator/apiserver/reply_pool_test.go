package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

const (
	largeReplyChunkCount = 20
	largeReplySize       = largeReplyChunkCount * replyChunkSize
)

// pipeWriter blocks in Write until its client reads.
type pipeWriter struct {
	*httptest.ResponseRecorder
	net.Conn
}

func (w pipeWriter) Write(data []byte) (int, error) { return w.Conn.Write(data) }

// largeRoute has replies of largeReplySize, whose header has the version at their build.
type largeRoute struct {
	handler             http.Handler
	version, buildCount atomic.Int64
	readers             sync.WaitGroup
}

func testLargeRoute(t *testing.T, test func(*testing.T, *largeRoute)) {
	body := make([]byte, largeReplySize)
	synctest.Test(t, func(t *testing.T) {
		route := &largeRoute{}
		route.handler = newAccessControl("secret", nil, limitMemory(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			route.buildCount.Add(1)
			writer.Header().Set("Version", fmt.Sprint(route.version.Load()))
			writer.Header().Set("Limit", request.URL.Query().Get("limit"))
			_, _ = writer.Write(body)
		}), "limit"))
		defer route.readers.Wait()
		test(t, route)
	})
}

// readReply changes the version, sends a request, and reads one chunk per chunkInterval.
func (r *largeRoute) readReply(limit int, token string, chunkInterval time.Duration) error {
	minVersion := r.version.Add(1)
	client, server := net.Pipe()
	writer := pipeWriter{httptest.NewRecorder(), server}
	ctx := context.WithValue(context.Background(), connectionKey{}, &connection{socket: server})
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://localhost/?limit=%d&unused=%d", limit, minVersion), nil)
	request.Header.Set("Authorization", "Bearer "+token)
	r.readers.Go(func() {
		defer server.Close()
		r.handler.ServeHTTP(writer, request)
	})
	for chunkIndex := range largeReplyChunkCount {
		if _, err := io.CopyN(io.Discard, client, replyChunkSize); err != nil {
			return fmt.Errorf("status %d, chunk %d: %w", writer.Code, chunkIndex, err)
		}
		<-time.After(chunkInterval)
	}
	if version, _ := strconv.ParseInt(writer.Header().Get("Version"), 10, 64); version < minVersion || writer.Header().Get("Limit") != fmt.Sprint(limit) {
		return fmt.Errorf("reply has %v, expected limit %d and at least version %d", writer.Header(), limit, minVersion)
	}
	return nil
}

func (r *largeRoute) startReader(limit int, token string, chunkInterval time.Duration) <-chan error {
	result := make(chan error, 1)
	r.readers.Go(func() { result <- r.readReply(limit, token, chunkInterval) })
	synctest.Wait()
	return result
}

func TestSlowReadersLeaveALargeRouteToOthers(t *testing.T) {
	for _, chunkInterval := range []time.Duration{time.Hour, 900 * time.Millisecond} {
		for _, load := range []struct{ readerCount, urlCount int }{{2, 1}, {maxConnections, 1}, {30, 30}, {maxConnections, maxConnections}} {
			t.Run(fmt.Sprintf("%+v %s", load, chunkInterval), func(t *testing.T) {
				testLargeRoute(t, func(t *testing.T, route *largeRoute) {
					for index := range load.readerCount {
						route.startReader(index%load.urlCount, "", chunkInterval)
					}
					if count := route.buildCount.Load(); count != replySlotCount {
						t.Errorf("%d replies are in memory, expected %d", count, replySlotCount)
					}
					require.NoError(t, route.readReply(0, "", 100*time.Millisecond))
					if count, limit := route.buildCount.Load(), int64(load.urlCount+replySlotCount); count > limit {
						t.Errorf("%d replies were built, expected at most %d", count, limit)
					}
				})
			})
		}
	}
}

func TestStalledReplyIsEvictedBeforeASlowOne(t *testing.T) {
	testLargeRoute(t, func(t *testing.T, route *largeRoute) {
		route.startReader(0, "", time.Hour)
		slowResult := route.startReader(0, "", 900*time.Millisecond)
		require.NoError(t, cmp.Or(route.readReply(0, "", 0), <-slowResult))
	})
}

func TestOldestReplyWithProgressIsNotEvicted(t *testing.T) {
	testLargeRoute(t, func(t *testing.T, route *largeRoute) {
		oldestResult := route.startReader(0, "", 900*time.Millisecond)
		for range 20 {
			route.startReader(0, "", 900*time.Millisecond)
			<-time.After(time.Second)
		}
		require.NoError(t, <-oldestResult)
	})
}

func TestReplyToARequestWithTheTokenIsNotEvicted(t *testing.T) {
	testLargeRoute(t, func(t *testing.T, route *largeRoute) {
		var results []<-chan error
		for range replySlotCount + 1 {
			results = append(results, route.startReader(0, "secret", 400*time.Millisecond))
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
	})
}

func TestOnlySharedReplyWithProgressOutlastsTheWriteTimeout(t *testing.T) {
	testLargeRoute(t, func(t *testing.T, route *largeRoute) {
		const chunkInterval = 2 * writeTimeout / largeReplyChunkCount
		if route.readReply(0, "", chunkInterval) == nil {
			t.Error("a single reader had twice the writeTimeout")
		}
		for range replySlotCount {
			route.startReader(0, "", time.Millisecond)
		}
		first, second := route.startReader(0, "", chunkInterval), route.startReader(0, "", chunkInterval)
		stalled := route.startReader(0, "", writeTimeout+time.Second)
		require.NoError(t, cmp.Or(<-first, <-second))
		if err := <-stalled; err == nil || !strings.Contains(err.Error(), "chunk 1:") {
			t.Errorf("the stalled reader got %v, expected an error at chunk 1", err)
		}
	})
}

func TestRequestsForOtherEpochsShareNoReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := limitMemory(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			<-time.After(time.Second)
			_, _ = io.WriteString(writer, request.PathValue("epoch"))
		}))
		var readers sync.WaitGroup
		defer readers.Wait()
		for epoch := range replySlotCount + 2 {
			readers.Go(func() {
				writer, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
				request.SetPathValue("epoch", strconv.Itoa(epoch))
				handler.ServeHTTP(writer, request)
				if writer.Body.String() != strconv.Itoa(epoch) {
					t.Errorf("the reply for epoch %d is %q", epoch, writer.Body)
				}
			})
		}
	})
}
