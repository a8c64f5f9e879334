// Package errorkind classifies the errors that services return to the node's callers. The root package maps each kind to
// its error in package api. An error without a kind is a failure of the node.
package errorkind

import "fmt"

// Kind is a class of errors. It is the target of errors.Is.
type Kind string

const (
	// Invalid is input that fails validation or verification. Nothing was stored.
	Invalid Kind = "invalid input"
	// NotFound is an unknown epoch, certificate, record or round.
	NotFound Kind = "not found"
	// Conflict is a request that contradicts the node's state.
	Conflict Kind = "conflict"
	// Pruned is data that the retention limit has removed.
	Pruned Kind = "pruned"
	// Unavailable is a request that can succeed later.
	Unavailable Kind = "unavailable"
)

func (k Kind) Error() string { return string(k) }

// Error is an error of one Kind. Its message omits the kind.
type Error struct {
	Kind  Kind
	cause error
}

// Errorf formats an error of this kind.
func (k Kind) Errorf(format string, args ...any) error {
	return &Error{Kind: k, cause: fmt.Errorf(format, args...)}
}

func (e *Error) Error() string { return e.cause.Error() }

// Unwrap lets errors.Is match the kind and the wrapped errors.
func (e *Error) Unwrap() []error { return []error{e.Kind, e.cause} }
