//go:build e2e

package main

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/launcher"
	"github.com/tuvara-chain/tuvara/internal/testnet/process"
)

// The timeout only ends a wait that would hang.
var waitUntil = require.Poller{Interval: pollInterval, Timeout: 2 * time.Minute}.WaitUntil

// scenario observes a local network through its first validator, whose disks it never erases.
type scenario struct {
	*localNetwork
	t     *testing.T
	start time.Time
}

func startScenario(t *testing.T, validatorCount int, flags chainFlags) *scenario {
	network, err := createLocalNetwork(t.TempDir(), validatorCount, flags, func(err error) { t.Error(err) })
	require.NoError(t, err)
	s := &scenario{localNetwork: network, t: t, start: time.Now()}
	t.Cleanup(s.close)
	t.Cleanup(s.printLogsOnFailure)
	for _, validator := range s.validators {
		validator.config.Consensus.TimeoutPropose = time.Second // A stopped proposer must not count as a halt.
		config.WriteConfigFile(getConfigPath(validator.config.RootDir), validator.config)
		genesis, err := types.GenesisDocFromFile(validator.config.GenesisFile())
		require.NoError(t, err)
		genesis.ConsensusParams.Version.App = 3 // A state sync compares it with the application's.
		require.NoError(t, genesis.SaveAs(validator.config.GenesisFile()))
		s.sidecars.SetOverrides(validator.sidecar, launcher.Overrides{Arguments: []string{"--retain-epochs=200"}})
	}
	require.NoError(t, s.startValidators(s.validators...))
	return s
}

func (s *scenario) printLogsOnFailure() {
	if s.t.Failed() {
		for _, validator := range s.validators {
			s.t.Logf("%s:\n%s\nits chain node:\n%s", validator.sidecar.Name, process.ReadLogTail(s.sidecars.LogPath(validator.sidecar)), process.ReadLogTail(validator.getLogPath()))
		}
	}
}

func (s *scenario) runCommand(name string, arguments ...string) string {
	s.t.Helper()
	output, err := runCommand(name, arguments...)
	require.NoError(s.t, err)
	return output
}

func (s *scenario) getState() (state *app.State) {
	s.t.Helper()
	waitUntil(s.t, "the chain node answers", func() bool {
		state, _ = s.validators[0].chainClient.getState(s.t.Context())
		return state != nil
	})
	return state
}

func (s *scenario) waitForState(description string, condition func(*app.State) bool) (state *app.State) {
	s.t.Helper()
	waitUntil(s.t, description, func() bool {
		state = s.getState()
		return condition(state)
	})
	s.t.Logf("%.1f s, block %d: %s", time.Since(s.start).Seconds(), state.Height, description)
	return state
}

// waitForValues waits for the values of all blocks up to the next one.
func (s *scenario) waitForValues() *app.State {
	s.t.Helper()
	height := s.getState().Height + 1
	return s.waitForState(fmt.Sprintf("block %d has its value", height), func(state *app.State) bool { return state.SettledHeight >= height })
}

func (s *scenario) waitForHandover() {
	s.t.Helper()
	height := s.getState().Height + 1
	s.waitForState("a new committee gives a value", func(state *app.State) bool {
		epoch := state.FindNewestAdoptedEpoch()
		return epoch != nil && height < epoch.FirstHeight && epoch.FirstHeight <= state.SettledHeight
	})
}

func (s *scenario) waitForAnnouncement() chain.Announcement {
	s.t.Helper()
	previous := getNewestEpoch(s.getState()).Announcement.Epoch
	state := s.waitForState("an epoch is announced", func(state *app.State) bool { return getNewestEpoch(state).Announcement.Epoch > previous })
	return getNewestEpoch(state).Announcement
}

func (s *scenario) waitForDecision(number uint64) app.Epoch {
	s.t.Helper()
	isDecided := func(epoch app.Epoch) bool {
		return epoch.Announcement.Epoch == number && (epoch.Cancelled || epoch.IsAdopted())
	}
	state := s.waitForState(fmt.Sprintf("epoch %d is decided", number), func(state *app.State) bool { return slices.ContainsFunc(state.Epochs, isDecided) })
	return state.Epochs[slices.IndexFunc(state.Epochs, isDecided)]
}

func (s *scenario) waitForShareProof(member *validator) {
	s.t.Helper()
	index := slices.Index(s.validators, member)
	previous := s.getState().Accounts[index].Credits.ShareCount
	s.waitForState(member.sidecar.Name+" proves a share", func(state *app.State) bool { return state.Accounts[index].Credits.ShareCount > previous })
}

// waitForVotingPower also waits until the validator's chain node has caught up.
func (s *scenario) waitForVotingPower(target *validator, power int64) {
	s.t.Helper()
	waitUntil(s.t, fmt.Sprintf("%s has voting power %d", target.sidecar.Name, power), func() bool {
		status, err := target.chainClient.Status(s.t.Context())
		return err == nil && !status.SyncInfo.CatchingUp && status.SyncInfo.LatestBlockHeight > 0 && status.ValidatorInfo.VotingPower == power
	})
}

func (s *scenario) getEarliestHeight(target *validator) int64 {
	s.t.Helper()
	status, err := target.chainClient.Status(s.t.Context())
	require.NoError(s.t, err)
	return status.SyncInfo.EarliestBlockHeight
}

func (s *scenario) listBlocks() []chainstate.BlockRandomness {
	s.t.Helper()
	blocks, err := s.validators[0].chainClient.listRandomness(s.t.Context(), scenarioFlags.InitialHeight, s.getState().SettledHeight)
	require.NoError(s.t, err)
	return blocks
}

func getNewestEpoch(state *app.State) app.Epoch { return state.Epochs[len(state.Epochs)-1] }

func newSidecarClient(source *validator) *api.Client {
	return api.NewClient(source.sidecar.APIAddress, "")
}
