//go:build e2e

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/store"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/internal/require"
)

const (
	validatorCount    = 10
	adoptedEpochCount = 20
	// outageBlockCount exceeds the 64 newest rounds that a sidecar signs unasked.
	outageBlockCount = 70
)

// A committee of 7 has f = 2, q = 5 and t = 3.
var scenarioFlags = chainFlags{
	ProtocolVersion: chain.ProtocolVersion2,
	CommitteeSize:   7, RotationBlocks: 4, LeadTime: time.Second, CeremonyTimeout: 8 * time.Second, HaltThreshold: 3 * time.Second,
	TimeoutCommit: 100 * time.Millisecond, InitialHeight: 5_200_791, Unregistered: 1, ValueTimeout: time.Hour,
}

func TestEveryBlockHasOneVerifiedValueThroughFaults(t *testing.T) {
	s := startScenario(t, validatorCount, scenarioFlags)
	stopRecording := s.recordRounds()
	synced, replayed, leaving, joining := s.validators[6], s.validators[7], s.validators[8], s.validators[9]

	s.waitForHandover()
	s.joinValidatorSet(joining)
	s.killThirdOfSidecars()
	halt := s.haltDuringCeremony()
	s.pauseAllSidecars()
	s.replayToEmptySidecar(replayed)
	s.restoreByStateSync(synced)
	s.leaveValidatorSet(leaving)
	blocks := s.listBlocks()
	for countEpochs(blocks) < adoptedEpochCount {
		s.waitForHandover()
		blocks = s.listBlocks()
	}

	s.checkValuesAgainstSidecar(blocks)
	s.checkSidecarsAgree(blocks, slices.DeleteFunc(slices.Clone(s.validators), func(v *validator) bool { return v == leaving }))
	s.checkChainNodesAgree(blocks)
	s.checkNoRoundPrecededItsBlock(blocks, halt)
	s.checkEachRoundFollowedItsBlock(blocks, stopRecording())
	s.checkCredits()
	t.Logf("%d blocks have their values from %d epochs", len(blocks), countEpochs(blocks))
}

func countEpochs(blocks []chainstate.BlockRandomness) int {
	return len(slices.CompactFunc(slices.Clone(blocks), func(left, right chainstate.BlockRandomness) bool { return left.Epoch == right.Epoch }))
}

func (s *scenario) joinValidatorSet(joining *validator) {
	operator := s.runCommand(s.chainBinary, "operator", "--home", joining.config.RootDir)
	registration := s.runCommand(s.sidecarBinary, "register", "--key", s.manifest.KeyPath(joining.sidecar), "--chain-id", localChainID, "--operator", operator)
	s.waitForVotingPower(joining, 0)
	s.runCommand(s.chainBinary, "join", "--home", joining.config.RootDir, registration)
	s.waitForVotingPower(joining, validatorVotingPower)
	s.waitForShareProof(joining)
}

func (s *scenario) leaveValidatorSet(leaving *validator) {
	s.runCommand(s.chainBinary, "leave", "--home", leaving.config.RootDir)
	s.waitForVotingPower(leaving, 0)
	s.sidecars.Kill(leaving.sidecar)
	waitUntil(s.t, "the sidecar's registry lacks the validator", func() bool {
		registry, err := newSidecarClient(s.validators[0]).GetValidators(s.t.Context())
		return err == nil && !slices.Contains(registry.Validators, leaving.sidecar.Validator)
	})
	s.waitForHandover()
}

// killThirdOfSidecars leaves every committee at least t members, so values continue. Two of three committees lack a quorum.
func (s *scenario) killThirdOfSidecars() {
	killed := s.validators[1:5]
	s.sidecars.Kill(s.manifest.Nodes[1:5]...)
	epoch := s.waitForDecision(s.waitForCommitteeWithoutQuorum(0).Epoch)
	if expected := validatorCount/3 + 1; !epoch.Cancelled || epoch.Certificate == nil && epoch.TimeoutTally.VoterCount != expected {
		s.t.Fatalf("the epoch without a quorum is %+v, expected a cancellation by a certificate or by %d timeout votes", epoch, expected)
	}
	s.waitForValues()
	failed := s.haltUntilCeremonyFails()
	memberIndex := slices.IndexFunc(killed, func(v *validator) bool { return failed.ShareIndex(v.sidecar.ID()) != 0 })
	require.NoError(s.t, s.startValidators(killed[memberIndex]))
	s.waitForHandover()
	require.NoError(s.t, s.startValidators(killed...))
}

func (s *scenario) waitForCommitteeWithoutQuorum(minRunningCount int) chain.Announcement {
	for {
		announcement := s.waitForAnnouncement()
		if count := len(s.listRunningMembers(announcement)); count >= minRunningCount && count < announcement.Quorum() {
			return announcement
		}
	}
}

func (s *scenario) listRunningMembers(announcement chain.Announcement) []*validator {
	return slices.DeleteFunc(slices.Clone(s.validators), func(v *validator) bool {
		return announcement.ShareIndex(v.sidecar.ID()) == 0 || !s.sidecars.IsRunning(v.sidecar)
	})
}

// haltUntilCeremonyFails lets the members abort before proposers can vote for a timeout. A failure certificate takes a
// majority of the members.
func (s *scenario) haltUntilCeremonyFails() chain.Announcement {
	announcement := s.waitForCommitteeWithoutQuorum(scenarioFlags.CommitteeSize/2 + 1)
	waitForMembers := func(states ...api.State) {
		for _, member := range s.listRunningMembers(announcement) {
			waitUntil(s.t, fmt.Sprintf("epoch %d has a state in %s on %s", announcement.Epoch, states, member.sidecar.Name), func() bool {
				view, err := newSidecarClient(member).GetEpoch(s.t.Context(), announcement.Epoch)
				return err == nil && slices.Contains(states, view.State)
			})
		}
	}
	waitForMembers(api.StateRunning, api.StateTimedOut)
	killChainNodes(s.validators...)
	waitForMembers(api.StateFailed)
	for _, validator := range s.validators {
		require.NoError(s.t, s.startChainNode(validator))
	}
	if epoch := s.waitForDecision(announcement.Epoch); !epoch.Cancelled || epoch.Certificate == nil {
		s.t.Fatalf("the failed epoch is %+v, expected a cancellation by its certificate", epoch)
	}
	if retry := getNewestEpoch(s.getState()).Announcement; retry.Epoch != announcement.Epoch+1 || !slices.Equal(retry.Members, announcement.Members) {
		s.t.Errorf("epoch %d failed during a halt, but epoch %d is no retry with the same members", announcement.Epoch, retry.Epoch)
	}
	return announcement
}

// haltRecord has each sidecar's newest round at the end of a halt, and the highest block that was final on any node.
type haltRecord struct {
	rounds      []chainstate.RoundID
	finalHeight int64
}

// haltDuringCeremony kills every chain node from an announcement until after its epoch_start. That committee must still
// be the next one.
func (s *scenario) haltDuringCeremony() (record haltRecord) {
	announcement := s.waitForAnnouncement()
	killChainNodes(s.validators...)
	waitUntil(s.t, "epoch_start has passed", func() bool { return time.Since(announcement.EpochStart) > time.Second })
	for _, validator := range s.validators {
		round, err := newSidecarClient(validator).GetLatestRound(s.t.Context())
		require.NoError(s.t, err)
		record.rounds = append(record.rounds, chainstate.RoundID{Epoch: round.Epoch, Round: round.Round})
		db, err := config.DefaultDBProvider(&config.DBContext{ID: "blockstore", Config: validator.config})
		require.NoError(s.t, err)
		record.finalHeight = max(record.finalHeight, store.LoadBlockStoreState(db).Height)
		require.NoError(s.t, db.Close())
	}
	require.NoError(s.t, s.startValidators(s.validators...))
	epoch := s.waitForDecision(announcement.Epoch)
	for epoch.Cancelled {
		epoch = s.waitForDecision(epoch.Announcement.Epoch + 1)
	}
	if !slices.Equal(epoch.Announcement.Members, announcement.Members) {
		s.t.Errorf("epoch %d was announced before the halt, but epoch %d is adopted with other members", announcement.Epoch, epoch.Announcement.Epoch)
	}
	s.waitForValues()
	return record
}

// pauseAllSidecars makes every call to a sidecar hang. Blocks continue, and get their values afterwards.
func (s *scenario) pauseAllSidecars() {
	s.sidecars.Pause(s.manifest.Nodes...)
	s.waitForState("blocks continue without values", func(state *app.State) bool { return state.Height-state.SettledHeight > outageBlockCount })
	s.sidecars.Resume(s.manifest.Nodes...)
	s.waitForValues()
}

func (s *scenario) enableStateSync(target *validator) {
	trusted, err := s.validators[0].chainClient.Header(s.t.Context(), &scenarioFlags.InitialHeight)
	require.NoError(s.t, err)
	stateSync := target.config.StateSync
	stateSync.Enable = true
	stateSync.RPCServers = []string{s.validators[0].config.RPC.ListenAddress, s.validators[1].config.RPC.ListenAddress}
	stateSync.TrustHeight = trusted.Header.Height
	stateSync.TrustHash = trusted.Header.Hash().String()
	stateSync.DiscoveryTime = 5 * time.Second // CometBFT's minimum.
	config.WriteConfigFile(getConfigPath(target.config.RootDir), target.config)
}

func (s *scenario) restoreByStateSync(target *validator) {
	s.enableStateSync(target)
	s.restartWithEmptyDisks(target)
	if height := s.getEarliestHeight(target); height <= scenarioFlags.InitialHeight {
		s.t.Errorf("the earliest block after state sync is %d, expected one after %d", height, scenarioFlags.InitialHeight)
	}
}

func (s *scenario) replayToEmptySidecar(target *validator) {
	oldestNumber := s.waitForValues().Epochs[0].Announcement.Epoch
	s.restartWithEmptyDisks(target)
	if height := s.getEarliestHeight(target); height != scenarioFlags.InitialHeight {
		s.t.Errorf("the earliest block after the replay is %d, expected %d", height, scenarioFlags.InitialHeight)
	}
	for number := uint64(1); number < oldestNumber; number++ {
		view, err := newSidecarClient(target).GetEpoch(s.t.Context(), number)
		if !errors.Is(err, api.ErrNotFound) {
			s.t.Errorf("the sidecar has burnt %g s for ended epoch %d (error %v), expected it not to know that epoch", view.BurnCPUSeconds, number, err)
		}
	}
}

// restartWithEmptyDisks keeps only the keys and the signer's state. It returns when the validator serves as a member again.
func (s *scenario) restartWithEmptyDisks(target *validator) {
	killChainNodes(target)
	s.sidecars.Kill(target.sidecar)
	databases, err := filepath.Glob(filepath.Join(target.config.DBDir(), "*.db"))
	require.NoError(s.t, err)
	for _, path := range append(databases, filepath.Dir(target.config.Consensus.WalFile()), s.sidecars.DataPath(target.sidecar)) {
		require.NoError(s.t, os.RemoveAll(path))
	}
	require.NoError(s.t, s.startValidators(target))
	s.waitForVotingPower(target, validatorVotingPower)
	s.waitForShareProof(target)
}

// checkValuesAgainstSidecar verifies each value without the application's code, and that no round is used twice or skipped.
func (s *scenario) checkValuesAgainstSidecar(blocks []chainstate.BlockRandomness) {
	client := newSidecarClient(s.validators[0])
	var previous chainstate.RoundID
	var groupKey chain.Point
	for _, block := range blocks {
		if block.Epoch > previous.Epoch {
			announcement, err := client.GetAnnouncement(s.t.Context(), block.Epoch)
			require.NoError(s.t, err)
			certificate, err := client.GetCertificate(s.t.Context(), block.Epoch)
			require.NoError(s.t, err)
			groupKey, err = chain.VerifyCertificate(localChainID, announcement, certificate)
			require.NoError(s.t, err)
			previous = chainstate.RoundID{Epoch: block.Epoch}
		}
		previous.Round++
		if block.RoundID != previous || block.InclusionHeight <= block.Height {
			s.t.Fatalf("block has %+v, expected %+v in a later block", block, previous)
		}
		round, err := client.GetBeaconRound(s.t.Context(), block.Epoch, block.Round)
		require.NoError(s.t, err)
		require.NoError(s.t, api.BeaconRound{Round: block.Round, Randomness: block.Value, Signature: round.Signature}.Verify(groupKey))
	}
}

func (s *scenario) checkSidecarsAgree(blocks []chainstate.BlockRandomness, validators []*validator) {
	for _, validator := range validators {
		client := newSidecarClient(validator)
		for _, block := range blocks {
			if _, err := client.GetAnnouncement(s.t.Context(), block.Epoch); errors.Is(err, api.ErrNotFound) && block != blocks[len(blocks)-1] {
				continue // The epoch began and ended while this sidecar was down.
			}
			waitUntil(s.t, fmt.Sprintf("%s serves the value of %+v", validator.sidecar.Name, block), func() bool {
				round, err := client.GetBeaconRound(s.t.Context(), block.Epoch, block.Round)
				return err == nil && round.Randomness == block.Value
			})
		}
	}
}

func (s *scenario) checkChainNodesAgree(blocks []chainstate.BlockRandomness) {
	lastHeight := blocks[len(blocks)-1].Height
	for _, validator := range s.validators {
		waitUntil(s.t, validator.sidecar.Name+" has the last value", func() bool {
			_, err := validator.chainClient.getRandomness(s.t.Context(), lastHeight)
			return err == nil
		})
		firstHeight := s.getEarliestHeight(validator)
		actual, err := validator.chainClient.listRandomness(s.t.Context(), firstHeight, lastHeight)
		require.NoError(s.t, err)
		if !slices.Equal(actual, blocks[firstHeight-blocks[0].Height:]) {
			s.t.Errorf("the values of %s differ from those of the first validator", validator.sidecar.Name)
		}
	}
}

func (s *scenario) checkNoRoundPrecededItsBlock(blocks []chainstate.BlockRandomness, halt haltRecord) {
	for _, id := range halt.rounds {
		if !slices.ContainsFunc(blocks, func(block chainstate.BlockRandomness) bool {
			return block.RoundID == id && block.Height <= halt.finalHeight
		}) {
			s.t.Errorf("%+v was public during the halt, but belongs to no block up to %d", id, halt.finalHeight)
		}
	}
}

// checkCredits compares the dealing credits with a sidecar's views of the adopted epochs.
func (s *scenario) checkCredits() {
	state := s.waitForValues()
	s.waitForValues() // The newest adopted epoch of state now has a block.
	expected := map[chain.ValidatorID]uint64{}
	for _, block := range s.listBlocks() {
		if block.Round == 1 && block.Epoch <= state.FindNewestAdoptedEpoch().Announcement.Epoch {
			view, err := newSidecarClient(s.validators[0]).GetEpoch(s.t.Context(), block.Epoch)
			require.NoError(s.t, err)
			for _, id := range view.Qualified {
				expected[id]++
			}
		}
	}
	for index, account := range state.Accounts {
		if dealingCount := expected[s.validators[index].sidecar.ID()]; account.Credits.DealingCount != dealingCount || account.Credits.ShareCount == 0 {
			s.t.Errorf("account %d has %+v, expected %d dealings and at least 1 share", index, account.Credits, dealingCount)
		}
	}
}
