//go:build e2e

package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"github.com/tuvara-chain/tuvara/cosmos/example/x/dice"
	"github.com/tuvara-chain/tuvara/cosmos/x/tuvara"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/process"
)

// The timeout only ends a wait that would hang.
var waitUntil = require.Poller{Interval: pollInterval, Timeout: 2 * time.Minute}.WaitUntil

type chainStatus = *tuvara.QueryStatusResponse

// scenario observes the network through its first validator, whose disks it never erases.
type scenario struct {
	*network
	t        *testing.T
	observer *validator
	start    time.Time
}

func TestEveryBlockGetsOneValueThroughFaults(t *testing.T) {
	s := &scenario{network: &network{directory: t.TempDir(), onExit: func(err error) { t.Error(err) }}, t: t}
	t.Cleanup(s.close)
	require.NoError(t, s.create(7, 6, 250*time.Millisecond))
	t.Cleanup(s.printLogsOnFailure)
	require.NoError(t, s.startValidators(s.validators...))
	s.observer, s.start = s.validators[0], time.Now()
	s.waitForValues()

	jailed := s.validators[5]
	s.joinAndDelegate(s.validators[6])
	s.jailValidator(jailed)
	s.replaceLeakedKey(s.validators[1])
	s.failCeremony(s.validators[2], s.validators[3])
	s.loseCommittee(s.validators[1:5])
	s.restartAll(slices.Delete(slices.Clone(s.validators), 5, 6))
	s.syncState(jailed)
	s.sendTransaction(jailed, "slashing", "unjail")
	s.expectSeat(jailed, s.waitForNewCommittee(), true)
	s.waitForShareCredit(jailed)
	s.useClients()

	status := s.waitForValues()
	s.checkHistory(status.SettledHeight)
	s.checkExport()
}

func (s *scenario) joinAndDelegate(newcomer *validator) {
	registration, err := newcomer.signRegistration()
	require.NoError(s.t, err)
	s.sendTransaction(newcomer, "tuvara", "register", registration)
	s.sendTransaction(s.observer, "staking", "delegate", s.validators[2].address, fmt.Sprint(150*powerUnit, "stake"))
	s.sendTransaction(s.validators[1], "staking", "delegate", s.validators[3].address, fmt.Sprint(90*powerUnit, "stake"))
	committee, powers := s.waitForNewCommittee(), []int{100, 110, 270, 220, 140, 100, 110}
	for index, v := range s.validators {
		if weight, minWeight := findMember(committee, v).Weight, powers[index]*64/1050; int(weight) < minWeight {
			s.t.Errorf("validator %d has %d of 64 seats, expected at least %d for %d of 1050 units of power", index, weight, minWeight, powers[index])
		}
	}
}

// jailValidator stops a validator until x/slashing jails it for downtime.
func (s *scenario) jailValidator(v *validator) {
	v.stopNode()
	s.sidecars.Kill(v.sidecar)
	s.waitForStatus(v.sidecar.Name+" is jailed", func(chainStatus) bool { return s.getValidator(v).Jailed })
	s.expectSeat(v, s.waitForNewCommittee(), false)
}

func (s *scenario) replaceLeakedKey(v *validator) {
	before, tokens := s.getAccount(v), s.getValidator(v).Tokens
	s.destroySidecar(v)
	s.replaceKey(v)
	member, after := findMember(s.waitForNewCommittee(), v), s.getAccount(v)
	if after.Id == before.Id || member.Id != after.Id || after.DealingCredits < before.DealingCredits || !s.getValidator(v).Tokens.Equal(tokens) {
		s.t.Errorf("%+v has become %+v and member %+v, expected another key, and the same credits and stake", before, after, member)
	}
	s.waitForShareCredit(v)
}

// failCeremony stops the sidecars of about half of the weight. The others reach the threshold, but are no quorum.
func (s *scenario) failCeremony(stopped ...*validator) {
	signingEpoch := s.waitForYoungEpoch()
	for _, v := range stopped {
		s.sidecars.Kill(v.sidecar)
	}
	s.waitForStatus("a ceremony is cancelled", func(status chainStatus) bool {
		return slices.ContainsFunc(status.Epochs, func(epoch tuvara.Epoch) bool { return epoch.Number > signingEpoch && epoch.State == "cancelled" })
	})
	if status := s.waitForValues(); status.SigningEpoch != signingEpoch {
		s.t.Errorf("epoch %d signs after the failed ceremony, expected epoch %d", status.SigningEpoch, signingEpoch)
	}
	require.NoError(s.t, s.startValidators(stopped...))
	s.waitForNewCommittee()
}

// loseCommittee destroys the keys and the shares of over three quarters of the weight.
func (s *scenario) loseCommittee(lost []*validator) {
	lostEpoch := s.waitForYoungEpoch()
	for _, v := range lost {
		s.sidecars.Kill(v.sidecar)
	}
	rollHeight := s.sendTransaction(s.observer, "dice", "roll") // Its request must outlast the loss.
	for _, v := range lost {
		s.destroySidecar(v)
		s.replaceKey(v)
	}
	s.waitForValues()
	if block := s.getRandomness(s.observer, rollHeight); block.Epoch <= lostEpoch {
		s.t.Errorf("a block after the loss of epoch %d has %+v, expected a value of a later epoch", lostEpoch, block)
	}
	roll, err := dice.NewQueryClient(s.observer.client).LastRoll(s.t.Context(), &dice.QueryLastRollRequest{Player: s.observer.account})
	require.NoError(s.t, err)
	if roll.Height != rollHeight || roll.Face < 1 || roll.Face > 6 {
		s.t.Errorf("the roll is %+v, expected a face for block %d", roll, rollHeight)
	}
}

func (s *scenario) restartAll(running []*validator) {
	for _, v := range running {
		v.stopNode()
		s.sidecars.Kill(v.sidecar)
	}
	require.NoError(s.t, s.startValidators(running...))
	s.waitForValues()
}

// syncState erases both data directories of a stopped validator, except the record of its last vote.
func (s *scenario) syncState(v *validator) {
	signingState, err := os.ReadFile(v.config.PrivValidatorStateFile())
	require.NoError(s.t, err)
	require.NoError(s.t, os.RemoveAll(s.sidecars.DataPath(v.sidecar)))
	require.NoError(s.t, os.RemoveAll(v.config.DBDir()))
	require.NoError(s.t, os.Mkdir(v.config.DBDir(), 0o700))
	require.NoError(s.t, os.WriteFile(v.config.PrivValidatorStateFile(), signingState, 0o600))
	trusted, err := s.observer.client.Client.Block(s.t.Context(), nil)
	require.NoError(s.t, err)
	config := v.config.StateSync
	config.Enable, config.DiscoveryTime = true, 5*time.Second
	config.TrustHeight, config.TrustHash = trusted.Block.Height, trusted.BlockID.Hash.String()
	config.RPCServers = []string{s.observer.node.APIAddress, s.validators[1].node.APIAddress}
	v.saveConfig()
	require.NoError(s.t, s.startValidators(v))
	s.waitForStatus(v.sidecar.Name+" has caught up from a snapshot", func(status chainStatus) bool {
		node, err := v.client.Client.Status(s.t.Context())
		return err == nil && !node.SyncInfo.CatchingUp && node.SyncInfo.EarliestBlockHeight > 1 && node.SyncInfo.LatestBlockHeight >= status.Height
	})
	s.waitForStatus("its jail time has ended", func(chainStatus) bool {
		// The last unbonding began with the jailing.
		return time.Since(s.getValidator(v).UnbondingTime.Add(-stakingtypes.DefaultUnbondingTime)) > time.Minute+5*time.Second
	})
}

// useClients runs the commands and routes that the faults have not needed.
func (s *scenario) useClients() {
	v := s.observer
	status := s.waitForValues()
	block := s.getRandomness(v, status.SettledHeight)
	// The SDK decodes each transaction that it returns.
	s.expectOutput("MsgInclude", "query", "txs", "--query", fmt.Sprint("tx.height=", block.InclusionHeight))
	s.expectOutput(block.Value, "query", "tuvara", "randomness", fmt.Sprint(block.Height))
	s.expectOutput(v.address, "query", "tuvara", "committee", fmt.Sprint(status.SigningEpoch), "--height", fmt.Sprint(status.Height))
	s.expectOutput(v.sidecar.ID().String(), "query", "tuvara", "validator", v.address)
	s.expectOutput(`"settled_height"`, "query", "tuvara", "status")
	s.expectOutput(`"face"`, "query", "dice", "last-roll", v.account)
	s.expectOutput("MsgProveShares", "tx", "tuvara", "prove-shares", s.manifest.TokenPath(), "--sidecar", v.sidecar.APIAddress, "--from", keyName, "--generate-only")
	s.expectOutput("MsgResetSelection", "tx", "tuvara", "reset-selection", "--from", keyName, "--generate-only")
	paramsPath := filepath.Join(s.directory, "params.json")
	require.NoError(s.t, writeTextFile(paramsPath, "%s", s.expectOutput(`"committee_size":64`, "query", "tuvara", "params")))
	s.expectOutput(`"committee_size":64`, "tx", "tuvara", "update-params", paramsPath, "--from", keyName, "--generate-only")

	response, err := http.Get(fmt.Sprintf("http://%s/tuvara/randomness/v1/values/%d", v.node.SpareAddress, block.Height))
	require.NoError(s.t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), block.Value) {
		s.t.Errorf("the REST reply is %s, expected value %s", body, block.Value)
	}

	leaving := s.validators[6]
	s.sendTransaction(leaving, "tuvara", "leave", "--sign-mode", "amino-json")
	s.waitForStatus(leaving.sidecar.Name+" has left", func(chainStatus) bool { return s.getAccount(leaving).Id == "" })
}

func (s *scenario) checkExport() {
	s.observer.stopNode()
	path := filepath.Join(s.directory, "exported.json")
	s.expectOutput("", "export", "--output-document", path)
	s.expectOutput("valid genesis file", "genesis", "validate", path)
}

func (s *scenario) destroySidecar(v *validator) {
	s.sidecars.Kill(v.sidecar)
	require.NoError(s.t, os.RemoveAll(s.sidecars.DataPath(v.sidecar)))
	require.NoError(s.t, os.Remove(s.manifest.KeyPath(v.sidecar)))
}

// replaceKey starts a destroyed sidecar with a new key, after one transaction.
func (s *scenario) replaceKey(v *validator) {
	_, err := runProgram(s.sidecarBinary, "keygen", "--key", s.manifest.KeyPath(v.sidecar))
	require.NoError(s.t, err)
	registration, err := v.signRegistration()
	require.NoError(s.t, err)
	s.sendTransaction(v, "tuvara", "replace-key", registration)
	require.NoError(s.t, s.startValidators(v))
}

func (s *scenario) sendTransaction(v *validator, arguments ...string) int64 {
	s.t.Helper()
	height, err := v.sendTransaction(s.t.Context(), arguments...)
	require.NoError(s.t, err)
	waitUntil(s.t, "the observer has the transaction's block", func() bool { return s.getStatus().Height >= height })
	return height
}

func (s *scenario) expectOutput(expected string, arguments ...string) string {
	s.t.Helper()
	output, err := s.observer.runClient(arguments...)
	require.NoError(s.t, err)
	if !strings.Contains(output, expected) {
		s.t.Errorf("%q prints %s, expected %q in it", arguments, output, expected)
	}
	return output
}

func (s *scenario) getStatus() (status chainStatus) {
	s.t.Helper()
	waitUntil(s.t, "the chain node answers", func() bool {
		status, _ = s.observer.queries.Status(s.t.Context(), &tuvara.QueryStatusRequest{})
		return status != nil
	})
	return status
}

func (s *scenario) getAccount(v *validator) *tuvara.QueryValidatorResponse {
	account, err := s.observer.queries.Validator(s.t.Context(), &tuvara.QueryValidatorRequest{ValidatorAddress: v.address})
	require.NoError(s.t, err)
	return account
}

func (s *scenario) getValidator(v *validator) stakingtypes.Validator {
	response, err := stakingtypes.NewQueryClient(s.observer.client).Validator(s.t.Context(), &stakingtypes.QueryValidatorRequest{ValidatorAddr: v.address})
	require.NoError(s.t, err)
	return response.Validator
}

func (s *scenario) getRandomness(source *validator, height int64) tuvara.Randomness {
	s.t.Helper()
	response, err := source.queries.Randomness(s.t.Context(), &tuvara.QueryRandomnessRequest{Height: height})
	require.NoError(s.t, err)
	return response.Randomness
}

// getCommittee reads the state after the block at height.
func (s *scenario) getCommittee(epoch uint64, height int64) *tuvara.QueryCommitteeResponse {
	s.t.Helper()
	committee, err := tuvara.NewQueryClient(s.observer.client.WithHeight(height)).Committee(s.t.Context(), &tuvara.QueryCommitteeRequest{Epoch: epoch})
	require.NoError(s.t, err)
	return committee
}

func (s *scenario) waitForStatus(description string, condition func(chainStatus) bool) (status chainStatus) {
	s.t.Helper()
	waitUntil(s.t, description, func() bool {
		status = s.getStatus()
		return condition(status)
	})
	s.t.Logf("%.1f s, block %d, epoch %d: %s", time.Since(s.start).Seconds(), status.Height, status.SigningEpoch, description)
	return status
}

// waitForValues waits for the values of all blocks up to the next one.
func (s *scenario) waitForValues() chainStatus {
	s.t.Helper()
	height := s.getStatus().Height + 1
	return s.waitForStatus(fmt.Sprintf("block %d has its value", height), func(status chainStatus) bool { return status.SettledHeight >= height })
}

// waitForNewCommittee returns the first signing committee whose stakes are not older than the call.
func (s *scenario) waitForNewCommittee() *tuvara.QueryCommitteeResponse {
	s.t.Helper()
	height := s.getStatus().Height
	status := s.waitForStatus("a new committee signs", func(status chainStatus) bool { return findSigningEpoch(status).FreezeHeight >= height })
	return s.getCommittee(status.SigningEpoch, status.Height)
}

// waitForYoungEpoch returns an epoch that gives values, and whose successor is not due for half a rotation.
func (s *scenario) waitForYoungEpoch() uint64 {
	s.t.Helper()
	return s.waitForStatus("a young epoch signs", func(status chainStatus) bool {
		epoch := findSigningEpoch(status)
		return epoch.Challenge != "" && status.Height < epoch.FirstHeight+newParams().RotationBlockCount/2
	}).SigningEpoch
}

func (s *scenario) waitForShareCredit(v *validator) {
	s.t.Helper()
	previous := s.getAccount(v).ShareCredits
	s.waitForStatus(v.sidecar.Name+" proves its shares", func(chainStatus) bool { return s.getAccount(v).ShareCredits > previous })
}

func (s *scenario) expectSeat(v *validator, committee *tuvara.QueryCommitteeResponse, expected bool) {
	s.t.Helper()
	if isMember := findMember(committee, v).Weight > 0; isMember != expected {
		s.t.Errorf("%s is a member: %t, expected %t", v.sidecar.Name, isMember, expected)
	}
}

func (s *scenario) printLogsOnFailure() {
	if s.t.Failed() {
		for _, v := range s.validators {
			s.t.Logf("%s:\n%s\nits chain node:\n%s", v.sidecar.Name, process.ReadLogTail(s.sidecars.LogPath(v.sidecar)), process.ReadLogTail(v.getLogPath()))
		}
	}
}

func findSigningEpoch(status chainStatus) tuvara.Epoch {
	if index := slices.IndexFunc(status.Epochs, func(epoch tuvara.Epoch) bool { return epoch.Number == status.SigningEpoch }); index >= 0 {
		return status.Epochs[index]
	}
	return tuvara.Epoch{}
}

func findMember(committee *tuvara.QueryCommitteeResponse, v *validator) tuvara.Member {
	if index := slices.IndexFunc(committee.Members, func(member tuvara.Member) bool { return member.ValidatorAddress == v.address }); index >= 0 {
		return committee.Members[index]
	}
	return tuvara.Member{}
}
