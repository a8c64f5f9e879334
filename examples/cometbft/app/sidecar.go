package app

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
)

const (
	// maxRoundsPerProposal sets how fast values catch up after an outage, and leaves half of a block to the mempool.
	maxRoundsPerProposal = maxTransactionCount / 2
	// fetchRetryInterval is short against a block, because a request for a round can arrive before its release.
	fetchRetryInterval = 25 * time.Millisecond
	proofRetryInterval = time.Second
	requestTimeout     = 5 * time.Second
	// The blocks of a catch-up are older than minCatchUpBlockAge, and arrive less than maxCatchUpInterval apart.
	minCatchUpBlockAge = 10 * time.Second
	maxCatchUpInterval = 5 * time.Second
)

var errBehind = errors.New("the chain node is behind its peers")

// SidecarConfig connects a chain node to its Tuvara node.
type SidecarConfig struct {
	Address, TokenFile string
	// OperatorKey signs this validator's timeout votes and share proofs.
	OperatorKey ed25519.PrivateKey
	Logger      *slog.Logger
}

// PeerCounts classifies a chain node's peers by the heights that they claim.
type PeerCounts struct {
	// Ahead counts the peers with a block that the node lacks, and Reached the others.
	Ahead, Reached int
}

// Sidecar makes every call to the Tuvara node, outside consensus. It sends the final state, and fetches in advance what
// this validator's next proposal can include.
type Sidecar struct {
	config     SidecarConfig
	reconciler *api.Reconciler
	// proposalHeight is that of the last ProcessProposal, which CometBFT omits for the blocks of a catch-up.
	proposalHeight atomic.Int64

	// mutex is never held during a call.
	mutex      sync.Mutex
	state      *State
	stateSetAt time.Time
	// stateChanged is closed when state is replaced.
	stateChanged chan struct{}
	rounds       map[RoundID]beacon.Signature
	// decision is a certificate or timeout vote transaction for decisionEpoch, or nil.
	decision      []byte
	decisionEpoch uint64
}

// NewSidecar makes no call before Run.
func NewSidecar(config SidecarConfig) *Sidecar {
	reconciler := api.NewReconciler(config.Address, config.TokenFile)
	reconciler.Logger = config.Logger
	return &Sidecar{
		config: config, reconciler: reconciler,
		stateChanged: make(chan struct{}), rounds: map[RoundID]beacon.Signature{},
	}
}

// newClient reads the token for each call, because a Tuvara node with an empty disk generates a new one. Reads need the
// token too if Address is a host name.
func (s *Sidecar) newClient() (*api.Client, error) {
	token, err := os.ReadFile(s.config.TokenFile)
	if err != nil {
		return nil, fmt.Errorf("read API token: %w", err)
	}
	client := api.NewClient(s.config.Address, string(token))
	client.HTTPClient = s.reconciler.HTTPClient
	return client, nil
}

// Run drives the Tuvara node until ctx ends. It starts when the chain node has caught up, and sends no state or share request
// during a later catch-up: the Tuvara node would burn for the share of each old epoch. submit adds a transaction to the mempool.
func (s *Sidecar) Run(ctx context.Context, countPeers func() PeerCounts, submit func(transaction []byte) error) {
	// One peer suffices, so that peers that claim a false height cannot keep the sidecar from its work.
	hasCaughtUp := func() bool {
		peers := countPeers()
		return peers.Reached > 0 && !s.isReplayingOldBlocks(peers)
	}
	for ticks := time.Tick(fetchRetryInterval); !hasCaughtUp() && ctx.Err() == nil; {
		<-ticks
	}
	var group sync.WaitGroup
	group.Go(func() { s.reconciler.Run(ctx) })
	group.Go(func() {
		s.followState(ctx, fetchRetryInterval, func(_ context.Context, state *State) error {
			hasCurrentProposal := s.proposalHeight.Load() >= state.Height && !s.isReplayingOldBlocks(countPeers())
			if !hasCurrentProposal && !hasCaughtUp() {
				return errBehind
			}
			s.reconciler.SetState(state.buildChainState())
			return nil
		})
	})
	group.Go(func() { s.followState(ctx, fetchRetryInterval, s.fetchRounds) })
	group.Go(func() { s.followState(ctx, fetchRetryInterval, s.fetchDecision) })
	s.followState(ctx, proofRetryInterval, func(ctx context.Context, state *State) error {
		if !hasCaughtUp() {
			return errBehind
		}
		return s.proveShare(ctx, state, submit)
	})
	group.Wait()
}

// isReplayingOldBlocks detects a catch-up together with other nodes, which are at this node's height and send it proposals.
// False heights alone cannot make it true: the chain's newest block is recent, or has had no successor for a while.
func (s *Sidecar) isReplayingOldBlocks(peers PeerCounts) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return peers.Ahead > 0 && peers.Ahead >= peers.Reached && s.state != nil &&
		time.Since(s.state.Time) > minCatchUpBlockAge && time.Since(s.stateSetAt) < maxCatchUpInterval
}

// followState calls task with the newest state after each block, and after retryInterval if it has failed. Failures are
// usual, such as a certificate that does not exist yet. The reconciler reports a Tuvara node that does not answer.
func (s *Sidecar) followState(ctx context.Context, retryInterval time.Duration, task func(context.Context, *State) error) {
	for ctx.Err() == nil {
		state, stateChanged := s.getState()
		var retry <-chan time.Time
		if state != nil {
			taskContext, cancel := context.WithTimeout(ctx, requestTimeout)
			err := task(taskContext, state)
			cancel()
			if err != nil {
				s.config.Logger.Debug("sidecar call failed; retrying", "height", state.Height, "error", err)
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

func (s *Sidecar) getState() (*State, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state, s.stateChanged
}

// setState takes the state of a final block. It does not block.
func (s *Sidecar) setState(state *State) {
	missing := state.listMissingRounds(maxRoundsPerProposal)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.rounds, func(id RoundID, _ beacon.Signature) bool { return !slices.Contains(missing, id) })
	s.state = state
	s.stateSetAt = time.Now()
	close(s.stateChanged)
	s.stateChanged = make(chan struct{})
}

// listTransactions returns what has been fetched for the block after state. It does not block.
func (s *Sidecar) listTransactions(state *State) (transactions [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if epoch := state.FindUndecidedEpoch(); epoch != nil && epoch.Announcement.Epoch == s.decisionEpoch && s.decision != nil {
		transactions = append(transactions, s.decision)
	}
	for _, id := range state.listMissingRounds(maxRoundsPerProposal) {
		signature, isFetched := s.rounds[id]
		if !isFetched {
			break
		}
		transactions = append(transactions, newRoundTransaction(signature))
	}
	return transactions
}

// fetchRounds requests the missing rounds concurrently, so that a backlog shrinks faster than blocks add to it.
func (s *Sidecar) fetchRounds(ctx context.Context, state *State) error {
	client, err := s.newClient()
	if err != nil {
		return err
	}
	var group errgroup.Group
	for _, id := range state.listMissingRounds(maxRoundsPerProposal) {
		group.Go(func() error { return s.fetchRound(ctx, client, id) })
	}
	return group.Wait()
}

func (s *Sidecar) fetchRound(ctx context.Context, client *api.Client, id RoundID) error {
	s.mutex.Lock()
	_, isFetched := s.rounds[id]
	s.mutex.Unlock()
	if isFetched {
		return nil
	}
	round, err := client.GetBeaconRound(ctx, id.Epoch, id.Round) // It waits for a released round.
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rounds[id] = round.Signature
	return nil
}

// fetchDecision returns an error until it has the undecided epoch's certificate.
func (s *Sidecar) fetchDecision(ctx context.Context, state *State) error {
	epoch := state.FindUndecidedEpoch()
	if epoch == nil {
		return nil
	}
	transaction, err := s.fetchDecisionTransaction(ctx, state, epoch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.decisionEpoch, s.decision = epoch.Announcement.Epoch, transaction
	return err
}

// fetchDecisionTransaction returns a timeout vote together with an error, because a certificate may still arrive.
func (s *Sidecar) fetchDecisionTransaction(ctx context.Context, state *State, epoch *Epoch) ([]byte, error) {
	client, err := s.newClient()
	if err != nil {
		return nil, err
	}
	number := epoch.Announcement.Epoch
	certificate, err := client.GetCertificate(ctx, number)
	if errors.Is(err, api.ErrNotFound) && state.checkDeadlinePassed(epoch) == nil && hasTimedOut(ctx, client, state.ChainID, epoch) {
		return newTimeoutVoteTransaction(s.config.OperatorKey, state.ChainID, number), err
	}
	if err != nil {
		return nil, err
	}
	return newCertificateTransaction(certificate)
}

// hasTimedOut is false if the Tuvara node is down or lacks this announcement: that says nothing about the ceremony.
func hasTimedOut(ctx context.Context, client *api.Client, chainID string, epoch *Epoch) bool {
	view, err := client.GetEpoch(ctx, epoch.Announcement.Epoch)
	return err == nil && view.State == api.StateTimedOut && view.CeremonyID == epoch.Announcement.CeremonyID(chainID)
}

// proveShare submits this member's share proof. It waits for the epoch's first value, because the mempool of a peer that
// has not yet adopted the epoch would drop the proof.
func (s *Sidecar) proveShare(ctx context.Context, state *State, submit func([]byte) error) error {
	epoch := state.findEpochOfBlock(state.SettledHeight)
	account := state.FindAccount(GetOperator(s.config.OperatorKey))
	if epoch == nil || account == nil || !account.IsRegistered() {
		return nil
	}
	shareIndex := epoch.Announcement.ShareIndex(account.Validator.ID)
	if shareIndex == 0 || slices.Contains(epoch.ProvenShareIndexes, shareIndex) {
		return nil
	}
	client, err := s.newClient()
	if err != nil {
		return err
	}
	partial, err := client.Sign(ctx, epoch.Announcement.Epoch, epoch.encodeShareChallenge(shareIndex))
	if err != nil {
		return err
	}
	transaction, err := newShareProofTransaction(s.config.OperatorKey, state.ChainID, epoch.Announcement.Epoch, partial)
	if err != nil {
		return err
	}
	return submit(transaction)
}
