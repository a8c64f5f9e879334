package sidecar

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/chainstate"
)

const (
	// A catch-up gains more than lagTolerance on the local clock in each steadyLagDuration.
	lagTolerance      = 2 * time.Second
	steadyLagDuration = 10 * time.Second
)

var errCatchingUp = errors.New("the chain node is replaying old blocks")

// finalState is what the driver needs of one final block. It is immutable.
type finalState struct {
	*chainstate.Status
	registry   chain.Registry
	committees map[uint64]*chainstate.Committee
}

// readFinalState reads the registry and the committees only if they have changed since previous, which may be nil.
func readFinalState(machine *chainstate.Machine, previous *finalState) (*finalState, error) {
	status, err := machine.GetStatus()
	if err != nil {
		return nil, err
	}
	if previous == nil {
		previous = &finalState{Status: &chainstate.Status{}}
	}
	state := &finalState{Status: status, registry: previous.registry, committees: map[uint64]*chainstate.Committee{}}
	if status.RegistryHeight > previous.Height {
		accounts, err := machine.ListAccounts()
		if err != nil {
			return nil, err
		}
		state.registry = chain.Registry{Height: uint64(status.RegistryHeight)}
		for _, account := range accounts {
			if account.IsRegistered() {
				state.registry.Validators = append(state.registry.Validators, *account.Validator)
			}
		}
		// The reconciler compares registries in this order.
		slices.SortFunc(state.registry.Validators, func(left, right chain.Validator) int { return left.ID.Compare(right.ID) })
	}
	for _, epoch := range status.Epochs {
		committee := previous.committees[epoch.Number]
		if committee == nil || epoch.DecisionHeight > previous.Height {
			if committee, err = machine.GetCommittee(epoch.Number); err != nil {
				return nil, err
			}
		}
		state.committees[epoch.Number] = committee
	}
	return state, nil
}

// ReadChainState returns what a Tuvara node must know of the state, for a chain that runs its own api.Reconciler. It
// releases the rounds up to the state's block, which must be final.
func ReadChainState(machine *chainstate.Machine) (api.ChainState, error) {
	state, err := readFinalState(machine, nil)
	if err != nil {
		return api.ChainState{}, err
	}
	return state.buildChainState(), nil
}

func (s *finalState) buildChainState() api.ChainState {
	chainState := api.ChainState{Registry: s.registry}
	for _, epoch := range s.Epochs {
		committee := s.committees[epoch.Number]
		chainState.Epochs = append(chainState.Epochs, api.ChainEpoch{
			Announcement: committee.Announcement, Certificate: committee.Certificate,
			Cancelled: epoch.Cancelled, ReleasedRound: s.GetReleasedRound(epoch.Number),
		})
	}
	return chainState
}

// stateSender passes the state to the reconciler. During a catch-up it withholds new epochs: the Tuvara node would take
// each old one for the current one, and burn for its share. It never withholds a release of an epoch that it has sent, so
// a mistaken catch-up delays none of that epoch's values.
type stateSender struct {
	driver          *Driver
	newestSentEpoch uint64
}

func (s *stateSender) sendState(_ context.Context, state *finalState) (err error) {
	chainState := state.buildChainState()
	if s.driver.isCatchingUp() {
		err = errCatchingUp
		chainState.Epochs = slices.DeleteFunc(chainState.Epochs, func(epoch api.ChainEpoch) bool { return epoch.Announcement.Epoch > s.newestSentEpoch })
		if len(chainState.Epochs) == 0 {
			return err
		}
	}
	for _, epoch := range chainState.Epochs {
		s.newestSentEpoch = epoch.Announcement.Epoch
	}
	s.driver.reconciler.SetState(chainState)
	return err
}

// catchUpDetector recognizes a replay from block times alone, so that no peer's claim can keep the node from its work.
// A block's lag is its age on arrival. A replay has a large lag that changes. A wrong clock has a steady lag, and a
// halted chain has no further block.
type catchUpDetector struct {
	isRecent bool
	// Since steadySince, every lag was within lagTolerance of steadyLag.
	steadyLag   time.Duration
	steadySince time.Time
}

// addBlock takes a block within leadTime for recent, because a ceremony that it announces has not yet begun.
func (c *catchUpDetector) addBlock(now, blockTime time.Time, leadTime time.Duration) {
	lag := now.Sub(blockTime)
	c.isRecent = lag <= max(leadTime, lagTolerance)
	if c.steadySince.IsZero() || (lag-c.steadyLag).Abs() > lagTolerance {
		c.steadyLag = lag
		c.steadySince = now
	}
}

func (c *catchUpDetector) isCatchingUp(now time.Time) bool {
	return !c.isRecent && now.Sub(c.steadySince) < steadyLagDuration
}
