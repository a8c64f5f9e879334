package tuvara_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestProfilesNeedTheToken(t *testing.T) {
	t.Parallel()
	node := nodetest.StartNetwork(t, 4).Nodes[0]
	anonymous, stacks := api.NewClient(node.APIAddress(), ""), api.ProfileRequest{Name: "goroutine", Debug: 1}
	_, listErr := anonymous.ListProfiles(t.Context())
	_, getErr := anonymous.GetProfile(t.Context(), stacks)
	if !errors.Is(listErr, api.ErrUnauthorized) || !errors.Is(getErr, api.ErrUnauthorized) {
		t.Errorf("errors without the token are %v and %v, expected ErrUnauthorized", listErr, getErr)
	}

	names, err := node.Client.ListProfiles(t.Context())
	require.NoError(t, err)
	text, err := node.Client.GetProfile(t.Context(), stacks)
	require.NoError(t, err)
	if !slices.Contains(names, "heap") || !bytes.Contains(text, []byte("apiserver.Serve")) {
		t.Errorf("profiles are %q and the stacks %.200q, expected heap and the server's goroutine", names, text)
	}
	for request, expected := range map[api.ProfileRequest]error{{Name: "stack"}: api.ErrNotFound, {Name: api.ProfileCPU, Seconds: 3601}: api.ErrInvalid} {
		if _, err := node.Client.GetProfile(t.Context(), request); !errors.Is(err, expected) {
			t.Errorf("error for %+v is %v, expected %v", request, err, expected)
		}
	}

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := node.GetProfile(ctx, api.ProfileRequest{Name: api.ProfileCPU}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error of an interrupted recording is %v, expected %v", err, context.DeadlineExceeded)
	}
	recorded, err := node.Client.GetProfile(t.Context(), api.ProfileRequest{Name: api.ProfileCPU, Seconds: 1})
	if gzipMagic := []byte{0x1f, 0x8b}; err != nil || !bytes.HasPrefix(recorded, gzipMagic) {
		t.Errorf("the CPU profile is %.20q with error %v, expected gzip", recorded, err)
	}
}
