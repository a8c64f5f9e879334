// Package sidecar connects a chain that uses package chainstate to its validator's Tuvara node. It sends the final state,
// and fetches in advance what this validator's next proposal can include. It holds no key and knows no consensus engine.
//
// Invariants: only [Driver.Run] calls the node, so a dead node cannot delay a block. A round is released only when
// [Driver.Update] or [Driver.ReleaseBlock] has been given its block.
package sidecar

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chainstate"
)

const (
	// MaxProposalRoundCount sets how fast values catch up after an outage.
	MaxProposalRoundCount = 32

	// fetchRetryInterval is short against a block, because a request for a round can arrive before its release.
	fetchRetryInterval   = 25 * time.Millisecond
	signingRetryInterval = time.Second
	requestTimeout       = 5 * time.Second
	// overdueRequestTimeout exceeds the 10 s for which a node waits for a released round before it answers 503.
	overdueRequestTimeout = 20 * time.Second
)

// Config names the Tuvara node.
type Config struct {
	// Address is HOST:PORT or a URL of the node's HTTP API, and TokenFile has its token.
	Address, TokenFile string
	// Logger and HTTPClient are optional.
	Logger     *slog.Logger
	HTTPClient *http.Client
}

// Proposal is what a proposer adds to its block, in the order of the fields. Rounds come first because a certificate or
// a vote can take the blocks from a committee that has just returned.
type Proposal struct {
	// Rounds are for chainstate.Machine.IncludeRound.
	Rounds []beacon.Signature
	// Certificate is for chainstate.Machine.IncludeCertificate, or nil.
	Certificate []byte
	// Timeouts are for chainstate.Machine.VoteForTimeout. The chain authenticates them as this validator's.
	Timeouts []chainstate.Timeout
	// Votes replaces Timeouts on a chain that cannot. It has those that the node has signed, for chainstate.Machine.IncludeVote.
	Votes []chainstate.SignedVote
}

// Driver makes every call to the Tuvara node. It is safe for concurrent use.
type Driver struct {
	config     Config
	reconciler *api.Reconciler

	// mutex is never held during a call to the node.
	mutex sync.Mutex
	state *finalState
	// stateChanged is closed when state is replaced.
	stateChanged chan struct{}
	catchUp      catchUpDetector
	rounds       map[chainstate.RoundID]beacon.Signature
	// overdueRound is due on the node but missing there, by its last answer.
	overdueRound chainstate.RoundID
	decision     decision
	votes        map[chainstate.TimeoutKind]chainstate.SignedVote
}

// New makes no call before Run.
func New(config Config) *Driver {
	reconciler := api.NewReconciler(config.Address, config.TokenFile)
	reconciler.Logger = cmp.Or(config.Logger, reconciler.Logger)
	reconciler.HTTPClient = cmp.Or(config.HTTPClient, reconciler.HTTPClient)
	return &Driver{
		config: config, reconciler: reconciler,
		stateChanged: make(chan struct{}), rounds: map[chainstate.RoundID]beacon.Signature{},
		votes: map[chainstate.TimeoutKind]chainstate.SignedVote{},
	}
}

// Update takes the state after a final block, and so releases that block's round. Call it for every such block in order,
// and with the stored state after a restart or a state sync. Never call it during optimistic execution: a release cannot
// be undone. It only reads from machine, and does not block.
func (d *Driver) Update(machine *chainstate.Machine) error {
	previous, _ := d.getState()
	state, err := readFinalState(machine, previous)
	if err != nil {
		return err
	}
	missing := state.ListMissingRounds(MaxProposalRoundCount)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.rounds, func(id chainstate.RoundID, _ beacon.Signature) bool { return !slices.Contains(missing, id) })
	d.catchUp.addBlock(time.Now(), state.Time, state.Parameters.LeadTime)
	d.state = state
	close(d.stateChanged)
	d.stateChanged = make(chan struct{})
	return nil
}

// ReleaseBlock releases the round of the final block height before the chain executes it, so that the committee signs
// meanwhile. The earlier blocks have fixed that round. The call is optional, and does nothing unless the last Update was
// for the previous block. Like Update it does not block, and must not precede finality.
func (d *Driver) ReleaseBlock(height int64) {
	state, _ := d.getState()
	if state == nil || state.Height+1 != height || d.isCatchingUp() {
		return
	}
	status := *state.Status
	status.Height = height
	d.reconciler.SetState((&finalState{&status, state.registry, state.committees}).buildChainState())
}

// GetProposal returns what has been fetched for the block after the last Update. It does not block: a round that has not
// arrived is left to the next proposer.
func (d *Driver) GetProposal() (proposal Proposal) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.state == nil {
		return proposal
	}
	missing := d.state.ListMissingRounds(MaxProposalRoundCount)
	for _, id := range missing {
		signature, isFetched := d.rounds[id]
		if !isFetched {
			break
		}
		proposal.Rounds = append(proposal.Rounds, signature)
	}
	if epoch := d.state.FindUndecidedEpoch(); epoch != nil && epoch.Number == d.decision.epoch {
		proposal.Certificate = d.decision.certificate
		if timeout, err := d.state.GetTimeout(chainstate.CeremonyTimeout); err == nil && d.decision.hasTimedOut {
			proposal.Timeouts = append(proposal.Timeouts, timeout)
		}
	}
	if timeout, err := d.state.GetTimeout(chainstate.ValueTimeout); err == nil && len(missing) > 0 && missing[0] == d.overdueRound {
		proposal.Timeouts = append(proposal.Timeouts, timeout)
	}
	for _, timeout := range proposal.Timeouts {
		if vote := d.votes[timeout.Kind]; vote.Timeout == timeout {
			proposal.Votes = append(proposal.Votes, vote)
		}
	}
	return proposal
}

// Run drives the Tuvara node until ctx ends. submitProof sends this validator's answer to a challenge to the chain, for
// chainstate.Machine.ProveShares. It is called again after each block that has not credited the proof.
func (d *Driver) Run(ctx context.Context, submitProof func(chainstate.ShareProof) error) {
	sender := stateSender{driver: d}
	prover := shareProver{driver: d, submit: submitProof}
	var group sync.WaitGroup
	group.Go(func() { d.reconciler.Run(ctx) })
	group.Go(func() { d.followState(ctx, fetchRetryInterval, sender.sendState) })
	group.Go(func() { d.followState(ctx, fetchRetryInterval, d.fetchRounds) })
	group.Go(func() { d.followState(ctx, fetchRetryInterval, d.fetchDecision) })
	group.Go(func() { d.followState(ctx, signingRetryInterval, d.signVotes) })
	group.Go(func() { d.followState(ctx, signingRetryInterval, prover.proveShares) })
	group.Wait()
}

// followState calls task with the newest state after each block, and after retryInterval if it has failed. Failures are
// usual, such as a certificate that does not exist yet. The reconciler reports a Tuvara node that does not answer.
func (d *Driver) followState(ctx context.Context, retryInterval time.Duration, task func(context.Context, *finalState) error) {
	for ctx.Err() == nil {
		state, stateChanged := d.getState()
		var retry <-chan time.Time
		if state != nil {
			if err := task(ctx, state); err != nil {
				d.reconciler.Logger.Debug("sidecar call failed; retrying", "height", state.Height, "error", err)
				retry = time.After(retryInterval)
			}
		}
		select {
		case <-ctx.Done():
		case <-stateChanged:
		case <-retry:
		}
	}
}

func (d *Driver) getState() (*finalState, <-chan struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state, d.stateChanged
}

func (d *Driver) isCatchingUp() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.catchUp.isCatchingUp(time.Now())
}

// newClient reads the token for each call, because a Tuvara node with an empty disk generates a new one. Reads need the
// token too if Address is a host name.
func (d *Driver) newClient() (*api.Client, error) {
	token, err := os.ReadFile(d.config.TokenFile)
	if err != nil {
		return nil, fmt.Errorf("read API token: %w", err)
	}
	client := api.NewClient(d.config.Address, string(token))
	client.HTTPClient = d.reconciler.HTTPClient
	return client, nil
}
