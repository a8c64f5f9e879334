package apiserver

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/tuvara-chain/tuvara/api"
)

// contentSecurityPolicy lets the status page load only its own script, style and API replies.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; " +
	"img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// accessControl decides whether a request may reach next.
type accessControl struct {
	tokenHash    [sha256.Size]byte
	allowedHosts []string
	next         http.Handler
}

func newAccessControl(token string, allowedHosts []string, next http.Handler) *accessControl {
	control := &accessControl{tokenHash: sha256.Sum256([]byte(token)), allowedHosts: []string{"localhost"}, next: next}
	for _, host := range allowedHosts {
		control.allowedHosts = append(control.allowedHosts, normalizeHost(host))
	}
	return control
}

func (c *accessControl) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	setDefaultHeaders(writer.Header())
	switch {
	case c.hasToken(request):
		protectConnection(request)
		c.next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), authorizedKey{}, true)))
	case request.Method != http.MethodGet && request.Method != http.MethodHead && request.Method != http.MethodOptions:
		writeUnauthorized(writer)
	case !c.isAllowedHost(request.Host):
		writeError(writer, api.Errorf(api.ErrForbidden,
			"header Host %.80q is not allowed: use an IP address, send the API token or start the node with --api-allowed-host", request.Host))
	default:
		c.next.ServeHTTP(writer, request)
	}
}

func setDefaultHeaders(header http.Header) {
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
}

func writeUnauthorized(writer http.ResponseWriter) {
	writer.Header().Set("WWW-Authenticate", "Bearer")
	writeError(writer, api.Errorf(api.ErrUnauthorized, "header Authorization: expected \"Bearer\" and the content of the node's API token file"))
}

type authorizedKey struct{}

// isAuthorized reports whether request has presented the token.
func isAuthorized(request *http.Request) bool { return request.Context().Value(authorizedKey{}) != nil }

// hasToken compares hashes, so that the time taken reveals neither the token's content nor its length.
func (c *accessControl) hasToken(request *http.Request) bool {
	fields := strings.Fields(request.Header.Get("Authorization"))
	if len(fields) != 2 || !strings.EqualFold(fields[0], "Bearer") {
		return false
	}
	presentedHash := sha256.Sum256([]byte(fields[1]))
	return subtle.ConstantTimeCompare(presentedHash[:], c.tokenHash[:]) == 1
}

// isAllowedHost prevents DNS rebinding: a web page whose domain now resolves to this node still sends that domain as Host.
func (c *accessControl) isAllowedHost(hostPort string) bool {
	host := normalizeHost(hostPort)
	_, err := netip.ParseAddr(host)
	return err == nil || host == "" || slices.Contains(c.allowedHosts, host)
}

func normalizeHost(hostPort string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: hostPort}).Hostname()), ".")
}
