package apiserver

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/tuvara-chain/tuvara/api"
)

// listProfileRoutes returns the paths that `go tool pprof` expects. A profile costs CPU time and shows the process's
// stacks, so unlike other reads these need the token.
func listProfileRoutes(h handlers) []Route {
	return []Route{
		{http.MethodGet, "/debug/pprof/", requireToken(serveJSON(h.listProfiles))},
		{http.MethodGet, "/debug/pprof/{profile}", requireToken(http.HandlerFunc(h.serveProfile))},
	}
}

func requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isAuthorized(request) {
			next.ServeHTTP(writer, request)
		} else {
			writeUnauthorized(writer)
		}
	})
}

func (h handlers) listProfiles(*http.Request) (api.ProfilesReply, error) {
	return api.ProfilesReply{Profiles: h.node.ListProfiles()}, nil
}

func (h handlers) serveProfile(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	seconds, secondsErr := parseNumber("seconds", cmp.Or(query.Get("seconds"), "0"))
	debug, debugErr := parseNumber("debug", cmp.Or(query.Get("debug"), "0"))
	if err := errors.Join(secondsErr, debugErr); err != nil {
		writeError(writer, err)
		return
	}
	profile, err := h.node.GetProfile(request.Context(), api.ProfileRequest{Name: request.PathValue("profile"), Seconds: seconds, Debug: debug})
	if err != nil {
		writeError(writer, err)
		return
	}
	startWriteTimeout(writer)
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(profile) // A write fails only if the client has disconnected.
}
