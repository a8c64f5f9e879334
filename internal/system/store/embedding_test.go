package store

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store/storetest"
)

// A data directory with one of these suffixes selects what an embedding program's initialization does in the child.
const (
	needsHomeSuffix = "-needs-home"
	failsSuffix     = "-fails"
	blocksSuffix    = "-blocks"
)

// Variables are initialized before init functions run.
var _ = func() bool {
	path := os.Getenv(checkPathVariable)
	switch {
	case strings.Contains(path, failsSuffix), strings.Contains(path, needsHomeSuffix) && os.Getenv("HOME") == "":
		panic("the host cannot initialize")
	case strings.Contains(path, blocksSuffix):
		time.Sleep(time.Hour)
	}
	return true
}()

func createFixtureDirectory(t *testing.T, suffix string) string {
	directory, err := os.MkdirTemp(t.TempDir(), "*"+suffix)
	require.NoError(t, err)
	writeDatabaseFile(t, directory, readFixture(t))
	return directory
}

func TestHostInitializationGetsItsEnvironment(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("GOTRACEBACK", "crash")
	directory := createFixtureDirectory(t, needsHomeSuffix)
	if checkDamagedFile(t, directory, readFixture(t)) {
		t.Error("the intact file was refused")
	}
	for _, damaged := range storetest.ListCyclicVariants(readFixture(t)) {
		checkDamagedFile(t, directory, damaged)
	}
}

func TestFailedHostInitializationIsNoCorruption(t *testing.T) {
	_, err := Open(t.Context(), slog.Default(), createFixtureDirectory(t, failsSuffix), testID, testChainID)
	if err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "the host cannot initialize") {
		t.Errorf("Open returned %v, expected the host's error", err)
	}
}

func TestCancellationKillsBlockedCheck(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Open(ctx, slog.Default(), createFixtureDirectory(t, blocksSuffix), testID, testChainID)
	if err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "killed") {
		t.Errorf("Open returned %v, expected a killed check", err)
	}
}
