package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	defaultReconcileInterval = time.Second
	// reconcileTimeout ends a pass on a node that accepts connections but does not answer.
	reconcileTimeout = time.Minute
	// releaseTimeout is shorter because a release waits for no disk, and the next one must not queue behind a dead connection.
	releaseTimeout        = 5 * time.Second
	maxConcurrentMessages = 16
)

// ChainState is the part of a chain's finalized state that its nodes need.
type ChainState struct {
	// Registry has the height at which the validator set last changed. Keep the validators' order between states, which makes a change cheap.
	Registry chain.Registry
	// Epochs lists, oldest first, every epoch from the oldest one whose rounds the chain still needs. That is at least
	// the active epoch and all later ones, cancelled ones included. With clock pacing, list every epoch that nodes retain:
	// a node that was down or restored learns only from the next epoch where its last one ended.
	Epochs []ChainEpoch
}

// ChainEpoch is what a chain has decided about one epoch.
type ChainEpoch struct {
	Announcement chain.Announcement
	// Certificate is the first one that the chain included, or nil.
	Certificate *chain.Certificate
	Cancelled   bool
	// ReleasedRound is the highest round of a chain-paced epoch that belongs to a final block, or 0.
	ReleasedRound uint64
	// Messages holds, by index, the messages of final blocks whose signatures the chain still needs. Every pass repeats them.
	Messages map[uint64][]byte
}

// Reconciler keeps one node equal to the newest ChainState. It compares the two on every pass, so it also repairs a
// node that restarts with an old or empty disk.
type Reconciler struct {
	// These fields may be replaced before Run. Interval is the longest time between passes.
	HTTPClient *http.Client
	Logger     *slog.Logger
	Interval   time.Duration

	address string
	// connect returns the node for one pass.
	connect func() (reconciledNode, error)
	state   atomic.Pointer[ChainState]
	// chainID is the node's, from the last status. The ceremony ID of a release depends on it.
	chainID  atomic.Pointer[string]
	registry registryReconciler
	// SetState wakes both loops of Run.
	passWakeups, releaseWakeups chan struct{}
}

// NewReconciler returns a reconciler for the node at address, which is HOST:PORT or a URL. It reads tokenFile on every
// pass, because a node with an empty disk generates a new token.
func NewReconciler(address, tokenFile string) *Reconciler {
	r := newReconciler(address)
	r.connect = func() (reconciledNode, error) {
		token, err := os.ReadFile(tokenFile)
		if err != nil {
			return nil, fmt.Errorf("read API token: %w", err)
		}
		client := NewClient(address, string(token))
		client.HTTPClient = r.HTTPClient
		return client, nil
	}
	return r
}

// NewEmbeddedReconciler returns a reconciler for a *tuvara.Node in this process. The node needs no HTTP API.
func NewEmbeddedReconciler(node EmbeddedNode) *Reconciler {
	r := newReconciler("embedded")
	r.connect = func() (reconciledNode, error) { return embeddedAdapter{node}, nil }
	return r
}

func newReconciler(address string) *Reconciler {
	return &Reconciler{
		HTTPClient: defaultHTTPClient, Logger: slog.Default(), Interval: defaultReconcileInterval,
		address: address, passWakeups: make(chan struct{}, 1), releaseWakeups: make(chan struct{}, 1),
	}
}

// SetState replaces the target. It never blocks, so a chain calls it when it commits a block. It is safe for concurrent
// use, and the caller must not modify the slices, maps and certificates of state afterwards.
func (r *Reconciler) SetState(state ChainState) {
	r.state.Store(&state)
	sendWakeup(r.releaseWakeups)
	sendWakeup(r.passWakeups)
}

func sendWakeup(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}

// Run calls Reconcile after each SetState and every Interval until ctx ends. It logs each change of the result.
// A new release is sent at once, also while a pass waits for the node's disk.
func (r *Reconciler) Run(ctx context.Context) {
	var releaser sync.WaitGroup
	releaser.Go(func() { r.forwardReleases(ctx) })
	defer releaser.Wait()
	var lastErrorText string
	for ticks := time.Tick(r.Interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-r.passWakeups:
		case <-ticks:
		}
		state := r.state.Load()
		if state == nil {
			continue
		}
		err := r.Reconcile(ctx, *state)
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && err.Error() != lastErrorText:
			lastErrorText = err.Error()
			r.Logger.Warn("tuvara node differs from the chain's state; retrying", "address", r.address, "error", err)
		case err == nil && lastErrorText != "":
			lastErrorText = ""
			r.Logger.Info("tuvara node equals the chain's state", "address", r.address)
		}
	}
}

// forwardReleases sends the releases that each new state has raised. The next pass repeats them, and reports their errors.
func (r *Reconciler) forwardReleases(ctx context.Context) {
	var sent []release
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.releaseWakeups:
		}
		state, chainID := r.state.Load(), r.chainID.Load()
		if state == nil || chainID == nil {
			continue
		}
		released := listReleased(*chainID, state.Epochs)
		raised := slices.DeleteFunc(slices.Clone(released), func(candidate release) bool { return slices.Contains(sent, candidate) })
		if len(raised) == 0 {
			continue
		}
		node, err := r.connect()
		if err == nil && sendReleases(ctx, node, raised) == nil {
			sent = released
		}
	}
}

type release struct {
	epoch, round uint64
	ceremonyID   chain.Hash
}

// listReleased returns the releases of the epochs that are not cancelled, newest first.
func listReleased(chainID string, epochs []ChainEpoch) (released []release) {
	for _, epoch := range slices.Backward(epochs) {
		if epoch.ReleasedRound > 0 && !epoch.Cancelled {
			released = append(released, release{epoch.Announcement.Epoch, epoch.ReleasedRound, epoch.Announcement.CeremonyID(chainID)})
		}
	}
	return released
}

func sendReleases(ctx context.Context, node reconciledNode, released []release) error {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	var errs []error
	for _, item := range released {
		_, err := node.ReleaseCeremonyRound(ctx, item.epoch, item.round, item.ceremonyID)
		if err != nil {
			// The text omits the round, so that Run does not log a lasting error again for each block.
			errs = append(errs, fmt.Errorf("release of epoch %d: %w", item.epoch, err))
		}
	}
	return errors.Join(errs...)
}

// Reconcile sends the releases, and then what the node lacks of state. It returns nil if the node then holds all of it.
// An item that the node refuses does not delay the others. It never forces a registry: a higher height can also mean
// that the chain node is behind. It must not be called concurrently with itself or with Run.
func (r *Reconciler) Reconcile(ctx context.Context, state ChainState) error {
	// The short timeout closes a dead HTTP/1.1 connection, and the long one waits for a slow node.
	if err := r.runPass(ctx, state, releaseTimeout); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return r.runPass(ctx, state, reconcileTimeout)
}

func (r *Reconciler) runPass(ctx context.Context, state ChainState, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	node, err := r.connect()
	if err != nil {
		return err
	}
	// A node forgets its releases when it restarts, so every pass repeats them.
	var releaseErr error
	knownChainID := r.chainID.Load()
	if knownChainID != nil {
		releaseErr = sendReleases(ctx, node, listReleased(*knownChainID, state.Epochs))
	}
	status, err := node.GetStatus(ctx)
	if err != nil {
		return err
	}
	released := listReleased(status.ChainID, state.Epochs)
	if knownChainID == nil || *knownChainID != status.ChainID {
		r.chainID.Store(&status.ChainID)
		sendWakeup(r.releaseWakeups)
		releaseErr = sendReleases(ctx, node, released)
	}
	registryErr := r.registry.reconcile(ctx, node, status.RegistryHash, state.Registry)
	epochsErr := reconcileEpochs(ctx, node, status.ChainID, state.Epochs)
	if releaseErr != nil {
		// The node may have lacked the announcement.
		releaseErr = sendReleases(ctx, node, released)
	}
	return errors.Join(registryErr, epochsErr, releaseErr)
}

// listStoredEpochs asks for a longer list while later epochs may have pushed one of epochs out of it.
func listStoredEpochs(ctx context.Context, node reconciledNode, epochs []ChainEpoch) (map[uint64]EpochSummary, error) {
	for limit := 2*len(epochs) + 1; ; limit *= 2 {
		summaries, err := node.ListEpochs(ctx, min(limit, MaxListedEpochs))
		if err != nil {
			return nil, err
		}
		stored := make(map[uint64]EpochSummary, len(summaries))
		for _, summary := range summaries {
			stored[summary.Epoch] = summary
		}
		mayBeOmitted := func(epoch ChainEpoch) bool {
			last := summaries[len(summaries)-1]
			return cmp.Or(epoch.Announcement.EpochStart.Compare(last.EpochStart), cmp.Compare(epoch.Announcement.Epoch, last.Epoch)) < 0
		}
		if limit >= MaxListedEpochs || len(summaries) < limit || !slices.ContainsFunc(epochs, mayBeOmitted) {
			return stored, nil
		}
	}
}

func reconcileEpochs(ctx context.Context, node reconciledNode, chainID string, epochs []ChainEpoch) error {
	stored, err := listStoredEpochs(ctx, node, epochs)
	if err != nil {
		return err
	}
	var errs []error
	for _, epoch := range epochs {
		number := epoch.Announcement.Epoch
		summary := stored[number]
		var err error
		if summary.CeremonyID != epoch.Announcement.CeremonyID(chainID) {
			_, err = node.AnnounceEpoch(ctx, &epoch.Announcement)
		}
		// The cancellation precedes the certificate, which would otherwise make the epoch eligible in between.
		if err == nil && epoch.Cancelled && !summary.Cancelled {
			err = node.CancelEpoch(ctx, number)
		}
		if err == nil && lacksCertificate(summary, epoch) {
			err = node.PutCertificate(ctx, epoch.Certificate)
		}
		if err == nil && summary.Cancelled && !epoch.Cancelled {
			err = Errorf(ErrConflict, "the node has cancelled it, but the chain has not")
		}
		if err == nil && !epoch.Cancelled {
			err = sendMessages(ctx, node, epoch)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("epoch %d: %w", number, err))
		}
	}
	return errors.Join(errs...)
}

// sendMessages makes concurrent calls, so that they share the node's commits. It returns the first error.
func sendMessages(ctx context.Context, node reconciledNode, epoch ChainEpoch) error {
	var firstError error
	for indexes := range slices.Chunk(slices.Sorted(maps.Keys(epoch.Messages)), maxConcurrentMessages) {
		var calls sync.WaitGroup
		errs := make([]error, len(indexes))
		for offset, index := range indexes {
			calls.Go(func() {
				errs[offset] = node.ReleaseMessage(ctx, epoch.Announcement.Epoch, index, epoch.Messages[index])
			})
		}
		calls.Wait()
		firstError = cmp.Or(firstError, cmp.Or(errs...))
	}
	return firstError
}

// lacksCertificate also holds for a key that the node has from its peers, if only the chain's certificate adopts the epoch.
func lacksCertificate(summary EpochSummary, epoch ChainEpoch) bool {
	switch {
	case epoch.Certificate == nil:
		return false
	case epoch.Certificate.Outcome != chain.OutcomeSuccess:
		return summary.State != StateFailed && !summary.State.hasKey()
	default:
		return !summary.State.hasKey() || (epoch.Announcement.NeedsInclusion() && !summary.Included)
	}
}

func (s State) hasKey() bool { return s == StateSucceeded || s == StateCertified }
