//go:build e2e

package main

import (
	"bufio"
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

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
