package tuvara

import (
	"errors"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/service/errorkind"
)

var apiErrorByKind = map[errorkind.Kind]error{
	errorkind.Invalid:     api.ErrInvalid,
	errorkind.NotFound:    api.ErrNotFound,
	errorkind.Conflict:    api.ErrConflict,
	errorkind.Pruned:      api.ErrPruned,
	errorkind.Unavailable: api.ErrUnavailable,
}

// convertError gives a service's error its kind from package api. It returns nil and errors without a kind unchanged.
func convertError(err error) error {
	var classified *errorkind.Error
	if errors.As(err, &classified) {
		return api.Errorf(apiErrorByKind[classified.Kind], "%w", err)
	}
	return err
}
