//go:build e2e && linux

// Package storage_test measures what rounds and the registry cost on disk, alternately for this tree and for an earlier release.
package storage_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

const (
	runCount      = 3
	blockInterval = 100 * time.Millisecond
	pollInterval  = 5 * time.Millisecond
	// startTimeout covers the upgrade of a week of rounds.
	startTimeout = 3 * time.Minute
)

var (
	releaseBinary = flag.String("release", "", "executable of an earlier release, whose database has format 2")
	deviceName    = flag.String("device", "", "block device, such as loop0, that holds only TMPDIR: also report what all nodes write to it")
)

func TestMain(m *testing.M) { localnet.Main(m) }

// version is one executable. Each has its own data directories, which take the launcher's paths while it runs.
type version struct{ name, binary string }

// network calls its nodes without a history, because each version has its own keys for the same epochs. Node 0 is measured.
type network struct {
	*localnet.Network
	t                *testing.T
	clients          []*api.Client
	release, current version
}

func runWithNetwork(t *testing.T, measure func(network)) {
	if *releaseBinary == "" {
		t.Skip("needs -release")
	}
	localnet.Run(t, localnet.Options{NodeCount: 4, StartsStopped: true}, func(_ context.Context, generated *localnet.Network) error {
		n := network{Network: generated, t: t, release: version{"release", *releaseBinary}, current: version{"current", localnet.BuildBinary(t)}}
		for _, node := range n.Nodes {
			n.clients = append(n.clients, api.NewClient(node.APIAddress, n.Manifest.Token))
			// The release votes with this tree's key files only after this confirmation.
			directory := n.getDataPath(n.release, node)
			require.NoError(t, errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, "confirm-takeover"), nil, 0o600)))
		}
		measure(n)
		return nil
	})
}

func (n network) getDataPath(v version, node manifest.Node) string {
	return n.Launcher.DataPath(node) + "-" + v.name
}

func (n network) copyReleaseData() {
	for _, node := range n.Nodes {
		require.NoError(n.t, os.CopyFS(n.getDataPath(n.current, node), os.DirFS(n.getDataPath(n.release, node))))
	}
}

// runVersion starts the nodes one by one, calls measure with the duration of node 0's start, and kills them.
func (n network) runVersion(v version, measure func(startDuration time.Duration)) {
	var durations []time.Duration
	for index, node := range n.Nodes {
		require.NoError(n.t, os.Rename(n.getDataPath(v, node), n.Launcher.DataPath(node)))
		n.Launcher.SetOverrides(node, launcher.Overrides{Binary: v.binary})
		durations = append(durations, n.startNode(index, func() error { return n.clients[index].CheckLive(n.t.Context()) }))
	}
	measure(durations[0])
	n.Launcher.Kill(n.Nodes...)
	for _, node := range n.Nodes {
		require.NoError(n.t, os.Rename(n.Launcher.DataPath(node), n.getDataPath(v, node)))
	}
}

// startNode returns the time until check succeeds.
func (n network) startNode(index int, check func() error) time.Duration {
	startedAt := time.Now()
	require.NoError(n.t, n.Launcher.Start(n.Nodes[index]))
	n.waitUntil(check)
	return time.Since(startedAt)
}

func (n network) waitUntil(check func() error) {
	n.t.Helper()
	deadline := time.Now().Add(startTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			n.t.Fatal(err)
		}
		time.Sleep(pollInterval)
	}
}

// measureCost calls step once per block, and describes node 0's CPU time and the bytes of cache that it made dirty, per call.
func (n network) measureCost(count int, step func()) string {
	process, err := procfs.NewProc(n.Launcher.GetProcessID(n.Nodes[0]))
	require.NoError(n.t, err)
	readCounters := func() (milliseconds, dirtiedKilobytes float64) {
		stat, statError := process.Stat()
		counters, err := process.IO()
		require.NoError(n.t, errors.Join(statError, err))
		return 1000 * stat.CPUTime(), float64(counters.WriteBytes) / 1000
	}
	deviceBefore := n.readDeviceKilobytes()
	cpuBefore, dirtiedBefore := readCounters()
	runBlocks(count, step)
	cpuAfter, dirtiedAfter := readCounters()
	return fmt.Sprintf("%.1f ms of CPU time, %.1f kB made dirty, %.1f kB of all nodes on -device",
		(cpuAfter-cpuBefore)/float64(count), (dirtiedAfter-dirtiedBefore)/float64(count), (n.readDeviceKilobytes()-deviceBefore)/float64(count))
}

// readDeviceKilobytes syncs the file system, and returns all that was written to the device, or 0 without one.
func (n network) readDeviceKilobytes() float64 {
	const writtenSectorsIndex, sectorSize = 6, 512
	if *deviceName == "" {
		return 0
	}
	require.NoError(n.t, exec.Command("sync", "--file-system", n.Directory).Run())
	stat, err := os.ReadFile(filepath.Join("/sys/class/block", *deviceName, "stat"))
	require.NoError(n.t, err)
	sectorCount, err := strconv.ParseFloat(strings.Fields(string(stat))[writtenSectorsIndex], 64)
	require.NoError(n.t, err)
	return sectorCount * sectorSize / 1000
}

func runBlocks(count int, step func()) {
	ticks := time.Tick(blockInterval)
	for range count {
		step()
		<-ticks
	}
}

// countSyncs is like measureCost for node 0's calls of fsync and fdatasync.
func (n network) countSyncs(count int, step func()) float64 {
	path := filepath.Join(n.t.TempDir(), "trace")
	tracer := exec.Command("strace", "-f", "-o", path, "-e", "trace=fsync,fdatasync", "-p", strconv.Itoa(n.Launcher.GetProcessID(n.Nodes[0])))
	messages, err := tracer.StderrPipe()
	require.NoError(n.t, errors.Join(err, tracer.Start()))
	_, err = messages.Read(make([]byte, 256)) // Reports that it has attached.
	require.NoError(n.t, err)
	runBlocks(count, step)
	require.NoError(n.t, tracer.Process.Signal(os.Interrupt))
	_ = tracer.Wait() // Reports the signal.
	trace, err := os.ReadFile(path)
	require.NoError(n.t, err)
	return float64(strings.Count(string(trace), "sync(")) / float64(count)
}
