package apiserver

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

const (
	// replySlotCount bounds the replies of a replyPool that are being built, or are over replyChunkSize and being sent.
	replySlotCount   = 2
	replySlotTimeout = 15 * time.Second
	// replyChunkSize exceeds an epoch of 150 members, so slow readers cannot delay the status page.
	replyChunkSize = 64 << 10
	// replyEvictionDelay is how long a reply waits for a slot before it evicts another.
	replyEvictionDelay = 5 * time.Second
	// minSendTime, divided by the number of waiting replies, is the time that a reply has before an eviction. So a queue of
	// maxConnections replies drains in 7 s.
	minSendTime = time.Second
)

// pooledReply answers all requests with its key that arrive while it waits for a slot. It is built afterwards, so none
// of them gets a state from before its arrival.
type pooledReply struct {
	key         string
	requestedAt time.Time
	admitted    chan struct{}
	// readerCount is requestCount at the admission.
	readerCount int
	build       func() *recordedReply
	// lifetime ends with an eviction.
	lifetime context.Context
	evict    context.CancelFunc

	// The pool's mutex guards these fields.
	requestCount        int
	builtAt, progressAt time.Time
}

// replyPool bounds the memory for the replies of one route.
type replyPool struct {
	handler http.Handler
	// canEvict keeps clients that read slowly, or not at all, from denying the route to others. Only such a pool shares replies.
	canEvict bool

	mutex sync.Mutex
	// waiting and active are in arrival order.
	waiting, active []*pooledReply
	evictionTimer   *time.Timer
}

// serveRequest needs a key that covers every part of request that the handler reads.
func (p *replyPool) serveRequest(writer http.ResponseWriter, request *http.Request, key string) {
	reply := p.addRequest(request, key)
	defer p.removeRequest(reply)
	ctx, cancel := context.WithTimeout(request.Context(), replySlotTimeout)
	defer cancel()
	select {
	case <-reply.admitted:
	case <-ctx.Done():
		writeError(writer, api.Errorf(api.ErrUnavailable, "the limit of %d concurrent large replies on this route is reached", replySlotCount))
		return
	}
	recorded := reply.build()
	defer context.AfterFunc(reply.lifetime, func() { resetConnection(request) })()
	recorded.sendHeader(writer)
	// The readers may share a link, so one that makes progress gets the writeTimeout of them all.
	lastRenewalAt := time.Now().Add(time.Duration(reply.readerCount-1) * writeTimeout)
	for chunk := range slices.Chunk(recorded.Bytes(), replyChunkSize) {
		if time.Now().Before(lastRenewalAt) {
			startWriteTimeout(writer)
		}
		if _, err := writer.Write(chunk); err != nil {
			return
		}
		p.mutex.Lock()
		reply.progressAt = time.Now()
		p.mutex.Unlock()
	}
}

func (p *replyPool) addRequest(request *http.Request, key string) *pooledReply {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, reply := range p.waiting {
		if p.canEvict && reply.key == key {
			reply.requestCount++
			return reply
		}
	}
	reply := &pooledReply{key: key, requestedAt: time.Now(), admitted: make(chan struct{}), requestCount: 1}
	// The reply can outlive its first request.
	request = request.Clone(context.WithoutCancel(request.Context()))
	reply.lifetime, reply.evict = context.WithCancel(request.Context())
	reply.build = sync.OnceValue(func() *recordedReply { return p.buildReply(reply, request) })
	p.waiting = append(p.waiting, reply)
	p.assignSlots()
	return reply
}

func (p *replyPool) buildReply(reply *pooledReply, request *http.Request) *recordedReply {
	recorded := recordReply(p.handler, request)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reply.builtAt = time.Now()
	if recorded.Len() <= replyChunkSize {
		p.removeReply(reply)
	}
	p.assignSlots()
	return recorded
}

func (p *replyPool) removeRequest(reply *pooledReply) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reply.requestCount--
	if reply.requestCount == 0 {
		p.removeReply(reply)
		p.assignSlots()
	}
}

func (p *replyPool) removeReply(reply *pooledReply) {
	isReply := func(other *pooledReply) bool { return other == reply }
	p.waiting = slices.DeleteFunc(p.waiting, isReply)
	p.active = slices.DeleteFunc(p.active, isReply)
}

// assignSlots admits waiting replies, and evicts an active one when that is due.
func (p *replyPool) assignSlots() {
	for len(p.waiting) > 0 && len(p.active) < replySlotCount {
		p.waiting[0].readerCount = p.waiting[0].requestCount
		close(p.waiting[0].admitted)
		p.active = append(p.active, p.waiting[0])
		p.waiting = slices.Delete(p.waiting, 0, 1)
	}
	if p.evictionTimer != nil {
		p.evictionTimer.Stop()
	}
	if !p.canEvict || len(p.waiting) == 0 {
		return
	}
	sendTime := minSendTime / time.Duration(len(p.waiting))
	delay := replyEvictionDelay - time.Since(p.waiting[0].requestedAt)
	for _, reply := range p.active {
		if reply.builtAt.IsZero() || reply.lifetime.Err() != nil {
			return // The end of that build or eviction calls assignSlots again.
		}
		delay = max(delay, sendTime-time.Since(reply.builtAt))
	}
	if delay <= 0 {
		p.selectReplyToEvict(sendTime).evict()
		return
	}
	p.evictionTimer = time.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.assignSlots()
	})
}

// selectReplyToEvict returns the oldest reply without progress for stallTimeout, else the newest. So slow readers that
// retry cannot all keep each other from finishing.
func (p *replyPool) selectReplyToEvict(stallTimeout time.Duration) *pooledReply {
	for _, reply := range p.active {
		if time.Since(reply.progressAt) >= stallTimeout {
			return reply
		}
	}
	return p.active[len(p.active)-1]
}
