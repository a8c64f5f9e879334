//go:build e2e

package main

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// The first validator observes the chain, so its sidecar is never lost.
func TestLostCommitteeIsReplacedWhileStakesChange(t *testing.T) {
	flags := scenarioFlags
	flags.CommitteeSize, flags.Unregistered = 4, 0
	flags.RotationBlocks, flags.ProofBlocks = 20, 8
	flags.CeremonyTimeout, flags.HaltThreshold, flags.ValueTimeout = 6*time.Second, 2*time.Second, 3*time.Second
	s := startScenario(t, 9, flags)
	s.waitForValues()
	s.setVotingPower(s.validators[0], 4)

	member := s.listRunningMembers(s.waitForYoungEpoch().Announcement)[1]
	s.waitForShareProof(member)
	s.waitForShareProof(member)

	epoch := s.waitForYoungEpoch()
	lost := s.listRunningMembers(epoch.Announcement)[1:]
	for _, validator := range lost {
		s.sidecars.Kill(validator.sidecar)
		require.NoError(t, os.RemoveAll(s.sidecars.DataPath(validator.sidecar)))
	}
	killHeight := s.getState().Height
	s.setVotingPower(s.validators[0], 9)
	s.waitForState("the committee is lost", func(state *app.State) bool { return state.ValueWait.IsLost })
	s.waitForValues()
	first, err := s.validators[0].chainClient.getRandomness(t.Context(), killHeight+2)
	require.NoError(t, err)
	if first.Epoch <= epoch.Number {
		t.Errorf("a block after the loss of epoch %d has %+v, expected a value of a later epoch", epoch.Number, first)
	}

	s.replaceKey(lost[0])
	require.NoError(t, s.startValidators(lost...))
	s.waitForShareProof(lost[0])

	blocks := s.listBlocks()
	s.checkValuesAgainstSidecar(blocks)
	s.checkChainNodesAgree(blocks)
}

// waitForYoungEpoch returns an epoch that gives values, and whose successor is not yet due.
func (s *scenario) waitForYoungEpoch() *app.Epoch {
	return s.waitForState("a new epoch gives values", func(state *app.State) bool {
		epoch := state.FindNewestAdoptedEpoch()
		return epoch != nil && epoch.FirstHeight <= state.SettledHeight && state.Height < epoch.FirstHeight+state.Parameters.RotationBlockCount/2
	}).FindNewestAdoptedEpoch()
}

func (s *scenario) setVotingPower(target *validator, power int64) {
	s.runCommand(s.chainBinary, "stake", "--home", target.config.RootDir, fmt.Sprint(power))
	s.waitForVotingPower(target, power)
}

// replaceKey gives a stopped sidecar a new key file.
func (s *scenario) replaceKey(target *validator) {
	index, keyPath := slices.Index(s.validators, target), s.manifest.KeyPath(target.sidecar)
	before := s.getState().Accounts[index]
	require.NoError(s.t, os.Remove(keyPath))
	s.runCommand(s.sidecarBinary, "keygen", "--key", keyPath)
	registration := s.runCommand(s.sidecarBinary, "register", "--key", keyPath, "--chain-id", localChainID, "--operator", before.Operator.String())
	s.runCommand(s.chainBinary, "replace-key", "--home", target.config.RootDir, registration)
	s.waitForState(target.sidecar.Name+" has another key", func(state *app.State) bool { return *state.Accounts[index].Validator != *before.Validator })
	s.waitForVotingPower(target, before.VotingPower)
}
