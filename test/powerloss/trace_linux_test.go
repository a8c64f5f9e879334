//go:build e2e

package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
)

const (
	writerDirectoryVariable = "POWERLOSS_TEST_DIRECTORY"
	writerTaskVariable      = "POWERLOSS_TEST_TASK"
)

// A task is one of these words, followed by its arguments.
const (
	sequencesTask  = "sequences"
	roundsTask     = "rounds"
	transcriptTask = "transcript"
	compactionTask = "compaction"
	upgradeTask    = "upgrade"
)

func TestMain(m *testing.M) {
	directory := os.Getenv(writerDirectoryVariable)
	if directory == "" {
		localnet.Main(m)
		return
	}
	if err := runTask(directory, os.Getenv(writerTaskVariable)); err != nil {
		panic(err)
	}
}

func runTask(directory, task string) error {
	switch name, arguments, _ := strings.Cut(task, " "); name {
	case roundsTask:
		return writeRounds(directory, os.Stdout)
	case transcriptTask:
		return writeTranscript(directory, os.Stdout)
	case compactionTask:
		return writeVersions(directory, os.Stdout)
	case upgradeTask:
		var id chain.ValidatorID
		idText, chainID, _ := strings.Cut(arguments, " ")
		if err := id.UnmarshalText([]byte(idText)); err != nil {
			return err
		}
		_, err := store.Open(context.Background(), slog.New(slog.DiscardHandler), directory, id, chainID)
		return err
	default:
		var first, last int
		if _, err := fmt.Sscan(arguments, &first, &last); err != nil {
			return err
		}
		return writeSequences(directory, first, last, os.Stdout)
	}
}

// systemCall is a successful call on the file at path.
type systemCall struct {
	name, path string
	// data is what was written, or the new path of renameat.
	data []byte
	// position is the offset of pwrite64, or the size of ftruncate.
	position int
}

var (
	callPattern = regexp.MustCompile(`^\d+ +(\w+)\(\w+<([^>]*)>(?:, "([^"]*)")?.*?(\d*)\) += \d+\n$`)
	// pathCallPattern matches the calls that change a directory's entries, with absolute paths.
	pathCallPattern = regexp.MustCompile(`^\d+ +(\w+at)\(AT_FDCWD<[^>]*>, "([^"]*)"(?:, AT_FDCWD<[^>]*>, "([^"]*)")?.*\) += \d`)
)

// traceTask runs task in a child process, and returns the calls with which it wrote, synced and confirmed.
func traceTask(t *testing.T, directory, task string) []systemCall {
	tracePath := filepath.Join(t.TempDir(), "trace")
	command := exec.CommandContext(t.Context(), "strace", "-o", tracePath, "-y", "-xx", "-s", "1000000", "-f", "-b", "execve",
		"-e", "trace=write,pwrite64,ftruncate,fsync,fdatasync,renameat,openat,mkdirat,unlinkat", os.Args[0])
	command.Env = append(os.Environ(), writerDirectoryVariable+"="+directory, writerTaskVariable+"="+task)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("run the writer under strace: %v: %s", err, output)
	}
	trace, err := os.ReadFile(tracePath)
	require.NoError(t, err)
	var calls []systemCall
	for _, line := range joinInterruptedLines(string(trace)) {
		if fields := pathCallPattern.FindStringSubmatch(line); fields != nil {
			if fields[1] != "openat" || strings.Contains(line, "O_CREAT") {
				calls = append(calls, systemCall{name: fields[1], path: decodeEscapes(t, fields[2]), data: []byte(decodeEscapes(t, fields[3]))})
			}
		} else if fields := callPattern.FindStringSubmatch(line); fields != nil {
			position, _ := strconv.Atoi(fields[4]) // Empty for a call without a final number.
			calls = append(calls, systemCall{fields[1], decodeEscapes(t, fields[2]), []byte(decodeEscapes(t, fields[3])), position})
		}
	}
	return calls
}

// joinInterruptedLines returns one line per call, in the order of their ends. strace splits a call in two lines when
// another thread has an event during it.
func joinInterruptedLines(trace string) (lines []string) {
	startByThread := map[string]string{}
	for line := range strings.Lines(trace) {
		thread, _, _ := strings.Cut(line, " ")
		if start, isStart := strings.CutSuffix(line, " <unfinished ...>\n"); isStart {
			startByThread[thread] = start
		} else if _, end, isEnd := strings.Cut(line, " resumed>"); isEnd {
			lines = append(lines, startByThread[thread]+end)
		} else {
			lines = append(lines, line)
		}
	}
	return lines
}

func decodeEscapes(t *testing.T, escaped string) string {
	decoded, err := strconv.Unquote(`"` + escaped + `"`)
	require.NoError(t, err)
	return decoded
}
