package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// The profiles that are recorded for ProfileRequest.Seconds. All others are snapshots.
const (
	ProfileCPU   = "profile"
	ProfileTrace = "trace"
)

// ProfileRequest selects one of Go's profiles of a node's process.
type ProfileRequest struct {
	// Name is ProfileCPU, ProfileTrace, or a name of package runtime/pprof, such as "heap" or "goroutine".
	Name string
	// Seconds is the duration of ProfileCPU and ProfileTrace, at most 3,600. 0 selects 30.
	Seconds uint64
	// Debug, if positive, selects a snapshot's text format.
	Debug uint64
}

// ProfilesReply is the reply to GET /debug/pprof/.
type ProfilesReply struct {
	Profiles []string `json:"profiles"`
}

// ListProfiles returns the values of ProfileRequest.Name. It needs the token.
func (c *Client) ListProfiles(ctx context.Context) ([]string, error) {
	reply, err := getJSON[ProfilesReply](ctx, c, "/debug/pprof/")
	return reply.Profiles, err
}

// GetProfile returns the input for `go tool pprof` or `go tool trace`. It needs the token.
// An unknown name is ErrNotFound, and a recording during another one of its kind is ErrConflict.
func (c *Client) GetProfile(ctx context.Context, request ProfileRequest) ([]byte, error) {
	if request.Name == "" {
		return nil, Errorf(ErrNotFound, "profile name is empty")
	}
	path := fmt.Sprintf("/debug/pprof/%s?seconds=%d&debug=%d", url.PathEscape(request.Name), request.Seconds, request.Debug)
	response, err := c.sendRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(io.LimitReader(response.Body, maxReplySize))
}
