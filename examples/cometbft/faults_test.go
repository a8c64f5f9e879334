package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/rpc/client/local"
	"github.com/cometbft/cometbft/types"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/examples/cometbft/app"
	"github.com/tuvara-chain/tuvara/internal/require"
)

// The timeout only ends a wait that would hang.
var waitUntil = require.Poller{Interval: 50 * time.Millisecond, Timeout: 2 * time.Minute}.WaitUntil

// scenario records the chain's first commit of each height, and can hold every validator in one commit.
type scenario struct {
	*localNetwork
	t *testing.T

	mutex       sync.Mutex
	state       app.State
	commitTimes []time.Time
	epochs      map[uint64]api.ChainEpoch
	shouldPause func(app.State) bool
	// pauseContext ends when the chain may continue. It is nil before the first pause.
	pauseContext context.Context
	resumeChain  context.CancelFunc
}

func TestValidatorsAgreeOnEveryBlocksRandomnessThroughFaults(t *testing.T) {
	s := &scenario{t: t, epochs: map[uint64]api.ChainEpoch{}}
	var err error
	s.localNetwork, err = createNetwork(t.TempDir(), 1, s.recordCommit)
	require.NoError(t, err)
	t.Cleanup(s.close)
	t.Cleanup(s.logSidecarsOnFailure)
	require.NoError(t, s.startValidators(s.validators[:genesisValidatorCount]...))

	s.waitForHandover(0)
	s.waitForHandover(s.failEpoch())
	s.waitForHandover(s.haltDuringCeremony())
	active := s.waitForHandover(s.haltBeforeAnnouncement())
	erased, late := s.listMembers(active)[0], s.validators[genesisValidatorCount]
	s.eraseSidecarDisk(erased, active.Epoch)
	s.joinFromGenesis(late)
	s.waitForHandover(active.Epoch)
	s.checkRandomness(erased, late)
}

// failEpoch stops more than f members of the next committee until the chain has cancelled their epoch.
func (s *scenario) failEpoch() uint64 {
	announcement := s.pauseAtAnnouncement()
	stopped := s.listMembers(announcement)[:announcement.FaultLimit()+1]
	for _, member := range stopped {
		s.sidecars.Kill(member.sidecar)
	}
	s.resumeChain()
	state := s.pauseWhen("the failed epoch's start has passed", func(state app.State) bool {
		return s.getDueTime(state.Randomness[len(state.Randomness)-1]).After(announcement.EpochStart)
	})
	if epoch, last := s.getEpoch(announcement.Epoch), state.Randomness[len(state.Randomness)-1]; !epoch.Cancelled || last.Epoch >= announcement.Epoch {
		s.t.Fatalf("epoch %d has Cancelled %t, and block %d uses epoch %d", announcement.Epoch, epoch.Cancelled, last.Height, last.Epoch)
	}
	require.NoError(s.t, s.startValidators(stopped...))
	s.resumeChain()
	return announcement.Epoch
}

// haltDuringCeremony stops every CometBFT node from an announcement until that epoch has started. The sidecars hand
// over by themselves, and the restarted nodes replay their blocks. It returns the number of the epoch before.
func (s *scenario) haltDuringCeremony() uint64 {
	announcement := s.pauseAtAnnouncement()
	s.resumeChain()
	s.waitForSidecars("hold the announcement", s.listMembers(announcement), func(ctx context.Context, client *api.Client) bool {
		_, err := client.GetEpoch(ctx, announcement.Epoch)
		return err == nil
	})
	s.stopChainNodes()
	s.t.Logf("halted; the chain has the certificate of epoch %d: %t", announcement.Epoch, s.getEpoch(announcement.Epoch).Certificate != nil)
	s.waitForSidecars("serve a round after the handover", s.validators[:genesisValidatorCount], func(ctx context.Context, client *api.Client) bool {
		round, err := client.GetLatestRound(ctx)
		return err == nil && round.Time.After(announcement.EpochStart)
	})
	require.NoError(s.t, s.startValidators(s.validators[:genesisValidatorCount]...))
	return announcement.Epoch - 1
}

// haltBeforeAnnouncement makes the chain announce an epoch with the block time from before a halt, so that its deadline
// and its start have already passed.
func (s *scenario) haltBeforeAnnouncement() uint64 {
	state := s.pauseWhen("a selection has its round", func(state app.State) bool {
		return state.Selection != nil && state.Requests[len(state.Requests)-1].LastHeight >= state.Selection.Height
	})
	haltEnd := time.Now().Add(parameters.LeadTime + parameters.CeremonyTimeout + parameters.InclusionTimeout + 3*parameters.BeaconPeriod)
	waitUntil(s.t, "the halt ends", func() bool { return time.Now().After(haltEnd) })
	s.resumeChain()
	number := state.Epochs[len(state.Epochs)-1].Announcement.Epoch + 1
	waitUntil(s.t, "the next epoch is decided", func() bool { return s.getEpoch(number).Cancelled || s.getEpoch(number).Certificate != nil })
	epoch := s.getEpoch(number)
	if epoch.Announcement.EpochStart.After(haltEnd) {
		// Only the first block after the halt has the old time, and its proposer's sidecar did not answer in time.
		return s.haltBeforeAnnouncement()
	}
	if !epoch.Cancelled {
		s.t.Fatalf("epoch %d was announced after its start, but is not cancelled", number)
	}
	return number
}

// eraseSidecarDisk also gives the sidecar a new API token.
func (s *scenario) eraseSidecarDisk(member *validator, activeEpoch uint64) {
	s.sidecars.Kill(member.sidecar)
	require.NoError(s.t, os.RemoveAll(s.sidecars.DataPath(member.sidecar)))
	require.NoError(s.t, s.startValidators(member))
	s.waitForSidecars("recover the share", []*validator{member}, func(ctx context.Context, client *api.Client) bool {
		view, err := client.GetEpoch(ctx, activeEpoch)
		return err == nil && view.State == api.StateSucceeded
	})
}

func (s *scenario) joinFromGenesis(late *validator) {
	existing := s.validators[0].node
	result, err := local.New(existing).BroadcastTxSync(s.t.Context(), late.registration)
	if err != nil || result.Code != 0 {
		s.t.Fatalf("registration gives %v (%v)", result, err)
	}
	require.NoError(s.t, s.startValidators(late))
	waitUntil(s.t, "the late validator signs a block", func() bool {
		commit := existing.BlockStore().LoadBlockCommit(existing.BlockStore().Height() - 1)
		return slices.ContainsFunc(commit.Signatures, func(signature types.CommitSig) bool {
			return slices.Equal(signature.ValidatorAddress, late.signer.GetAddress())
		})
	})
}

// checkRandomness compares each block's value on every chain node with the round on that validator's sidecar, and
// checks on the wall clock that the round was not due when the block became final. The sidecars of withNewDisk
// know only the epochs that are still in the chain's state.
func (s *scenario) checkRandomness(withNewDisk ...*validator) {
	final := s.pauseWhen("the next block", func(app.State) bool { return true })
	for _, block := range final.Randomness {
		if dueTime, commitTime := s.getDueTime(block), s.commitTimes[block.Height-1]; !dueTime.After(commitTime) {
			s.t.Errorf("block %d was committed at %s, but its round was due at %s", block.Height, commitTime, dueTime)
		}
	}
	s.resumeChain()
	for _, validator := range s.validators {
		waitUntil(s.t, "each validator has every block", func() bool { return validator.node.BlockStore().Height() > final.Height })
		chainClient := local.New(validator.node)
		for _, expected := range final.Randomness {
			reply, err := chainClient.ABCIQuery(s.t.Context(), "", strconv.AppendInt(nil, expected.Height, 10))
			require.NoError(s.t, err)
			var block app.BlockRandomness
			require.NoError(s.t, json.Unmarshal(reply.Response.Value, &block))
			if block != expected {
				s.t.Fatalf("%s has %v, expected %v", validator.sidecar.Name, block, expected)
			}
			if !slices.Contains(withNewDisk, validator) || block.Epoch >= final.Epochs[0].Announcement.Epoch {
				s.checkSidecarRound(validator, block)
			}
		}
	}
	s.t.Logf("%d validators agree on the randomness of %d blocks", len(s.validators), len(final.Randomness))
}

func (s *scenario) checkSidecarRound(source *validator, block app.BlockRandomness) {
	s.waitForSidecars(fmt.Sprintf("serve %+v", block.RoundID), []*validator{source}, func(ctx context.Context, client *api.Client) bool {
		round, err := client.GetBeaconRound(ctx, block.Epoch, block.Round)
		if err == nil && block.Value != sha256.Sum256(binary.BigEndian.AppendUint64(round.Randomness[:], uint64(block.Height))) {
			s.t.Fatalf("%v does not follow from the round %v of %s", block, round, source.sidecar.Name)
		}
		return err == nil
	})
}

func (s *scenario) recordCommit(_ *validator, state app.State) {
	s.mutex.Lock()
	if state.Height > s.state.Height {
		s.state, s.commitTimes = state, append(s.commitTimes, time.Now())
		for _, epoch := range state.Epochs {
			s.epochs[epoch.Announcement.Epoch] = epoch
		}
		if s.shouldPause != nil && s.shouldPause(state) {
			s.shouldPause = nil
			s.pauseContext, s.resumeChain = context.WithCancel(s.t.Context())
		}
	}
	pauseContext, isNewest := s.pauseContext, state.Height == s.state.Height
	s.mutex.Unlock()
	if pauseContext != nil && isNewest {
		<-pauseContext.Done()
	}
}

// pauseWhen holds the chain in the commit of the next block that satisfies condition, until resumeChain.
func (s *scenario) pauseWhen(description string, condition func(app.State) bool) (state app.State) {
	s.t.Helper()
	s.mutex.Lock()
	s.shouldPause = condition
	s.mutex.Unlock()
	waitUntil(s.t, description, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		state = s.state
		return s.shouldPause == nil
	})
	s.t.Logf("%s: block %d: %s", time.Now().Format(time.TimeOnly), state.Height, description)
	return state
}

func (s *scenario) pauseAtAnnouncement() chain.Announcement {
	s.t.Helper()
	state := s.pauseWhen("an epoch is announced", func(state app.State) bool {
		epoch := state.FindUndecidedEpoch()
		return epoch != nil && epoch.Announcement.CeremonyStart.Sub(state.Time) == parameters.LeadTime
	})
	return state.FindUndecidedEpoch().Announcement
}

// waitForHandover returns the first epoch after previous that gives a block its randomness.
func (s *scenario) waitForHandover(previous uint64) chain.Announcement {
	s.t.Helper()
	state := s.pauseWhen(fmt.Sprintf("a block uses an epoch after %d", previous), func(state app.State) bool {
		return len(state.Randomness) > 0 && state.Randomness[len(state.Randomness)-1].Epoch > previous
	})
	s.resumeChain()
	return s.getEpoch(state.Randomness[len(state.Randomness)-1].Epoch).Announcement
}

func (s *scenario) waitForSidecars(description string, validators []*validator, condition func(context.Context, *api.Client) bool) {
	s.t.Helper()
	for _, validator := range validators {
		waitUntil(s.t, "sidecars "+description+", next "+validator.sidecar.Name, func() bool { return condition(s.t.Context(), validator.client) })
	}
}

func (s *scenario) getEpoch(number uint64) api.ChainEpoch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.epochs[number]
}

// getDueTime requires the mutex or a paused chain.
func (s *scenario) getDueTime(block app.BlockRandomness) time.Time {
	return s.epochs[block.Epoch].Announcement.EpochStart.Add(time.Duration(block.Round-1) * parameters.BeaconPeriod)
}

func (s *scenario) listMembers(announcement chain.Announcement) []*validator {
	return slices.DeleteFunc(slices.Clone(s.validators), func(v *validator) bool { return announcement.ShareIndex(v.sidecar.ID()) == 0 })
}

func (s *scenario) logSidecarsOnFailure() {
	if s.t.Failed() {
		for _, validator := range s.validators {
			s.t.Logf("%s:\n%s", validator.sidecar.Name, s.sidecars.ReadLogTail(validator.sidecar, 3000))
		}
	}
}
