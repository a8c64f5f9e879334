package api

import (
	"errors"
	"fmt"
	"net/http"
)

// Error kinds. errors.Is matches them on both sides of an HTTP connection.
var (
	// ErrMalformed (400) reports a path or query parameter that does not parse, or a body that is not JSON.
	ErrMalformed = errors.New("malformed request")
	// ErrUnauthorized (401) reports a missing or wrong bearer token.
	ErrUnauthorized = errors.New("unauthorized")
	// ErrForbidden (403) reports a Host header that the node does not serve.
	ErrForbidden = errors.New("forbidden")
	// ErrNotFound (404) reports an unknown epoch, certificate, record or beacon round.
	ErrNotFound = errors.New("not found")
	// ErrConflict (409) reports a request that contradicts the node's state.
	ErrConflict = errors.New("conflict")
	// ErrPruned (410) reports data that the retention limit has removed.
	ErrPruned = errors.New("pruned")
	// ErrTooLarge (413) reports a request body over its size limit.
	ErrTooLarge = errors.New("too large")
	// ErrInvalid (422) reports a field with an invalid value. Nothing was stored.
	ErrInvalid = errors.New("invalid input")
	// ErrUnavailable (503) reports a node that is not ready, is stopping or is at a concurrency limit.
	ErrUnavailable = errors.New("unavailable")
)

var kindByStatusCode = map[int]error{
	http.StatusBadRequest:            ErrMalformed,
	http.StatusUnauthorized:          ErrUnauthorized,
	http.StatusForbidden:             ErrForbidden,
	http.StatusNotFound:              ErrNotFound,
	http.StatusConflict:              ErrConflict,
	http.StatusGone:                  ErrPruned,
	http.StatusRequestEntityTooLarge: ErrTooLarge,
	http.StatusUnprocessableEntity:   ErrInvalid,
	http.StatusServiceUnavailable:    ErrUnavailable,
}

// ErrorReply is the body of every reply with a status of 400 or above.
type ErrorReply struct {
	Error string `json:"error"`
}

// statusError is an error with the HTTP status code of its kind.
type statusError struct {
	statusCode int
	cause      error
}

func (e *statusError) Error() string        { return e.cause.Error() }
func (e *statusError) Unwrap() error        { return e.cause }
func (e *statusError) Is(target error) bool { return target == kindByStatusCode[e.statusCode] }

// Errorf formats an error that matches kind under errors.Is. The message omits the text of kind.
func Errorf(kind error, format string, args ...any) error {
	return &statusError{statusCode: StatusCode(kind), cause: fmt.Errorf(format, args...)}
}

// StatusCode returns the HTTP status code of the outermost kind in err: 200 for nil, 500 if it has no kind.
func StatusCode(err error) int {
	if err == nil {
		return http.StatusOK
	}
	var withStatus *statusError
	if errors.As(err, &withStatus) {
		return withStatus.statusCode
	}
	for statusCode, kind := range kindByStatusCode {
		if errors.Is(err, kind) {
			return statusCode
		}
	}
	return http.StatusInternalServerError
}
