package main

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// buildRunArguments returns a valid command line for validator 0. overrides holds flags and their values, which replace the defaults.
func buildRunArguments(t *testing.T, network *nodetest.Network, overrides ...string) []string {
	config := network.Configs[0]
	arguments := []string{"run"}
	for flag, value := range map[string]string{
		"--key": config.KeyFile, "--network": createJSONFile(t, network.File), "--data": config.DataDirectory,
		"--listen": "127.0.0.1:0", "--api": "127.0.0.1:0",
	} {
		if !slices.Contains(overrides, flag) {
			arguments = append(arguments, flag, value)
		}
	}
	return append(arguments, overrides...)
}

func TestRepeatedNameIsRefusedAndRepeatedSettingOverrides(t *testing.T) {
	network := nodetest.NewNetwork(t, 4)
	first, second := network.Configs[0].KeyFile, network.Configs[1].KeyFile
	expectCommand(t, 1, "--key is given more than once", "identity", "--key", first, "--key="+second)
	for _, flag := range []string{"--key", "--network", "--data", "--listen", "--api", "--api-token-file", "--metrics-listen"} {
		expectCommand(t, 1, flag+" is given more than once", buildRunArguments(t, network, flag, "a", flag, "b")...)
	}
	expectCommand(t, 1, "-7", buildRunArguments(t, network, "--workers", "1", "--workers", "-7")...)
	t.Setenv("TUVARA_KEY", first)
	expectCommand(t, 0, network.File.Validators[1].ID.String(), "identity", "--key", second)
}

func TestRunRejectsBadInputBeforeItCreatesTheDataDirectory(t *testing.T) {
	network := nodetest.NewNetwork(t, 4)
	other := network.StartNode(t, 1)
	keyContent, err := os.ReadFile(network.Configs[0].KeyFile)
	require.NoError(t, err)
	editKey := func(old, replacement string) string {
		return createFile(t, strings.Replace(string(keyContent), old, replacement, 1))
	}
	editNetwork := func(old, replacement string) string { return createJSONFile(t, network.File, old, replacement) }
	missingPath := filepath.Join(t.TempDir(), "missing")
	for _, test := range []struct{ flag, value, expected string }{
		{"--key", missingPath, missingPath},
		{"--key", "", "--key"},
		{"--key", createFile(t, "text"), "key file"},
		{"--key", editKey(`"version": 1`, `"version": 2`), "version"},
		{"--key", editKey(`"seed": "`, `"seed": "00`), "seed"},
		{"--network", missingPath, missingPath},
		{"--network", createFile(t, "{\n,"), "line 2"},
		{"--network", editNetwork(`"chain_id"`, `"chainid"`), `"chainid"`},
		{"--network", editNetwork(other.ID().String(), "0x12"), `validators[1].id "0x12"`},
		{"--network", editNetwork(`"1s"`, `"soon"`), `beacon_period "soon"`},
		{"--network", editNetwork("true", "false"), "--advertise"},
		{"--data", "", "--data"},
		{"--listen", "7400", `--listen) "7400"`},
		{"--listen", ":0", "--advertise"},
		{"--proxy", "http://127.0.0.1:1", `--proxy, or ALL_PROXY) has scheme "http"`},
		{"--proxy", "socks5://127.0.0.1:1", "would publish the node's own IP"},
		{"--listen", other.ListenAddress(), "address already in use"},
		{"--advertise", "host:99999", `--advertise) is invalid`},
		{"--seed", "127.0.0.1:1", `--seed: seed "127.0.0.1:1"`},
		{"--api", "127.0.0.1", `--api) "127.0.0.1"`},
		{"--api", other.APIAddress(), "address already in use"},
		{"--api-token-file", missingPath, "--api-token-file"},
		{"--api-token-file", createFile(t, "\n"), "--api-token-file"},
		{"--api-allowed-host", "http://node", `--api-allowed-host) "http://node"`},
		{"--metrics-listen", "127.0.0.1:-1", `--metrics-listen) "127.0.0.1:-1"`},
		{"--burn", "2.5", `--burn: expected duration but got "2.5"`},
		{"--burn", "-1s", "--burn) is -1s"},
		{"--workers", "1000000", "--workers) is 1000000"},
		{"--cpu-limit", "0", "--cpu-limit) is 0"},
		{"--cpu-limit", "NaN", "--cpu-limit) is NaN"},
		{"--retain-epochs", "0", "--retain-epochs) is 0"},
		{"--log-level", "loud", `"loud"`},
		{"--log-format", "xml", `"xml"`},
		{"--color\x1b[2J", "on", `--color\x1b[2J`},
	} {
		expectCommand(t, 1, test.expected, buildRunArguments(t, network, test.flag, test.value)...)
		if _, err := os.Stat(network.Configs[0].DataDirectory); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%s %q created the data directory", test.flag, test.value)
		}
	}
}

func TestRunRefusesALockedOrForeignDataDirectory(t *testing.T) {
	network := nodetest.NewNetwork(t, 2)
	owner := network.StartNode(t, 0)
	expectCommand(t, 1, "another process", buildRunArguments(t, network)...)
	require.NoError(t, owner.Stop())
	databasePath := filepath.Join(network.Configs[0].DataDirectory, store.FileName)
	original, err := os.ReadFile(databasePath)
	require.NoError(t, err)
	expectCommand(t, 1, owner.ID().String(), buildRunArguments(t, network, "--key", network.Configs[1].KeyFile)...)
	expectCommand(t, 1, "other-chain", buildRunArguments(t, network, "--network", createJSONFile(t, network.File, "tuvara-test", "other-chain"))...)
	if current, _ := os.ReadFile(databasePath); string(current) != string(original) {
		t.Error("a refused start changed the database")
	}
}

type logRecord struct {
	Message string `json:"msg"`
	API     string `json:"api"`
	Error   string `json:"error"`
}

// nodeProcess is `tuvara run` in a child process, configured only through the environment.
type nodeProcess struct {
	command *exec.Cmd
	logPipe io.Closer
	log     *bufio.Scanner
	client  *api.Client
}

func startNodeProcess(t *testing.T, network *nodetest.Network, fileSizeLimit string) *nodeProcess {
	config, token := network.Configs[0], rand.Text()
	command := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -f "$1" && exec "$0" run`, os.Args[0], fileSizeLimit)
	command.Env = []string{
		runMainVariable + "=1", "TUVARA_KEY=" + config.KeyFile, "TUVARA_NETWORK=" + createJSONFile(t, network.File), "TUVARA_DATA=" + config.DataDirectory,
		"TUVARA_LISTEN=127.0.0.1:0", "TUVARA_API=127.0.0.1:0", "TUVARA_API_TOKEN_FILE=" + createFile(t, token+"\r\n"), "TUVARA_LOG_FORMAT=json",
	}
	stderr, err := command.StderrPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	t.Cleanup(func() { _ = command.Wait(); http.DefaultClient.CloseIdleConnections() })
	process := &nodeProcess{command: command, logPipe: stderr, log: bufio.NewScanner(stderr)}
	process.client = api.NewClient(process.readLogUntil(t, "node started").API, token)
	return process
}

func (p *nodeProcess) readLogUntil(t *testing.T, message string) logRecord {
	t.Helper()
	for p.log.Scan() {
		var record logRecord
		if err := json.Unmarshal(p.log.Bytes(), &record); err != nil {
			t.Fatalf("log line %q is not JSON: %v", p.log.Text(), err)
		}
		if record.Message == message {
			return record
		}
	}
	t.Fatalf("the log ended without %q", message)
	return logRecord{}
}

func TestSIGTERMEndsStreamsAndExitsWithZero(t *testing.T) {
	process := startNodeProcess(t, nodetest.NewNetwork(t, 1), "1000000")
	stream, err := process.client.StreamEvents(t.Context())
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(t, process.command.Process.Signal(syscall.SIGTERM))
	if _, err := stream.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("the event stream ended with %v, expected EOF", err)
	}
	process.readLogUntil(t, "node stopped")
	require.NoError(t, process.command.Wait())
}

func TestClosedLogPipeDoesNotEndTheNode(t *testing.T) {
	network := nodetest.NewNetwork(t, 1)
	process := startNodeProcess(t, network, "1000000")
	require.NoError(t, process.logPipe.Close())
	require.NoError(t, process.client.PutValidators(t.Context(), chain.Registry{Height: 1, Validators: network.File.Validators}))
	require.NoError(t, process.command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, process.command.Wait())
}

func TestFailedStartEndsDespiteBlockedLog(t *testing.T) {
	reader, stderr := io.Pipe()
	defer reader.Close()
	timeout := time.AfterFunc(time.Minute, func() { _ = reader.Close() })
	exitCode := runCommandLine(t.Context(), buildRunArguments(t, nodetest.NewNetwork(t, 1), "--data", ""), io.Discard, stderr)
	if isInTime := timeout.Stop(); !isInTime || exitCode != exitCodeFailure {
		t.Errorf("exit code is %d, within the timeout: %t; expected 1 and true", exitCode, isInTime)
	}
}

func TestFailedWriteStopsTheNodeAndKeepsEarlierData(t *testing.T) {
	network := nodetest.NewNetwork(t, 1)
	process := startNodeProcess(t, network, "4096")
	require.NoError(t, process.client.PutValidators(t.Context(), chain.Registry{Height: 1, Validators: network.File.Validators}))
	oversized := chain.Registry{Height: 2, Validators: make([]chain.Validator, chain.MaxValidatorCount)}
	for index := range oversized.Validators {
		oversized.Validators[index].ID = chain.ValidatorID{1, byte(index), byte(index >> 8)}
	}
	if err := process.client.PutValidators(t.Context(), oversized); err == nil || !strings.Contains(err.Error(), "file too large") {
		t.Fatalf("a write past the file size limit returned %v", err)
	}
	if record := process.readLogUntil(t, "node failed"); !strings.Contains(record.Error, "store the registry at height 2") {
		t.Errorf("the node logged the error %q", record.Error)
	}
	if _ = process.command.Wait(); process.command.ProcessState.ExitCode() != 1 {
		t.Errorf("the process ended with %s, expected exit code 1", process.command.ProcessState)
	}
	if height := network.StartNode(t, 0).GetValidators().Height; height != 1 {
		t.Errorf("the registry height after a restart is %d, expected 1", height)
	}
}
