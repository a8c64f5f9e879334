package main

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// runMainVariable makes the test binary behave as the tuvara binary.
const runMainVariable = "RUN_TUVARA_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	goleak.VerifyTestMain(m)
}

// expectCommand runs a command line, checks its exit code and that it prints expectedText, and returns its standard output.
func expectCommand(t *testing.T, expectedCode int, expectedText string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var stdout, stderr strings.Builder
	code := runCommandLine(ctx, arguments, &stdout, &stderr)
	if output := stdout.String() + stderr.String(); code != expectedCode || !strings.Contains(output, expectedText) {
		t.Errorf("%q: exit code %d and output %q, expected %d and %q", arguments, code, output, expectedCode, expectedText)
	}
	return stdout.String()
}

func createFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func createJSONFile[Document *chain.Network | *chain.Announcement | *chain.Certificate](t *testing.T, document Document, replacements ...string) string {
	t.Helper()
	data, err := json.Marshal(document)
	require.NoError(t, err)
	return createFile(t, strings.NewReplacer(replacements...).Replace(string(data)))
}

func TestUsageErrorsExitWithOne(t *testing.T) {
	expectCommand(t, 1, "expected one of")
	expectCommand(t, 1, `did you mean one of "status", "seats"`, "statsu")
	expectCommand(t, 1, "missing flags: --key", "keygen")
}

func TestKeygenNeverOverwrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	var validator chain.Validator
	require.NoError(t, json.Unmarshal([]byte(expectCommand(t, 0, `"encryption_key"`, "keygen", "--key", path)), &validator))
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	expectCommand(t, 1, path, "keygen", "--key", path)
	if current, _ := os.ReadFile(path); string(current) != string(original) {
		t.Error("the second keygen changed the file")
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("key file: %v, error %v, expected mode 0600", info, err)
	}
	expectCommand(t, 1, "no such file or directory", "keygen", "--key", filepath.Join(t.TempDir(), "missing", "key"))
}

func TestIdentityPrintsWhatKeygenPrinted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	expectCommand(t, 1, path, "identity", "--key", path)
	entry := expectCommand(t, 0, `"id"`, "keygen", "--key", path)
	if printed := expectCommand(t, 0, "", "identity", "--key", path); printed != entry {
		t.Errorf("identity printed %q, expected %q", printed, entry)
	}
}
