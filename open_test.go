package tuvara_test

import (
	"path/filepath"
	"strings"
	"testing"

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
