package main

import (
	"encoding/hex"
	"path/filepath"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
)

func TestRegisterPrintsTheRegistrationOfTheKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "validator.key")
	key, err := keyfile.Generate(path)
	require.NoError(t, err)
	expected, err := key.SignRegistration("example-1", "operator-1")
	require.NoError(t, err)
	expectCommand(t, 0, hex.EncodeToString(expected), "register", "--key", path, "--chain-id", "example-1", "--operator", "operator-1\r")
	expectCommand(t, 1, "printable ASCII", "register", "--key", path, "--chain-id", "example-1", "--operator", "two words")
}
