// Package profiles records Go's profiles without net/http/pprof, whose import would publish them on an embedding program's
// http.DefaultServeMux.
package profiles

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"runtime/pprof"
	"runtime/trace"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

const (
	defaultProfileSeconds = 30
	maxProfileSeconds     = 3600
	maxProfileDebugLevel  = 2
)

// ListNames returns the names that [GetProfile] accepts.
func ListNames() []string {
	names := []string{api.ProfileCPU, api.ProfileTrace}
	for _, profile := range pprof.Profiles() {
		names = append(names, profile.Name())
	}
	return names
}

// GetProfile returns one of Go's profiles of the whole process.
func GetProfile(ctx context.Context, request api.ProfileRequest) ([]byte, error) {
	switch request.Name {
	case api.ProfileCPU:
		return recordProfile(ctx, request.Seconds, pprof.StartCPUProfile, pprof.StopCPUProfile)
	case api.ProfileTrace:
		return recordProfile(ctx, request.Seconds, trace.Start, trace.Stop)
	}
	profile := pprof.Lookup(request.Name)
	if profile == nil {
		return nil, api.Errorf(api.ErrNotFound, "profile is %.80q, expected one of %q", request.Name, ListNames())
	}
	var output bytes.Buffer
	err := profile.WriteTo(&output, int(min(request.Debug, maxProfileDebugLevel)))
	return output.Bytes(), err
}

func recordProfile(ctx context.Context, seconds uint64, start func(io.Writer) error, stop func()) ([]byte, error) {
	if seconds > maxProfileSeconds {
		return nil, api.Errorf(api.ErrInvalid, "seconds is %d, expected at most %d", seconds, maxProfileSeconds)
	}
	var output bytes.Buffer
	if err := start(&output); err != nil {
		return nil, api.Errorf(api.ErrConflict, "start the profile: %w", err)
	}
	select {
	case <-time.After(time.Duration(cmp.Or(seconds, defaultProfileSeconds)) * time.Second):
	case <-ctx.Done():
	}
	stop()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return output.Bytes(), nil
}
