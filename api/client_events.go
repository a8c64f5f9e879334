package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// EventStream is an open subscription to a node's events.
type EventStream struct {
	body  io.Closer
	lines *bufio.Scanner
}

// StreamEvents subscribes to events of the given kinds, by default EventEpoch, EventStandby and EventRegistry.
// The stream holds every change after the call returns, so subscribe first and then read the current state.
func (c *Client) StreamEvents(ctx context.Context, kinds ...EventKind) (*EventStream, error) {
	query := url.Values{}
	for _, kind := range kinds {
		query.Add("kind", string(kind))
	}
	path := url.URL{Path: "/v1/events", RawQuery: query.Encode()}
	response, err := c.sendRequest(ctx, http.MethodGet, path.String(), nil) //nolint:bodyclose // EventStream.Close closes the body.
	if err != nil {
		return nil, err
	}
	return &EventStream{body: response.Body, lines: bufio.NewScanner(response.Body)}, nil
}

// Next blocks until the next event. It returns io.EOF when the node ends the stream,
// which happens when the node stops or the subscriber falls too far behind.
func (s *EventStream) Next() (Event, error) {
	for s.lines.Scan() {
		data, isData := bytes.CutPrefix(s.lines.Bytes(), []byte("data:"))
		if !isData {
			continue
		}
		var event Event
		if err := json.Unmarshal(data, &event); err != nil {
			return Event{}, fmt.Errorf("decode event: %w", err)
		}
		return event, nil
	}
	return Event{}, cmp.Or(s.lines.Err(), io.EOF)
}

// Close ends the subscription.
func (s *EventStream) Close() error {
	return s.body.Close()
}
