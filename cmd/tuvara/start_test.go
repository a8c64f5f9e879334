package main

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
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
