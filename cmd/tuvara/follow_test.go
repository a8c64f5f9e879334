package main

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestFollowNamesTheBadFlagAndCreatesNothing(t *testing.T) {
	occupied, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer occupied.Close()
	groupKey, directory := fmt.Sprintf("%x", dkg.Share{31: 1}.PublicShare()), filepath.Join(t.TempDir(), "data")
	validFlags := map[string]string{"upstream": occupied.Addr().String(), "trusted-key": "1:" + groupKey, "data": directory, "api": "127.0.0.1:0"}
	for _, test := range []struct{ flag, value, expectedText string }{
		{"trusted-key", groupKey, "expected EPOCH:GROUP_KEY"},
		{"trusted-key", "1:" + strings.Repeat("00", 48), "--trusted-key: trusted key: public key"},
		{"upstream", "", "--upstream has 0 values"},
		{"upstream", "ftp://127.0.0.1", "expected http://HOST"},
		{"upstream", "http://127.0.0.1/?key=1", "expected http://HOST"},
		{"upstream", "http://127.0.0.1:99999", "invalid port"},
		{"upstream", "http://user:secret@127.0.0.1", `"http://user:xxxxx@127.0.0.1" has a user name`},
		{"api", "", `--api "": missing port`},
		{"api", occupied.Addr().String(), "address already in use"},
		{"data", "", `--data "": path is empty`},
		{"data", createFile(t, ""), "not a directory"},
		{"retain-epochs", "0", "--retain-epochs is 0"},
		{"max-connections", "1", "--max-connections is 1"},
	} {
		flags, arguments := maps.Clone(validFlags), []string{"follow"}
		flags[test.flag] = test.value
		for flag, value := range flags {
			arguments = append(arguments, "--"+flag, value)
		}
		expectCommand(t, 1, test.expectedText, arguments...)
	}
	if _, err := os.Stat(directory); err == nil {
		t.Errorf("%s exists, expected no directory after a refused start", directory)
	}
}
