package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	defaultReconcileInterval = time.Second
	// reconcileTimeout ends a pass on a node that accepts connections but does not answer.
	reconcileTimeout = time.Minute
)

// ChainState is the part of a chain's finalized state that its nodes need.
type ChainState struct {
	// Registry has the height at which the validator set last changed.
	Registry chain.Registry
	// Epochs lists, oldest first, every epoch from the oldest one whose rounds the chain still needs. That is at least
	// the active epoch and all later ones, cancelled ones included.
	Epochs []ChainEpoch
}

// ChainEpoch is what a chain has decided about one epoch.
type ChainEpoch struct {
	Announcement chain.Announcement
	// Certificate is the first one that the chain included, or nil.
	Certificate *chain.Certificate
	Cancelled   bool
}

// Reconciler keeps one node equal to the newest ChainState. It compares the two on every pass, so it also repairs a
// node that restarts with an old or empty disk.
type Reconciler struct {
	// These fields may be replaced before Run. Interval is the longest time between passes.
	HTTPClient *http.Client
	Logger     *slog.Logger
	Interval   time.Duration

	address      string
	tokenFile    string
	state        atomic.Pointer[ChainState]
	stateChanged chan struct{}

	// A node reports only heights and epoch numbers. Sending each item once in any case reveals other content.
	isRegistryAccepted bool
	acceptedEpochs     map[uint64]bool
}

// NewReconciler returns a reconciler for the node at address, which is HOST:PORT or a URL. It reads tokenFile on every
// pass, because a node with an empty disk generates a new token.
func NewReconciler(address, tokenFile string) *Reconciler {
	return &Reconciler{
		HTTPClient: http.DefaultClient, Logger: slog.Default(), Interval: defaultReconcileInterval,
		address: address, tokenFile: tokenFile, stateChanged: make(chan struct{}, 1),
	}
}

// SetState replaces the target. It never blocks, so a chain calls it when it commits a block. It is safe for concurrent
// use, and the caller must not modify the slices and certificates of state afterwards.
func (r *Reconciler) SetState(state ChainState) {
	r.state.Store(&state)
	select {
	case r.stateChanged <- struct{}{}:
	default:
	}
}

// Run calls Reconcile after each SetState and every Interval until ctx ends. It logs each change of the result.
func (r *Reconciler) Run(ctx context.Context) {
	var lastErrorText string
	for ticks := time.Tick(r.Interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-r.stateChanged:
		case <-ticks:
		}
		state := r.state.Load()
		if state == nil {
			continue
		}
		switch err := r.Reconcile(ctx, *state); {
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

// Reconcile sends what the node lacks of state, and returns nil if the node then holds all of it. An item that the node
// refuses does not delay the others. It never forces a registry: a higher height can also mean that the chain node is
// behind. It must not be called concurrently with itself or with Run.
func (r *Reconciler) Reconcile(ctx context.Context, state ChainState) error {
	ctx, cancel := context.WithTimeout(ctx, reconcileTimeout)
	defer cancel()
	token, err := os.ReadFile(r.tokenFile)
	if err != nil {
		return fmt.Errorf("read API token: %w", err)
	}
	client := NewClient(r.address, string(token))
	client.HTTPClient = r.HTTPClient
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if !r.isRegistryAccepted || status.RegistryHeight != state.Registry.Height {
		if err = client.PutValidators(ctx, state.Registry); err != nil {
			err = fmt.Errorf("registry at height %d: %w", state.Registry.Height, err)
		}
		r.isRegistryAccepted = err == nil
	}
	return errors.Join(err, r.reconcileEpochs(ctx, client, state.Epochs))
}

func (r *Reconciler) reconcileEpochs(ctx context.Context, client *Client, epochs []ChainEpoch) error {
	// An epoch that higher numbers push out of this list is sent again, which changes nothing.
	summaries, err := client.ListEpochs(ctx, 2*len(epochs)+1)
	if err != nil {
		return err
	}
	stored := make(map[uint64]EpochSummary, len(summaries))
	for _, summary := range summaries {
		stored[summary.Epoch] = summary
	}
	accepted := make(map[uint64]bool, len(epochs))
	var errs []error
	for _, epoch := range epochs {
		number := epoch.Announcement.Epoch
		summary, isStored := stored[number]
		var err error
		if !isStored || !r.acceptedEpochs[number] {
			_, err = client.AnnounceEpoch(ctx, &epoch.Announcement)
		}
		// The cancellation precedes the certificate, which would otherwise make the epoch eligible in between.
		if err == nil && epoch.Cancelled && !summary.Cancelled {
			err = client.CancelEpoch(ctx, number)
		}
		if err == nil && lacksCertificate(summary.State, epoch.Certificate) {
			err = client.PutCertificate(ctx, epoch.Certificate)
		}
		if accepted[number] = err == nil; err != nil {
			errs = append(errs, fmt.Errorf("epoch %d: %w", number, err))
		}
	}
	r.acceptedEpochs = accepted
	return errors.Join(errs...)
}

func lacksCertificate(state State, certificate *chain.Certificate) bool {
	if certificate == nil || state == StateSucceeded || state == StateCertified {
		return false
	}
	return state != StateFailed || certificate.Outcome == chain.OutcomeSuccess
}
