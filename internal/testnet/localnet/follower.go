package localnet

import (
	"path/filepath"
	"testing"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/process"
)

// Follower is a `tuvara follow` process, which ends with the test.
type Follower struct {
	Address string
	// Kill sends SIGKILL and waits for the exit.
	Kill func()

	t         testing.TB
	group     *process.Group
	logPath   string
	arguments []string
}

// StartFollower returns before the follower listens. The test fails if the process exits by itself.
func StartFollower(t testing.TB, dataDirectory, trustedKey string, upstreams ...string) *Follower {
	f := &Follower{Address: ReserveNodes(t, 1)[0].APIAddress, t: t, logPath: filepath.Join(t.TempDir(), "follower.log")}
	f.arguments = []string{"follow", "--trusted-key", trustedKey, "--data", dataDirectory, "--api", f.Address}
	for _, upstream := range upstreams {
		f.arguments = append(f.arguments, "--upstream", upstream)
	}
	var err error
	f.group, err = process.NewGroup()
	require.NoError(t, err)
	t.Cleanup(f.group.Kill)
	f.Start()
	t.Cleanup(func() {
		f.Kill()
		if t.Failed() {
			t.Logf("log of the follower on %s:\n%s", f.Address, process.ReadLogTail(f.logPath))
		}
	})
	return f
}

// Start starts the process again after Kill.
func (f *Follower) Start() {
	var err error
	f.Kill, err = f.group.StartService(f.logPath, func(err error) { f.t.Errorf("the follower has exited: %v", err) }, BuildBinary(f.t), f.arguments...)
	require.NoError(f.t, err)
}
