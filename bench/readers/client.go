package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

// workload is what all clients share.
type workload struct {
	*network
	start, end time.Time

	mutex sync.RWMutex
	// roundByBody has each distinct reply or event, so that all are verified and few are parsed.
	roundByBody map[string]api.Round
}

func (w *workload) recordReply(body []byte) api.Round {
	w.mutex.RLock()
	round, isKnown := w.roundByBody[string(body)]
	w.mutex.RUnlock()
	if isKnown {
		return round
	}
	var event api.Event
	if json.Unmarshal(body, &event) == nil {
		round = *cmp.Or(event.Round, &round)
	} else {
		_ = json.Unmarshal(body, &round) // A round that does not parse fails its verification.
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.roundByBody[string(body)] = round
	return round
}

func (w *workload) verifyReplies() (err error) {
	for _, round := range w.roundByBody {
		err = errors.Join(err, round.Verify(w.groupKey))
	}
	return err
}

// client speaks HTTP itself, because net/http's client needs more CPU time than the server.
type client struct {
	socket       net.Conn
	reader       *bufio.Reader
	latencies    []time.Duration
	failureCount int
}

func (c *client) run(w *workload) {
	defer c.disconnect()
	time.Sleep(warmupTime/4 + rand.N(warmupTime/4))
	if *mode == "subscribe" {
		c.readEvents(w)
		return
	}
	request := fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", *requestPath)
	dueAt := time.Now()
	if *mode == "burst" {
		dueAt = dueAt.Truncate(*interval)
	}
	// A client that is late skips requests, and its latency counts from when the next one became due.
	for ; dueAt.Before(w.end); dueAt = getNextRequestTime(dueAt) {
		time.Sleep(time.Until(dueAt))
		body, err := c.fetchReply(w, request)
		// A validator closes idle connections at its limit, and HTTP clients then repeat the request.
		for ; err != nil && time.Now().Before(w.end); body, err = c.fetchReply(w, request) {
			c.disconnect()
		}
		switch {
		case err != nil, time.Now().Before(w.start):
		case body == nil:
			c.failureCount++
		default:
			w.recordReply(body)
			c.latencies = append(c.latencies, time.Since(dueAt))
		}
	}
}

func getNextRequestTime(last time.Time) time.Time {
	if *interval == 0 {
		return time.Now()
	}
	return last.Add(max(*interval, time.Since(last).Truncate(*interval)))
}

func (c *client) disconnect() {
	if c.socket != nil {
		_ = c.socket.Close()
		c.socket = nil
	}
}

// sendRequest returns when it has read the reply's header.
func (c *client) sendRequest(w *workload, request []byte) (isOK bool, contentLength int, err error) {
	if c.socket == nil {
		if c.socket, err = net.Dial("tcp", w.serverAddress); err != nil {
			return false, 0, err
		}
		c.reader = bufio.NewReader(c.socket)
		_ = c.socket.SetDeadline(w.end.Add(5 * time.Second))
	}
	if _, err := c.socket.Write(request); err != nil {
		return false, 0, err
	}
	for {
		line, err := c.reader.ReadSlice('\n')
		if err != nil || len(line) == len("\r\n") {
			return isOK, contentLength, err
		}
		isOK = isOK || bytes.HasPrefix(line, []byte("HTTP/1.1 200"))
		if value, found := bytes.CutPrefix(line, []byte("Content-Length:")); found {
			contentLength, _ = strconv.Atoi(string(bytes.TrimSpace(value)))
		}
	}
}

// fetchReply returns no body for an error status. The body is valid until the next read.
func (c *client) fetchReply(w *workload, request []byte) (body []byte, err error) {
	isOK, contentLength, err := c.sendRequest(w, request)
	if err == nil {
		body, err = c.reader.Peek(contentLength)
		_, _ = c.reader.Discard(len(body))
	}
	if !isOK {
		body = nil
	}
	return body, err
}

// readEvents measures from a round's release. A stream that is refused, ends early or skips a round is one failure.
func (c *client) readEvents(w *workload) {
	isOK, _, err := c.sendRequest(w, []byte("GET /v1/events?kind=round HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	for lastRound := uint64(0); isOK && err == nil; {
		var line []byte
		line, err = c.reader.ReadSlice('\n')
		body, isEvent := bytes.CutPrefix(line, []byte("data: "))
		if !isEvent {
			continue
		}
		round := w.recordReply(body).Round
		stored, _ := w.releaseTimes.Load(round)
		releasedAt, _ := stored.(time.Time)
		if releasedAt.After(w.end) {
			return
		}
		if releasedAt.After(w.start) {
			isOK = round == lastRound+1
			c.latencies = append(c.latencies, time.Since(releasedAt))
		}
		lastRound = round
	}
	c.failureCount++
}
