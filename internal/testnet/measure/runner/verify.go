package runner

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/record"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	// verificationTimeout limits the wait for a node that still lacks a key or a round after the run.
	verificationTimeout = 30 * time.Second
	// maxUnreadEpochCount is below the default of --retain-epochs.
	maxUnreadEpochCount = 24
)

// epochKey is the content of a verified certificate.
type epochKey struct {
	groupKey   chain.Point
	polynomial *dkg.Polynomial
}

// verifyNodes checks each node's keys and shares, and reads the rounds for which it has sent no event. This runs after
// the last block, so it takes no CPU time from a ceremony, and covers what the restarts have left on the disks.
func (r *runner) verifyNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	var checks sync.WaitGroup
	defer checks.Wait()
	for index, epoch := range r.epochs {
		announcement := r.announcements[index]
		getKey := sync.OnceValues(func() (epochKey, error) { return r.readKey(ctx, announcement) })
		for _, n := range r.nodes {
			checks.Go(func() {
				key, err := getKey()
				if err == nil {
					err = retryCall(ctx, func(ctx context.Context) error { return n.verifyKey(ctx, announcement, key) })
				}
				if err == nil {
					err = retryCall(ctx, func(ctx context.Context) error { return n.fetchMissingRounds(ctx, epoch) })
				}
				if err != nil {
					n.addEntry(record.Entry{Epoch: epoch.Number, Problem: err.Error()})
				}
			})
		}
	}
}

// readKey verifies the certificate of the first node that has one.
func (r *runner) readKey(ctx context.Context, announcement *chain.Announcement) (epochKey, error) {
	var certificate *chain.Certificate
	attemptCount := 0
	err := retryCall(ctx, func(ctx context.Context) (err error) {
		certificate, err = r.nodes[attemptCount%len(r.nodes)].client.GetCertificate(ctx, announcement.Epoch)
		attemptCount++
		return err
	})
	if err != nil {
		return epochKey{}, fmt.Errorf("no node of the host has the certificate: %w", err)
	}
	groupKey, err := chain.VerifyCertificate(r.Launcher.Manifest.ChainID, announcement, certificate)
	if err != nil {
		return epochKey{}, err
	}
	polynomial, err := dkg.ParsePolynomial(certificate.Commitments)
	if err != nil {
		return epochKey{}, err
	}
	return epochKey{groupKey, polynomial}, nil
}

func (n *node) verifyKey(ctx context.Context, announcement *chain.Announcement, key epochKey) error {
	summaries, err := n.client.ListEpochs(ctx, len(n.runner.epochs))
	if err != nil {
		return err
	}
	hasKey := func(summary api.EpochSummary) bool {
		return summary.Epoch == announcement.Epoch && summary.GroupKey == key.groupKey
	}
	if !slices.ContainsFunc(summaries, hasKey) {
		return fmt.Errorf("the node does not report the certified group key %s", key.groupKey)
	}
	if announcement.Position(n.ID()) > 0 {
		if _, err := observer.RequestPartials(ctx, n.client, announcement, n.ID(), key.polynomial, []byte(rand.Text())); err != nil {
			return fmt.Errorf("partial signature: %w", err)
		}
	}
	n.addEntry(record.Entry{Epoch: announcement.Epoch, GroupKey: key.groupKey})
	return nil
}

// fetchRoundsBeforePruning is for long runs. A node sends no event for a round that it stores just before a kill, or
// after its start and before the stream opens. verifyNodes reports what still fails here.
func (n *node) fetchRoundsBeforePruning(ctx context.Context) {
	epochs := n.runner.epochs
	for index := maxUnreadEpochCount; index < len(epochs) && n.runner.sleepUntil(ctx, epochs[index].AdoptAt) == nil; index++ {
		_ = retryCall(ctx, func(ctx context.Context) error { return n.fetchMissingRounds(ctx, epochs[index-maxUnreadEpochCount]) })
	}
}

// fetchMissingRounds only records the signatures. The report verifies each distinct one, once for all hosts.
func (n *node) fetchMissingRounds(ctx context.Context, epoch plan.Epoch) error {
	for number := uint64(1); number <= epoch.CountRounds(); number++ {
		if _, isHeld := n.heldRounds.Load(roundID{epoch.Number, number}); isHeld {
			continue
		}
		round, err := n.client.GetBeaconRound(ctx, epoch.Number, number)
		if err != nil {
			return fmt.Errorf("round %d: %w", number, err)
		}
		n.recordRound(record.Entry{Epoch: epoch.Number, Round: number, IsFetched: true}, round.Signature)
	}
	return nil
}
