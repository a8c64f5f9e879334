package main

import (
	"bufio"
	"bytes"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/system/store/storetest"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func buildRunCommand(t *testing.T, network *nodetest.Network, overrides ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), os.Args[0], buildRunArguments(t, network, overrides...)...)
	command.Env = []string{runMainVariable + "=1"}
	return command
}

func TestProcessRefusesCyclicDatabase(t *testing.T) {
	network := nodetest.NewNetwork(t, 1)
	directory := network.Configs[0].DataDirectory
	database, err := store.Open(t.Context(), slog.Default(), directory, network.File.Validators[0].ID, network.File.ChainID)
	require.NoError(t, err)
	var records []store.Record
	for index := range byte(100) {
		records = append(records, store.Record{Bucket: "test", Key: []byte{index}, Value: make([]byte, 100)})
	}
	require.NoError(t, errors.Join(database.Write(records...), database.Close()))
	path := filepath.Join(directory, store.FileName)
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	variants := storetest.ListCyclicVariants(intact)
	if len(variants) == 0 {
		t.Fatal("the database has no branch page")
	}
	for _, damaged := range variants {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		command := buildRunCommand(t, network)
		output, _ := command.CombinedOutput()
		current, _ := os.ReadFile(path)
		if command.ProcessState.ExitCode() != 1 || !bytes.Contains(output, []byte("database is corrupt")) || !bytes.Equal(current, damaged) {
			t.Fatalf("the process ended with %s and %q, expected exit code 1, a corruption error and an unchanged file", command.ProcessState, output)
		}
	}
}

// Opening a named pipe without a writer blocks like a disk that hangs.
func TestBlockedStartIsLoggedAndObeysSIGTERM(t *testing.T) {
	pipe := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	network, processes := nodetest.NewNetwork(t, 1), map[string]*nodeProcess{}
	for flag, activity := range map[string]string{"--key": "key file", "--network": "network file", "--api-token-file": "token file"} {
		command := buildRunCommand(t, network, flag, pipe, "--log-format", "json")
		stderr, err := command.StderrPipe()
		require.NoError(t, errors.Join(err, command.Start()))
		processes[activity] = &nodeProcess{command: command, log: bufio.NewScanner(stderr)}
	}
	for activity, process := range processes {
		process.readLogUntil(t, "start is slow")
		if !strings.Contains(process.log.Text(), activity) {
			t.Errorf("log line %s does not name the %s", process.log.Text(), activity)
		}
		require.NoError(t, process.command.Process.Signal(syscall.SIGTERM))
	}
	for _, process := range processes {
		process.readLogUntil(t, "start interrupted")
		require.NoError(t, process.command.Wait())
	}
}
