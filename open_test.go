package tuvara_test

import (
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/require"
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
