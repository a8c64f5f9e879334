package blackbox

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	eventsPath      = "/v1/events?kind=epoch&kind=address"
	roundEventsPath = "/v1/events?kind=round" // The entry's Announcement is active for the whole stream.
)

// subscribeNodes records the stream at template.Path of each node until the returned function is called.
// It returns when every stream is open.
func (n *network) subscribeNodes(nodes []int, template Entry) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group, opening sync.WaitGroup
	opening.Add(len(nodes))
	for _, node := range nodes {
		group.Go(func() { n.recordEvents(ctx, node, template, opening.Done) })
	}
	opening.Wait()
	return func() { cancel(); group.Wait() }
}

// recordEvents records the event stream of node as one call, from its reply header until ctx ends.
func (n *network) recordEvents(ctx context.Context, node int, e Entry, onOpen func()) {
	p := n.machines[node].process.Load()
	e.Kind, e.Node, e.Disk, e.Method = kindCall, node, p.disk, http.MethodGet
	e.Expected = cmp.Or(e.Expected, &expectation{eventStream, http.StatusOK, ""})
	response, err := n.client.Transport.RoundTrip(must(http.NewRequestWithContext(ctx, e.Method, "http://"+p.api+e.Path, nil)))
	onOpen()
	if err == nil {
		defer response.Body.Close()
		e.Start, e.Status = time.Now(), response.StatusCode
		body, _ := io.ReadAll(response.Body) // A stream that ends before ctx lacks events, which checkEvents reports.
		e.Body = string(body)
	}
	<-ctx.Done()
	n.appendEntry(e)
}

// checkEvents expects an event for each address record and epoch state that polling found new while a stream was open.
func (c *checker) checkEvents() {
	for _, stream := range c.replies["GET "+eventsPath] {
		streamed := map[string]bool{}
		for line := range strings.Lines(stream.Body) {
			event := decodeJSON[struct {
				Epoch  epochView
				Record addressRecord
			}](strings.TrimPrefix(line, "data:"))
			streamed[fmt.Sprintln(event.Epoch.Epoch, event.Epoch.State)] = true
			streamed[fmt.Sprintln(event.Record.ID, event.Record.Version)] = true
		}
		for _, route := range []string{"GET /v1/addresses", "GET /v1/epochs"} {
			c.checkPolledChanges(stream, streamed, c.replies[route])
		}
	}
}

func (c *checker) checkPolledChanges(stream reply, streamed map[string]bool, replies []reply) {
	var baseline *Entry
	known := map[string]bool{}
	for _, r := range replies {
		if r.Node != stream.Node || r.Status != http.StatusOK || r.Start.Before(stream.Start) || stream.End.Sub(r.End) < reactionTimeout {
			continue
		}
		checkValue := func(value string) {
			if !known[value] && isBefore(baseline, r) {
				c.assert(eventStream, streamed[value], r.Entry, "no event for "+value)
			}
			known[value] = true
		}
		for _, record := range decodeJSON[addressTable](r.Body).Records {
			checkValue(fmt.Sprintln(record.ID, record.Version))
		}
		for _, view := range decodeJSON[epochList](r.Body).Epochs {
			checkValue(fmt.Sprintln(view.Epoch, view.State))
		}
		if baseline == nil {
			baseline = r.Entry
		}
	}
}
