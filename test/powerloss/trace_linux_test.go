//go:build e2e

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
)

const (
	writerDirectoryVariable = "POWERLOSS_TEST_DIRECTORY"
	writerSequencesVariable = "POWERLOSS_TEST_SEQUENCES"
)

// strace follows only the main thread, on which TestMain runs if an init function locks it.
func init() { runtime.LockOSThread() }

func TestMain(m *testing.M) {
	directory := os.Getenv(writerDirectoryVariable)
	if directory == "" {
		localnet.Main(m)
		return
	}
	var first, last int
	if _, err := fmt.Sscan(os.Getenv(writerSequencesVariable), &first, &last); err != nil {
		panic(err)
	}
	if err := writeSequences(directory, first, last, os.Stdout); err != nil {
		panic(err)
	}
}

// systemCall is a successful call on the file at path.
type systemCall struct {
	name, path string
	data       []byte
	// position is the offset of pwrite64, or the size of ftruncate.
	position int
}

var callPattern = regexp.MustCompile(`^(\w+)\(\w+<([^>]*)>(?:, "([^"]*)")?.*?(\d*)\) += \d+\n$`)

// traceWriter runs writeSequences in a child process, and returns the calls with which it wrote, synced and confirmed.
func traceWriter(t *testing.T, directory string, first, last int) []systemCall {
	tracePath := filepath.Join(t.TempDir(), "trace")
	command := exec.CommandContext(t.Context(), "strace", "-o", tracePath, "-y", "-xx", "-s", "1000000",
		"-e", "trace=write,pwrite64,ftruncate,fsync,fdatasync,renameat", os.Args[0])
	command.Env = append(os.Environ(), writerDirectoryVariable+"="+directory, fmt.Sprintf("%s=%d %d", writerSequencesVariable, first, last))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("run the writer under strace: %v: %s", err, output)
	}
	trace, err := os.ReadFile(tracePath)
	require.NoError(t, err)
	var calls []systemCall
	for line := range strings.Lines(string(trace)) {
		if fields := callPattern.FindStringSubmatch(line); fields != nil {
			position, _ := strconv.Atoi(fields[4]) // Empty for a call without a final number.
			calls = append(calls, systemCall{fields[1], decodeEscapes(t, fields[2]), []byte(decodeEscapes(t, fields[3])), position})
		}
	}
	return calls
}

func decodeEscapes(t *testing.T, escaped string) string {
	decoded, err := strconv.Unquote(`"` + escaped + `"`)
	require.NoError(t, err)
	return decoded
}
