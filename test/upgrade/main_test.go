//go:build e2e

// Package upgrade_test upgrades nodes and databases of the previous release to this checkout.
package upgrade_test

import (
	"cmp"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
)

// builtReleaseVariable passes the built release to the test's process in a network namespace, which can download no module.
const builtReleaseVariable = "UPGRADE_TEST_RELEASE"

var (
	releaseCommit = flag.String("release-commit", "", "build the previous release from this commit of the repository")
	releaseBinary = flag.String("release-binary", "", "absolute path of the previous release's executable, in place of -release-commit")
	currentBinary = flag.String("binary", "", "absolute path of the executable to upgrade to, in place of a build of this checkout")
)

func TestMain(m *testing.M) { localnet.Main(m) }

// buildCurrentBinary returns the path of the executable to upgrade to.
func buildCurrentBinary(t *testing.T) string {
	if *currentBinary != "" {
		return *currentBinary
	}
	return localnet.BuildBinary(t)
}

// buildRelease returns the path of the previous release's executable.
func buildRelease(t *testing.T) string {
	if binary := cmp.Or(*releaseBinary, os.Getenv(builtReleaseVariable)); binary != "" {
		return binary
	}
	if *releaseCommit == "" {
		t.Skip("needs -release-commit or -release-binary")
	}
	directory := t.TempDir()
	archive, binary := filepath.Join(directory, "source.tar"), filepath.Join(directory, "tuvara")
	for _, arguments := range [][]string{
		{"git", "-C", "../..", "archive", "--output", archive, "--end-of-options", *releaseCommit},
		{"tar", "-C", directory, "-xf", archive},
		{"go", "-C", directory, "build", "-buildvcs=false", "-o", binary, "./cmd/tuvara"},
	} {
		if output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%q: %v\n%s", arguments, err, output)
		}
	}
	t.Setenv(builtReleaseVariable, binary)
	return binary
}
