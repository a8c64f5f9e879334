package tuvara_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara"
	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

func TestRelativePathsSurviveChangeOfWorkingDirectory(t *testing.T) {
	network := nodetest.NewNetwork(t, 1)
	config := &network.Configs[0]
	t.Chdir(filepath.Dir(config.KeyFile))
	config.KeyFile = filepath.Base(config.KeyFile)
	config.DataDirectory = filepath.Base(config.DataDirectory)
	node := network.StartNode(t, 0)
	t.Chdir(t.TempDir())
	checks, err := node.RunChecks(t.Context())
	require.NoError(t, err)
	for _, check := range checks {
		if strings.Contains(check.Detail, "no such file") {
			t.Errorf("check %s: %s", check.Name, check.Detail)
		}
	}
}

func TestBlockedLoggerDelaysNoCeremonyStatusOrClose(t *testing.T) {
	t.Parallel()
	reader, writer := io.Pipe()
	defer reader.Close()
	timeout := time.AfterFunc(time.Minute, func() { _ = reader.Close() })
	network := nodetest.NewNetwork(t, 4)
	network.Configs[0].Logger = slog.New(slog.NewTextHandler(writer, nil))
	for index := range network.Configs {
		network.StartNode(t, index)
	}
	nodetest.AnnounceEpoch(t, network.NewAnnouncement(1, 4, time.Hour), network.Nodes...)
	network.Nodes[0].WaitForState(t, 1, api.StateSucceeded)
	network.Nodes[0].GetStatus()
	require.NoError(t, network.Nodes[0].Stop())
	if isInTime := timeout.Stop(); !isInTime {
		t.Error("the node waited for its logger")
	}
}

func TestCallsBeforeRunEndAndCallsAfterCloseAreUnavailable(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	network := nodetest.NewNetwork(t, 5)
	for index := range 4 {
		network.StartNode(t, index)
	}
	announcement, member := network.NewAnnouncement(1, 4, time.Hour), network.Nodes[0]
	nodetest.AnnounceEpoch(t, announcement, network.Nodes[:4]...)
	member.WaitForState(t, 1, api.StateSucceeded)
	certificate, err := member.GetCertificate(1)
	require.NoError(t, errors.Join(err, member.Stop()))
	for _, epoch := range []uint64{1, 2} {
		_, err := member.GetBeaconHealth(epoch)
		expectKind(t, err, api.ErrUnavailable)
	}

	node, err := tuvara.Open(network.Configs[4])
	require.NoError(t, err)
	defer node.Close()
	if record, err := node.PutAddresses(ctx, []string{"127.0.0.1:1"}); err != nil || record.Addresses[0] != "127.0.0.1:1" {
		t.Errorf("PutAddresses before Run = %+v, %v; expected the stored record", record, err)
	}
	_, err = node.AnnounceEpoch(t.Context(), announcement)
	require.NoError(t, errors.Join(err, os.Remove(filepath.Join(network.Configs[4].DataDirectory, store.FileName))))
	if err := node.PutCertificate(ctx, certificate); err == nil || ctx.Err() != nil {
		t.Errorf("PutCertificate with a failing commit returned %v, expected an error before the timeout", err)
	}
	if err := node.Run(ctx); err == nil || !strings.Contains(err.Error(), "was deleted") {
		t.Errorf("Run returned %v, expected the commit's error", err)
	}
}

func TestRelativeKeyFileNeedsNoAbsolutePath(t *testing.T) {
	network := nodetest.NewNetwork(t, 1)
	config := &network.Configs[0]
	// A removed working directory has no path, like one below an unsearchable parent, which root would search.
	workingDirectory := filepath.Join(filepath.Dir(config.KeyFile), "removed")
	require.NoError(t, os.Mkdir(workingDirectory, 0o700))
	t.Chdir(workingDirectory)
	require.NoError(t, os.Remove(workingDirectory))
	config.KeyFile = filepath.Join("..", filepath.Base(config.KeyFile))
	network.StartNode(t, 0)
}
