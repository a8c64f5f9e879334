package keyfile

import (
	"path/filepath"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestOnlyGeneratedKeyHasOneFirstUse(t *testing.T) {
	path := filepath.Join(t.TempDir(), "validator.key")
	key, err := Generate(path)
	require.NoError(t, err)
	if ClaimFirstUse(path, FromSeed(testSeed)) {
		t.Error("the marker applies to another key")
	}
	if first, second := ClaimFirstUse(path, key), ClaimFirstUse(path, key); !first || second {
		t.Errorf("ClaimFirstUse returned %t and %t, expected true and false", first, second)
	}
}
